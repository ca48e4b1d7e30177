// Replaces LookupHistory for callers outside the node's PID namespace, which all have thread id 0.
#pragma once

#include <set>

#include "frontend/fuse/node_id_table.h"
#include "frontend/fuse/workarounds/linux_kernel.h"
#include "frontend/fuse/workarounds/lookup_history.h"

namespace diskbound {

// Any of their lookups may be that of a rename's source. Such a rename holds the lock of the
// source's directory, and so has ended once the helper has passed that lock.
class AnonymousLookups {
 public:
  AnonymousLookups(Runtime& runtime, Kernel& kernel, const NodeIdTable& node_ids)
      : runtime_(runtime), kernel_(kernel), node_ids_(node_ids) {}

  // Returns a lookup that gave the node id of `lookup` to another name, and whose system call may
  // still be running. Its node id is 0 if there is none.
  LookupHistory::Lookup FindOtherName(const LookupHistory::Lookup& lookup);
  // Records a reply.
  void RecordLookup(LookupHistory::Lookup lookup);
  // Records a RENAME of `node_id`, which may be any number.
  void RecordRename(uint64_t node_id) { records_.Erase(node_id); }
  // Returns when the earlier results of FindOtherName are outdated, or after a second.
  Task<> WaitForEarlierCalls();

 private:
  struct Record {
    InodeId inode;
    LookupHistory::Lookup lookup;
    // Of the Kernel::PassInodeLock call that has started after the lookup, or 0.
    uint64_t barrier_number = 0;
  };

  Task<> RunBarrier(Record record);

  Runtime& runtime_;
  Kernel& kernel_;
  const NodeIdTable& node_ids_;
  // By node id.
  BoundedCache<uint64_t, Record> records_{kThreadHistorySize};
  uint64_t barrier_count_ = 0;
  std::set<uint64_t> running_barriers_;
  WaitQueue barrier_ended_{runtime_};
};

}  // namespace diskbound
