// One node frees any forest of DIRECTORY_COUNT directories, although its orphan queue has fewer
// entries. The search chooses the forest as it goes. The only valid end state has freed everything,
// and only a spill adds a directory, so the bound on the spills excludes a livelock.
//
// FULL_QUEUE: the queue starts full of trees, as release 0.4.0 can leave it.
// MUTATE_NO_SPILL: trees never leave the queue.
// MUTATE_NO_SHARE: trees are detached while the queue has any room.
// MUTATE_SPILL_WAITS: a spill waits for room in the queue, like any transaction with an orphan.
// MUTATE_EMPTY_TREE_SPILLED: a tree counts as expanded only one step after its last subdirectory.

#define CAPACITY 6
#define MAX_ACTIVE_COUNT 4
#ifndef DIRECTORY_COUNT
#define DIRECTORY_COUNT 9
#endif
#define MAX_SPILL_COUNT 100

// A directory is the number of its remaining descendants, or SPILL + an index of `spill_entries`.
#define SPILL 100
#define NONE 255
byte spill_entries[2 * MAX_SPILL_COUNT];
byte spill_count;
// The unexpanded trees, by priority.
byte stack[CAPACITY];
byte unexpanded_count, expanded_count;
// Finished trees and garbage inodes.
byte orphan_count;
// In trees for which RemoveTree has not been called.
byte linked_count = DIRECTORY_COUNT;

#define ACTIVE_COUNT (unexpanded_count + expanded_count)
#define HAS_ROOM (ACTIVE_COUNT + orphan_count < CAPACITY)
#define TOP stack[unexpanded_count - 1]
#define FIRST_ENTRY (2 * (TOP - SPILL))
#ifdef MUTATE_NO_SHARE
#define IS_ACTIVE_COUNT_BELOW(count) true
#else
#define IS_ACTIVE_COUNT_BELOW(count) (ACTIVE_COUNT < (count))
#endif
#if defined(MUTATE_NO_SPILL)
#define MAY_SPILL false
#elif defined(MUTATE_SPILL_WAITS)
#define MAY_SPILL HAS_ROOM
#else
#define MAY_SPILL true
#endif

inline push_tree(tree) {
  assert(HAS_ROOM);
  stack[unexpanded_count] = tree; unexpanded_count++; size = 0
}

// Takes a directory with any number of the `count` directories below it, and returns it in `size`.
inline take_subtree(count) {
  select(size : 1 .. count);
  count = count - size; size--
}

inline end_expansion() { TOP = 0; unexpanded_count--; expanded_count++ }

inline end_expansion_if(is_empty) {
#ifndef MUTATE_EMPTY_TREE_SPILLED
  if :: is_empty -> end_expansion() :: else fi
#else
  skip
#endif
}

inline detach_spill_entry(entry, is_last) {
  size = spill_entries[entry]; spill_entries[entry] = NONE;
  end_expansion_if(is_last);
  push_tree(size)
}

// Replaces the two lowest trees by a spill directory.
inline spill_trees() {
  assert(spill_count < MAX_SPILL_COUNT);
  spill_entries[2 * spill_count] = stack[0]; spill_entries[2 * spill_count + 1] = stack[1];
  stack[0] = SPILL + spill_count; spill_count++;
  for (size : 2 .. unexpanded_count - 1) { stack[size - 1] = stack[size] }
  TOP = 0; unexpanded_count--; size = 0
}

active proctype RemoveTrees() {
  byte size;
#ifdef FULL_QUEUE
  atomic {
    linked_count = linked_count - CAPACITY;
    do
    :: HAS_ROOM ->
      select(size : 0 .. linked_count);
      linked_count = linked_count - size; push_tree(size)
    :: else -> break
    od
  }
#endif
  do
  :: atomic {
      linked_count > 0 && IS_ACTIVE_COUNT_BELOW(MAX_ACTIVE_COUNT * 5 / 4) && HAS_ROOM ->
      take_subtree(linked_count); push_tree(size)
    }
  :: atomic {
      unexpanded_count > 0 && IS_ACTIVE_COUNT_BELOW(MAX_ACTIVE_COUNT) && HAS_ROOM ->
      if
      :: TOP == 0 -> end_expansion()
      :: TOP > 0 && TOP < SPILL -> take_subtree(TOP); end_expansion_if(TOP == 0); push_tree(size)
      :: TOP >= SPILL ->
        if
        :: spill_entries[FIRST_ENTRY] != NONE -> detach_spill_entry(FIRST_ENTRY, false)
        :: spill_entries[FIRST_ENTRY + 1] != NONE -> detach_spill_entry(FIRST_ENTRY + 1, true)
        :: else -> end_expansion()
        fi
      fi
    }
  :: atomic {
      MAY_SPILL && ACTIVE_COUNT >= MAX_ACTIVE_COUNT && unexpanded_count > MAX_ACTIVE_COUNT / 2 ->
      spill_trees()
    }
  // The last step of a tree needs an entry for its garbage inode.
  :: atomic { expanded_count > 0 && HAS_ROOM -> expanded_count--; orphan_count = orphan_count + 2 }
  :: atomic { orphan_count > 0 -> orphan_count-- }
  :: linked_count + ACTIVE_COUNT + orphan_count == 0 -> break
  od
}
