// The contents of the blocks that an inode's attachments point to; see also format/acl.h. An inode
// with an empty list has no block for it.
#pragma once

#include "format/inode_records.h"

namespace diskbound {

struct ExtendedAttribute {
  bool operator==(const ExtendedAttribute&) const = default;
  void Visit(auto& archive) { archive(name, LongSequence<std::string>{value}); }

  // With its namespace, for example "user.sensor".
  std::string name;
  std::string value;
};

// An fcntl lock never conflicts with a flock lock. A delegation stands for any locks of its node,
// of both kinds and up to its mode, until a recall makes the node list them.
enum class LockKind : uint8_t { kFcntl, kFlock, kDelegation };

// kUnlocked is never stored.
enum class LockMode : uint8_t { kUnlocked, kShared, kExclusive };

struct LockRange {
  static constexpr uint64_t kMaxOffset = INT64_MAX;

  auto operator<=>(const LockRange&) const = default;

  LockKind kind = LockKind::kFcntl;
  LockMode mode = LockMode::kUnlocked;
  uint64_t first_offset = 0;
  // Inclusive.
  uint64_t last_offset = kMaxOffset;
};

// A range that one or more processes of a node have locked. Only that node knows which. The lock is
// void if the holder's journal is closed.
struct NodeLock {
  // How many fit in a block, whatever their ranges.
  static constexpr size_t kMaxCount = 186;

  bool operator==(const NodeLock&) const = default;

  Incarnation holder;
  LockRange range;
};

template <typename Entry>
struct AttachmentContents {
  void Visit(auto& archive) { archive(LongSequence<decltype(entries)>{entries}); }

  std::vector<Entry> entries;
};

// Consecutive entries with equal ranges store that range once, and ascending holders take a byte or
// two each, so that every slot's owner can hold the same shared lock.
template <>
struct AttachmentContents<NodeLock> {
  void Visit(Encoder& encoder) const;
  void Visit(Decoder& decoder);

  std::vector<NodeLock> entries;
};

// Gives `locks` the order that has the shortest encoding.
void SortLockList(std::vector<NodeLock>& locks);
// Returns how many entries with further ranges fit in the block of `locks`, or nothing if `locks`
// exceed a block.
std::optional<size_t> CountFreeLockRanges(const std::vector<NodeLock>& locks);

}  // namespace diskbound
