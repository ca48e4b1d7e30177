// Tells the Watchdog what the kernel may cache, and until when the keys of that are valid.
#pragma once

#include "frontend/kernel/kernel_cache.h"
#include "frontend/linux/helper_process.h"

namespace diskbound {

class PageExpiry {
 public:
  PageExpiry(Runtime& runtime, Filesystem& filesystem, HelperProcess& helper, KernelCache& cache)
      : runtime_(runtime), filesystem_(filesystem), helper_(helper), cache_(cache) {
    cache.SetExpiredSizeCollector([this] {
      RenewExpiryTime();
      CollectRaisedSizes();
    });
    cache.SetSizeExpirer([this] { return ExpireSizes(); });
  }

  // `flags` are those of open(2). The first must precede the reply.
  void RegisterHandle(KernelInode inode, int flags, pid_t thread_id);
  void UnregisterHandle(uint64_t node_id, int flags);
  // Records a write with O_APPEND, which fcntl(2) can set without a request.
  void RecordAppend(uint64_t node_id);
  // These surround each page read of `node_id`, including its reply.
  Status BeginPageRead(uint64_t node_id, uint64_t end_offset);
  void EndPageRead(uint64_t node_id);
  // Reports the sizes that the watchdog has raised to the KernelCache. Must precede each request.
  void CollectRaisedSizes();
  // Must precede the reply to a page read.
  void RenewExpiryTime();
  // After a stall, the watchdog keeps raising sizes until the node's next heartbeat. This waits for
  // that, for up to two heartbeat intervals, and then collects the raised sizes.
  Task<> WaitForRenewal();

 private:
  struct OpenInode {
    // An append would take its position from a raised size.
    [[nodiscard]] bool MayRaiseSize() const {
      return readable_handle_count > 0 && !has_appender && page_read_count == 0;
    }

    KernelInode inode;
    size_t slot_index = 0;
    size_t handle_count = 0;
    size_t readable_handle_count = 0;
    size_t writable_handle_count = 0;
    // Whether one of the writable handles may have O_APPEND.
    bool has_appender = false;
    // Below the RLIMIT_FSIZE of their openers.
    uint64_t max_expired_size = kExpiredSize;
    size_t page_read_count = 0;
    uint64_t max_end_offset = 0;
  };

  void StoreInode(const OpenInode& open_inode);
  // Makes the watchdog raise the sizes now, and waits for that for up to a heartbeat interval.
  Task<> ExpireSizes();
  Task<> RunRenewals();

  Runtime& runtime_;
  Filesystem& filesystem_;
  HelperProcess& helper_;
  KernelCache& cache_;
  // By node id.
  absl::flat_hash_map<uint64_t, OpenInode> inodes_;
  std::vector<size_t> free_slot_indexes_;
  uint64_t raise_sequence_number_ = 0;
  bool has_started_renewals_ = false;
};

}  // namespace diskbound
