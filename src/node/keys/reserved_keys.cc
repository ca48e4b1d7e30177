#include "node/keys/reserved_keys.h"

namespace diskbound {

uint64_t ReservedKeys::TakeAllocationId(Volume& volume) {
  Runtime& runtime = volume.GetRuntime();
  expiry_time_ = runtime.Now() + volume.GetTiming().reserved_key_lifetime;
  if (!row_) {
    volume.GetTasks().Spawn(ExpireBatch(volume));
  }
  if (batch_.empty()) {
    // With many files in one row, a reader's list would become a Bloom filter that matches others.
    row_ = row_ ? (*row_ + 1) % kKeyRowCount : runtime.GenerateRandom(kKeyRowCount);
    while (batch_.size() < kBatchSize) {
      if (const Key key = {{kNoBlock, runtime.GenerateRandom() | 1}, KeyKind::kSize};
          key.GetRow() == row_) {
        batch_.push_back(keys_.AddKey(key));
      }
    }
  }
  const uint64_t allocation_id = batch_.front()->inode.allocation_id;
  batch_.pop_front();
  return allocation_id;
}

Task<> ReservedKeys::ExpireBatch(Volume& volume) {
  Runtime& runtime = volume.GetRuntime();
  while (runtime.Now() < expiry_time_) {
    co_await runtime.Sleep(expiry_time_ - runtime.Now());
  }
  batch_.clear();
  row_.reset();
}

}  // namespace diskbound
