/* Transactions, group commit and takeover. Included by transaction.pml. */

#define CAW_VARIABLES bool is_success; bool was_resent

/* Raises the abort horizon over the pending intent in `image`. A miscompare decides nothing. */
inline abort_intent() {
#ifndef MUTATE_OVERWRITE_PENDING
  send_caw(JOURNAL(NODE(STAMP(image))), CACHED_JOURNAL,
           WITH_HORIZON(CACHED_JOURNAL, INTENT_SEQUENCE));
#ifndef MUTATE_ABORT_IGNORES_MISCOMPARE
  if
  :: !is_success -> goto read_again
  :: else
  fi
#endif
#else
  skip
#endif
}

#define OWN_INTENT(record_index) \
  RECORD_IMAGE(transaction, \
               (read_values[transaction] ^ changed_masks[transaction]) >> record_index & 1, \
               read_values[transaction] >> record_index & 1)

inline select_record(mask) {
  if
  :: mask & 1 -> index = 0
  :: mask & 2 -> index = 1
  fi;
  mask = mask & ~BIT(index)
}

/* One attempt. A retry has a new sequence number, so it is another transaction. */
proctype RunTransaction(byte transaction) {
  READER_VARIABLES;
  CAW_VARIABLES;
  short expected_images[RECORD_COUNT];
  byte remaining_mask = record_masks[transaction];
  byte landed_mask;
  bit index;
  bool has_failed;

#ifdef SERIAL_TRANSACTIONS
  transaction == 1 || state[transaction - 1] == COMMITTED;
#endif
  do
  :: atomic { remaining_mask -> select_record(remaining_mask) }
read_again:
    read_record(index);
    if
    :: is_pending -> abort_intent()
    :: else
    fi;
    d_step {
      expected_images[index] = image;
      read_values[transaction] = read_values[transaction] | value << index;
      image = 0; value = 0; journals[0] = 0; journals[1] = 0; is_journal_older = false;
      is_pending = false; is_success = false; was_resent = false
    }
  :: else -> break
  od;

#ifdef MUTATE_NO_INTENT_ON_DEPENDENCY
  remaining_mask = changed_masks[transaction];
#else
  remaining_mask = record_masks[transaction];
#endif
  do
  :: atomic { remaining_mask -> select_record(remaining_mask) }
    send_caw(index, expected_images[index], OWN_INTENT(index));
    atomic {
#ifndef MUTATE_TRUST_RESENT_MISCOMPARE
      /* The first copy may have landed, and may already have been aborted and overwritten. */
      is_success = is_success || (was_resent && disk[index] == OWN_INTENT(index));
#endif
#ifdef MUTATE_IGNORE_OVERWRITTEN_INTENT
      was_resent = false;
#endif
      may_have_had_intents[transaction] =
          may_have_had_intents[transaction] || is_success || was_resent;
      landed_mask = landed_mask | is_success << index;
#ifndef MUTATE_COMMIT_WITHOUT_ALL_INTENTS
      has_failed = has_failed || !is_success;
#endif
      expected_images[index] = 0; is_success = false; was_resent = false
    }
  :: else -> break
  od;

  atomic {
    if
    :: has_failed -> state[transaction] = ABORTED
    :: else ->
      state[transaction] = READY;
      requested_transactions = requested_transactions | BIT(transaction)
    fi
  }

  if
  :: atomic {
      state[transaction] == COMMITTED -> assert(committed_transactions & BIT(transaction))
    }
  :: atomic {
      state[transaction] == ABORTED -> assert(!(committed_transactions & BIT(transaction)))
    }
#ifndef MUTATE_NO_ROLLBACK
    do
    :: atomic { landed_mask -> select_record(landed_mask) }
      send_caw(index, OWN_INTENT(index),
               RECORD_IMAGE(4 + transaction, PREVIOUS(OWN_INTENT(index)), 0))
    :: else -> break
    od;
#endif
    state[transaction] = ROLLED_BACK
  fi
}

#define FIRST_TRANSACTION (1 + 2 * node)
#define LAST_TRANSACTION (2 + node)
#define HAS_READY_TRANSACTION \
  (state[FIRST_TRANSACTION] == READY || state[LAST_TRANSACTION] == READY)

