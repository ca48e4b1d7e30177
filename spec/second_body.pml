/*
 * The second deferred intent of an inode: rule D15, with D3, D4, D7 and D9 to D12.
 *
 * The owner has created a file whose image has the intent FSYNC. Its first commit writes a body
 * that has the intent RENAME, and its rename writes the second body. Either step can fail, and the
 * owner then removes the intent. WITH_CHMOD puts an ordinary transaction between them, which keeps
 * the intent. A peer changes the mode, or unlinks and reclaims the file.
 */

#define INODE 0
#define RECORD_COUNT 1
#include "deferred_format.pml"

/* The bits of an inode. The specification has only the first three. */
#define RENAMED 1
#define NEW_MODE 2
#define UNLINKED 4
#define ABORT_MARK 8
#define FIRST_INTENT 16
#define SECOND_INTENT 32
#define INTENTS (FIRST_INTENT | SECOND_INTENT)
#define CLEAR_INTENT(value) ((value) & ~(ABORT_MARK | INTENTS))
#define GET_SEQUENCE(value) ((value) & FIRST_INTENT -> FSYNC : RENAME)
/* Contents of a body's sector that have another stamp or allocation id. */
#define FOREIGN 63

#define NEW_IMAGE RECORD_IMAGE(FIRST_NONCE + 1, FIRST_INTENT, 0)

#ifdef MUTATE_NOT_LISTED
#define INITIAL_UNCOMMITTED_MASK (BIT(FSYNC) | BIT(CREATE))
#else
#define INITIAL_UNCOMMITTED_MASK (BIT(FSYNC) | BIT(RENAME) | BIT(CREATE))
#endif

bool is_block_reused;
bool is_slot_drained;
/* By sequence number. */
byte bodies[RENAME + 1] = FOREIGN;
/* The second body, if its write timed out and can still land. */
byte delayed_write;
/* The rename has returned an error. */
bool has_rename_failed;

/* The specification, and what each transaction has read and writes. */
byte inode;
byte old_values[LAST_PEER_STAMP + 1];
byte new_values[LAST_PEER_STAMP + 1];
byte reader_states;

hidden byte ghost_value;

inline apply_commit(stamp) {
  if
  :: stamp != CREATE -> assert(inode == old_values[stamp]); inode = new_values[stamp]
  :: else
  fi;
  reader_states = (reader_states -> reader_states | BIT(inode) : 0)
}

inline check_disk() {
  ghost_value = CURRENT_VALUE(INODE);
  ghost_value = ((ghost_value & FIRST_INTENT) && IS_COMMITTED_NOW(FSYNC) -> bodies[FSYNC]
                                                                         : ghost_value);
  /* A repair without the journal commits an intent whose body exists. */
  assert(!(has_rename_failed && (ghost_value & SECOND_INTENT) && bodies[RENAME] != FOREIGN));
  ghost_value = ((ghost_value & SECOND_INTENT) && IS_COMMITTED_NOW(RENAME) -> bodies[RENAME]
                                                                           : ghost_value);
  assert(ghost_value != FOREIGN && CLEAR_INTENT(ghost_value) == inode);
  assert(!is_block_reused || bodies[RENAME] == FOREIGN)
}

#include "deferred_journal.pml"

inline execute_write(sequence, contents) {
  d_step { bodies[sequence] = (is_fenced -> bodies[sequence] : contents); check_disk() }
}

/* A write that timed out lands any number of times, until a drain. */
proctype DeliverDelayedWrites() {
end:
  do
  :: atomic {
      delayed_write && bodies[RENAME] != delayed_write -> execute_write(RENAME, delayed_write)
    }
  od
}

/* Aborts the pending intents of the inode, and follows the committed ones. */
inline read_inode(is_owner) {
  read_record(is_owner, INODE);
  do
  :: !(value & INTENTS) -> break
  :: else ->
#ifdef MUTATE_SECOND_NOT_ABORTED
    if
    :: (value & SECOND_INTENT) && IS_PENDING(journal, RENAME) -> value = CLEAR_INTENT(value); break
    :: else
    fi;
#endif
    if
    :: IS_PENDING(journal, GET_SEQUENCE(value)) -> decide_own_sequence(is_owner, GET_SEQUENCE(value))
    :: else
    fi;
    if
    :: !IS_COMMITTED(journal, GET_SEQUENCE(value)) -> value = CLEAR_INTENT(value) | ABORT_MARK
    :: else ->
#ifdef MUTATE_NO_REREAD
      is_success = (value & SECOND_INTENT) != 0;
#endif
      is_success = is_success || !MAY_BE_PRUNED(GET_SEQUENCE(value));
      value = bodies[GET_SEQUENCE(value)];
      if
      :: atomic { (is_success && value != FOREIGN) -> is_success = false }
      :: else ->
        is_success = false;
        if
        :: disk[INODE] != image -> read_record(is_owner, INODE)
        /* A mismatch under an unchanged inode is reported as damage, and the model has none. */
        :: else -> assert(value != FOREIGN)
        fi
      fi
    fi
  od
}

