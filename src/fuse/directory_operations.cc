// FUSE operations on open directories. FSYNCDIR is absent: every change is durable when it returns,
// and the kernel then reports success without a request.
#include <dirent.h>
#include <unistd.h>

#include "filesystem/permissions.h"
#include "fuse/dispatch.h"

namespace diskbound {
namespace {

Task<Status> OpenDirectory(Request& request, fuse_ino_t node_id, fuse_file_info /*file*/) {
  MountState& mount = request.GetMount();
  if (!IsRoot(request.GetCaller())) {
    CO_RETURN_IF_ERROR(co_await mount.filesystem.CheckAccess(request.GetCaller(),
                                                             request.GetInode(node_id), R_OK));
  }
  const fuse_file_info file{.fh = mount.next_directory_handle++};
  if (request.Reply(fuse_reply_open, &file)) {
    mount.open_directories[file.fh] = nullptr;
  }
  co_return Status();
}

// Encodes entries from `index` on into `output` and returns their size. "." has index 0, ".." has
// index 1, and an entry's offset is the index of the next.
size_t EncodeEntries(InodeId directory, const Listing& listing, size_t index,
                     std::span<char> output) {
  const std::array<DirectoryEntry, 2> dots{
      {{".", directory, DT_DIR}, {"..", listing.parent, DT_DIR}}};
  size_t size = 0;
  for (; index < dots.size() + listing.entries.size(); ++index) {
    const DirectoryEntry& entry =
        index < dots.size() ? dots[index] : listing.entries[index - dots.size()];
    struct stat status{};
    status.st_ino = entry.inode.block;
    status.st_mode = DTTOIF(entry.type);
    const size_t free_size = output.size() - size;
    const size_t entry_size = fuse_add_direntry(nullptr, output.data() + size, free_size,
                                                entry.name.c_str(), &status, index + 1);
    if (entry_size > free_size) {
      break;
    }
    size += entry_size;
  }
  return size;
}

Task<Status> ReadDirectory(Request& request, fuse_ino_t node_id, size_t size, off_t offset,
                           fuse_file_info file) {
  MountState& mount = request.GetMount();
  const InodeId directory = request.GetInode(node_id);
  std::shared_ptr<const Listing> listing = mount.open_directories.at(file.fh);
  if (offset == 0 || !listing) {
    CO_ASSIGN_OR_RETURN(listing, co_await mount.listings.ListDirectory(directory));
  }
  const RequestBufferPool::Buffer buffer = mount.buffers.Acquire();
  const std::span output(reinterpret_cast<char*>(buffer->data()), std::min(size, buffer->size()));
  if (request.Reply(fuse_reply_buf, output.data(),
                    EncodeEntries(directory, *listing, offset, output))) {
    mount.open_directories.at(file.fh) = std::move(listing);
  }
  co_return Status();
}

Task<Status> ReleaseDirectory(Request& request, fuse_ino_t /*node_id*/, fuse_file_info file) {
  request.GetMount().open_directories.erase(file.fh);
  co_return Status();
}

}  // namespace

void AddDirectoryOperations(fuse_lowlevel_ops& operations) {
  operations.opendir = Dispatch<OpenDirectory>;
  operations.readdir = Dispatch<ReadDirectory>;
  operations.releasedir = Dispatch<ReleaseDirectory>;
}

}  // namespace diskbound
