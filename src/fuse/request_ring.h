// FUSE over io_uring (Linux 6.14 and later, with fuse.enable_uring=1).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <linux/fuse.h>
#include <sys/uio.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "runtime/result.h"

struct io_uring;  // NOLINT(readability-identifier-naming): declared by liburing.

namespace diskbound {

// The per-CPU request queues of one mount, all on one io_uring that one thread uses. A request
// occupies an entry of its caller's CPU until it is answered. INIT, FORGET and INTERRUPT still
// arrive through /dev/fuse.
class RequestRing {
 public:
  // The entries per queue, from DISKBOUND_FUSE_RING_DEPTH. The default, 0, selects /dev/fuse,
  // because Debian 12's kernel has no ring; journal/fuse-io-uring.md compares the two.
  static size_t GetConfiguredDepth();
  // Makes the kernel hold back every request until Create() has registered the queues.
  static void EnableInInitReply(fuse_init_out& reply);
  // Call after the INIT reply. With `waits_in_ring`, requests arrive only during Submit();
  // otherwise GetDescriptor() becomes readable.
  static Result<std::unique_ptr<RequestRing>> Create(int fuse_descriptor, size_t depth,
                                                     bool waits_in_ring);
  RequestRing(const RequestRing&) = delete;
  RequestRing& operator=(const RequestRing&) = delete;
  ~RequestRing();

  [[nodiscard]] int GetDescriptor() const;
  // Returns the next request in the layout of /dev/fuse, valid until it is answered, or an empty
  // span if there is none. Fails with ENOTCONN after the unmount.
  Result<std::span<uint8_t>> ReceiveRequest();
  // Copies the reply into its request's entry. Returns false if the request came from /dev/fuse.
  bool QueueReply(std::span<const iovec> parts);
  [[nodiscard]] bool HasQueuedReplies() const;
  // Commits the queued replies in one system call. With `waits_in_ring`, waits for a request.
  void Submit();

 private:
  struct Entry;

  RequestRing(int fuse_descriptor, bool waits_in_ring);
  void QueueCommand(Entry& entry, uint32_t opcode);

  const int fuse_descriptor_;
  const bool waits_in_ring_;
  std::unique_ptr<io_uring> ring_;
  std::span<Entry> entries_;
  absl::flat_hash_map<uint64_t, Entry*> entries_by_request_id_;
  uint64_t reply_count_ = 0;
  uint64_t submit_count_ = 0;
  size_t max_request_count_ = 0;
};

}  // namespace diskbound
