/*
 * A deferred intent in a directory entry: rules D1 to D8.
 *
 * The owner creates a temporary name, and then renames it or cancels the intent. By default, the
 * intent renames the entry to its stem, and replaces that.
 * With TWO_LEAVES or SAME_LEAF it removes the entry, and an
 * ordinary intent adds or replaces the target, in another leaf or in the same one. A peer runs
 * PEER_COUNT transactions, each any of: create the target, unlink either name, create or unlink
 * another name in the leaf, split the leaf.
 */

#ifndef PEER_COUNT
#define PEER_COUNT 1
#endif

#define SOURCE_LEAF 0
#define CHILD_LEAF 1
#define SECOND_LEAF 2
#define RECORD_COUNT 3
#include "deferred_format.pml"

/* The bits of a leaf. The specification is a leaf with all names and without a deferred intent. */
#define TEMPORARY 1
#define OWNER_TARGET 2
#define PEER_TARGET 4
#define TARGET (OWNER_TARGET | PEER_TARGET)
#define OTHER 8
#define DEFERRED 16
#define INTERIOR 32

#ifdef TWO_LEAVES
#define TARGET_LEAF SECOND_LEAF
#else
#define TARGET_LEAF SOURCE_LEAF
#endif
#if defined(TWO_LEAVES) || defined(SAME_LEAF)
#define ADDED_NAME 0
#else
#define ADDED_NAME OWNER_TARGET
#endif
#define APPLY_OUTCOME(leaf, is_applied) \
  (((leaf) & DEFERRED) && (is_applied) \
       -> (leaf) & ~(DEFERRED | TEMPORARY | (ADDED_NAME -> TARGET : 0)) | ADDED_NAME \
       : (leaf) & ~DEFERRED)
#ifdef MUTATE_STEM_NOT_COVERED
#define COVERED_NAMES TEMPORARY
#else
#define COVERED_NAMES (TEMPORARY | (ADDED_NAME -> TARGET : 0))
#endif
#ifdef MUTATE_NOT_LISTED
#define INITIAL_UNCOMMITTED_MASK BIT(CREATE)
#else
#define INITIAL_UNCOMMITTED_MASK (BIT(RENAME) | BIT(CREATE))
#endif

byte names;
/* The target that the owner's rename expects to replace. */
byte replaced_target;
/* What the peer's running transaction has read, and the bits that it inverts. */
byte peer_read_mask;
byte peer_read_names;
byte peer_changed_mask;
/* One bit for each value of `names` since the reader's request arrived. */
int reader_states;

hidden byte ghost_leaf;

inline apply_commit(stamp) {
  if
  :: stamp == CREATE -> assert(!(names & TEMPORARY)); names = names | TEMPORARY
  :: stamp == RENAME ->
    assert((names & (TEMPORARY | TARGET)) == (TEMPORARY | replaced_target));
#ifdef MUTATE_OTHER_EFFECT
    names = names & ~TEMPORARY
#else
    names = names & ~(TEMPORARY | TARGET) | OWNER_TARGET
#endif
  :: stamp >= FIRST_PEER_STAMP ->
    assert((names & peer_read_mask) == peer_read_names);
    names = names ^ peer_changed_mask
  :: else
  fi;
  reader_states = (reader_states -> reader_states | BIT(names) : 0)
}

inline check_disk() {
  ghost_leaf = CURRENT_VALUE(SOURCE_LEAF);
  ghost_leaf = (ghost_leaf == INTERIOR -> CURRENT_VALUE(CHILD_LEAF) : ghost_leaf);
  ghost_leaf = APPLY_OUTCOME(ghost_leaf, IS_COMMITTED_NOW(RENAME)) | CURRENT_VALUE(SECOND_LEAF);
  assert(ghost_leaf == names)
}

#include "deferred_journal.pml"

/* Sets `leaf_sector`, `image` and `value`. */
inline read_leaf(is_owner, first_sector) {
  leaf_sector = first_sector;
  do
  :: read_record(is_owner, leaf_sector);
    atomic { if :: value == INTERIOR -> leaf_sector = CHILD_LEAF :: else -> break fi }
  od
}

#if defined(MUTATE_OTHER_EFFECT)
/* An unlink that rewrites the leaf, under the sequence number of the rename. */
#define ORDINARY_INTENT RECORD_IMAGE(RENAME, value & ~(TEMPORARY | DEFERRED), value)
#elif !ADDED_NAME
#define ORDINARY_INTENT RECORD_IMAGE(RENAME, value & OTHER | OWNER_TARGET, value)
#endif

