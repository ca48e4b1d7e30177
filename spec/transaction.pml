/*
 * The transaction protocol of src/node/transaction/: intents with presumed commit.
 *
 * Transactions 1 and 2 run concurrently on node 0, transaction 3 on node 1. Each inverts the
 * one-bit value of the records in its RECORDS_n mask, so values repeat. One step is one device
 * command. A process that is never scheduled again is a crashed or paused node.
 *
 * Each MUTATE_* macro removes one rule. README.md lists the properties.
 */

#ifndef RECORDS_1
#define RECORDS_1 3
#endif
#ifndef RECORDS_2
#define RECORDS_2 0
#endif
#ifndef RECORDS_3
#define RECORDS_3 0
#endif
/* The records that transaction 3 depends on and leaves unchanged; a subset of RECORDS_3. */
#ifndef DEPENDENCIES_3
#define DEPENDENCIES_3 0
#endif
/* How many compare-and-writes (CAWs) time out. */
#ifndef TIMEOUT_COUNT
#define TIMEOUT_COUNT 0
#endif

#define RECORD_COUNT 2
#define TRANSACTION_COUNT 3
#define BIT(index) (1 << (index))
#define NODE(transaction) ((transaction) / 3)
#define SEQUENCE(transaction) ((transaction) - 2 * NODE(transaction))
#define JOURNAL(node) (RECORD_COUNT + (node))

/* A record image. Stamps 1 to 3 are intents; the rollback of transaction t has stamp 4 + t. */
#define RECORD_IMAGE(stamp, body, previous) ((stamp) << 2 | (body) << 1 | (previous))
#define STAMP(image) ((image) >> 2)
#define BODY(image) ((image) >> 1 & 1)
#define PREVIOUS(image) ((image) & 1)
#define IS_INTENT(image) (STAMP(image) >= 1 && STAMP(image) <= TRANSACTION_COUNT)

/* A journal image. `uncommitted` has one bit per sequence number. */
#define JOURNAL_IMAGE(uncommitted, max_pruned, horizon, last) \
  ((uncommitted) << 7 | (max_pruned) << 5 | (horizon) << 3 | (last) << 1)
#define IS_CLOSED(journal) ((journal) & 1)
#define LAST(journal) ((journal) >> 1 & 3)
#define HORIZON(journal) ((journal) >> 3 & 3)
#define MAX_PRUNED(journal) ((journal) >> 5 & 3)
#define UNCOMMITTED(journal) ((journal) >> 7)
#define WITH_HORIZON(journal, horizon) ((journal) & ~(3 << 3) | (horizon) << 3)
#define IS_COMMITTED(journal, sequence) \
  ((sequence) <= LAST(journal) && (UNCOMMITTED(journal) & BIT(sequence)) == 0)
#define IS_ABORTED(journal, sequence) \
  (!IS_COMMITTED(journal, sequence) && (IS_CLOSED(journal) || (sequence) <= HORIZON(journal)))
#define IS_PENDING(journal, sequence) \
  (!IS_COMMITTED(journal, sequence) && !IS_ABORTED(journal, sequence))

short disk[RECORD_COUNT + 2];

/* A CAW that timed out and can still land. */
byte timeout_count;
bool has_delayed_command;
byte delayed_sector;
short delayed_expected;
short delayed_desired;

/* What each node knows about its own transactions. */
mtype = { RUNNING, READY, COMMITTED, ABORTED, ROLLED_BACK };
mtype state[TRANSACTION_COUNT + 1] = RUNNING;
bool may_have_had_intents[TRANSACTION_COUNT + 1];

/* The specification: a store in which each transaction takes effect in one step. */
byte values;
byte committed_transactions;
byte requested_transactions;
byte record_masks[TRANSACTION_COUNT + 1];
byte changed_masks[TRANSACTION_COUNT + 1];
byte read_values[TRANSACTION_COUNT + 1];
/* One bit for each state of `values` since the reader's request arrived; 0 outside a request. */
byte reader_states;
bool is_taken_over;

