// FUSE operations on open directories. FSYNCDIR is absent: every change is durable when it returns,
// and the kernel then reports success without a request.
#include <dirent.h>
#include <unistd.h>

#include "frontend/fuse/bulk_operations.h"
#include "frontend/fuse/dispatch.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

// The kernel keeps the locks of each node id apart, so a descriptor of `node_id` would ignore a
// lock of the same directory under another.
Task<Status> CheckNotLockedElsewhere(MountState& mount, fuse_ino_t node_id) {
  if (mount.directory_paths.FindOtherOpenDentry(node_id) == 0) {
    co_return Status();
  }
  std::function<bool()> has_lock = std::bind_front(
      HasLocalLock, mount.holders.GetDevice(), mount.node_ids.GetInode(node_id).block.GetValue());
  const bool is_locked = (co_await mount.workers.RunFunction(std::move(has_lock))).value_or(true);
  co_return is_locked ? MakeError(ESTALE) : Status();
}

Task<Status> OpenDirectory(Request& request, fuse_ino_t node_id, fuse_file_info /*file*/) {
  MountState& mount = request.GetMount();
  const PathWalkPointer walk = mount.calls.FinishCall(request.GetThreadId());
  if (!IsRoot(request.GetCaller())) {
    CO_RETURN_IF_ERROR(co_await mount.filesystem.CheckAccess(
        request.GetCaller(), request.GetInode(node_id), R_OK, walk));
  }
  CO_RETURN_IF_ERROR(co_await mount.directory_paths.PrepareOpen(request.GetThreadId(), node_id));
  CO_RETURN_IF_ERROR(co_await CheckNotLockedElsewhere(mount, node_id));
  const fuse_file_info file{.fh = mount.directory_streams.OpenStream()};
  co_await mount.permissions.WatchDirectory(request.GetThreadId(), request.GetKernelInode(node_id),
                                            file.fh);
  if (request.Reply(fuse_reply_open, &file)) {
    mount.directory_paths.RecordOpen(node_id);
  } else {
    mount.permissions.ReleaseDirectory(request.GetInode(node_id), file.fh);
  }
  co_return Status();
}

// Encodes the stream's entries from `first_index` on into `output` and returns their size. An
// entry's offset is the index of the next.
size_t EncodeEntries(DirectoryStreams& streams, uint64_t handle, size_t first_index,
                     std::span<char> output) {
  size_t size = 0;
  streams.VisitEntries(handle, first_index, [&](const DirectoryEntry& entry, size_t index) {
    struct stat status{};
    status.st_ino = entry.inode.block.GetValue();
    status.st_mode = DTTOIF(entry.type);
    const size_t free_size = output.size() - size;
    const size_t entry_size = fuse_add_direntry(nullptr, output.data() + size, free_size,
                                                entry.name.c_str(), &status, index + 1);
    if (entry_size > free_size) {
      return false;
    }
    size += entry_size;
    return true;
  });
  return size;
}

Task<Status> ReadDirectory(Request& request, fuse_ino_t node_id, size_t size, off_t offset,
                           fuse_file_info file) {
  MountState& mount = request.GetMount();
  DirectoryStreams& streams = mount.directory_streams;
  if (offset == 0) {
    streams.ResetStream(file.fh);
  }
  CO_RETURN_IF_ERROR(co_await LoadDirectoryStream(request, node_id, file.fh, offset));
  const RequestBufferPool::Buffer buffer = mount.buffers.Acquire();
  const std::span output(reinterpret_cast<char*>(buffer->data()), std::min(size, buffer->size()));
  request.Reply(fuse_reply_buf, output.data(), EncodeEntries(streams, file.fh, offset, output));
  co_return Status();
}

Task<Status> ReleaseDirectory(Request& request, fuse_ino_t node_id, fuse_file_info file) {
  request.GetMount().directory_paths.RecordRelease(node_id);
  request.GetMount().permissions.ReleaseDirectory(request.GetInode(node_id), file.fh);
  request.GetMount().directory_streams.ResetStream(file.fh);
  request.GetMount().admin_results.erase(file.fh);
  co_return Status();
}

}  // namespace

void AddDirectoryOperations(fuse_lowlevel_ops& operations) {
  operations.opendir = Dispatch<OpenDirectory>;
  operations.readdir = Dispatch<ReadDirectory>;
  operations.releasedir = Dispatch<ReleaseDirectory>;
}

}  // namespace diskbound
