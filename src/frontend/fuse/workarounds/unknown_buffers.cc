#include "frontend/fuse/workarounds/unknown_buffers.h"

#include <algorithm>

#include "frontend/fuse/workarounds/control_blocks.h"

namespace diskbound {
namespace {

// A pin maps each page of the buffer, and an invalidation unmaps it.
bool HasUnmappedBuffer(const Transfer& transfer, const SystemCall& call) {
  std::optional<std::vector<MemoryRange>> buffers;
  for (const SharedMapping& mapping :
       ListSharedMappings(transfer.thread_id).value_or(std::vector<SharedMapping>())) {
    if (!mapping.is_writable || mapping.device != transfer.device) {
      continue;
    }
    if (!buffers) {
      buffers = ListPossibleReadBuffers(transfer, call);
    }
    for (const MemoryRange buffer : *buffers) {
      const uint64_t begin = std::max(buffer.address, mapping.range.address);
      const uint64_t end =
          std::min(buffer.address + buffer.size, mapping.range.address + mapping.range.size);
      if (begin < end && HasAbsentPage(transfer.thread_id, {begin, end - begin})) {
        return true;
      }
    }
  }
  return false;
}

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
    return HasAbsentPage(thread_id, {address, range.end - range.begin});
  });
}

}  // namespace

void UnknownBuffers::RecordWriteback(uint64_t inode_number, ByteRange range) {
  writeback_time_ = runtime_.Now();
  AppendPageTransfer({inode_number, range, /*is_writeback=*/true, writeback_time_});
}

// The node does not see a pin. A request follows it at once, and counting the writebacks in between
// would fail reads that overlap with nothing.
Instant UnknownBuffers::FindRunStart(pid_t thread_id, Instant time) {
  constexpr Duration kMaxRequestInterval = std::chrono::milliseconds(100);
  const PageReadRun* const run = page_read_runs_.Find(thread_id);
  if (run == nullptr || time - run->end_time > kMaxRequestInterval) {
    return time;
  }
  for (auto other = page_transfers_.rbegin();
       other != page_transfers_.rend() && other->time > run->end_time; ++other) {
    if (other->is_writeback && other->time < time) {
      return time;
    }
  }
  return run->start_time;
}

void UnknownBuffers::RecordPageRead(pid_t thread_id, Instant start_time, uint64_t inode_number,
                                    ByteRange range) {
  page_read_runs_.Insert(thread_id, {FindRunStart(thread_id, start_time), runtime_.Now()});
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

PinTime UnknownBuffers::RecordReadArrival(pid_t thread_id) {
  const Instant now = runtime_.Now();
  const Instant* const previous_time = read_times_.Find(thread_id);
  const PinTime pin_time = {previous_time != nullptr ? *previous_time : Instant(),
                            FindRunStart(thread_id, now)};
  read_times_.Insert(thread_id, now);
  page_read_runs_.Erase(thread_id);
  return pin_time;
}

Task<Status> UnknownBuffers::CheckBuffer(Transfer transfer, SystemCall call, PinTime pin_time) {
  if (call.state != SystemCall::State::kUnreadable) {
    const auto inspect = [transfer, call] { return HasUnmappedBuffer(transfer, call); };
    if ((co_await workers_.RunFunction(inspect)).value_or(true)) {
      co_return MakeError(EINTR);
    }
  }
  co_return co_await CheckAllMappings(transfer, pin_time.estimate);
}

Task<Status> UnknownBuffers::CheckAllMappings(Transfer transfer, Instant pin_time) {
  constexpr int kMaxInspectionCount = 8;
  if (!HasWritebackSince(pin_time)) {
    co_return Status();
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
    co_return Status();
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
      co_return Status();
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