proctype RunOwner() {
  NODE_VARIABLES;
  byte leaf_sector;
  int desired_image;
  bool is_committed;

  read_leaf(true, SOURCE_LEAF);
  replaced_target = value & TARGET;
  send_caw(true, leaf_sector, image, RECORD_IMAGE(CREATE, value | TEMPORARY | DEFERRED, value));
  if :: !is_success -> goto done :: else fi;
  commit_own_transaction(CREATE);
  if :: !is_committed -> goto done :: else fi;

  if
  :: skip ->
#ifdef ORDINARY_INTENT
    read_leaf(true, TARGET_LEAF);
    replaced_target = value & TARGET;
    send_caw(true, leaf_sector, image, ORDINARY_INTENT);
#else
    is_success = true;
#endif
    if
    :: is_success ->
      commit_own_transaction(RENAME);
      if :: is_committed -> assert(committed_mask & BIT(RENAME)); goto done :: else fi
    :: else
    fi;
#ifdef ORDINARY_INTENT
    send_caw(true, leaf_sector, ORDINARY_INTENT, RECORD_IMAGE(FIRST_NONCE + 1, value, 0))
#endif
  :: skip
  fi;

#ifndef MUTATE_NO_REMOVAL
  do
  :: is_fenced -> goto done
  :: else ->
#if defined(MUTATE_REMOVAL_BY_SECTOR)
    leaf_sector = SOURCE_LEAF;
    read_record(true, leaf_sector);
#elif defined(MUTATE_REMOVAL_TRUSTS_PENDING)
    if :: BODY(disk[SOURCE_LEAF]) < DEFERRED -> break :: else fi;
    read_leaf(true, SOURCE_LEAF);
#else
    read_leaf(true, SOURCE_LEAF);
#endif
    if :: !(value & DEFERRED) -> break :: else fi;
    send_caw(true, leaf_sector, image, RECORD_IMAGE(FIRST_NONCE, value & ~DEFERRED, 0));
#ifdef MUTATE_REMOVAL_IGNORES_MISCOMPARE
    break
#endif
  od;
#endif
  prune_transaction(RENAME);
  commit_own_transaction(LATER);
done:
  atomic {
    image = 0; journal = 0; value = 0; leaf_sector = 0; is_journal_older = false;
    is_success = false; is_committed = false; replaced_target = 0
  }
}

proctype RunPeer() {
  NODE_VARIABLES;
  byte leaf_sector;
  byte stamp;
  byte read_mask;
  byte new_value;
  bool has_split;
  for (stamp : FIRST_PEER_STAMP .. FIRST_PEER_STAMP + PEER_COUNT - 1) {
    if
    :: read_mask = TEMPORARY
    :: read_mask = TARGET
    :: read_mask = OTHER
    :: atomic { !has_split -> has_split = true; read_mask = 0 }
    fi;
    read_leaf(false, (read_mask == TARGET -> TARGET_LEAF : SOURCE_LEAF));
    new_value = value;
    if
    :: (value & DEFERRED) && (read_mask & COVERED_NAMES) && IS_PENDING(journal, RENAME) ->
#ifdef MUTATE_WRITER_DOES_NOT_ABORT
      new_value = value & ~DEFERRED
#else
      decide_own_sequence(false, RENAME)
#endif
    :: else ->
      /* A concurrent request can refresh the cache. */
      if :: journal = disk[OWNER_JOURNAL] :: skip fi
    fi;
    atomic {
      /* No second read is needed: if the intent has been pruned, the CAW miscompares. */
#ifndef MUTATE_WRITER_DROPS_INTENT
      if
      :: !IS_PENDING(journal, RENAME) ->
#endif
        new_value = APPLY_OUTCOME(new_value, IS_COMMITTED(journal, RENAME));
#ifndef MUTATE_WRITER_DROPS_INTENT
      :: else
      fi;
#endif
      peer_read_mask = read_mask;
      peer_read_names = new_value & read_mask;
      peer_changed_mask = (peer_read_names -> peer_read_names : read_mask & (PEER_TARGET | OTHER));
      new_value = new_value ^ peer_changed_mask;
      if
      :: read_mask == 0 -> disk[CHILD_LEAF] = RECORD_IMAGE(0, new_value, 0); new_value = INTERIOR
      :: else
      fi
    }
    send_caw(false, leaf_sector, image, RECORD_IMAGE(stamp, new_value, value));
    if
    :: is_success -> execute_caw(false, PEER_JOURNAL(stamp), PENDING, COMMITTED)
    :: else
    fi;
    atomic {
      image = 0; value = 0; new_value = 0; read_mask = 0; leaf_sector = 0; is_success = false;
      is_journal_older = false; peer_read_mask = 0; peer_read_names = 0; peer_changed_mask = 0
    }
  }
  atomic { journal = 0; has_split = false }
}

/* A reply without the rename forbids a commit that had been sent before the request. */
inline check_reply(name_mask, replied_names) {
  d_step {
    is_success = false;
    for (ghost_leaf : 0 .. 15) {
      is_success = is_success || ((reader_states & BIT(ghost_leaf)) &&
                                  ((ghost_leaf ^ (replied_names)) & (name_mask)) == 0)
    }
    assert(is_success);
    forbidden_mask = sent_mask & ~committed_mask;
    reader_states = 0; image = 0; journal = 0; value = 0; sent_mask = 0; leaf_sector = 0
  }
}