/* The owner treats a cancelled intent as aborted. */
inline remove_intent(sequence) {
#ifndef MUTATE_REMOVAL_WITHOUT_DRAIN
  delayed_write = 0;
#endif
  do
  :: is_fenced -> goto done
  :: else ->
    journal = WITH_HORIZON(own_journal, MAX(HORIZON(own_journal), sequence));
    read_inode(true);
    if :: !(value & ABORT_MARK) -> break :: else fi;
    send_caw(true, INODE, image, RECORD_IMAGE(FIRST_NONCE, CLEAR_INTENT(value), 0));
    is_success = false
  od;
  prune_transaction(sequence);
  /* Any later commit stores the pruned list. */
  atomic {
    image = 0; journal = 0; value = 0;
    desired_image = JOURNAL_IMAGE(uncommitted_mask, max_pruned, HORIZON(own_journal),
                                  LAST(own_journal));
    if :: IS_CLOSED(own_journal) -> goto done :: else fi
  }
  send_caw(true, OWNER_JOURNAL, own_journal, desired_image);
  goto done
}

proctype RunOwner() {
  NODE_VARIABLES;
  int desired_image;
  bool is_committed;

  commit_own_transaction(CREATE);
  if :: !is_committed -> goto done :: else fi;
  execute_write(FSYNC, SECOND_INTENT);
  if
  :: !is_fenced -> commit_own_transaction(FSYNC)
  :: is_committed = false
  fi;
  if
  :: !is_committed -> prune_transaction(RENAME); is_success = false; remove_intent(FSYNC)
  :: else
  fi;

  image = NEW_IMAGE;
#ifdef WITH_CHMOD
  atomic {
    new_values[LATER] = NEW_MODE;
    image = RECORD_IMAGE(LATER, SECOND_INTENT | NEW_MODE, SECOND_INTENT)
  }
  send_caw(true, INODE, NEW_IMAGE, image);
  if :: is_success -> commit_own_transaction(LATER) :: else -> goto done fi;
  if :: !is_committed -> goto done :: else fi;
#ifndef MUTATE_STALE_IMAGE
  old_values[RENAME] = NEW_MODE;
#endif
#endif

  new_values[RENAME] = old_values[RENAME] | RENAMED;
  if
  :: atomic { execute_write(RENAME, new_values[RENAME]); is_success = !is_fenced }
  :: atomic { delayed_write = new_values[RENAME]; is_success = false }
  fi;
#ifdef MUTATE_COMMIT_BEFORE_WRITE
  is_success = true;
#endif
  /* A commit check can fail too. */
  if
  :: is_success -> commit_own_transaction(RENAME)
  :: is_committed = false
  fi;
  if :: is_committed -> goto done :: else fi;
#ifndef MUTATE_NO_ROLLBACK
  send_caw(true, INODE, image, RECORD_IMAGE(FIRST_NONCE + 2, old_values[RENAME] | ABORT_MARK, 0));
#endif
  d_step { has_rename_failed = !is_fenced; is_success = false; check_disk() }
  remove_intent(RENAME);
done:
  atomic {
    image = 0; journal = 0; value = 0; desired_image = 0; is_journal_older = false;
    is_success = false; is_committed = false
  }
}

proctype RunPeer() {
  NODE_VARIABLES;
end:
  committed_mask & BIT(CREATE);
  read_inode(false);
  atomic {
    old_values[FIRST_PEER_STAMP] = CLEAR_INTENT(value);
    journal = 0; is_journal_older = false;
    if
    :: new_values[FIRST_PEER_STAMP] = CLEAR_INTENT(value) | UNLINKED
    :: new_values[FIRST_PEER_STAMP] = CLEAR_INTENT(value) ^ NEW_MODE
    fi
  }
  send_caw(false, INODE, image,
           RECORD_IMAGE(FIRST_PEER_STAMP, new_values[FIRST_PEER_STAMP] | value & ABORT_MARK, value));
  if
  :: is_success -> execute_caw(false, PEER_JOURNAL(FIRST_PEER_STAMP), PENDING, COMMITTED)
  :: else
  fi;
  atomic { image = 0; value = 0; is_success = false }
end_reclamation:
  atomic {
    (inode & UNLINKED) && (!(CURRENT_VALUE(INODE) & ABORT_MARK) || is_slot_drained) ->
    d_step { is_block_reused = true; bodies[RENAME] = FOREIGN; check_disk() }
  }
}

proctype ReadAttributes() {
  NODE_VARIABLES;
  byte sent_mask;
  journal = disk[OWNER_JOURNAL];
end:
  atomic {
    committed_mask & BIT(CREATE) ->
    reader_states = BIT(inode);
    sent_mask = requested_mask & BIT(RENAME)
  }
  read_inode(false);
  atomic {
    assert(reader_states & BIT(CLEAR_INTENT(value)));
    forbidden_mask = sent_mask & ~committed_mask;
    reader_states = 0; image = 0; journal = 0; value = 0; sent_mask = 0
  }
}

/* Without a fence, the slot stays in quarantine. */
proctype TakeOver() {
  int journal;
  bool is_success;
  take_over_owner();
  is_slot_drained = is_fenced
}

init {
  atomic {
    disk[INODE] = NEW_IMAGE;
#if FAULT_COUNT
    run DeliverDelayedCaws();
#endif
    run DeliverDelayedWrites();
    run RunOwner();
    run RunPeer();
#ifdef WITH_READER
    run ReadAttributes();
#endif
#ifdef WITH_TAKEOVER
    run TakeOver();
#endif
  }
}
