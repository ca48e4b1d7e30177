#include "node/keys/reserved_keys.h"

namespace diskbound {

uint64_t ReservedKeys::TakeAllocationId(Volume& volume) {
  Runtime& runtime = volume.GetRuntime();
  expiry_time_ = runtime.Now() + volume.GetTiming().reserved_key_lifetime;
  if (batch_.empty()) {
    volume.GetTasks().Spawn(ExpireBatch(volume));
  }
  if (taken_count_ == batch_.size()) {
    // With many files in one row, a reader's list would become a Bloom filter that matches others.
    const uint64_t row = batch_.empty() ? runtime.GenerateRandom(kKeyRowCount)
                                        : (batch_.front()->GetRow() + 1) % kKeyRowCount;
    batch_.clear();
    taken_count_ = 0;
    while (batch_.size() < kBatchSize) {
      if (const Key key = {{kNoBlock, runtime.GenerateRandom() | 1}, KeyKind::kSize};
          key.GetRow() == row) {
        batch_.push_back(keys_.AddKey(key));
      }
    }
  }
  return batch_[taken_count_++]->inode.allocation_id;
}

Task<> ReservedKeys::ExpireBatch(Volume& volume) {
  Runtime& runtime = volume.GetRuntime();
  while (runtime.Now() < expiry_time_) {
    co_await runtime.Sleep(expiry_time_ - runtime.Now());
  }
  batch_.clear();
  taken_count_ = 0;
}

}  // namespace diskbound
