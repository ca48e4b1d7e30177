#include "fuse/request_ring.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/sysinfo.h>

#include <array>
#include <cstring>

#include "device/block_device.h"

// Last, because it defines macros such as BLOCK_SIZE.
#include <liburing.h>

namespace diskbound {
namespace {

// The protocol of FUSE 7.42, which Debian 12's headers predate.
constexpr uint32_t kOverIoUringFlag2 = 1U << (41 - 32);
constexpr uint32_t kRegisterOpcode = 1;
constexpr uint32_t kCommitAndFetchOpcode = 2;

struct EntryHeaders {
  // fuse_in_header, then fuse_out_header.
  std::array<uint8_t, 128> common;
  std::array<uint8_t, 128> operation;
  uint64_t flags;
  uint64_t commit_id;
  uint32_t payload_size;
  std::array<uint32_t, 3> reserved;
};

struct RingCommand {
  uint64_t flags;
  uint64_t commit_id;
  uint16_t queue_index;
};

constexpr size_t kSubmissionSize = 128;

}  // namespace

struct alignas(4096) RequestRing::Entry {
  EntryHeaders headers;
  std::array<iovec, 2> buffers;
  uint16_t queue_index;
  // Room for both headers of a request, so that libfuse finds them directly before the payload.
  static constexpr size_t kPayloadOffset = 256;
  std::array<uint8_t, kPayloadOffset + kMaxTransferSize> message;
};

size_t RequestRing::GetConfiguredDepth() {
  const char* text = secure_getenv("DISKBOUND_FUSE_RING_DEPTH");
  size_t depth = 0;
  return text != nullptr && absl::SimpleAtoi(text, &depth) ? depth : 0;
}

void RequestRing::EnableInInitReply(fuse_init_out& reply) { reply.flags2 |= kOverIoUringFlag2; }

RequestRing::RequestRing(int fuse_descriptor, bool waits_in_ring)
    : fuse_descriptor_(fuse_descriptor), waits_in_ring_(waits_in_ring) {}

Result<std::unique_ptr<RequestRing>> RequestRing::Create(int fuse_descriptor, size_t depth,
                                                         bool waits_in_ring) {
  std::unique_ptr<RequestRing> self(new RequestRing(fuse_descriptor, waits_in_ring));
  const size_t entry_count = depth * get_nprocs_conf();
  const unsigned flags = IORING_SETUP_SQE128 | IORING_SETUP_SINGLE_ISSUER |
                         (waits_in_ring ? IORING_SETUP_DEFER_TASKRUN : IORING_SETUP_COOP_TASKRUN);
  auto ring = std::make_unique<io_uring>();
  if (const int result = io_uring_queue_init(entry_count, ring.get(), flags); result < 0) {
    return MakeError(-result, "cannot create an io_uring of {} entries", entry_count);
  }
  self->ring_ = std::move(ring);

  // Only the pages that a request or a reply has touched become resident.
  const size_t size = entry_count * sizeof(Entry);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    return MakeError(errno, "cannot map {} bytes for {} ring entries", size, entry_count);
  }
  madvise(memory, size, MADV_NOHUGEPAGE);
  self->entries_ = {static_cast<Entry*>(memory), entry_count};
  for (size_t index = 0; index < entry_count; ++index) {
    Entry& entry = self->entries_[index];
    entry.queue_index = index / depth;
    entry.buffers = {{{&entry.headers, sizeof(entry.headers)},
                      {&entry.message[Entry::kPayloadOffset], kMaxTransferSize}}};
    self->QueueCommand(entry, kRegisterOpcode);
  }
  io_uring_submit(self->ring_.get());
  return self;
}

RequestRing::~RequestRing() {
  if (ring_) {
    io_uring_queue_exit(ring_.get());
  }
  if (!entries_.empty()) {
    size_t resident_page_count = 0;
    std::vector<uint8_t> residency(entries_.size_bytes() / alignof(Entry));
    if (mincore(entries_.data(), entries_.size_bytes(), residency.data()) == 0) {
      resident_page_count = std::ranges::count(residency, 1);
    }
    spdlog::info("ring: {} replies in {} submissions, at most {} requests, {} of {} KiB resident",
                 reply_count_, submit_count_, max_request_count_,
                 resident_page_count * alignof(Entry) / 1024, entries_.size_bytes() / 1024);
    munmap(entries_.data(), entries_.size_bytes());
  }
}

int RequestRing::GetDescriptor() const { return ring_->ring_fd; }

Result<std::span<uint8_t>> RequestRing::ReceiveRequest() {
  io_uring_cqe* completion = nullptr;
  if (io_uring_peek_cqe(ring_.get(), &completion) != 0) {
    return std::span<uint8_t>();
  }
  Entry& entry = *static_cast<Entry*>(io_uring_cqe_get_data(completion));
  const int result = completion->res;
  io_uring_cqe_seen(ring_.get(), completion);
  if (result < 0) {
    return MakeError(-result);
  }
  fuse_in_header header{};
  std::memcpy(&header, entry.headers.common.data(), sizeof(header));
  const size_t operation_size = header.len - sizeof(header) - entry.headers.payload_size;
  CHECK(operation_size <= entry.headers.operation.size());
  uint8_t* start = &entry.message[Entry::kPayloadOffset - operation_size - sizeof(header)];
  std::memcpy(start, &header, sizeof(header));
  std::memcpy(start + sizeof(header), entry.headers.operation.data(), operation_size);
  entries_by_request_id_[header.unique] = &entry;
  max_request_count_ = std::max(max_request_count_, entries_by_request_id_.size());
  return std::span(start, header.len);
}

bool RequestRing::QueueReply(std::span<const iovec> parts) {
  const auto& header = *static_cast<const fuse_out_header*>(parts.front().iov_base);
  const auto node = entries_by_request_id_.extract(header.unique);
  if (node.empty()) {
    return false;
  }
  Entry& entry = *node.mapped();
  std::memcpy(entry.headers.common.data(), &header, sizeof(header));
  entry.headers.payload_size = header.len - sizeof(header);
  CHECK(entry.headers.payload_size <= kMaxTransferSize);
  uint8_t* position = &entry.message[Entry::kPayloadOffset];
  for (const iovec& part : parts.subspan(1)) {
    position = std::copy_n(static_cast<const uint8_t*>(part.iov_base), part.iov_len, position);
  }
  QueueCommand(entry, kCommitAndFetchOpcode);
  ++reply_count_;
  return true;
}

bool RequestRing::HasQueuedReplies() const { return io_uring_sq_ready(ring_.get()) > 0; }

void RequestRing::Submit() {
  const int result = io_uring_submit_and_wait(ring_.get(), waits_in_ring_ ? 1 : 0);
  CHECK(result >= 0 || result == -EINTR);
  submit_count_ += result > 0 ? 1 : 0;
}

// The submission queue has room for one command of every entry.
void RequestRing::QueueCommand(Entry& entry, uint32_t opcode) {
  io_uring_sqe* submission = io_uring_get_sqe(ring_.get());
  CHECK(submission != nullptr);
  std::memset(static_cast<void*>(submission), 0, kSubmissionSize);
  io_uring_prep_rw(IORING_OP_URING_CMD, submission, fuse_descriptor_, entry.buffers.data(),
                   entry.buffers.size(), 0);
  submission->cmd_op = opcode;
  io_uring_sqe_set_data(submission, &entry);
  auto& command = *reinterpret_cast<RingCommand*>(submission->cmd);
  command.commit_id = entry.headers.commit_id;
  command.queue_index = entry.queue_index;
}

}  // namespace diskbound
