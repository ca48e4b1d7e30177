// FALLOCATE and LSEEK, which change and query the allocated ranges of a file.
#include <fcntl.h>
#include <unistd.h>

#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/transfer_arrival.h"

namespace diskbound {
namespace {

Task<Status> Allocate(Request& request, fuse_ino_t node_id, int mode, off_t offset, off_t size,
                      fuse_file_info file) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) {
    co_return MakeError(EOPNOTSUPP);
  }
  const Allocation allocation{.offset = static_cast<uint64_t>(offset),
                              .size = static_cast<uint64_t>(size),
                              .zeroes_range = (mode & kZeroingModes) != 0,
                              .keeps_file_size = (mode & FALLOC_FL_KEEP_SIZE) != 0};
  const KernelWrite write{allocation.keeps_file_size ? KernelWrite::Kind::kSingleRequestWithinSize
                                                     : KernelWrite::Kind::kSingleRequest,
                          file.fh, request.GetThreadId(), MakeByteRange(offset, size)};
  request.GetMount().unused_created_files.Erase(request.GetInode(node_id));
  request.AttributeToHandle(request.GetInode(node_id), file.fh);
  KernelCache& cache = request.GetMount().kernel_cache;
  cache.RecordInodeLock(request.GetKernelInode(node_id));
  const Status status = co_await cache.RunWrite(write, [&] {
    return request.GetFilesystem().Allocate(request.GetCaller(), file.fh, allocation);
  });
  request.GetMount().write_positions.RecordSizeChange(node_id);
  co_return status;
}

// The kernel sends only SEEK_DATA and SEEK_HOLE.
Task<Status> Seek(Request& request, fuse_ino_t node_id, off_t offset, int whence,
                  fuse_file_info file) {
  KernelCache& cache = request.GetMount().kernel_cache;
  cache.RecordInodeLock(request.GetKernelInode(node_id));
  CO_RETURN_IF_ERROR(co_await cache.WriteBackPagesWithTimeout(request.GetInode(node_id)));
  const SeekTarget target = whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole;
  CO_ASSIGN_OR_RETURN(const uint64_t found,
                      co_await request.GetFilesystem().Seek(file.fh, offset, target));
  request.Reply(fuse_reply_lseek, found);
  co_return Status();
}

}  // namespace

void AddAllocationOperations(fuse_lowlevel_ops& operations) {
  operations.fallocate = Dispatch<Allocate>;
  operations.lseek = Dispatch<Seek>;
}

}  // namespace diskbound
