/*
 * A deferred intent in a new inode: rules D1 to D4 and D9 to D12.
 *
 * The owner has created a file. It commits data through the intent, or cancels that and commits
 * the data by an ordinary transaction. WITH_CHMOD replaces that transaction by an earlier one that
 * changes the mode and keeps the intent, and WITHOUT_RETRY omits it. A peer changes the mode, or
 * unlinks and reclaims the file. Another file takes the inode's block once it is free.
 */

#define INODE 0
#define RECORD_COUNT 1
#include "deferred_format.pml"

/* The bits of an inode. The specification has neither DEFERRED nor ABORT_MARK. */
#define FIRST_DATA 1
#define SECOND_DATA 2
#define NEW_MODE 4
#define UNLINKED 8
#define ABORT_MARK 16
#define DEFERRED 32
#define TOMBSTONE (FIRST_DATA | SECOND_DATA)
#define CLEAR_INTENT(value) ((value) & ~(ABORT_MARK | DEFERRED))
/* Contents of the body sector that have another stamp or allocation id. */
#define FOREIGN 63
/* In place of a body whose intent has left the inode. */
#define GONE 62

#define NEW_IMAGE RECORD_IMAGE(FIRST_NONCE + 1, DEFERRED, 0)

#ifdef MUTATE_NOT_LISTED
#define INITIAL_UNCOMMITTED_MASK BIT(CREATE)
#else
#define INITIAL_UNCOMMITTED_MASK (BIT(FSYNC) | BIT(CREATE))
#endif

bool is_block_reused;
/* The owner's slot is free, or in a quarantine that has been drained. */
bool is_slot_drained;
byte body_sector = FOREIGN;
/* The contents of a plain write that timed out and can still land, or 0. */
byte delayed_write;

/* The specification, and what each transaction has read and writes. */
byte inode;
byte old_values[LAST_PEER_STAMP + 1];
byte new_values[LAST_PEER_STAMP + 1];
int reader_states;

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
  assert(((ghost_value & DEFERRED) && IS_COMMITTED_NOW(FSYNC) -> body_sector
                                                              : CLEAR_INTENT(ghost_value)) == inode);
  assert(!is_block_reused || body_sector == FOREIGN)
}

#include "deferred_journal.pml"

inline execute_write(contents) {
  d_step { body_sector = (is_fenced -> body_sector : contents); check_disk() }
}

/* A write that timed out lands any number of times, until a drain. */
proctype DeliverDelayedWrites() {
end:
  do
  :: atomic { delayed_write && body_sector != delayed_write -> execute_write(delayed_write) }
  od
}

proctype ReuseBlock() {
end:
  atomic {
    inode == TOMBSTONE ->
    d_step { is_block_reused = true; body_sector = FOREIGN; check_disk() }
  }
}

/* One command reads both sectors, in any order. `body_copy` may therefore be older than `image`. */
inline read_inode(is_owner) {
  body_copy = body_sector;
  do
  :: read_record(is_owner, INODE);
    if :: !(value & DEFERRED) -> break :: else fi;
    if :: IS_PENDING(journal, FSYNC) -> decide_own_sequence(is_owner, FSYNC) :: else fi;
    if
    :: !IS_COMMITTED(journal, FSYNC) -> value = CLEAR_INTENT(value) | ABORT_MARK; break
    :: else
    fi;
#ifndef MUTATE_NO_REREAD
    if :: MAY_BE_PRUNED(FSYNC) && disk[INODE] != image -> body_copy = GONE :: else fi;
#endif
#ifdef MUTATE_NO_STAMP_CHECK
    if :: body_copy != GONE -> value = body_sector; break :: else fi;
#endif
#ifndef MUTATE_NO_BODY_REREAD
    body_copy = (body_copy == FOREIGN -> body_sector : body_copy);
#endif
    if :: body_copy < GONE -> value = body_copy; break :: else -> body_copy = FOREIGN fi;
    /* A mismatch under an unchanged inode is reported as damage, and the model has none. */
    assert(disk[INODE] != image)
  od;
  body_copy = 0
}

