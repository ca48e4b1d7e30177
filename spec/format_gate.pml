/*
 * How `diskbound upgrade` excludes a process of the previous format, which has read the superblock
 * once and may pause between any two steps. The property: it commits nothing after the upgrade.
 *
 * The old process joins twice. A join takes a number, creates a journal, recovers a predecessor's
 * slot by a transaction, claims a slot, checks the volume record and runs a transaction.
 *
 *   RECHECK_AFTER_CREATE  the process reads the volume record again after it creates its journal
 *   RETYPE_SLOTS          the upgrade gives the slots a type that the process cannot decode
 *
 * Format 1 lacks the first, so the step from it needs the second.
 */
#define MISSING 0
#define OPEN 1
#define CLOSED 2

/* The volume record. */
byte next_incarnation;
bool is_in_maintenance;
bool has_new_format;

byte journals[2];
bool are_slots_retyped;
bool is_upgraded;

#ifdef MUTATE_FORMAT_ONLY_IN_SUPERBLOCK
#define ADMITS_OLD_PROCESS (!is_in_maintenance)
#else
#define ADMITS_OLD_PROCESS (!is_in_maintenance && !has_new_format)
#endif

inline try_commit() { assert(journals[incarnation] != OPEN || !is_upgraded) }

inline require(condition) {
  if
  :: condition
  :: else -> goto end_join
  fi
}

active proctype run_old_process() {
  byte incarnation;
end_join:
  atomic {
    next_incarnation < 2 && ADMITS_OLD_PROCESS -> incarnation = next_incarnation; next_incarnation++
  }
  /* The creator replaces whatever it reads in the sector. */
  journals[incarnation] = OPEN;
#ifdef RECHECK_AFTER_CREATE
  require(ADMITS_OLD_PROCESS);
#endif
  require(!are_slots_retyped);
  try_commit();
  /* CheckExclusion. It sees the version even if only the superblock holds that. */
  require(!is_in_maintenance && !has_new_format);
  try_commit();
  goto end_join
}

/* An interrupted upgrade leaves is_in_maintenance set, and the next one repeats every step. */
active proctype run_upgrade() {
  byte index;
#ifndef MUTATE_NO_MAINTENANCE_FLAG
  is_in_maintenance = true;
#endif
#if defined(RETYPE_SLOTS) && !defined(MUTATE_JOURNALS_BEFORE_SLOTS)
  are_slots_retyped = true;
#endif
#ifndef MUTATE_JOURNALS_STAY_OPEN
  for (index : 0 .. 1) {
    journals[index] = (index < next_incarnation -> CLOSED : journals[index])
  }
#endif
#ifdef MUTATE_JOURNALS_BEFORE_SLOTS
  are_slots_retyped = true;
#endif
  atomic { has_new_format = true; is_in_maintenance = false; is_upgraded = true }
}
