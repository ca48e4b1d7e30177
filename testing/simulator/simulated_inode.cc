#include "testing/simulator/simulated_inode.h"

#include "base/coverage.h"

namespace diskbound {

Task<> SimulatedMount::Preempt(Duration extra_delay) {
  return runtime.Sleep(extra_delay +
                       random.GenerateDuration(std::chrono::microseconds(1), max_scheduling_delay));
}

Task<> SimulatedMount::QueueRequest() {
  ++queued_request_count;
  co_await Preempt();
  --queued_request_count;
}

Task<> SimulatedMount::BlockUntil(pid_t thread_id, std::function<bool()> is_done) {
  threads.at(thread_id) = is_done;
  while (!is_done()) {
    co_await changed.Wait();
    if (is_done()) {
      co_await Preempt();
    }
  }
  threads.at(thread_id) = nullptr;
}

Task<> SimulatedInode::Lock(pid_t thread_id) {
  return mount_.BlockUntil(thread_id,
                           [this, ticket = lock_count_++] { return unlock_count_ == ticket; });
}

void SimulatedInode::Unlock() {
  ++unlock_count_;
  mount_.changed.NotifyAll();
}

Task<> SimulatedInode::LockPage(pid_t thread_id, Page& page) {
  co_await mount_.BlockUntil(thread_id, [&] { return !page.is_locked; });
  page.is_locked = true;
}

void SimulatedInode::UnlockPage(Page& page) {
  page.is_locked = false;
  mount_.changed.NotifyAll();
}

void SimulatedInode::RemovePage(uint64_t index) {
  pages_.extract(index).mapped()->is_removed = true;
}

Task<> SimulatedInode::VisitPages(pid_t thread_id, ByteRange range, PageVisitor visit) {
  for (auto entry = pages_.lower_bound(range.begin / kSimulatedPageSize);
       entry != pages_.end() && entry->first * kSimulatedPageSize < range.end;) {
    const auto [index, page] = *entry;
    co_await LockPage(thread_id, *page);
    if (!page->is_removed) {
      co_await visit(index, *page);
    }
    UnlockPage(*page);
    co_await mount_.Preempt();
    entry = pages_.upper_bound(index);
  }
}

void SimulatedInode::StartReadahead(FileHandle handle, uint64_t index, uint64_t size_limit) {
  const auto may_add_page = [&](uint64_t other_index) {
    return other_index * kSimulatedPageSize < size_limit && !pages_.contains(other_index) &&
           mount_.random.GenerateBool(0.6);
  };
  uint64_t first_index = index;
  uint64_t end_index = index + 1;
  while (first_index > 0 && may_add_page(first_index - 1)) {
    --first_index;
  }
  while (may_add_page(end_index)) {
    ++end_index;
  }
  for (index = first_index; index < end_index; ++index) {
    pages_[index] = std::make_shared<Page>(Page{.is_locked = true});
  }
  ++mount_.request_counts[handle];
  mount_.runtime.Spawn(ReadPages(handle, first_index, end_index - first_index));
}

Task<> SimulatedInode::ReadPages(FileHandle handle, uint64_t first_index, uint64_t page_count) {
  const uint64_t request_version = attribute_version;
  const uint64_t offset = first_index * kSimulatedPageSize;
  Bytes bytes(page_count * kSimulatedPageSize);
  co_await mount_.QueueRequest();
  const Result<ReadResult> result = co_await mount_.cache.ReadPages(handle, offset, bytes.size());
  if (result) {
    std::copy_n(result->buffer.get(), result->size, bytes.begin());
    for (const auto& [destination, source] : result->shared) {
      std::copy_n(source.get(), destination.size(),
                  bytes.begin() + (destination.data() - result->buffer.get()));
    }
    // fuse_short_read.
    if (result->size < bytes.size() && offset + result->size < size &&
        request_version == attribute_version && !is_size_unstable) {
      size = offset + result->size;
      ++attribute_version;
    }
  } else {
    CountBranch("kernel.page_read_failed");
    last_read_failure_ = tl::unexpected(result.error());
  }
  for (uint64_t index = 0; index < page_count; ++index) {
    Page& page = *pages_.at(first_index + index);
    std::copy_n(&bytes[index * kSimulatedPageSize], kSimulatedPageSize, page.bytes.begin());
    page.is_valid = result.has_value();
    UnlockPage(page);
  }
  --mount_.request_counts[handle];
}

Task<Result<SimulatedInode::PagePointer>> SimulatedInode::FaultPage(pid_t thread_id,
                                                                    FileHandle handle,
                                                                    uint64_t index) {
  while (index * kSimulatedPageSize < size) {
    if (!pages_.contains(index)) {
      const uint64_t size_limit = size;
      co_await mount_.Preempt(readahead_delay);
      if (!pages_.contains(index)) {
        StartReadahead(handle, index, size_limit);
      }
    }
    const PagePointer page = pages_.at(index);
    co_await LockPage(thread_id, *page);
    if (page->is_valid || page->is_removed) {
      UnlockPage(*page);
    } else {
      ++mount_.request_counts[handle];
      co_await ReadPages(handle, index, 1);
      CO_RETURN_IF_ERROR(page->is_valid ? Status() : last_read_failure_);
    }
    if (!page->is_removed && index * kSimulatedPageSize < size) {
      co_return page;
    }
  }
  co_return PagePointer();
}

Task<> SimulatedInode::WriteBackPage(pid_t thread_id, uint64_t index, Page& page) {
  if (!std::exchange(page.is_dirty, false)) {
    co_return;
  }
  const FileHandle handle = *read_write_handles.begin();
  ++mount_.request_counts[handle];
  ++suspended_writeback_count;
  co_await mount_.BlockUntil(thread_id, [this] { return !is_writeback_suspended; });
  --suspended_writeback_count;
  // fuse_send_writepage crops the request.
  if (const uint64_t offset = index * kSimulatedPageSize; offset < size) {
    const auto data = std::span(page.bytes).first(std::min(kSimulatedPageSize, size - offset));
    ++running_writeback_count;
    co_await mount_.QueueRequest();
    const Credentials caller;
    const Status status = co_await mount_.cache.RunWrite(
        {KernelWrite::Kind::kWriteback, handle, 0, {offset, offset + data.size()}}, [&] {
          return mount_.filesystem.Write(caller, mount_.cache.GetWritebackHandle(handle), offset,
                                         data, {.is_writeback = true});
        });
    CountBranch(status ? "kernel.page_written" : "kernel.writeback_failed");
    failed_writeback_count += status ? 0 : 1;
    --running_writeback_count;
  }
  --mount_.request_counts[handle];
}

Task<> SimulatedInode::WriteBackPages(pid_t thread_id, ByteRange range) {
  co_await VisitPages(thread_id, range, [&](uint64_t index, Page& page) {
    return WriteBackPage(thread_id, index, page);
  });
}

Task<> SimulatedInode::InvalidatePages(pid_t thread_id, ByteRange range) {
  const auto invalidate_page = [&](uint64_t index, Page& page) -> Task<> {
    co_await WriteBackPage(thread_id, index, page);
    RemovePage(index);
  };
  co_await VisitPages(thread_id, range, invalidate_page);
}

Task<> SimulatedInode::TruncatePages(pid_t thread_id, ByteRange range) {
  const auto truncate_page = [&](uint64_t index, Page& page) -> Task<> {
    const uint64_t offset = index * kSimulatedPageSize;
    const uint64_t begin = std::max(range.begin, offset);
    const uint64_t end = std::min(range.end, offset + kSimulatedPageSize);
    if (end - begin < kSimulatedPageSize) {
      CountBranch("kernel.page_zeroed");
      std::ranges::fill(std::span(page.bytes).subspan(begin - offset, end - begin), 0);
    } else {
      RemovePage(index);
    }
    co_return;
  };
  co_await VisitPages(thread_id, range, truncate_page);
}

Task<> SimulatedInode::AdoptSize(pid_t thread_id, uint64_t new_size) {
  ++attribute_version;
  if (std::exchange(size, new_size) == new_size) {
    co_return;
  }
  co_await mount_.Preempt(page_truncation_delay);
  co_await TruncatePages(thread_id, {.begin = new_size});
  // In a scripted race, a waiting fault must see the zeroed page before its invalidation.
  if (page_truncation_delay > Duration()) {
    co_await mount_.runtime.Sleep(std::chrono::milliseconds(10));
  }
  co_await InvalidatePages(thread_id, {});
}

Task<> SimulatedInode::ApplyAttributes(pid_t thread_id, uint64_t new_size,
                                       uint64_t request_version) {
  mount_.cache.RecordRepliedSize(inode, new_size);
  co_await mount_.Preempt();
  if (request_version == attribute_version && !is_size_unstable) {
    co_await AdoptSize(thread_id, new_size);
  }
}

void SimulatedInode::ExtendSize(uint64_t min_size) {
  ++attribute_version;
  size = std::max(size, min_size);
}

}  // namespace diskbound