proctype RunOwner() {
  NODE_VARIABLES;
  byte body_copy;
  int desired_image;
  bool is_committed;

  commit_own_transaction(CREATE);
  if :: !is_committed -> goto done :: else fi;
#ifdef WITH_CHMOD
  new_values[LATER] = NEW_MODE;
  send_caw(true, INODE, NEW_IMAGE, RECORD_IMAGE(LATER, DEFERRED | NEW_MODE, DEFERRED));
  if :: is_success -> commit_own_transaction(LATER) :: else -> goto done fi;
  if :: !is_committed -> goto done :: else fi;
#ifndef MUTATE_STALE_IMAGE
  old_values[FSYNC] = NEW_MODE;
#endif
#endif
  new_values[FSYNC] = old_values[FSYNC] | FIRST_DATA;
  if
  :: skip ->
    if
    :: atomic { execute_write(new_values[FSYNC]); is_success = !is_fenced }
    :: atomic { delayed_write = new_values[FSYNC]; is_success = false }
    fi;
#ifdef MUTATE_COMMIT_BEFORE_WRITE
    is_success = true;
#endif
#ifdef MUTATE_BODY_WRITTEN_TWICE
    atomic { new_values[FSYNC] = SECOND_DATA; execute_write(SECOND_DATA) }
#endif
    if
    :: is_success ->
      commit_own_transaction(FSYNC);
      if
      :: is_committed -> assert(committed_mask & BIT(FSYNC)); goto done
      :: else
      fi
    :: else
    fi
  :: skip
  fi;

#ifndef MUTATE_REMOVAL_WITHOUT_DRAIN
  delayed_write = 0;
#endif
#ifndef MUTATE_NO_REMOVAL
  do
  :: is_fenced -> goto done
  :: else ->
    journal = WITH_HORIZON(own_journal, MAX(HORIZON(own_journal), FSYNC));
    read_inode(true);
    if :: !(value & ABORT_MARK) -> break :: else fi;
    send_caw(true, INODE, image, RECORD_IMAGE(FIRST_NONCE, CLEAR_INTENT(value), 0))
  od;
  atomic { image = 0; journal = 0; value = 0 }
#endif
  prune_transaction(FSYNC);
  /* Any later commit stores the pruned list. */
  atomic {
    desired_image = JOURNAL_IMAGE(uncommitted_mask, max_pruned, HORIZON(own_journal),
                                  LAST(own_journal));
    if :: IS_CLOSED(own_journal) -> goto done :: else fi
  }
  send_caw(true, OWNER_JOURNAL, own_journal, desired_image);
  atomic { own_journal = disk[OWNER_JOURNAL]; desired_image = 0 }

#if !defined(WITHOUT_RETRY) && !defined(WITH_CHMOD)
  read_inode(true);
  if :: value == TOMBSTONE -> goto done :: else fi;
  atomic {
    old_values[LATER] = value; new_values[LATER] = value | FIRST_DATA;
    journal = 0; is_journal_older = false
  }
  send_caw(true, INODE, image, RECORD_IMAGE(LATER, value | FIRST_DATA, value));
  if :: is_success -> commit_own_transaction(LATER) :: else fi;
#endif
done:
  atomic {
    image = 0; journal = 0; value = 0; desired_image = 0; is_journal_older = false;
    is_success = false; is_committed = false
  }
}

proctype RunPeer() {
  NODE_VARIABLES;
  byte body_copy;
  byte stamp;
end:
  committed_mask & BIT(CREATE);
  for (stamp : FIRST_PEER_STAMP .. LAST_PEER_STAMP) {
#ifdef MUTATE_WRITER_DOES_NOT_ABORT
    journal = WITH_HORIZON(disk[OWNER_JOURNAL], FSYNC);
#endif
    read_inode(false);
    atomic {
      old_values[stamp] = CLEAR_INTENT(value);
      journal = 0; is_journal_older = false;
      if
#ifdef MUTATE_NOT_RETAINED
      :: value & UNLINKED -> new_values[stamp] = TOMBSTONE
#else
      :: (value & UNLINKED) && (!(value & ABORT_MARK) || is_slot_drained) ->
        new_values[stamp] = TOMBSTONE
#endif
      :: new_values[stamp] = CLEAR_INTENT(value) | UNLINKED
      :: new_values[stamp] = CLEAR_INTENT(value) ^ NEW_MODE
      fi
    }
    send_caw(false, INODE, image,
             RECORD_IMAGE(stamp, new_values[stamp] | value & ABORT_MARK, value));
    if
    :: is_success -> execute_caw(false, PEER_JOURNAL(stamp), PENDING, COMMITTED)
    :: else
    fi;
    atomic {
      image = 0; value = 0; is_success = false; is_journal_older = false;
      old_values[stamp] = 0; new_values[stamp] = 0
    }
  }
  journal = 0
}

proctype ReadAttributes() {
  NODE_VARIABLES;
  byte body_copy;
  byte sent_mask;
  journal = disk[OWNER_JOURNAL];
end:
  atomic {
    committed_mask & BIT(CREATE) ->
    reader_states = BIT(inode);
    sent_mask = requested_mask & BIT(FSYNC)
  }
  read_inode(false);
  atomic {
    assert(value < GONE && (reader_states & BIT(CLEAR_INTENT(value))));
    forbidden_mask = sent_mask & ~committed_mask;
    reader_states = 0; image = 0; journal = 0; value = 0; sent_mask = 0
  }
}

/* Without a fence, the slot stays in quarantine. */
proctype TakeOver() {
  int journal;
  bool is_success;
  take_over_owner();
#ifdef MUTATE_NO_QUARANTINE
  is_slot_drained = true
#else
  is_slot_drained = is_fenced
#endif
}

init {
  atomic {
    disk[INODE] = NEW_IMAGE;
#if FAULT_COUNT
    run DeliverDelayedCaws();
#endif
    run DeliverDelayedWrites();
    run ReuseBlock();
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
