/*
 * The device and the journals for the models of deferred intents, which define RECORD_COUNT,
 * apply_commit(stamp) and check_disk(). A deferred intent shares its number with the transaction
 * that commits it, and one abort horizon stands for both.
 *
 * One step is one device command. A process that is never scheduled again has crashed or is paused.
 */

#ifndef FAULT_COUNT
#define FAULT_COUNT 0
#endif

/* A CAW that timed out and can still land. */
byte fault_count;
bool has_delayed_caw;
bool is_delayed_caw_from_owner;
byte delayed_sector;
int delayed_expected;
int delayed_desired;

/* The owner's memory. The numbers 1 to 3 are taken when the create starts. */
int own_journal;
byte uncommitted_mask = INITIAL_UNCOMMITTED_MASK;
byte max_pruned;

hidden byte ghost_stamp;

inline execute_caw(is_owner, sector, expected, desired) {
  d_step {
    is_success = disk[sector] == expected && !(is_owner && is_fenced);
    if
    :: is_success ->
      disk[sector] = desired;
      for (ghost_stamp : 1 .. LAST_PEER_STAMP) {
        if
        :: (requested_mask & ~committed_mask & BIT(ghost_stamp)) && IS_COMMITTED_NOW(ghost_stamp) ->
          assert(!(IS_OWNER_STAMP(ghost_stamp) && is_taken_over));
          assert(!(forbidden_mask & BIT(ghost_stamp)));
          committed_mask = committed_mask | BIT(ghost_stamp);
          apply_commit(ghost_stamp)
        :: else
        fi
      }
      check_disk()
    :: else
    fi
  }
}

/*
 * A fault is a timeout and a resend, or a duplicate from the host adapter: either way, one more
 * copy can land at any time, and its reply is lost. So a miscompare may follow a success.
 */
inline send_caw(is_owner, sector, expected, desired) {
  if
  :: atomic {
      fault_count < FAULT_COUNT && !has_delayed_caw ->
      fault_count++;
      has_delayed_caw = true;
      is_delayed_caw_from_owner = is_owner;
      delayed_sector = sector;
      delayed_expected = expected;
      delayed_desired = desired
    }
    execute_caw(is_owner, sector, expected, desired)
  :: execute_caw(is_owner, sector, expected, desired)
  fi
}

proctype DeliverDelayedCaws() {
  bool is_success;
end:
  do
  :: atomic {
      has_delayed_caw ->
      execute_caw(is_delayed_caw_from_owner, delayed_sector, delayed_expected, delayed_desired);
      has_delayed_caw = false; is_delayed_caw_from_owner = false; is_success = false;
      delayed_sector = 0; delayed_expected = 0; delayed_desired = 0
    }
  od
}

#ifdef MUTATE_IGNORE_HORIZON
#define CANNOT_COMMIT(sequence) IS_CLOSED(own_journal)
#elif defined(MUTATE_IGNORE_CLOSED)
#define CANNOT_COMMIT(sequence) ((sequence) <= HORIZON(own_journal))
#else
#define CANNOT_COMMIT(sequence) IS_ABORTED(own_journal, sequence)
#endif

/* Sets `is_committed`. The mutants apply only to the deferred numbers. */
inline commit_own_transaction(sequence) {
  do
  :: atomic { IS_COMMITTED(own_journal, sequence) -> is_committed = true; break }
  :: atomic {
      !IS_COMMITTED(own_journal, sequence) ->
      if
      :: (sequence < CREATE -> CANNOT_COMMIT(sequence) : IS_ABORTED(own_journal, sequence)) ->
        assert(!(committed_mask & BIT(sequence)));
        requested_mask = requested_mask & ~BIT(sequence);
        is_committed = false;
        break
      :: else ->
        requested_mask = requested_mask | BIT(sequence);
        desired_image = JOURNAL_IMAGE(uncommitted_mask & ~BIT(sequence), max_pruned,
                                      HORIZON(own_journal), MAX(LAST(own_journal), sequence))
      fi
    }
    send_caw(true, OWNER_JOURNAL, own_journal, desired_image);
    atomic {
      own_journal = (is_success -> desired_image : disk[OWNER_JOURNAL]);
      uncommitted_mask = uncommitted_mask & ~(IS_COMMITTED(own_journal, sequence) << sequence);
      desired_image = 0; is_success = false
    }
  od
}

inline prune_transaction(sequence) {
  atomic {
    uncommitted_mask = uncommitted_mask & ~BIT(sequence);
    max_pruned = MAX(max_pruned, sequence)
  }
}

/* Reads the owner's journal into `journal`, and aborts `sequence` if it is pending. */
inline decide_own_sequence(is_owner, sequence) {
  do
  :: atomic {
      journal = disk[OWNER_JOURNAL];
      is_journal_older = false;
      if :: !IS_PENDING(journal, sequence) -> break :: else fi
    }
    send_caw(is_owner, OWNER_JOURNAL, journal, WITH_HORIZON(journal, sequence));
    is_success = false
  od
}

/*
 * Sets `image` and `value` for `sector`, and aborts a pending intent. `is_journal_older` says that
 * the caller had `journal` before it read `image`. The peer's journal never prunes.
 */
inline read_record(is_owner, sector) {
  do
  :: atomic {
      image = disk[sector];
      is_journal_older = true;
      value = BODY(image);
      if :: !IS_INTENT(image) -> break :: else fi
    }
    if
    :: IS_OWNER_STAMP(STAMP(image)) ->
      if
      :: IS_PENDING(journal, STAMP(image)) -> decide_own_sequence(is_owner, STAMP(image))
      :: else
      fi;
      atomic {
        if
        :: !IS_COMMITTED(journal, STAMP(image)) -> value = PREVIOUS(image); break
        :: MAY_BE_PRUNED(STAMP(image))
        :: else -> break
        fi
      }
    :: else ->
      execute_caw(is_owner, PEER_JOURNAL(STAMP(image)), PENDING, ABORTED);
      atomic {
        is_success = false;
        if
        :: disk[PEER_JOURNAL(STAMP(image))] == ABORTED -> value = PREVIOUS(image); break
        :: disk[PEER_JOURNAL(STAMP(image))] == COMMITTED -> break
        :: else
        fi
      }
    fi
  od
}

/* With RESERVATIONS, the preemption may also be incomplete, as after kKeyAlreadyRemoved. */
inline take_over_owner() {
#ifdef RESERVATIONS
  if :: is_fenced = true :: skip fi;
#endif
  do
  :: atomic {
      journal = disk[OWNER_JOURNAL];
      if :: IS_CLOSED(journal) -> is_taken_over = true; journal = 0; break :: else fi
    }
    send_caw(false, OWNER_JOURNAL, journal, journal | 1);
    is_success = false
  od
}
