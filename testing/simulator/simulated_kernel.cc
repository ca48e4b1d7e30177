#include "testing/simulator/simulated_kernel.h"

#include <fcntl.h>

#include "base/coverage.h"

namespace diskbound {

// Lists a thread in SimulatedMount::threads, and in `published_id`, for its lifetime.
class SimulatedKernel::Thread {
 public:
  explicit Thread(SimulatedKernel& kernel, pid_t* published_id = nullptr)
      : id(++kernel.last_thread_id_), mount_(kernel.mount_), published_id_(published_id) {
    mount_.threads[id] = nullptr;
    PublishId(id);
  }
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;
  ~Thread() {
    mount_.threads.erase(id);
    PublishId(0);
  }

  const pid_t id;

 private:
  void PublishId(pid_t value) {
    if (published_id_ != nullptr) {
      *published_id_ = value;
    }
  }

  SimulatedMount& mount_;
  pid_t* const published_id_;
};

SimulatedKernel::SimulatedKernel(Runtime& runtime, Filesystem& filesystem, EntryName entry,
                                 Duration max_scheduling_delay)
    : cache_(runtime, filesystem, *this),
      mount_{runtime, filesystem, cache_, Random(runtime.GenerateRandom()), max_scheduling_delay},
      entry_(std::move(entry)) {
  filesystem.SetCacheHooks(&cache_);
}

Task<Result<SimulatedInode*>> SimulatedKernel::LookUpFile(pid_t thread_id, PathWalkPointer walk) {
  const SimulatedInode* const known_inode = current_inode_;
  const uint64_t request_version = known_inode != nullptr ? known_inode->attribute_version : 0;
  co_await mount_.QueueRequest();
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await mount_.filesystem.Lookup(caller_, entry_, std::move(walk)));
  if (current_inode_ == nullptr) {
    current_inode_ = &inodes_.emplace_back(mount_, KernelInode{attributes.id, inodes_.size() + 1},
                                           attributes.size);
  }
  SimulatedInode* const file = current_inode_;
  const uint64_t size = co_await cache_.PrepareLookupSize(file->inode, thread_id, attributes.size);
  co_await file->ApplyAttributes(thread_id, size, file == known_inode ? request_version : 0);
  co_return file;
}

Task<Result<SimulatedKernel::Descriptor>> SimulatedKernel::Open(int flags) {
  const Thread thread(*this);
  const PathHint hint = {
      .directory = entry_.directory, .names = {entry_.name}, .open_flags = flags};
  const PathWalkPointer walk =
      thread.id % 2 == 0 ? mount_.filesystem.BeginWalk(caller_, {&hint, 1}) : nullptr;
  CO_ASSIGN_OR_RETURN(SimulatedInode* const file, co_await LookUpFile(thread.id, walk));
  co_await mount_.QueueRequest();
  const auto open = [&] {
    return mount_.filesystem.Open(caller_, file->inode.id, flags, /*is_execution=*/false, walk);
  };
  // The thread sleeps until the reply, which shows that it has applied that of its lookup.
  mount_.threads[thread.id] = [] { return false; };
  CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await cache_.RunOpen(file->inode, flags, open));
  mount_.threads[thread.id] = nullptr;
  if (flags == O_RDWR) {
    file->read_write_handles.insert(handle);
  }
  co_await mount_.Preempt();
  co_await file->InvalidatePages(thread.id, {});
  co_return Descriptor{file, handle, flags, file->failed_writeback_count};
}

Task<Result<uint64_t>> SimulatedKernel::LookUpSize() {
  const Thread thread(*this);
  CO_ASSIGN_OR_RETURN(const SimulatedInode* const file, co_await LookUpFile(thread.id, nullptr));
  co_return file->size;
}

Task<Status> SimulatedKernel::Close(Descriptor descriptor) {
  const Thread thread(*this);
  co_await descriptor.file->WriteBackPages(thread.id, {});
  co_await mount_.QueueRequest();
  cache_.RecordFlush(descriptor.handle, thread.id);
  const Status status = co_await mount_.filesystem.Flush(descriptor.handle);
  descriptor.file->read_write_handles.erase(descriptor.handle);
  co_await mount_.BlockUntil(thread.id,
                             [&] { return mount_.request_counts[descriptor.handle] == 0; });
  co_await mount_.QueueRequest();
  cache_.ReleaseHandle(descriptor.handle);
  co_return status;
}

Task<Result<size_t>> SimulatedKernel::Read(Descriptor descriptor, uint64_t offset,
                                           std::span<uint8_t> buffer) {
  const Thread thread(*this);
  co_await descriptor.file->WriteBackPages(thread.id, {offset, offset + buffer.size()});
  co_await mount_.QueueRequest();
  CO_ASSIGN_OR_RETURN(const size_t size,
                      co_await mount_.filesystem.Read(descriptor.handle, offset, buffer));
  if (size > 0) {
    co_await cache_.RaiseSizeAfterRead(descriptor.file->inode, offset + size);
  }
  co_return size;
}

