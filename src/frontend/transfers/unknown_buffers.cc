#include "frontend/transfers/unknown_buffers.h"

#include <algorithm>

#include "frontend/callers/control_blocks.h"

namespace diskbound {
namespace {

// Returns the parts of writable mappings of the mount that may be the buffer of `transfer`. Returns
// nothing if one has an absent page: a pin maps each page, and an invalidation unmaps it.
std::optional<std::vector<SharedMapping>> ListIntactBuffers(const Transfer& transfer,
                                                            const SystemCall& call) {
  std::vector<SharedMapping> parts;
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
      if (begin >= end) {
        continue;
      }
      SharedMapping& part = parts.emplace_back(mapping);
      part.range = {begin, end - begin};
      part.file_offset += begin - mapping.range.address;
      if (HasAbsentPage(transfer.thread_id, part.range)) {
        return std::nullopt;
      }
    }
  }
  return parts;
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
  // Only a page that was written back can have been removed while it was pinned.
  if (std::ranges::any_of(page_transfers_, [&](const PageTransfer& other) {
        return other.is_writeback && other.inode_number == inode_number &&
               other.range.Overlaps(range);
      })) {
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
                            FindRunStart(thread_id, now), now};
  read_times_.Insert(thread_id, now);
  page_read_runs_.Erase(thread_id);
  return pin_time;
}

bool UnknownBuffers::MayHavePageTransfer(const std::vector<SharedMapping>& buffers,
                                         bool is_writeback, Instant start_time) const {
  const auto first = std::ranges::lower_bound(page_transfers_, start_time, {}, &PageTransfer::time);
  return std::ranges::any_of(buffers, [&](const SharedMapping& buffer) {
    const ByteRange range = {buffer.file_offset, buffer.file_offset + buffer.range.size};
    return discard_time_ >= start_time ||
           std::any_of(first, page_transfers_.end(), [&](const PageTransfer& other) {
             return other.is_writeback == is_writeback &&
                    other.inode_number == buffer.inode_number && other.range.Overlaps(range);
           });
  });
}

std::shared_ptr<Semaphore> UnknownBuffers::GetDirtyingMutex(uint64_t inode_number) {
  std::erase_if(dirtying_mutexes_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Semaphore> mutex = dirtying_mutexes_[inode_number].lock();
  if (!mutex) {
    mutex = std::make_shared<Semaphore>(runtime_, 1);
    dirtying_mutexes_[inode_number] = mutex;
  }
  return mutex;
}

Task<Result<std::vector<SharedMapping>>> UnknownBuffers::FindBuffers(Transfer transfer,
                                                                     SystemCall call) {
  if (call.state == SystemCall::State::kUnreadable) {
    co_return std::vector<SharedMapping>();
  }
  const auto inspect = [transfer, call] { return ListIntactBuffers(transfer, call); };
  auto buffers = (co_await workers_.RunFunction(inspect)).value_or(std::nullopt);
  if (!buffers) {
    co_return MakeError(EINTR);
  }
  co_return std::move(*buffers);
}

Task<Status> UnknownBuffers::CheckBuffer(Transfer transfer, SystemCall call, PinTime pin_time) {
  CO_ASSIGN_OR_RETURN(const std::vector<SharedMapping> buffers,
                      co_await FindBuffers(transfer, call));
  CO_RETURN_IF_ERROR(co_await CheckAllMappings(transfer, pin_time.estimate, !buffers.empty()));
  if (!MayHavePageTransfer(buffers, /*is_writeback=*/true, pin_time.lower_bound)) {
    co_return Status();
  }
  co_return co_await DirtyBuffers(transfer.thread_id, buffers, pin_time.upper_bound);
}

Task<Status> UnknownBuffers::DirtyBuffers(pid_t thread_id, std::vector<SharedMapping> buffers,
                                          Instant arrival_time) {
  // A loop of fsync(2) or close(2) on the mapped file defeats most attempts.
  constexpr Duration kTimeout = std::chrono::seconds(5);
  const std::shared_ptr<Semaphore> mutex = GetDirtyingMutex(buffers.front().inode_number);
  const Semaphore::Permit permit = co_await mutex->Acquire();
  for (const Instant deadline = runtime_.Now() + kTimeout; runtime_.Now() < deadline;) {
    const Instant start_time = runtime_.Now();
    for (const SharedMapping& buffer : buffers) {
      const HelperCall call = {{.type = HelperCall::Type::kDirtyPages,
                                .offset = buffer.range.address,
                                .size = buffer.range.size,
                                .caller_thread_id = thread_id}};
      pid_t call_thread_id = 0;
      CO_RETURN_IF_ERROR(co_await helper_.Run(call, call_thread_id));
    }
    // A page that is read again is not the pinned one.
    if (MayHavePageTransfer(buffers, /*is_writeback=*/false, arrival_time)) {
      break;
    }
    if (!MayHavePageTransfer(buffers, /*is_writeback=*/true, start_time)) {
      co_return Status();
    }
  }
  co_return MakeError(EINTR);
}

Task<Status> UnknownBuffers::CheckAllMappings(Transfer transfer, Instant pin_time,
                                              bool is_buffer_found) {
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
    // The other parts of a large read cause writebacks during every inspection.
    if (is_buffer_found) {
      co_return Status();
    }
  }
  co_return MakeError(EINTR);
}

}  // namespace diskbound
