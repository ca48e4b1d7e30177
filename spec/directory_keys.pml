/* Safety of directory keys: one entry, one holder with its kernel, two threads and two changers.
 *
 * Changer 0 runs on the holder, and changer 1 on a peer. Any process can stop between any two
 * steps, any intent can be aborted, and incarnation 0 of the holder can be taken over at any step
 * without noticing. The kernel's timeouts may stop for ever.
 *
 * Invariants:
 *   No call succeeds through the entry if it had been changed before the call began.
 *   A thread without search permission never passes the parent.
 *   A thread gets ESTALE at most once, and only after a takeover.
 */
#define NONE 255
#define HAS_EXPIRED(index) (unstarted_count[index] == 0 && !is_timeout_running[index])
#ifdef PRIVATE_PARENT
#define MAY_SEARCH (thread == 0)
#else
#define MAY_SEARCH true
#endif

mtype = { ABSENT, ACQUIRING, VALID, RELEASING };

/* The LUN. */
bool is_changed;
byte intent_owner = NONE;
byte listed_incarnation = NONE;
bool is_closed[2];

/* The holder. Arrays are by incarnation, except `was_refused`, which is by thread. */
byte incarnation;
mtype key_state = ABSENT;
byte unstarted_count[2];
bool is_timeout_running[2];
bool is_unconfirmed, is_suspect, is_marked;
bool was_refused[2];

/* Its kernel. */
bool is_cached[2];

proctype Changer(byte changer) {
  bool has_holder;
end_idle:
  do
#ifdef MUTATE_CHECK_BEFORE_INTENT
  :: !is_changed;
#else
  :: d_step { !is_changed && intent_owner == NONE; intent_owner = changer }
#endif
     if
#ifdef MUTATE_IGNORE_OWN_KEY
     :: changer == 0
#else
     :: d_step { changer == 0; has_holder = key_state != ABSENT }
#endif
     :: d_step { changer == 1; has_holder = listed_incarnation != NONE && !is_closed[listed_incarnation] }
     fi;
#ifdef MUTATE_CHECK_BEFORE_INTENT
     d_step { intent_owner == NONE; intent_owner = changer }
#endif
     d_step {
       if
       :: intent_owner == changer ->
          intent_owner = NONE;
          is_changed = is_changed || (!has_holder && (changer != 0 || !is_closed[incarnation]))
       :: else
       fi;
       has_holder = false
     }
  od
}

proctype Holder() {
  bool is_usable;
end_idle:
  do
  :: d_step { key_state == ABSENT; key_state = ACQUIRING }
#ifndef MUTATE_READ_BEFORE_KEY
     listed_incarnation = incarnation;
#endif
#ifdef MUTATE_IGNORE_INTENT
     is_usable = !is_changed;
#else
     is_usable = !is_changed && intent_owner == NONE;
#endif
#ifdef MUTATE_READ_BEFORE_KEY
     listed_incarnation = incarnation;
#endif
     d_step { key_state = (is_usable -> VALID : RELEASING); is_usable = false }
  :: d_step { key_state == VALID; key_state = RELEASING }
#if defined(MUTATE_NO_EXPIRY_WAIT)
  :: d_step { key_state == RELEASING; key_state = ABSENT }
#elif defined(MUTATE_ASSUME_TIMEOUT_STARTED)
  :: d_step { key_state == RELEASING && !is_timeout_running[incarnation]; key_state = ABSENT }
#else
  :: d_step { key_state == RELEASING && HAS_EXPIRED(incarnation); key_state = ABSENT }
#endif
     listed_incarnation = NONE
  /* The node rejoins. */
  :: d_step {
       is_closed[incarnation];
#ifndef MUTATE_KEEP_KEY_AFTER_TAKEOVER
       key_state = ABSENT;
#endif
       is_suspect = is_unconfirmed;
       is_unconfirmed = false;
       intent_owner = (intent_owner == 0 -> NONE : intent_owner);
       incarnation++
     }
  od
}

proctype Thread(byte thread) {
  bool is_stale_walk, has_timeout;
  byte used_incarnation;
end_idle:
  is_stale_walk = is_changed;
  if
  :: is_cached[0] || is_cached[1] -> assert(MAY_SEARCH)
  /* A lookup that is answered from memory. */
  :: d_step {
       key_state == VALID && !is_suspect && MAY_SEARCH;
       is_unconfirmed = true;
       used_incarnation = incarnation;
#if !defined(PRIVATE_PARENT) || defined(MUTATE_CACHE_PRIVATE_ENTRY)
       has_timeout = true;
       unstarted_count[incarnation]++
#endif
     }
     is_cached[used_incarnation] = has_timeout
  /* A descriptor, or a lookup on the LUN. */
  :: is_stale_walk = false
  fi;
  /* The last request arrives. */
  d_step {
    unstarted_count[used_incarnation] = unstarted_count[used_incarnation] - has_timeout;
    is_timeout_running[used_incarnation] = is_timeout_running[used_incarnation] || has_timeout;
    has_timeout = false;
    used_incarnation = 0
  }
check_walk:
  if
  :: d_step {
       !is_suspect && is_marked && !was_refused[thread];
       assert(is_closed[0]);
       was_refused[thread] = true;
#ifdef MUTATE_ONE_REFUSAL_PER_NODE
       was_refused[1 - thread] = true;
#endif
       is_stale_walk = false
     }
  :: !is_suspect && (!is_marked || was_refused[thread]) && !is_unconfirmed
  :: d_step { !is_suspect && (!is_marked || was_refused[thread]) && is_unconfirmed; used_incarnation = incarnation }
     if
     /* A commit, or a read of the journal. */
     :: !is_closed[used_incarnation]
#ifdef MUTATE_REPEAT_IN_NEXT_INCARNATION
     :: !is_closed[incarnation]
#endif
#ifdef MUTATE_NO_CONFIRMATION
     :: skip
#endif
     :: atomic { used_incarnation != incarnation; goto check_walk }
     fi
  fi;
  atomic { assert(!is_stale_walk); used_incarnation = 0; goto end_idle }
}

#define EXPIRE(index) d_step { is_timeout_running[index]; is_timeout_running[index] = false; is_cached[index] = false }

init {
  atomic { run Changer(0); run Changer(1); run Holder(); run Thread(0); run Thread(1) }
end_idle:
  do
  :: d_step { !is_closed[0]; is_closed[0] = true }
  :: d_step { intent_owner != NONE; intent_owner = NONE }
#ifdef MUTATE_CONFIRM_UNEXPIRED_ENTRY
  :: d_step { is_unconfirmed && !is_closed[incarnation]; is_unconfirmed = false }
#else
  :: d_step { is_unconfirmed && !is_closed[incarnation] && HAS_EXPIRED(incarnation); is_unconfirmed = false }
#endif
#ifdef MUTATE_COMPARE_BEFORE_EXPIRY
  :: d_step { is_suspect; is_marked = is_changed; is_suspect = false }
#else
  :: d_step { is_suspect && HAS_EXPIRED(0); is_marked = is_changed; is_suspect = false }
#endif
  :: EXPIRE(0)
  :: EXPIRE(1)
  od
}
