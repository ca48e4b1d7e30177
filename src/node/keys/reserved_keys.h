// Size keys for files that do not exist yet, so that a create needs no compare-and-write for one.
#pragma once

#include <deque>

#include "node/keys/key_holder.h"

namespace diskbound {

// A key depends only on the allocation id, which the creator chooses. The keys of a batch of ids
// share a row, so the first one's acquisition stores them all.
class ReservedKeys {
 public:
  static constexpr size_t kBatchSize = 96;

  explicit ReservedKeys(KeyHolder& keys) : keys_(keys) {}

  // Returns a new allocation id. The caller must still acquire its size key.
  uint64_t TakeAllocationId(Volume& volume);

 private:
  // Drops the batch after two heartbeat intervals without a create.
  Task<> ExpireBatch(Volume& volume);

  KeyHolder& keys_;
  // The ids that have not been taken. The key of a closed file would delay its writers on peers.
  std::deque<KeyReference> batch_;
  // The row of the last batch, until that expires.
  std::optional<uint32_t> row_;
  Instant expiry_time_{};
};

}  // namespace diskbound
