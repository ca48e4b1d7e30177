/*
 * A rename whose intents are all deferred reads the directory's times in its first round trip.
 * If a listing after a stat misses the rename, a stat after the rename must give another time.
 */

mtype = { ABSENT, PENDING, COMMITTED, ABORTED };
#ifdef MUTATE_ORDINARY_INTENT
/* The intent is placed in the same round trip as the read. */
mtype entry = ABSENT;
#else
mtype entry = PENDING;
#endif
bool is_observed, has_time_intent;
byte time;

active proctype RunChange() {
  atomic { if :: is_observed -> has_time_intent = true :: else fi }
  entry = (entry == ABSENT -> PENDING : entry);
  atomic {
    if
    :: entry == PENDING -> entry = COMMITTED; time = time + has_time_intent
    :: else
    fi
  }
}

active proctype RunObserver() {
  byte first_time;
  bool is_listed;
  atomic { is_observed = true; first_time = time }
#ifndef MUTATE_LISTING_IGNORES_INTENT
  entry = (entry == PENDING -> ABORTED : entry);
#endif
  is_listed = entry == COMMITTED;
  assert(is_listed || entry != COMMITTED || time != first_time)
}
