// A hint in the padding at the end of a lock list's block: the id of its inode, and the volume key.
#pragma once

#include <algorithm>

#include "format/attachments.h"

namespace diskbound {

inline constexpr size_t kLockListOwnerSize = 22;

// The hint takes the room of one entry, so a full list has none.
inline void StoreLockListOwner(std::span<uint8_t> block, const std::vector<NodeLock>& locks,
                               InodeId id, uint64_t volume_key) {
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(id, volume_key);
  CHECK(bytes.size() == kLockListOwnerSize);
  if (CountFreeLockRanges(locks) > 0) {
    std::ranges::copy(bytes, block.last(kLockListOwnerSize).begin());
  }
}

inline std::optional<InodeId> FindLockListOwner(std::span<const uint8_t> block,
                                                uint64_t volume_key) {
  InodeId id;
  uint64_t stored_key = 0;
  Decoder decoder(block.last(kLockListOwnerSize));
  decoder(id, stored_key);
  return stored_key == volume_key ? std::optional(id) : std::nullopt;
}

}  // namespace diskbound
