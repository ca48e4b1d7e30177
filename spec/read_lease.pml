/* A holder's read lease against a failure detector and a closer, such as `evict`, a join under the
 * same name or a second recoverer. Any process may pause between two steps. Time passes in ticks,
 * and each age saturates. Each MUTATE_ macro removes one rule. */
#define LEASE 2
#define SUSPICION 3
#define AGE(age) age = (age < SUSPICION -> age + 1 : age)

mtype = { LIVE, RECOVERING };
mtype sector = LIVE, backup = LIVE;
bool may_have_read_lease = true;  /* In the copy of the slot that a closer reads. */
bool is_closed;
byte send_age, lease_age = SUSPICION, sector_age, wait_age;

#define CHECK_LEASE assert(lease_age >= LEASE || !is_closed)

active proctype Clock() {
end:
  do :: d_step { AGE(send_age); AGE(lease_age); AGE(sector_age); AGE(wait_age) } od
}

active proctype Holder() {
  do
  :: send_age = 0;
     if
     :: atomic { sector == LIVE -> sector_age = 0 }
#ifdef MUTATE_BACKUP_HEARTBEAT_EXTENDS
     :: backup == LIVE
#endif
     :: sector != LIVE -> break
     fi;
#ifndef MUTATE_IGNORE_BACKUP
     if :: backup == LIVE :: else -> break fi;
#endif
#ifdef MUTATE_START_AT_ANSWER
     send_age = 0;
#endif
     atomic { lease_age = send_age; CHECK_LEASE }
  od
}

active proctype Detector() {
end:
  if
  :: atomic { sector == LIVE && sector_age == SUSPICION ->
              sector = RECOVERING; may_have_read_lease = false }
  /* The sector is unreadable or refuses writes, for this node or for a while. */
  :: atomic { backup = RECOVERING;
#ifdef MUTATE_BACKUP_TAKEOVER_ENDS_LEASE
              may_have_read_lease = false
#endif
     }
  fi
}

active proctype Closer() {
  if
  :: sector = RECOVERING
  :: backup = RECOVERING
  :: sector != LIVE || backup != LIVE
  fi;
#ifndef MUTATE_NO_WAIT
  if :: may_have_read_lease -> wait_age = 0; wait_age >= LEASE :: else fi;
#endif
  atomic { is_closed = true; CHECK_LEASE }
}
