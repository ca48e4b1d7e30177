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
  [[nodiscard]] std::shared_ptr<const Inode> Find(const Session& session) const {
    return HasKey(session) && session.HasReadLease() ? inode_ : nullptr;
  }

  [[nodiscard]] bool HasKey(const Session& session) const {
    return key_ && holder_ == session.GetIncarnation();
  }
  // `session` has stored `key`.
  void SetKey(const Session& session, KeyReference key) {
    Invalidate();
    key_ = std::move(key);
    holder_ = session.GetIncarnation();
  }
  void DropKey() {
    Invalidate();
    key_ = nullptr;
    read_count_ = 0;
  }
  // Also voids the tickets of running reads.
  void Invalidate() {
    inode_ = nullptr;
    ++generation_;
  }

  [[nodiscard]] Ticket BeginRead(const Session& session) const {
    return HasKey(session) ? Ticket(generation_) : std::nullopt;
  }
  // Returns whether the file has now been read so often without a change that the key is worth its
  // cost: one compare-and-write, and a recall for the next writer.
  bool EndRead(Ticket ticket, const Inode& inode) {
    if (std::exchange(lock_epoch_, inode.lock_epoch).value_or(inode.lock_epoch) !=
        inode.lock_epoch) {
      read_count_ = 0;
      read_threshold_ = std::min(read_threshold_ * 4, kMaxReadThreshold);
    }
    if (inode.writer != kNoIncarnation) {
      return false;
    }
    if (ticket == generation_) {
      inode_ = std::make_shared<const Inode>(inode);
    }
    return !ticket && ++read_count_ % read_threshold_ == 0;
  }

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
