#include "node/file/keyed_contents.h"

namespace diskbound {

std::shared_ptr<const Inode> KeyedContents::Find(const Session& session) const {
  return HasKey(session) && session.HasReadLease() ? inode_ : nullptr;
}

bool KeyedContents::HasKey(const Session& session) const {
  return key_ && holder_ == session.GetIncarnation();
}

void KeyedContents::SetKey(const Session& session, KeyReference key) {
  Invalidate();
  key_ = std::move(key);
  holder_ = session.GetIncarnation();
}

void KeyedContents::DropKey() {
  Invalidate();
  key_ = nullptr;
  read_count_ = 0;
}

void KeyedContents::Invalidate() {
  inode_ = nullptr;
  ++generation_;
}

KeyedContents::Ticket KeyedContents::BeginRead(const Session& session) const {
  return HasKey(session) ? Ticket(generation_) : std::nullopt;
}

bool KeyedContents::EndRead(Ticket ticket, const Inode& inode) {
  if (std::exchange(lock_epoch_, inode.lock_epoch).value_or(inode.lock_epoch) != inode.lock_epoch) {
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

}  // namespace diskbound
