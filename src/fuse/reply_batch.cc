#include "fuse/reply_batch.h"

#include <absl/strings/numbers.h>
#include <linux/fuse.h>

#include <algorithm>

#include "runtime/result.h"

// Last, because it defines macros such as BLOCK_SIZE.
#include <liburing.h>

namespace diskbound {

int ReplyBatch::GetConfiguredLevel() {
  const char* text = secure_getenv("DISKBOUND_FUSE_BATCH");
  int level = 0;
  return text != nullptr && absl::SimpleAtoi(text, &level) ? level : 0;
}

ReplyBatch::ReplyBatch(int fuse_descriptor)
    : fuse_descriptor_(fuse_descriptor), ring_(std::make_unique<io_uring>()) {
  CHECK(io_uring_queue_init(replies_.size(), ring_.get(), 0) == 0);
}

ReplyBatch::~ReplyBatch() { io_uring_queue_exit(ring_.get()); }

bool ReplyBatch::QueueReply(std::span<const iovec> parts) {
  const size_t size = static_cast<const fuse_out_header*>(parts.front().iov_base)->len;
  if (reply_count_ == replies_.size() || size > replies_.front().size()) {
    return false;
  }
  uint8_t* const start = replies_[reply_count_++].data();
  uint8_t* position = start;
  for (const iovec& part : parts) {
    position = std::copy_n(static_cast<const uint8_t*>(part.iov_base), part.iov_len, position);
  }
  io_uring_prep_write(io_uring_get_sqe(ring_.get()), fuse_descriptor_, start, size, 0);
  return true;
}

void ReplyBatch::Submit() {
  while (io_uring_cq_ready(ring_.get()) < reply_count_) {
    const int result = io_uring_submit_and_wait(ring_.get(), reply_count_);
    CHECK(result >= 0 || result == -EINTR);
  }
  io_uring_cq_advance(ring_.get(), std::exchange(reply_count_, 0));
}

}  // namespace diskbound
