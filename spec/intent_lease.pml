/* Rule D14: what the owner of an entry's deferred intent assumes without a read, against a
 * peer that changes a covered name. Any process may pause between two steps. Time
 * passes in ticks, and each age saturates. Each MUTATE_ macro removes one rule. */
#define LEASE 2
#define AGE(age) age = (age < LEASE -> age + 1 : age)

mtype = { PENDING, COMMITTED, ABORTED };
mtype outcome = PENDING;
bool is_name_changed;
byte send_age, lease_age = LEASE, wait_age;

active proctype Clock() {
end:
  do :: d_step { AGE(send_age); AGE(lease_age); AGE(wait_age) } od
}

active proctype Owner() {
  do
  :: send_age = 0;  /* The commit of another transaction. */
     if :: outcome == PENDING :: else -> break fi;
#ifdef MUTATE_START_AT_ANSWER
     send_age = 0;
#endif
     lease_age = send_age
  :: atomic { lease_age < LEASE -> assert(!is_name_changed) }  /* A lookup. */
  :: atomic { outcome == PENDING -> outcome = COMMITTED }  /* The rename. */
     break
  od
}

inline decide_intent() { outcome = (outcome == PENDING -> ABORTED : outcome) }

/* A lookup or listing on a third node, which does not wait. */
active proctype Reader() { decide_intent() }

active proctype Peer() {
  if
  :: decide_intent();
     if :: outcome == ABORTED -> wait_age = 0; wait_age == LEASE; is_name_changed = true :: else fi
#ifdef MUTATE_ONLY_ABORTER_WAITS
  :: outcome == ABORTED -> is_name_changed = true
#endif
  fi
}
