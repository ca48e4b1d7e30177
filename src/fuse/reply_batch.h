// Several replies to /dev/fuse in one system call, as ordinary io_uring writes. The control for
// RequestRing: it batches as the ring does, but needs no support in FUSE.
#pragma once

#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>

struct io_uring;  // NOLINT(readability-identifier-naming): declared by liburing.

namespace diskbound {

class ReplyBatch {
 public:
  // From DISKBOUND_FUSE_BATCH: 1 reads every pending request before it runs any, and 2 also batches
  // the replies. The default is 0; journal/fuse-io-uring.md has the measurements.
  static int GetConfiguredLevel();

  // `fuse_descriptor` is non-blocking, or each write would go to a kernel thread.
  explicit ReplyBatch(int fuse_descriptor);
  ReplyBatch(const ReplyBatch&) = delete;
  ReplyBatch& operator=(const ReplyBatch&) = delete;
  ~ReplyBatch();

  // Copies the reply. Returns false if it is too large or the batch is full.
  bool QueueReply(std::span<const iovec> parts);
  // Writes the queued replies and ignores their results.
  void Submit();

 private:
  const int fuse_descriptor_;
  std::unique_ptr<io_uring> ring_;
  std::array<std::array<uint8_t, 256>, 64> replies_{};
  size_t reply_count_ = 0;
};

}  // namespace diskbound
