// Tracks and updates the sizes and pages of regular files that the kernel caches.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>

#include "frontend/fuse/node_id_table.h"
#include "frontend/fuse/workarounds/kernel_notifier.h"
#include "node/api/filesystem.h"

namespace diskbound {

// Page faults, splice, copy_file_range and asynchronous reads stop at the kernel's cached size
// without a request. A reply cannot reliably raise that size: those to OPEN and SETLK have none,
// and the kernel discards that of a GETATTR if another reply has overtaken it. So the node pushes
// the size with a notification. journal/kernel-sizes.md has the alternatives.
class KernelCache {
 public:
  KernelCache(Runtime& runtime, Filesystem& filesystem, NodeIdTable& node_ids,
              KernelNotifier& notifier)
      : runtime_(runtime), filesystem_(filesystem), node_ids_(node_ids), notifier_(notifier) {}

  // `flags` are those of open(2).
  void RecordOpen(uint64_t node_id, int flags);
  void RecordRelease(uint64_t node_id, int flags);
  void RecordPageRead(uint64_t node_id);
  // Records a reply whose `size` the kernel may adopt.
  void RecordRepliedSize(uint64_t node_id, uint64_t size);
  // Records a successful request after which the kernel raises its size to `end_offset` by itself.
  void RecordWrite(uint64_t node_id, uint64_t end_offset);
  // Must precede the reply to a truncation, so that no earlier size is pushed after that reply.
  Task<> RecordTruncation(uint64_t node_id, uint64_t size);

  // Raises the kernel's size to `size`. `truncation_count` is the file's from before `size` was
  // read. Sends nothing unless the kernel's size may be smaller.
  Task<Status> PushSize(uint64_t node_id, uint64_t size, uint32_t truncation_count);

  [[nodiscard]] bool MayHaveDirtyPages() const { return !writable_node_ids_.empty(); }
  // Makes the kernel send the stores to mappings of `inode`. Fails with EIO if a WRITE has failed,
  // and with EAGAIN if another writer of the file does not respond.
  Task<Status> WriteBackPages(InodeId inode);
  // WriteBackPages for every inode, even after a failure.
  Task<Status> WriteBackAllPages();

 private:
  struct Push {
    uint64_t node_id = 0;
    // The size to send, or 0 after a truncation.
    uint64_t size = 0;
    // KernelFile::min_size after the push, which any reply lowers.
    uint64_t min_size = 0;
  };

  void UpdateWritableNodeIds(uint64_t node_id);

  Runtime& runtime_;
  Filesystem& filesystem_;
  NodeIdTable& node_ids_;
  KernelNotifier& notifier_;
  // At most one for each running request.
  std::list<Push> pushes_;
  // The node ids that have pages and a handle with O_RDWR. No set is empty.
  absl::flat_hash_map<InodeId, absl::flat_hash_set<uint64_t>> writable_node_ids_;
};

}  // namespace diskbound