inline start_request() {
  journal = disk[OWNER_JOURNAL];
  atomic { reader_states = BIT(names); sent_mask = requested_mask & BIT(RENAME) }
}

proctype LookUpName() {
  NODE_VARIABLES;
  byte leaf_sector;
  byte sent_mask;
  byte name_bits;
  start_request();
  if :: name_bits = TEMPORARY :: name_bits = TARGET fi;
  do
  :: read_leaf(false, (name_bits == TARGET -> TARGET_LEAF : SOURCE_LEAF));
    if :: !((value & DEFERRED) && (name_bits & COVERED_NAMES)) -> break :: else fi;
    if
    :: IS_PENDING(journal, RENAME) ->
#ifdef MUTATE_READER_DOES_NOT_ABORT
      atomic { journal = disk[OWNER_JOURNAL]; is_journal_older = false }
#else
      decide_own_sequence(false, RENAME)
#endif
    :: else
    fi;
    if
#ifndef MUTATE_NO_REREAD
    :: MAY_BE_PRUNED(RENAME)
#endif
    :: else -> break
    fi
  od;
  value = APPLY_OUTCOME(value, IS_COMMITTED(journal, RENAME));
  check_reply(name_bits, value)
}

#ifdef TWO_LEAVES
#define LEAF_COUNT 2
#else
#define LEAF_COUNT 1
#endif

/*
 * Two passes, each in any order and followed by a read of the journal. The first may be from the
 * cache, and so precede the request. A listing that needs another pass starts again, so it ends here.
 */
proctype ListNames() {
  NODE_VARIABLES;
  byte leaf_sector;
  byte sent_mask;
  byte versions[2];
  byte listed_names;
  byte read_count;
  bit index;
  bool was_outcome_known;
  bool was_undecided;
  bool is_undecided;
  bool is_first_pass;
  bool is_old;
  journal = disk[OWNER_JOURNAL];
  do
  :: if
    :: read_count % LEAF_COUNT == 0 ->
      if
      :: !reader_states -> start_request(); is_first_pass = true
      :: reader_states || read_count == 0
      fi;
      atomic {
        was_outcome_known = !IS_PENDING(journal, RENAME); listed_names = 0;
        if :: index = 0 :: index = LEAF_COUNT - 1 fi
      }
    :: else -> index = 1 - index
    fi;
    read_leaf(false, (index -> SECOND_LEAF : SOURCE_LEAF));
    atomic {
      if
      :: read_count >= LEAF_COUNT && versions[index] != (STAMP(image) << 2 | leaf_sector) -> break
      :: else -> versions[index] = STAMP(image) << 2 | leaf_sector
      fi;
      listed_names = listed_names | value; read_count++; image = 0; value = 0
    }
    if
    :: read_count % LEAF_COUNT == 0 ->
      atomic {
        journal = ((listed_names & DEFERRED) && IS_PENDING(journal, RENAME) -> disk[OWNER_JOURNAL]
                                                                            : journal);
        was_undecided = is_undecided;
        is_journal_older = was_outcome_known;
        is_undecided =
            (listed_names & DEFERRED) && (IS_PENDING(journal, RENAME) || MAY_BE_PRUNED(RENAME));
        is_old = is_old || (is_first_pass && is_undecided);
        is_first_pass = false
      }
    :: else
    fi;
    if
    :: read_count == 2 * LEAF_COUNT ->
      if
      :: is_undecided && !IS_PENDING(journal, RENAME) -> break
#ifndef MUTATE_LIST_IGNORES_OUTCOME
      :: is_undecided != was_undecided -> break
#endif
      :: else
      fi;
#ifndef MUTATE_LIST_DOES_NOT_ABORT
      if
      :: is_undecided && is_old ->
        decide_own_sequence(false, RENAME);
        if :: IS_COMMITTED(journal, RENAME) -> break :: else fi
      :: else
      fi;
#endif
      listed_names = APPLY_OUTCOME(listed_names, IS_COMMITTED(journal, RENAME));
      check_reply(15, listed_names);
      break
    :: else
    fi
  od;
  atomic {
    reader_states = 0; image = 0; journal = 0; value = 0; sent_mask = 0; leaf_sector = 0;
    versions[0] = 0; versions[1] = 0; listed_names = 0; read_count = 0; index = 0;
    was_outcome_known = false; was_undecided = false; is_undecided = false; is_old = false
  }
}

proctype TakeOver() {
  int journal;
  bool is_success;
  take_over_owner()
}

init {
  atomic {
#if FAULT_COUNT
    run DeliverDelayedCaws();
#endif
    run RunOwner();
#if PEER_COUNT
    run RunPeer();
#endif
#ifdef WITH_READER
    run LookUpName();
#endif
#ifdef WITH_LISTER
    run ListNames();
#endif
#ifdef WITH_TAKEOVER
    run TakeOver();
#endif
  }
}
