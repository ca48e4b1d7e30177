/* Safety of contents keys: one record, and two nodes that each cache it and change it.
 *
 * By default the record is a leaf, which transactions change. With TIMES it is the directory's
 * state, which a plain compare-and-write changes. Any process can stop between any two steps, any
 * intent can be aborted, and a read lease can end and restart at any step.
 *
 * Invariant: whenever a node would answer from memory, it has the record's current value.
 */
#define NONE 2
#define SHARED 3
#define MAX_VALUE 2
#define PEER (1 - node)
#define COMBINED_MARK (mark == NONE || mark == node -> node : SHARED)
#ifdef MUTATE_SERVE_DURING_OWN_CHANGE
#define IS_SERVING(n) (key_state[n] == VALID && has_lease[n])
#elif defined(MUTATE_SERVE_WITHOUT_LEASE)
#define IS_SERVING(n) (key_state[n] == VALID && !is_changing[n])
#else
#define IS_SERVING(n) (key_state[n] == VALID && has_lease[n] && !is_changing[n])
#endif
/* An image never repeats, so a write makes every earlier read useless for a comparison. */
#define REPLACE_IMAGE aborted_owner = NONE; has_image[0] = false; has_image[1] = false; has_image[2] = false; has_image[3] = false

mtype = { ABSENT, ACQUIRING, VALID };

/* The LUN. A mark is NONE, SHARED or a node. */
byte value;
byte mark = NONE;
byte intent_owner = NONE;
/* The image is an aborted intent of this node. */
byte aborted_owner = NONE;
bool is_listed[2];

/* The nodes. `has_image` is by process: the holders, and then the changers. */
mtype key_state[2] = ABSENT;
byte cached_value[2];
bool has_lease[2] = true;
bool is_changing[2];
bool has_image[4];

proctype Holder(byte node) {
  bool is_usable, needs_write;
end_idle:
  do
  :: d_step {
#ifdef MUTATE_ACQUIRE_DURING_OWN_CHANGE
       key_state[node] == ABSENT && has_lease[node];
#else
       key_state[node] == ABSENT && has_lease[node] && !is_changing[node];
#endif
       key_state[node] = ACQUIRING
     }
#ifndef MUTATE_READ_BEFORE_KEY
     is_listed[node] = true;
#endif
     d_step {
#ifdef MUTATE_IGNORE_INTENT
       is_usable = true;
#else
       is_usable = intent_owner == NONE;
#endif
#if defined(MUTATE_KEEP_FOREIGN_MARK)
       needs_write = mark == NONE;
#elif defined(TIMES) && !defined(MUTATE_KEEP_MARKED_STATE)
       needs_write = true;
#else
       needs_write = mark != COMBINED_MARK;
#endif
       cached_value[node] = value;
       has_image[node] = needs_write
     }
#ifdef MUTATE_READ_BEFORE_KEY
     is_listed[node] = true;
#endif
     d_step {
       if
       :: is_usable && needs_write && has_image[node] -> mark = COMBINED_MARK; REPLACE_IMAGE
       :: else -> is_usable = is_usable && !needs_write
       fi;
       has_image[node] = false;
       needs_write = false
     }
     d_step {
       key_state[node] = (is_usable && key_state[node] == ACQUIRING -> VALID : ABSENT);
       is_usable = false
     }
  :: d_step { key_state[node] == ABSENT; is_listed[node] = false }
  od
}

/* Ends if the peer is not listed, has no lease, or serves a recall. */
inline ExcludePeer() {
  if
  :: !is_listed[PEER]
  :: !has_lease[PEER]
  :: key_state[PEER] = ABSENT
  fi
}

proctype Changer(byte node) {
  byte read_mark, new_mark;
  bool is_committed;
end_idle:
  do
  :: d_step { value < MAX_VALUE && intent_owner == NONE; read_mark = mark; has_image[2 + node] = true }
     d_step {
       is_changing[node] = read_mark != NONE;
#ifdef TIMES
       key_state[node] = (is_changing[node] -> ABSENT : key_state[node]);
#elif !defined(MUTATE_KEEP_OWN_ACQUISITION)
       key_state[node] = (is_changing[node] && key_state[node] != VALID -> ABSENT : key_state[node]);
#endif
       new_mark = (is_changing[node] && key_state[node] == VALID -> node : NONE)
     }
#if !defined(TIMES) && !defined(MUTATE_CHECK_BEFORE_INTENT)
     d_step { if :: has_image[2 + node] -> intent_owner = node; REPLACE_IMAGE :: else fi }
#endif
     if
     :: read_mark == NONE || read_mark == node
     :: else -> ExcludePeer()
     fi;
#ifdef MUTATE_CHECK_BEFORE_INTENT
     d_step { if :: has_image[2 + node] -> intent_owner = node; REPLACE_IMAGE :: else fi }
#endif
     d_step {
#ifdef TIMES
       is_committed = has_image[2 + node];
#else
       is_committed = intent_owner == node;
#endif
       if
       :: is_committed -> value++; mark = new_mark; intent_owner = NONE; REPLACE_IMAGE
       /* A rollback. */
#ifdef MUTATE_ROLLBACK_RESTORES_MARK
       :: !is_committed && aborted_owner == node -> mark = read_mark; REPLACE_IMAGE
#else
       :: !is_committed && aborted_owner == node -> REPLACE_IMAGE
#endif
       :: else
       fi;
       read_mark = 0;
       new_mark = 0
     }
     d_step {
       if
       :: is_changing[node] && key_state[node] == VALID && is_committed && mark != NONE -> cached_value[node]++
       :: else
       fi;
       is_changing[node] = false;
       is_committed = false
     }
  od
}

init {
  atomic { run Holder(0); run Holder(1); run Changer(0); run Changer(1) }
end_idle:
  do
  :: assert((!IS_SERVING(0) || cached_value[0] == value) && (!IS_SERVING(1) || cached_value[1] == value))
#ifdef MUTATE_ABORT_CLEARS_MARK
  :: d_step { intent_owner != NONE; aborted_owner = intent_owner; intent_owner = NONE; mark = NONE }
#else
  :: d_step { intent_owner != NONE; aborted_owner = intent_owner; intent_owner = NONE; mark = (mark == NONE -> NONE : SHARED) }
#endif
  :: has_lease[0] = false
#ifdef MUTATE_KEY_SURVIVES_LEASE_GAP
  :: has_lease[0] = true
#else
  :: d_step { !has_lease[0]; has_lease[0] = true; key_state[0] = ABSENT }
#endif
  od
}