hidden byte ghost_index;
hidden short ghost_image;

inline check_disk() {
  for (ghost_index : 0 .. RECORD_COUNT - 1) {
    ghost_image = disk[ghost_index];
    if
    :: IS_INTENT(ghost_image) &&
       !IS_COMMITTED(disk[JOURNAL(NODE(STAMP(ghost_image)))], SEQUENCE(STAMP(ghost_image))) ->
      assert(PREVIOUS(ghost_image) == (values >> ghost_index & 1))
    :: else -> assert(BODY(ghost_image) == (values >> ghost_index & 1))
    fi
  }
}

inline apply_commits(journal_node) {
  for (ghost_index : 1 .. TRANSACTION_COUNT) {
    if
    :: NODE(ghost_index) == journal_node &&
       (requested_transactions & ~committed_transactions & BIT(ghost_index)) &&
       state[ghost_index] != ROLLED_BACK &&
       IS_COMMITTED(disk[JOURNAL(journal_node)], SEQUENCE(ghost_index)) ->
      assert(state[ghost_index] == READY);
      assert(journal_node != 0 || !is_taken_over);
      assert(((values ^ read_values[ghost_index]) & record_masks[ghost_index]) == 0);
      values = values ^ changed_masks[ghost_index];
      committed_transactions = committed_transactions | BIT(ghost_index)
    :: else
    fi
  }
  reader_states = (reader_states -> reader_states | BIT(values) : 0)
}

inline execute_caw(sector, expected, desired, has_matched) {
  d_step {
    has_matched = disk[sector] == expected;
    if
    :: has_matched ->
      disk[sector] = desired;
      if
      :: sector >= RECORD_COUNT -> apply_commits(sector - RECORD_COUNT)
      :: else
      fi;
      check_disk()
    :: else
    fi
  }
}

/* Resends until the answer is definite. A lost reply is a delayed command that lands first. */
inline send_caw(sector, expected, desired) {
  atomic {
    if
    :: timeout_count < TIMEOUT_COUNT && !has_delayed_command ->
      timeout_count++;
      has_delayed_command = true;
      delayed_sector = sector;
      delayed_expected = expected;
      delayed_desired = desired;
      was_resent = true
    :: execute_caw(sector, expected, desired, is_success);
      was_resent = false
    fi
  }
  if
#ifdef MUTATE_NO_RESEND
  :: was_resent -> is_success = false
#else
  :: was_resent -> execute_caw(sector, expected, desired, is_success)
#endif
  :: else
  fi
}

proctype DeliverDelayedCommands() {
  bool is_success;
end:
  do
  :: atomic {
      has_delayed_command ->
      execute_caw(delayed_sector, delayed_expected, delayed_desired, is_success);
      has_delayed_command = false;
      delayed_sector = 0;
      delayed_expected = 0;
      delayed_desired = 0;
      is_success = false
    }
  od
}

#include "reader.pml"
#include "writer.pml"

init {
  atomic {
    record_masks[1] = RECORDS_1;
    record_masks[2] = RECORDS_2;
    record_masks[3] = RECORDS_3;
    changed_masks[1] = RECORDS_1;
    changed_masks[2] = RECORDS_2;
    changed_masks[3] = RECORDS_3 & ~DEPENDENCIES_3;
    run RunTransaction(1);
    run CommitTransactions(0);
#if RECORDS_2
    run RunTransaction(2);
#endif
#if RECORDS_3
    run RunTransaction(3);
    run CommitTransactions(1);
#endif
#if TIMEOUT_COUNT
    run DeliverDelayedCommands();
#endif
#ifdef WITH_READER
    run ReadOneRecord();
#endif
#ifdef WITH_LISTER
    run ListRecords();
#endif
#ifdef WITH_RECOVERER
    run CloseJournal();
#endif
  }
}
