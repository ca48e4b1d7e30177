// Keeps the mode, owner and ACL that the kernel checks equal to those in the node's replies.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "frontend/kernel/kernel_cache.h"
#include "frontend/linux/linux_kernel.h"

namespace diskbound {

// The kernel discards the reply to a LOOKUP or GETATTR if a write or another reply has ended since
// the request, and then checks its old values. It also shares a cached ACL among its threads. So a
// request that finds other permissions than the last reply first makes the helper refresh them,
// until the kernel shows the new ones. journal/bug-2557-old-mode-beside-writer.md has alternatives.
class KernelPermissions {
 public:
  enum class RequestType : uint8_t { kLookup, kAttributeQuery };

  KernelPermissions(Runtime& runtime, Filesystem& filesystem, const NodeIdTable& node_ids,
                    LinuxKernel& kernel, KernelCache& cache, HelperProcess& helper)
      : runtime_(runtime),
        filesystem_(filesystem),
        node_ids_(node_ids),
        kernel_(kernel),
        cache_(cache),
        helper_(helper) {}

  // For a request of `thread_id` that has read `attributes`. Returns whether it has waited for a
  // refresh, after which the kernel discards the reply's attributes.
  Task<bool> PrepareReply(RequestType type, pid_t thread_id, uint64_t node_id,
                          Attributes attributes);
  // Makes the kernel forget the ACLs of `inode`, and apply its current attributes.
  Task<> Refresh(KernelInode inode);
  // Records the reply to a SETATTR, which the kernel always applies.
  void RecordChange(uint64_t node_id, const Attributes& attributes);
  // Whether the latest request for `node_id` has found the ACL with `checksum`.
  [[nodiscard]] bool IsLatestAcl(uint64_t node_id, uint64_t checksum) const;

  // Precedes the reply to an OPENDIR. Peers then push their changes of the directory's permissions
  // until ReleaseDirectory.
  Task<> WatchDirectory(pid_t thread_id, KernelInode inode, uint64_t handle);
  void ReleaseDirectory(InodeId id, uint64_t handle) { open_directories_.erase({id, handle}); }
  // For Filesystem::SetOwnerHandler. Never fails, so that no recall repeats it.
  Task<Status> ServeRecall(InodeId id);
  // Precedes the reply to a WRITE, which would make the kernel discard that of a refresh.
  Task<> WaitForRefresh(InodeId id);

 private:
  struct Values {
    bool operator==(const Values&) const = default;

    uint32_t mode = 0;
    uint32_t uid = 0;
    uint32_t gid = 0;
    uint32_t acl_checksum = 0;
  };

  struct Entry {
    Values values;
    // The part of the inode's allocation id that the kernel has. Node ids are reused.
    uint32_t generation = 0;
    // 0 if the kernel has `values`. Otherwise the thread whose LOOKUP has found them, or -1.
    pid_t unconfirmed_thread_id = 0;
  };

  struct OpenDirectory {
    uint64_t node_id = 0;
    PathKey key;
  };

  static Values GetValues(const Attributes& attributes);
  // Makes `attributes` the latest of `node_id`.
  Entry& UpdateEntry(uint64_t node_id, const Attributes& attributes);
  Task<> AcquireKey(KernelInode inode, uint64_t handle, std::shared_ptr<Event> has_ended);
  Task<> RepeatRefresh(KernelInode inode, Instant deadline, std::shared_ptr<Event> has_ended);

  Runtime& runtime_;
  Filesystem& filesystem_;
  const NodeIdTable& node_ids_;
  LinuxKernel& kernel_;
  KernelCache& cache_;
  HelperProcess& helper_;
  // By node id.
  std::deque<Entry> entries_;
  // By inode and handle.
  std::map<std::pair<InodeId, uint64_t>, OpenDirectory> open_directories_;
  // The number of running refreshes whose first reply the kernel has discarded.
  absl::flat_hash_map<InodeId, size_t> repetition_counts_;
  WaitQueue repetition_ended_{runtime_};
};

}  // namespace diskbound
