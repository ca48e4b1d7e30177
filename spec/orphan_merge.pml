// A peer takes orphans from a live owner's queue. An entry names only a block, which can be freed,
// reused and queued again. No node frees an orphan before that orphan's own grace period.
//
// MUTATE_ENTRIES_COMPARED: the merger's CAW need not expect the image from before its grace period.
// MUTATE_RECORD_REUSED: the owner appends a block to a record for which it still tracks that block.

#define RECORD_COUNT 2
// The number of the file whose inode is in the block, if the record lists it, or else 0.
byte queued_files[RECORD_COUNT];
byte versions[RECORD_COUNT];
// The file for which the owner has begun a grace period, or 0.
byte tracked_files[RECORD_COUNT];
bool is_block_free = true;

inline free_orphan(record, expected_file) {
  assert(queued_files[record] == expected_file);
  queued_files[record] = 0; versions[record]++; is_block_free = true
}

active proctype QueueOrphans() {
  byte file, record;
  for (file : 1 .. 3) {
end:
    atomic {
      is_block_free;
      if
#ifdef MUTATE_RECORD_REUSED
      :: record = 0
#else
      :: !tracked_files[0] -> record = 0
      :: !tracked_files[1] -> record = 1
#endif
      fi;
      is_block_free = false; queued_files[record] = file; versions[record]++;
      tracked_files[record] = (tracked_files[record] -> tracked_files[record] : file)
    }
  }
}

proctype ReleaseOwnOrphans(byte record) {
end:
  do
  :: atomic {
      tracked_files[record] ->
      if :: queued_files[record] -> free_orphan(record, tracked_files[record]) :: else fi;
      tracked_files[record] = 0
    }
  od
}

active [2] proctype MergeOrphans() {
  byte record, file, version;
  if :: record = 0 :: record = 1 fi;
  atomic { file = queued_files[record]; version = versions[record] }
  atomic {
    if
#ifdef MUTATE_ENTRIES_COMPARED
    :: file && queued_files[record] -> free_orphan(record, file)
#else
    :: file && versions[record] == version -> free_orphan(record, file)
#endif
    :: else
    fi
  }
}

init { atomic { run ReleaseOwnOrphans(0); run ReleaseOwnOrphans(1) } }
