// The descriptors through which the client library sends batches: see base/publish_protocol.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>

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
  // The batches of the user `uid` get their memory in the order of their arrival. Fails with
  // ETIMEDOUT if batches without a commit keep it for a lease period, or at once if there is none
  // and too many batches wait. With `has_io_timeout`, it also fails when one of those commits does.
  Task<Status> Write(FileHandle handle, uint32_t uid, uint64_t offset,
                     std::span<const uint8_t> data, bool has_io_timeout);
  // Publishes and ends the batch. Returns an errno value or 0 for each file. After an error no
  // file has been published.
  Task<Result<std::vector<uint16_t>>> Commit(FileHandle handle, Credentials caller,
                                             pid_t thread_id);

 private:
  struct User {
    size_t used_bytes = 0;
    // The sizes of the waiting batches, oldest first.
    std::list<size_t> waiting_sizes;
    size_t running_commit_count = 0;
    Instant last_commit_end{};
    Instant last_commit_timeout{};
  };
  // Counts its size in User::used_bytes for as long as it exists.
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

  Task<Status> WaitForMemory(uint32_t uid, size_t size, bool has_io_timeout);

  Runtime& runtime_;
  Filesystem& filesystem_;
  std::map<uint32_t, User> users_;
  size_t waiter_count_ = 0;
  WaitQueue memory_freed_;
  absl::flat_hash_map<FileHandle, std::shared_ptr<Channel>> channels_;
};

}  // namespace diskbound
