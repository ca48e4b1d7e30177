// What the kernel may cache, in memory that the node, the helper and the watchdog share.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"

namespace diskbound {

// An open kernel inode. A `node_id` of 0 marks an unused slot.
struct alignas(uint64_t) RegisteredFile {
  bool operator==(const RegisteredFile&) const = default;

  uint64_t node_id : 51;
  // No page lies beyond the offset 2^page_limit_bits. It is 0 if there is no page.
  uint64_t page_limit_bits : 7;
  // The watchdog raises the size to 2^expired_size_bits, unless this is 0.
  uint64_t expired_size_bits : 6;
};

// Returns the highest size to which the watchdog may raise a file that `thread_id` can write.
uint64_t GetMaxExpiredSize(pid_t thread_id);

// A process that InvalidateOrphanedPages has ended.
struct TerminatedMapper {
  pid_t process_id;
  // From /proc/PID/comm, null-terminated.
  std::array<char, 16> name;
};

// No change needs a message, so a stopped or killed process hides nothing from the others.
class CacheRegistry {
 public:
  static constexpr size_t kCapacity = 1 << 21;

  // The result is never unmapped, and is shared with the processes that are forked later.
  static Result<CacheRegistry*> Create();

  void StoreFile(size_t slot_index, RegisteredFile file);
  [[nodiscard]] RegisteredFile LoadFile(size_t slot_index);
  // The thread of the file's last writable open, or 0. It can lower its RLIMIT_FSIZE at any time.
  void StoreWriter(size_t slot_index, pid_t thread_id);
  [[nodiscard]] pid_t LoadWriter(size_t slot_index);
  // The watchdog records `expired_size_bits` for each size that it raises.
  void RecordRaisedSize(size_t slot_index, uint8_t size_bits);
  // Returns the highest value recorded since the previous call, or 0.
  uint8_t TakeRaisedSizeBits(size_t slot_index);
  // Returns all slots that have ever been used.
  [[nodiscard]] std::vector<RegisteredFile> LoadFiles();
  // Whether the connection of `fuse_descriptor` has been aborted, as by `umount --force`, and pages
  // remain that the watchdog has not tried to invalidate.
  [[nodiscard]] bool HasOrphanedPages(int fuse_descriptor);
  // The watchdog has no log, so it leaves these for the node.
  void RecordTerminatedMapper(const TerminatedMapper& mapper);
  // Returns those that have been recorded since the previous call.
  std::vector<TerminatedMapper> TakeTerminatedMappers();

  // When a takeover can void the keys of the files.
  std::atomic<Instant> expiry_time = Instant::max();
  // Incremented before and after the watchdog raises sizes.
  std::atomic<uint64_t> raise_sequence_number = 0;
  std::atomic<bool> has_invalidated_orphaned_pages = false;
  // Set before the watchdog starts to fail requests, whose writebacks the node then never sees.
  std::atomic<bool> may_have_failed_writebacks = false;

 private:
  std::atomic<size_t> slot_count_ = 0;
  std::atomic<size_t> terminated_mapper_count_ = 0;
  size_t taken_mapper_count_ = 0;
  // The mapping is zeroed, and an initializer would allocate all of it.
  std::array<RegisteredFile, kCapacity> slots_;
  std::array<pid_t, kCapacity> writer_thread_ids_;
  std::array<uint8_t, kCapacity> raised_size_bits_;
  std::array<TerminatedMapper, 1 << 16> terminated_mappers_;
};

}  // namespace diskbound