Task<Result<uint64_t>> SimulatedKernel::Write(Descriptor descriptor, std::optional<uint64_t> offset,
                                              std::span<const uint8_t> part, size_t part_count,
                                              WriteObserver observer) {
  const Thread thread(*this);
  SimulatedInode& file = *descriptor.file;
  co_await file.Lock(thread.id);
  const uint64_t start = offset.value_or(file.size);
  Status status;
  for (size_t index = 0; index < part_count && status; ++index) {
    const ByteRange range = {start + index * part.size(), start + (index + 1) * part.size()};
    co_await file.InvalidatePages(thread.id, range);
    co_await mount_.QueueRequest();
    WriteOptions options;
    options.resolve_position = [=](uint64_t file_size) -> Task<Result<uint64_t>> {
      const uint64_t position = offset ? range.begin : file_size;
      observer(position);
      co_return position;
    };
    const auto write = [&]() -> Task<Status> {
      if (file.write_delay > Duration()) {
        co_await mount_.runtime.Sleep(file.write_delay);
      }
      co_return co_await mount_.filesystem.Write(caller_, descriptor.handle,
                                                 offset ? std::optional(range.begin) : std::nullopt,
                                                 part, options);
    };
    const auto kind = offset ? KernelWrite::Kind::kWrite : KernelWrite::Kind::kAppend;
    status = co_await cache_.RunWrite({kind, descriptor.handle, thread.id, range}, write);
    co_await mount_.Preempt(file.write_reply_delay);
  }
  file.ExtendSize(status ? start + part_count * part.size() : 0);
  file.Unlock();
  co_return status.map([&] { return start; });
}

Task<Status> SimulatedKernel::Truncate(Descriptor descriptor, uint64_t size) {
  return SetAttributes(*descriptor.file, {.size = size, .handle = descriptor.handle});
}

Task<Status> SimulatedKernel::ChangeMode(Descriptor descriptor, uint32_t mode) {
  return SetAttributes(*descriptor.file, {.mode = mode});
}

// fuse_file_fallocate.
Task<Status> SimulatedKernel::PunchHole(Descriptor descriptor, ByteRange range) {
  const Thread thread(*this);
  SimulatedInode& file = *descriptor.file;
  co_await file.Lock(thread.id);
  co_await file.WriteBackPages(thread.id, range);
  co_await mount_.QueueRequest();
  cache_.RecordInodeLock(file.inode);
  const Allocation allocation = {.offset = range.begin,
                                 .size = range.end - range.begin,
                                 .zeroes_range = true,
                                 .keeps_file_size = true};
  const Status status = co_await cache_.RunWrite(
      {KernelWrite::Kind::kSingleRequestWithinSize, descriptor.handle, thread.id, range},
      [&] { return mount_.filesystem.Allocate(caller_, descriptor.handle, allocation); });
  co_await mount_.Preempt(file.reply_delay);
  if (status) {
    co_await file.TruncatePages(thread.id, range);
  }
  file.Unlock();
  co_return status;
}

// fuse_do_setattr.
Task<Status> SimulatedKernel::SetAttributes(SimulatedInode& file, AttributeChanges changes) {
  const Thread thread(*this);
  co_await file.Lock(thread.id);
  if (changes.size && prepares_shrinks_) {
    co_await mount_.QueueRequest();
    co_await cache_.PrepareShrink(file.inode, *changes.size);
    co_await mount_.Preempt(file.reply_delay);
  }
  if (changes.size) {
    file.is_writeback_suspended = true;
    co_await mount_.BlockUntil(thread.id, [&] { return file.running_writeback_count == 0; });
    file.is_size_unstable = true;
  }
  co_await mount_.QueueRequest();
  const Result<Attributes> attributes = co_await cache_.RunAttributeChange(
      file.inode, thread.id, changes.size.has_value(),
      [&] { return mount_.filesystem.SetAttributes(caller_, file.inode.id, changes); });
  if (attributes) {
    cache_.RecordRepliedSize(file.inode, attributes->size);
  }
  co_await mount_.Preempt(file.reply_delay);
  file.is_writeback_suspended = false;
  mount_.changed.NotifyAll();
  if (attributes) {
    co_await file.AdoptSize(thread.id, attributes->size);
  }
  file.is_size_unstable = false;
  file.Unlock();
  co_return attributes.map([](const Attributes& /*attributes*/) {});
}

Task<Status> SimulatedKernel::Sync(Descriptor descriptor) {
  const Thread thread(*this);
  SimulatedInode& file = *descriptor.file;
  co_await file.Lock(thread.id);
  co_await file.WriteBackPages(thread.id, {});
  co_await mount_.QueueRequest();
  const Status status = co_await cache_.RunSync(
      file.inode, [&] { return mount_.filesystem.Sync(descriptor.handle); });
  co_await mount_.Preempt();
  file.Unlock();
  co_return file.failed_writeback_count == descriptor.failed_writeback_count
      ? status
      : MakeError(EIO, "the writeback of a page has failed");
}

Task<Result<uint64_t>> SimulatedKernel::RequestSize(pid_t thread_id, SimulatedInode& file,
                                                    bool is_seek) {
  const uint64_t request_version = file.attribute_version;
  co_await mount_.QueueRequest();
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await cache_.GetAttributes(file.inode, thread_id, is_seek));
  co_await file.ApplyAttributes(thread_id, attributes.size, request_version);
  co_return attributes.size;
}

