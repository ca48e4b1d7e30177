/*
 * A path walk reads a directory's inode and one of its leaves together, once it has seen the
 * directory's entry. It uses that leaf only if the inode has its initial image. The entry and the
 * inode must then have had the reported values at an instant before the read of the leaf.
 */

/* The device. The directory is created, and then moved or has its mode changed. */
bool has_entry, is_initial = true, mode;
/* Whether the directory has had its entry and each mode at once, since the start of the walk. */
bool is_started, was_valid[2];
/* The results of the walk's reads. */
bool has_seen_entry, has_inode, has_leaf, read_initial, read_mode, was_valid_at_leaf[2];

#define RECORD_STATE was_valid[mode] = was_valid[mode] || (is_started && has_entry)

active proctype RunChanges() {
  atomic { has_entry = true; RECORD_STATE }
end:
  do
  :: atomic { mode = !mode; is_initial = false; RECORD_STATE }
  :: atomic {
       has_entry = !has_entry;
#ifndef MUTATE_MOVE_KEEPS_INODE
       is_initial = false;
#endif
       RECORD_STATE
     }
  od
}

active proctype ReadEntry() {
  /* The entry may come from the cache, of any age. */
  if :: atomic { has_entry -> has_seen_entry = true } :: skip fi;
  atomic { is_started = true; RECORD_STATE }
end:
  atomic { has_entry -> has_seen_entry = true }
}

active proctype ReadInode() {
end:
  atomic {
    is_started && has_seen_entry -> read_initial = is_initial; read_mode = mode; has_inode = true
  }
}

active proctype ReadLeaf() {
end:
  atomic {
#ifdef MUTATE_LEAF_BEFORE_ENTRY
    is_started ->
#else
    is_started && has_seen_entry ->
#endif
    was_valid_at_leaf[0] = was_valid[0]; was_valid_at_leaf[1] = was_valid[1]; has_leaf = true
  }
}

active proctype Answer() {
end:
#ifdef MUTATE_TRUST_CHANGED_INODE
  has_inode && has_leaf;
#else
  has_inode && has_leaf && read_initial;
#endif
  assert(was_valid_at_leaf[read_mode])
}
