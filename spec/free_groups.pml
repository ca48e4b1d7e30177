/* Allocation of whole groups through the maps of their region, for one group of two blocks.
 *
 * G1. While the group's bit in `free_groups` is set, the region owns its blocks, and its bitmap
 *     shows them all as allocated.
 * G2. Allocating or freeing all its blocks changes only that bit.
 * G3. Allocating or freeing some of them changes only its record.
 * G4. An empty group returns to the region in a transaction that fills its bitmap and sets its bit.
 * G5. While its bit in `unwritten_groups` is set, its bitmap counts as full. A node allocates from
 *     the sector only after it has read that bit as clear.
 * G6. The first free of some blocks creates the record and clears that bit. Until it commits, the
 *     sector shows no allocated block.
 *
 * A transaction reads each record in a separate step. Its commit is atomic, at any later time, and
 * compares only the records that it writes. */

#define NODE_COUNT 2
#define ALL_BLOCKS 3

bool is_free = true;
bool is_unwritten = true;
/* The group's sector. An aborted initialization of format 1 leaves an empty record. */
byte stored_mask = 0;
/* The blocks of each node's pool and files. */
byte owned_mask[NODE_COUNT];

#define OWNED_MASK (owned_mask[0] | owned_mask[1])
#define ALLOCATED_MASK (is_unwritten -> ALL_BLOCKS : stored_mask)

inline set_owned_mask(mask) {
  owned_mask[_pid] = mask;
  assert((owned_mask[0] & owned_mask[1]) == 0);
  assert(OWNED_MASK == (is_free -> 0 : ALLOCATED_MASK))
}

active [NODE_COUNT] proctype run_node() {
  byte read_mask, block_mask;
  bool has_record;
  do
  :: if
    :: block_mask = 1
    :: block_mask = 2
    :: block_mask = ALL_BLOCKS
    fi;
#ifdef MUTATE_TRUST_SECTOR
    has_record = true;
#else
    has_record = !is_unwritten;
#endif
    read_mask = stored_mask;
    if
    /* G2. */
    :: d_step { is_free -> is_free = false; set_owned_mask(ALL_BLOCKS) }
    :: d_step { owned_mask[_pid] == ALL_BLOCKS -> is_free = true; set_owned_mask(0) }
    /* G3 and G5. */
    :: d_step {
        has_record && stored_mask == read_mask && (read_mask & block_mask) == 0 ->
        stored_mask = read_mask | block_mask;
        set_owned_mask(owned_mask[_pid] | block_mask)
      }
    :: d_step {
        stored_mask == read_mask && (read_mask & owned_mask[_pid] & block_mask) == block_mask ->
        stored_mask = read_mask & ~block_mask;
        set_owned_mask(owned_mask[_pid] & ~block_mask)
      }
    /* G4. */
    :: d_step {
        stored_mask == read_mask && read_mask != 0 && owned_mask[_pid] == read_mask ->
#ifdef MUTATE_KEEP_EMPTY_BITMAP
        stored_mask = 0;
#else
        stored_mask = ALL_BLOCKS;
#endif
        is_free = true;
        set_owned_mask(0)
      }
    /* G6. */
    :: d_step {
        is_unwritten && stored_mask == read_mask && read_mask == 0 &&
            (owned_mask[_pid] & block_mask) == block_mask ->
        is_unwritten = false;
        stored_mask = ALL_BLOCKS & ~block_mask;
        set_owned_mask(owned_mask[_pid] & ~block_mask)
      }
#ifdef MUTATE_ABORT_LEAVES_RECORD
    :: d_step { is_unwritten -> stored_mask = ALL_BLOCKS }
#endif
    /* The transaction aborts. */
    :: skip
    fi
  od
}
