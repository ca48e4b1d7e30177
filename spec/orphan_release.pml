// An orphan is freed without a tombstone, and no change of it commits afterwards.
// One file; a node that looks it up, opens, changes and closes it, and may be taken over and rejoin;
// and a peer that unlinks and reclaims it. Each MUTATE_ macro removes one rule.

#define LIVE 0
#define RECOVERING 1
#define CLOSED 2
#define MAX_EPOCH 7
#define NO_LOOKUP 255

bool has_link = true, has_tombstone, has_intent, is_freed;  // the inode
byte slot_state, report_count;  // the node's slot. CLOSED also means that its journal is.
bool slot_lists_file;
byte incarnation;
byte epoch, lookup_epoch = NO_LOOKUP;  // the node's memory
bool has_handle, is_handle_protected;

#define IS_PROTECTED (is_handle_protected || (lookup_epoch != NO_LOOKUP && lookup_epoch + 2 > epoch))

inline change_file() {
  atomic { !has_tombstone -> start_incarnation = incarnation; was_linked = has_link }
#ifdef MUTATE_CHECK_BEFORE_INTENT
  may_commit = was_linked || IS_PROTECTED;
#endif
  if
  :: atomic { !has_tombstone && has_link == was_linked -> has_intent = true }
#ifndef MUTATE_CHECK_BEFORE_INTENT
    may_commit = was_linked || IS_PROTECTED;
#endif
    atomic {
      assert(!(has_intent && may_commit && is_freed && slot_state != CLOSED &&
               incarnation == start_incarnation));
      has_intent = false
    }
  :: has_tombstone || has_link != was_linked
  fi
}

active proctype Program() {
  byte start_epoch, start_incarnation;
  bool was_linked, may_commit;
#ifndef MUTATE_EPOCH_AFTER_READ
  start_epoch = epoch;
#endif
end_lookup:
  has_link;
#ifdef MUTATE_EPOCH_AFTER_READ
  start_epoch = epoch;
#endif
  lookup_epoch = start_epoch;
  if
  :: atomic { may_commit = IS_PROTECTED; has_handle = true; start_incarnation = incarnation }
    may_commit = may_commit || has_link;
    is_handle_protected = may_commit && incarnation == start_incarnation
  :: skip
  fi;
end_change:
  change_file()
}

// A change can outlast its handle, if its call has timed out.
active proctype CloseHandle() {
end:
  atomic { is_handle_protected -> is_handle_protected = false; has_handle = false }
}

active proctype Heartbeats() {
  bool lists_file;
end:
  do
  :: atomic { epoch < MAX_EPOCH && slot_state == LIVE -> epoch++; lists_file = has_handle }
    if
    :: atomic { slot_state == LIVE -> report_count++; slot_lists_file = lists_file }
    :: slot_state != LIVE
    fi
  :: atomic {
      slot_state == CLOSED ->
#ifdef MUTATE_LOOKUP_SURVIVES_REJOIN
      lookup_epoch = NO_LOOKUP;
#else
      epoch = epoch + 2;
#endif
      is_handle_protected = false; incarnation++; slot_state = LIVE; slot_lists_file = false
    }
  od
}

active proctype Recoverer() {
  slot_state = RECOVERING;
  slot_state = CLOSED
}

active proctype Reclaimer() {
  byte start_count, start_incarnation;
  bool needs_tombstone;
  // Like the release, the unlink waits for a pending intent or aborts it.
  atomic { has_intent = false; has_link = false }
  atomic { start_count = report_count; start_incarnation = (slot_state == LIVE -> incarnation : 255) }
#ifdef MUTATE_INODE_READ_FIRST
  has_intent = false;
#endif
end_grace_period:
  atomic {
    slot_state != LIVE || (!slot_lists_file &&
                           (incarnation != start_incarnation || report_count >= start_count + 3)) ->
#ifndef MUTATE_RECOVERY_IGNORED
    needs_tombstone = slot_state == RECOVERING
#endif
  }
#ifndef MUTATE_INODE_READ_FIRST
  has_intent = false;
#endif
  atomic { has_tombstone = needs_tombstone; has_intent = has_intent && !has_tombstone; is_freed = true }
}
