// The size and extents of an open file, for as long as no write lock can have been taken on it.
#pragma once

#include "node/keys/key_row.h"

namespace diskbound {

// A peer recalls the page key after it has taken the write lock and before it changes anything. So
// an unlocked inode that was read after the key had been stored has the file's current size and
// extents until a recall, a takeover or this node's own next lock. Its other fields change without
// the lock.
class KeyedContents {
 public:
  // Taken before a read of the inode, and absent if the key was not stored by then.
  using Ticket = std::optional<uint64_t>;

  // Returns null unless `session` can rely on the inode now, without a command.
  [[nodiscard]] std::shared_ptr<const Inode> Find(const Session& session) const;

  [[nodiscard]] bool HasKey(const Session& session) const;
  // `session` has stored `key`.
  void SetKey(const Session& session, KeyReference key);
  void DropKey();
  // Also voids the tickets of running reads.
  void Invalidate();

  [[nodiscard]] Ticket BeginRead(const Session& session) const;
  // Returns whether the file has now been read so often without a change that the key is worth its
  // cost: one compare-and-write, and a recall for the next writer.
  bool EndRead(Ticket ticket, const Inode& inode);

 private:
  static constexpr uint32_t kMinReadThreshold = 8;
  static constexpr uint32_t kMaxReadThreshold = 2048;

  KeyReference key_;
  Incarnation holder_;
  uint64_t generation_ = 0;
  std::shared_ptr<const Inode> inode_;
  // The last Inode::lock_epoch that was read, and how many reads without a key have shown it.
  std::optional<uint32_t> lock_epoch_;
  uint32_t read_count_ = 0;
  uint32_t read_threshold_ = kMinReadThreshold;
};

}  // namespace diskbound
