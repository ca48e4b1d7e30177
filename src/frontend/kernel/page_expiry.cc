#include "frontend/kernel/page_expiry.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

namespace diskbound {

void PageExpiry::RegisterHandle(KernelInode inode, int flags, pid_t thread_id) {
  // The node can be paused directly after this handle's reply.
  RenewExpiryTime();
  if (!std::exchange(has_started_renewals_, true)) {
    runtime_.Spawn(RunRenewals());
  }
  const auto [entry, is_new] = inodes_.try_emplace(inode.node_id, OpenInode{inode, inodes_.size()});
  OpenInode& open_inode = entry->second;
  if (is_new && !free_slot_indexes_.empty()) {
    open_inode.slot_index = free_slot_indexes_.back();
    free_slot_indexes_.pop_back();
  }
  ++open_inode.handle_count;
  open_inode.writable_handle_count += (flags & O_ACCMODE) != O_RDONLY ? 1 : 0;
  open_inode.readable_handle_count += (flags & O_ACCMODE) != O_WRONLY ? 1 : 0;
  open_inode.has_appender |= (flags & O_APPEND) != 0 && (flags & O_ACCMODE) != O_RDONLY;
  if ((flags & O_ACCMODE) != O_RDONLY) {
    open_inode.max_expired_size =
        std::min(open_inode.max_expired_size, GetMaxExpiredSize(thread_id));
    helper_.GetRegistry().StoreWriter(open_inode.slot_index, thread_id);
  }
  StoreInode(open_inode);
}

void PageExpiry::UnregisterHandle(uint64_t node_id, int flags) {
  OpenInode& open_inode = inodes_.at(node_id);
  --open_inode.handle_count;
  open_inode.writable_handle_count -= (flags & O_ACCMODE) != O_RDONLY ? 1 : 0;
  open_inode.readable_handle_count -= (flags & O_ACCMODE) != O_WRONLY ? 1 : 0;
  if (open_inode.writable_handle_count == 0) {
    open_inode.has_appender = false;
    open_inode.max_expired_size = kExpiredSize;
    if ((flags & O_ACCMODE) != O_RDONLY) {
      helper_.GetRegistry().StoreWriter(open_inode.slot_index, 0);
    }
  }
  StoreInode(open_inode);
  // Pages may remain, but the next open drops them.
  if (open_inode.handle_count == 0) {
    free_slot_indexes_.push_back(open_inode.slot_index);
    inodes_.erase(node_id);
  }
}

void PageExpiry::RecordAppend(uint64_t node_id) {
  if (OpenInode& open_inode = inodes_.at(node_id); !std::exchange(open_inode.has_appender, true)) {
    StoreInode(open_inode);
  }
}

Status PageExpiry::BeginPageRead(uint64_t node_id, uint64_t end_offset) {
  OpenInode& open_inode = inodes_.at(node_id);
  if (open_inode.slot_index >= CacheRegistry::kCapacity) {
    return MakeError(ENFILE);
  }
  ++open_inode.page_read_count;
  open_inode.max_end_offset = std::max(open_inode.max_end_offset, end_offset);
  StoreInode(open_inode);
  return {};
}

void PageExpiry::EndPageRead(uint64_t node_id) {
  OpenInode& open_inode = inodes_.at(node_id);
  --open_inode.page_read_count;
  StoreInode(open_inode);
}

void PageExpiry::StoreInode(const OpenInode& open_inode) {
  if (open_inode.slot_index >= CacheRegistry::kCapacity) {
    return;
  }
  const uint8_t expired_size_bits =
      open_inode.MayRaiseSize() ? std::bit_width(open_inode.max_expired_size) - 1 : 0;
  const RegisteredFile file = {open_inode.inode.node_id,
                               static_cast<uint8_t>(std::bit_width(open_inode.max_end_offset)),
                               expired_size_bits};
  helper_.GetRegistry().StoreFile(open_inode.slot_index,
                                  open_inode.handle_count > 0 ? file : RegisteredFile());
  // The watchdog may have read the previous value.
  CollectRaisedSizes();
}

void PageExpiry::CollectRaisedSizes() {
  const std::atomic<uint64_t>& sequence_number = helper_.GetRegistry().raise_sequence_number;
  if (sequence_number == raise_sequence_number_ || helper_.IsStopped()) {
    return;
  }
  // The watchdog's calls wait for no request. The limit is for a stopped or killed process.
  const Instant deadline = runtime_.Now() + std::chrono::milliseconds(200);
  while (sequence_number % 2 != 0 && runtime_.Now() < deadline) {
    usleep(100);
  }
  raise_sequence_number_ = sequence_number;
  for (const auto& [node_id, open_inode] : inodes_) {
    if (const uint8_t bits = helper_.GetRegistry().TakeRaisedSizeBits(open_inode.slot_index)) {
      cache_.RecordExpiredSize(open_inode.inode, uint64_t{1} << bits);
    }
  }
}

void PageExpiry::RenewExpiryTime() {
  if (const std::optional<Instant> time = filesystem_.GetPageExpiryTime();
      time && !helper_.IsStopped()) {
    helper_.GetRegistry().expiry_time = *time;
  }
}

Task<> PageExpiry::WaitForRenewal() {
  // Heartbeats can fail for long, as on a full thin pool, where an open must still succeed.
  const Instant deadline = runtime_.Now() + 2 * filesystem_.GetSuperblock().GetHeartbeatInterval();
  RenewExpiryTime();
  while (helper_.GetRegistry().expiry_time.load() <= runtime_.Now() && runtime_.Now() < deadline) {
    co_await runtime_.Sleep(std::chrono::milliseconds(5));
    RenewExpiryTime();
  }
  CollectRaisedSizes();
}

Task<> PageExpiry::ExpireSizes() {
  if (std::ranges::none_of(inodes_,
                           [](const auto& entry) { return entry.second.MayRaiseSize(); })) {
    co_return;
  }
  CacheRegistry& registry = helper_.GetRegistry();
  // The number is odd while the watchdog raises sizes.
  const uint64_t end_number = (registry.raise_sequence_number | 1) + 1;
  registry.expiry_time = Instant();
  const Instant deadline = runtime_.Now() + filesystem_.GetSuperblock().GetHeartbeatInterval();
  while (registry.raise_sequence_number < end_number && runtime_.Now() < deadline) {
    co_await runtime_.Sleep(std::chrono::milliseconds(5));
  }
}

Task<> PageExpiry::RunRenewals() {
  for (;;) {
    RenewExpiryTime();
    CollectRaisedSizes();
    co_await runtime_.Sleep(filesystem_.GetSuperblock().GetHeartbeatInterval());
  }
}

}  // namespace diskbound
