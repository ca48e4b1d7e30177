#include "frontend/fuse/workarounds/anonymous_lookups.h"

namespace diskbound {

LookupHistory::Lookup AnonymousLookups::FindOtherName(const LookupHistory::Lookup& lookup) {
  Record* const record = records_.Find(lookup.node_id);
  if (record == nullptr || record->inode != node_ids_.GetInode(lookup.node_id) ||
      record->lookup.HasName(lookup.parent_node_id, lookup.name)) {
    return {};
  }
  // A directory's dentry cannot get the new name during a rename that has looked up the old one.
  if (node_ids_.FindDirectory(lookup.node_id) && node_ids_.GetName(lookup.node_id) == lookup.name) {
    return {};
  }
  if (record->barrier_number == 0) {
    record->barrier_number = ++barrier_count_;
    running_barriers_.insert(barrier_count_);
    runtime_.Spawn(RunBarrier(*record));
  }
  return record->lookup;
}

void AnonymousLookups::RecordLookup(LookupHistory::Lookup lookup) {
  const uint64_t node_id = lookup.node_id;
  records_.Insert(node_id, {node_ids_.GetInode(node_id), std::move(lookup)});
}

Task<> AnonymousLookups::RunBarrier(Record record) {
  const uint64_t parent_node_id = record.lookup.parent_node_id;
  pid_t thread_id = 0;
  // The call fails if the kernel has forgotten the directory, which then has no running rename.
  std::ignore = co_await kernel_.PassInodeLock({node_ids_.GetInode(parent_node_id), parent_node_id},
                                               thread_id);
  if (const Record* const current = records_.Find(record.lookup.node_id);
      current != nullptr && current->barrier_number == record.barrier_number) {
    records_.Erase(record.lookup.node_id);
  }
  running_barriers_.erase(record.barrier_number);
  barrier_ended_.NotifyAll();
}

Task<> AnonymousLookups::WaitForEarlierCalls() {
  const uint64_t barrier_count = barrier_count_;
  const Instant deadline = runtime_.Now() + std::chrono::seconds(1);
  while (!running_barriers_.empty() && *running_barriers_.begin() <= barrier_count &&
         runtime_.Now() < deadline) {
    co_await barrier_ended_.WaitFor(deadline - runtime_.Now());
  }
}

}  // namespace diskbound
