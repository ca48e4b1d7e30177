#include "frontend/fuse/workarounds/unknown_buffers.h"

#include <algorithm>

namespace diskbound {
namespace {

bool HasRemovedPage(pid_t thread_id, const SharedMapping& mapping,
                    const std::vector<PageTransfer>& page_transfers) {
  std::vector<ByteRange> written_ranges;
  for (const PageTransfer& transfer : page_transfers) {
    const ByteRange range = {
        std::max(transfer.range.begin, mapping.file_offset),
        std::min(transfer.range.end, mapping.file_offset + mapping.range.size)};
    if (transfer.inode_number != mapping.inode_number || range.begin >= range.end) {
      continue;
    }
    if (transfer.is_writeback) {
      written_ranges.push_back(range);
    } else if (std::ranges::any_of(written_ranges, std::bind_front(&ByteRange::Overlaps, range))) {
      return true;
    }
  }
  return std::ranges::any_of(written_ranges, [&](ByteRange range) {
    const uint64_t address = mapping.range.address + (range.begin - mapping.file_offset);
    return std::ranges::any_of(ReadPageMap(thread_id, {address, range.end - range.begin}),
                               [](uint64_t entry) { return (entry & kPagePresentBit) == 0; });
  });
}

}  // namespace

void UnknownBuffers::RecordWriteback(uint64_t inode_number, ByteRange range) {
  writeback_time_ = runtime_.Now();
  AppendPageTransfer({inode_number, range, /*is_writeback=*/true, writeback_time_});
}

void UnknownBuffers::RecordPageRead(pid_t thread_id, uint64_t inode_number, ByteRange range) {
  // The thread may have pinned other pages before this fault, however long it has taken.
  if (ThreadTimes* const times = thread_times_.Find(thread_id)) {
    times->page_read_end_time = runtime_.Now();
  } else {
    thread_times_.Insert(thread_id, {.page_read_end_time = runtime_.Now()});
  }
  if (!page_transfers_.empty()) {
    AppendPageTransfer({inode_number, range, /*is_writeback=*/false, runtime_.Now()});
  }
}

void UnknownBuffers::AppendPageTransfer(const PageTransfer& transfer) {
  constexpr size_t kMaxTransferCount = 4096;
  page_transfers_.push_back(transfer);
  if (page_transfers_.size() > kMaxTransferCount) {
    discard_time_ = page_transfers_.front().time;
    page_transfers_.pop_front();
  }
}

Instant UnknownBuffers::RecordReadArrival(pid_t thread_id) {
  // The node does not see the pin. The request follows at once, unless another page of the buffer
  // needs a page read. Counting earlier writebacks would fail reads that overlap with nothing.
  constexpr Duration kMaxSubmissionTime = std::chrono::milliseconds(100);
  const Instant now = runtime_.Now();
  const ThreadTimes* const times = thread_times_.Find(thread_id);
  const bool follows_page_read = times != nullptr && times->page_read_end_time > writeback_time_ &&
                                 now - times->page_read_end_time < kMaxSubmissionTime;
  const Instant pin_time = follows_page_read ? times->read_arrival_time : now;
  thread_times_.Insert(thread_id, {.read_arrival_time = now});
  return pin_time;
}

Task<Result<bool>> UnknownBuffers::CheckBuffer(Transfer transfer, Instant pin_time) {
  using Kind = TransferOrigin::Kind;
  constexpr int kMaxInspectionCount = 8;
  if (writeback_time_ < pin_time) {
    co_return false;
  }
  if (const Kind kind = (co_await inspector_.FindOrigin(transfer)).kind;
      kind == Kind::kSynchronous || kind == Kind::kKernelBuffer) {
    co_return false;
  }
  const pid_t thread_id = transfer.thread_id;
  const auto list_mappings = [thread_id] { return ListSharedMappings(thread_id); };
  auto mappings = (co_await workers_.RunFunction(list_mappings)).value_or(std::nullopt);
  if (!mappings) {
    co_return MakeError(EINTR);
  }
  std::erase_if(*mappings, [&](const SharedMapping& mapping) {
    return !mapping.is_writable || mapping.device != transfer.device;
  });
  if (mappings->empty()) {
    co_return true;
  }
  size_t inspected_count = 0;
  for (int count = 0; count < kMaxInspectionCount && discard_time_ < pin_time; ++count) {
    std::vector<PageTransfer> transfers;
    std::ranges::copy_if(
        page_transfers_, std::back_inserter(transfers), [&](const PageTransfer& other) {
          return other.time >= pin_time && std::ranges::count(*mappings, other.inode_number,
                                                              &SharedMapping::inode_number) > 0;
        });
    if (std::exchange(inspected_count, transfers.size()) == transfers.size()) {
      co_return true;
    }
    const auto inspect = [thread_id, transfers, writable_mappings = *mappings] {
      return std::ranges::any_of(writable_mappings, [&](const SharedMapping& mapping) {
        return HasRemovedPage(thread_id, mapping, transfers);
      });
    };
    if ((co_await workers_.RunFunction(inspect)).value_or(true)) {
      break;
    }
  }
  co_return MakeError(EINTR);
}

}  // namespace diskbound
