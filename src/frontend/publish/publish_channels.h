// The descriptors through which the client library sends batches: see base/publish_protocol.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "base/synchronization.h"
#include "frontend/linux/mount_table.h"
#include "node/api/filesystem.h"

namespace diskbound {

class PublishChannels {
 public:
  // The batches of one user take at most this much memory. Further ones wait.
  static constexpr size_t kMaxUserBatchBytes = size_t{256} << 20;

  // An asynchronous write that waits occupies one of the mount's background requests, which RELEASE
  // and page reads need too.
  static constexpr size_t kMaxWaiterCount = 1024;
  static constexpr size_t kMaxUserWaiterCount = 256;

  PublishChannels(Runtime& runtime, Filesystem& filesystem)
      : runtime_(runtime), filesystem_(filesystem), memory_freed_(runtime) {}

  // Paths of the channel start at `directory`. The node resolves them without the kernel, so it
  // refuses each that contains one of `mount_names` and might pass beneath that mount.
  void OpenChannel(FileHandle handle, InodeId directory, uint32_t umask, MountNames mount_names);
  // Ignores other handles.
  void CloseChannel(FileHandle handle) { channels_.erase(handle); }
  [[nodiscard]] bool IsChannel(FileHandle handle) const { return channels_.contains(handle); }

  // Starts a batch if `offset` is 0, and otherwise continues it. An error discards the batch.
  // Fails with ETIMEDOUT if the user `uid` has no memory left for a lease period, or at once if
  // it has none and too many batches wait.
  Task<Status> Write(FileHandle handle, uint32_t uid, uint64_t offset,
                     std::span<const uint8_t> data);
  // Publishes and ends the batch. Returns an errno value or 0 for each file. After an error no
  // file has been published.
  Task<Result<std::vector<uint16_t>>> Commit(FileHandle handle, Credentials caller,
                                             pid_t thread_id);

 private:
  // Counts its size in `used_bytes_` for as long as it exists.
  struct Batch {
    Batch(PublishChannels& channels, uint32_t uid, size_t size);
    Batch(const Batch&) = delete;
    Batch& operator=(const Batch&) = delete;
    ~Batch();

    PublishChannels& owner;
    const uint32_t writer_uid;
    const size_t expected_size;
    // Added to the offsets of writes, after one at kContinuationOffset.
    uint64_t offset_base = 0;
    // Shared with calls that clean up after a timeout.
    const std::shared_ptr<Bytes> bytes = std::make_shared<Bytes>();
  };
  struct Channel {
    InodeId directory;
    uint32_t umask = 0;
    MountNames mount_names;
    std::unique_ptr<Batch> batch;
  };

  Task<Result<std::unique_ptr<Batch>>> StartBatch(uint32_t uid, std::span<const uint8_t> prefix);

  Runtime& runtime_;
  Filesystem& filesystem_;
  absl::flat_hash_map<uint32_t, size_t> used_bytes_;
  std::multiset<uint32_t> waiter_uids_;
  WaitQueue memory_freed_;
  absl::flat_hash_map<FileHandle, std::shared_ptr<Channel>> channels_;
};

}  // namespace diskbound
