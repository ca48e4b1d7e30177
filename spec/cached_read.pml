/* Reads from memory on one node, under the page key or the write lock, beside a peer that writes.
 * A transaction is one step. By read_lease.pml, a node with a read lease has an open journal. Each
 * MUTATE_ macro removes one rule. */
#define MAX_VERSION 4
#ifdef MUTATE_NO_LEASE
#define HAS_LEASE true
#else
#define HAS_LEASE !is_closed
#endif

mtype = { NOBODY, NODE, PEER };
mtype writer = NOBODY;
/* The versions of the last completed write, the inode, the write buffer and KeyedContents. */
byte latest = 1, committed = 1, buffered, keyed;
bool is_closed, is_key_stored, has_key, has_ticket, is_recall_posted;

inline Invalidate() {
  keyed = 0;
#ifndef MUTATE_TICKET_SURVIVES
  has_ticket = false
#endif
}

active proctype Reader() {
  byte version;
  bool is_unlocked;
end:
  do
  :: atomic { buffered > 0 && HAS_LEASE -> assert(buffered == latest) }
  :: atomic { buffered == 0 && keyed > 0 && has_key && HAS_LEASE -> assert(keyed == latest) }
  :: atomic { buffered == 0 -> has_ticket = has_key }
     atomic { version = committed; is_unlocked = writer == NOBODY }
#ifdef MUTATE_KEEP_LOCKED_INODE
     is_unlocked = true;
#endif
     atomic { keyed = (has_ticket && is_unlocked -> version : keyed); version = 0 }
  od
}

active proctype KeyHolder() {
end:
  do
  :: atomic { !has_key -> is_key_stored = true; has_key = true; Invalidate() }
  :: atomic { is_recall_posted -> Invalidate(); has_key = false; is_recall_posted = false }
  :: atomic { !has_key -> is_key_stored = false }
  od
}

active proctype LocalWriter() {
end:
  do
  :: atomic { writer == NOBODY && !is_closed && latest < MAX_VERSION -> writer = NODE }
     atomic {
#ifndef MUTATE_OWN_LOCK_KEEPS_INODE
       Invalidate();
#endif
       /* A write after the takeover is lost at once. */
       latest = (is_closed -> latest : latest + 1); buffered = latest
     }
     atomic {
       if :: !is_closed -> committed = buffered; writer = NOBODY :: else fi;
       buffered = 0
     }
  od
}

active proctype Peer() {
end:
  do
  :: atomic { !is_closed -> is_closed = true }
  :: latest < MAX_VERSION ->
     atomic { writer == NOBODY || is_closed -> writer = PEER }
#ifndef MUTATE_NO_RECALL
     is_recall_posted = is_key_stored;
     !is_recall_posted || !is_key_stored || is_closed;
#endif
     latest++;
     atomic { committed = latest; writer = NOBODY }
  od
}