Task<Result<uint64_t>> SimulatedKernel::QuerySize(Descriptor descriptor, bool is_seek) {
  const Thread thread(*this);
  if (!is_seek) {
    co_return co_await RequestSize(thread.id, *descriptor.file, is_seek);
  }
  // lseek(2) holds the inode lock until it has read the kernel's size.
  co_await descriptor.file->Lock(thread.id);
  const Result<uint64_t> reply = co_await RequestSize(thread.id, *descriptor.file, is_seek);
  const uint64_t size = descriptor.file->size;
  descriptor.file->Unlock();
  co_return reply.map([&](uint64_t /*reply_size*/) { return size; });
}

Task<Result<SimulatedInode::PagePointer>> SimulatedKernel::FaultPage(Descriptor descriptor,
                                                                     uint64_t offset) {
  const Thread thread(*this);
  co_return co_await descriptor.file->FaultPage(thread.id, descriptor.handle,
                                                offset / kSimulatedPageSize);
}

Task<Status> SimulatedKernel::WriteBackPageCopy(Descriptor descriptor, uint64_t offset) {
  CO_ASSIGN_OR_RETURN(const auto page, co_await FaultPage(descriptor, offset));
  const Thread thread(*this);
  SimulatedInode::Page copy = *page;
  page->is_dirty = false;
  co_await descriptor.file->WriteBackPage(thread.id, offset / kSimulatedPageSize, copy);
  co_return Status();
}

Task<Status> SimulatedKernel::InvalidatePages(KernelInode inode, ByteRange range,
                                              pid_t& thread_id) {
  const Thread thread(*this, &thread_id);
  co_await mount_.Preempt();
  ++GetInode(inode).attribute_version;
  co_await GetInode(inode).InvalidatePages(thread.id, range);
  co_return Status();
}

Task<Status> SimulatedKernel::RaiseSize(KernelInode inode, uint64_t size, pid_t& thread_id) {
  const Thread thread(*this, &thread_id);
  co_await mount_.Preempt();
  GetInode(inode).ExtendSize(size);
  const auto skip_page = [](uint64_t /*index*/, SimulatedInode::Page& /*page*/) -> Task<> {
    co_return;
  };
  co_await GetInode(inode).VisitPages(thread.id, {size - 1, size}, skip_page);
  co_return Status();
}

Task<Status> SimulatedKernel::LowerSize(KernelInode inode, uint64_t size, pid_t& thread_id) {
  const Thread thread(*this, &thread_id);
  SimulatedInode& file = GetInode(inode);
  co_await mount_.Preempt();
  ++file.attribute_version;
  co_await mount_.Preempt();
  if (file.size > size) {
    CountBranch("kernel.size_lowered");
    std::ignore = co_await RequestSize(thread.id, file, /*is_seek=*/false);
  }
  co_return Status();
}

Task<Status> SimulatedKernel::PassInodeLock(KernelInode inode, pid_t& thread_id) {
  const Thread thread(*this, &thread_id);
  co_await mount_.Preempt();
  co_await GetInode(inode).Lock(thread.id);
  GetInode(inode).Unlock();
  co_await mount_.Preempt();
  co_return Status();
}

Task<Status> SimulatedKernel::HoldInodeLock(KernelInode inode, pid_t& thread_id) {
  const Thread thread(*this, &thread_id);
  co_await mount_.Preempt();
  co_await GetInode(inode).Lock(thread.id);
  co_await mount_.QueueRequest();
  const Result<Attributes> reply =
      co_await cache_.RunAttributeChange(inode, thread.id, /*is_truncation=*/false,
                                         [&] { return mount_.filesystem.GetAttributes(inode.id); });
  CHECK(HasErrorCode(reply, ECANCELED));
  co_await mount_.Preempt();
  GetInode(inode).Unlock();
  co_return Status();
}

Task<Result<uint64_t>> SimulatedKernel::ReadSize(KernelInode inode) {
  co_await mount_.Preempt();
  const uint64_t size = GetInode(inode).size;
  co_await mount_.Preempt();
  co_return size;
}

ThreadState SimulatedKernel::GetThreadState(pid_t thread_id) {
  const auto thread = mount_.threads.find(thread_id);
  if (thread == mount_.threads.end()) {
    return ThreadState::kOther;
  }
  return thread->second && !thread->second() ? ThreadState::kBlocked : ThreadState::kRunnable;
}

bool SimulatedKernel::HasQueuedRequest() {
  // fuse_release_nowrite queues the suspended requests itself, before the inode lock is released.
  return mount_.queued_request_count > 0 ||
         std::ranges::any_of(inodes_, [](const SimulatedInode& file) {
           return file.suspended_writeback_count > 0 && !file.is_writeback_suspended;
         });
}

void SimulatedKernel::RetireInode(KernelInode inode) {
  if (current_inode_ == &GetInode(inode)) {
    CountBranch("kernel.inode_retired");
    current_inode_ = nullptr;
  }
}

}  // namespace diskbound