/* Sets `desired_journal` to commit `batch_mask` and to prune every rolled-back transaction. */
inline build_journal() {
  last = LAST(journal);
  max_pruned = MAX_PRUNED(journal);
  for (member : FIRST_TRANSACTION .. LAST_TRANSACTION) {
    if
    :: state[member] == READY ->
      batch_mask = batch_mask | BIT(member);
      last = (SEQUENCE(member) > last -> SEQUENCE(member) : last)
    :: else
    fi
  }
  for (member : FIRST_TRANSACTION .. LAST_TRANSACTION) {
    if
#ifndef MUTATE_NO_PRUNED_SEQUENCE
    :: state[member] == ROLLED_BACK && may_have_had_intents[member] &&
       SEQUENCE(member) > max_pruned ->
      max_pruned = SEQUENCE(member)
#endif
#ifndef MUTATE_RUNNING_NOT_LISTED
    :: state[member] == RUNNING && SEQUENCE(member) <= last ->
      uncommitted = uncommitted | BIT(SEQUENCE(member))
#endif
    :: state[member] == ABORTED && SEQUENCE(member) <= last ->
      uncommitted = uncommitted | BIT(SEQUENCE(member))
    :: else
    fi
  }
  desired_journal = JOURNAL_IMAGE(uncommitted, max_pruned, HORIZON(journal), last);
  last = 0; max_pruned = 0; uncommitted = 0; member = 0
}

/* Decides the node's ready transactions from `journal`, a definite image of its journal. */
inline complete_transactions() {
  for (member : FIRST_TRANSACTION .. LAST_TRANSACTION) {
    if
#ifdef MUTATE_COMMIT_MISCOMPARE_IS_ABORT
    :: (batch_mask & BIT(member)) && !is_success -> state[member] = ABORTED
    :: (batch_mask & BIT(member)) && is_success -> state[member] = COMMITTED
#else
    :: (batch_mask & BIT(member)) && IS_COMMITTED(journal, SEQUENCE(member)) ->
      state[member] = COMMITTED
#endif
    :: else
    fi
  }
  batch_mask = 0; member = 0; desired_journal = 0; is_success = false; was_resent = false
}

#if defined(MUTATE_IGNORE_HORIZON)
#define CANNOT_COMMIT(sequence) IS_CLOSED(journal)
#elif defined(MUTATE_IGNORE_CLOSED)
#define CANNOT_COMMIT(sequence) ((sequence) <= HORIZON(journal))
#else
#define CANNOT_COMMIT(sequence) (IS_CLOSED(journal) || (sequence) <= HORIZON(journal))
#endif

/* Group commit: at most one journal CAW of a node is awaited at a time. */
proctype CommitTransactions(byte node) {
  CAW_VARIABLES;
  short journal;
  short desired_journal;
  byte batch_mask, member, last, max_pruned, uncommitted;
end:
  do
  :: d_step {
      HAS_READY_TRANSACTION ->
      for (member : FIRST_TRANSACTION .. LAST_TRANSACTION) {
        if
        :: state[member] == READY && CANNOT_COMMIT(SEQUENCE(member)) -> state[member] = ABORTED
        :: else
        fi
      }
      build_journal()
    }
    if
    :: batch_mask ->
      send_caw(JOURNAL(node), journal, desired_journal);
      journal = (is_success -> desired_journal : disk[JOURNAL(node)])
    :: else
    fi;
    d_step { complete_transactions(); skip }
  od
}

/* Takeover of node 0, which may be running. Afterwards, none of its transactions may commit. */
proctype CloseJournal() {
  CAW_VARIABLES;
  short journal;
  do
  :: journal = disk[JOURNAL(0)];
    if
    :: IS_CLOSED(journal) -> break
    :: else -> send_caw(JOURNAL(0), journal, journal | 1)
    fi;
#ifdef MUTATE_CLOSE_IGNORES_MISCOMPARE
    break
#else
    if :: is_success -> break :: else fi
#endif
  od;
  is_taken_over = true
}
