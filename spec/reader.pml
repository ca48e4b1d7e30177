/* Resolving intents, reading one record, and listing. Included by transaction.pml. */

#define CACHED_JOURNAL journals[NODE(STAMP(image))]
#define INTENT_SEQUENCE SEQUENCE(STAMP(image))

/*
 * Sets `image`, `value` and `is_pending` for record `record_index`. `journals` is the caller's
 * cache; `is_journal_older` says that the caller had the cached image before it read the record.
 */
inline read_record(record_index) {
  atomic { image = disk[record_index]; is_journal_older = true; is_pending = false }
  do
  :: atomic { !IS_INTENT(image) -> value = BODY(image); break }
  :: atomic {
      IS_INTENT(image) ->
      if
      /* A concurrent request can refresh the cache at any time. */
      :: CACHED_JOURNAL = disk[JOURNAL(NODE(STAMP(image)))]; is_journal_older = false
#ifdef MUTATE_CACHED_PENDING
      :: skip
#else
      :: !IS_PENDING(CACHED_JOURNAL, INTENT_SEQUENCE)
#endif
      fi;
      if
      :: !IS_COMMITTED(CACHED_JOURNAL, INTENT_SEQUENCE) ->
        value = PREVIOUS(image);
        is_pending = IS_PENDING(CACHED_JOURNAL, INTENT_SEQUENCE);
        break
#ifndef MUTATE_NO_REREAD
      :: IS_COMMITTED(CACHED_JOURNAL, INTENT_SEQUENCE) && !is_journal_older &&
         INTENT_SEQUENCE <= MAX_PRUNED(CACHED_JOURNAL)
#endif
      :: else -> value = BODY(image); break
      fi
    }
    atomic { image = disk[record_index]; is_journal_older = true }
  od
}

#define READER_VARIABLES \
  short image; short journals[2]; bit value; bool is_journal_older; bool is_pending

inline warm_cache() {
  atomic { journals[0] = disk[JOURNAL(0)]; journals[1] = disk[JOURNAL(1)] }
}

/* The states of `values` in which record 0 or record 1 is set. */
#define STATES_WITH_RECORD(record_index) (record_index == 0 -> 10 : 12)

proctype ReadOneRecord() {
  READER_VARIABLES;
  bit index;
  warm_cache();
  atomic {
    reader_states = BIT(values);
    if :: index = 0 :: index = 1 fi
  }
  read_record(index);
  atomic {
    assert(reader_states & (value -> STATES_WITH_RECORD(index) : ~STATES_WITH_RECORD(index)));
    reader_states = 0
  }
}

/* Two passes, each in any order. A listing whose passes disagree starts again, so it ends here. */
proctype ListRecords() {
  READER_VARIABLES;
  byte stamps[RECORD_COUNT];
  byte listed_values;
  bit index;
  byte read_count;
  reader_states = BIT(values);
  do
  :: read_count < 2 * RECORD_COUNT ->
    if
    :: read_count % 2 == 0 -> if :: index = 0 :: index = 1 fi
    :: else -> index = 1 - index
    fi;
    read_record(index);
    atomic {
      if
      :: read_count < RECORD_COUNT ->
        stamps[index] = STAMP(image);
        listed_values = listed_values | value << index
#if !defined(MUTATE_LIST_IGNORES_STAMP) && !defined(MUTATE_LIST_ONCE)
      :: read_count >= RECORD_COUNT && stamps[index] != STAMP(image) -> break
#endif
#if !defined(MUTATE_LIST_IGNORES_VALUE) && !defined(MUTATE_LIST_ONCE)
      :: read_count >= RECORD_COUNT && (listed_values >> index & 1) != value -> break
#endif
      :: else
      fi;
      read_count++
    }
  :: else -> assert(reader_states & BIT(listed_values)); break
  od;
  reader_states = 0
}
