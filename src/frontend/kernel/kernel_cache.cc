// The tables of KernelCache, and its hooks.
#include "frontend/kernel/kernel_cache.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "frontend/kernel/page_drop.h"
#include "frontend/kernel/size_update.h"
#include "frontend/kernel/suspended_size.h"
#include "frontend/kernel/write_barrier.h"

namespace diskbound {
namespace {

// For a hook that cannot fail. Beyond the end of the mount, only a changed kernel causes an error.
void LogKernelFailure(const Status& status) {
  if (!status && status.error().code != ENOTCONN) {
    spdlog::error("{}", status.error().ToString());
  }
}

// The kernel does not know that writeback uses the result of GetWritebackHandle.
Task<> ReleaseAfterWriteback(Filesystem& filesystem, std::shared_ptr<CachedFile> file,
                             FileHandle handle) {
  while (file->running_writeback_count > 0) {
    co_await file->changed.Wait();
  }
  filesystem.Release(handle);
}

void EraseHandle(absl::InlinedVector<FileHandle, 1>& handles, FileHandle handle) {
  const auto* const entry = std::ranges::find(handles, handle);
  CHECK(entry != handles.end());
  handles.erase(entry);
}

}  // namespace

KernelCache::Entry& KernelCache::GetEntry(KernelInode inode) {
  entries_.resize(std::max<size_t>(entries_.size(), inode.node_id + 1));
  Entry& entry = entries_[inode.node_id];
  if (entry.id != inode.id) {
    if (const FilePointer file = FindFile({entry.id, inode.node_id})) {
      file->bounds = &file->forgotten_bounds;
      files_.erase(file->inode);
    }
    entry = {.id = inode.id};
  }
  return entry;
}

KernelCache::FilePointer KernelCache::GetFile(KernelInode inode) {
  if (FilePointer file = FindFile(inode)) {
    return file;
  }
  const auto peek_attributes = [this, inode] { return filesystem_.PeekAttributes(inode.id); };
  FilePointer file(new CachedFile(runtime_, kernel_, inode, GetEntry(inode).bounds, peek_attributes,
                                  page_read_count_),
                   [this](CachedFile* unused_file) {
                     if (unused_file->bounds != &unused_file->forgotten_bounds) {
                       files_.erase(unused_file->inode);
                       entries_[unused_file->inode.node_id].file = nullptr;
                     }
                     delete unused_file;
                   });
  files_[inode] = entries_[inode.node_id].file = file.get();
  file->is_releasing = releasing_ids_.contains(inode.id);
  return file;
}

KernelCache::FilePointer KernelCache::FindFile(KernelInode inode) const {
  if (inode.node_id >= entries_.size()) {
    return nullptr;
  }
  const Entry& entry = entries_[inode.node_id];
  return entry.id == inode.id && entry.file != nullptr ? entry.file->shared_from_this() : nullptr;
}

KernelCache::FileList KernelCache::FindFiles(InodeId id) const {
  FileList files;
  for (auto entry = files_.lower_bound({id, 0}); entry != files_.end() && entry->first.id == id;
       ++entry) {
    files.push_back(entry->second->shared_from_this());
  }
  return files;
}

void KernelCache::AddHandle(const FilePointer& file, int flags, FileHandle handle) {
  const bool is_read_write = (flags & O_ACCMODE) == O_RDWR;
  CHECK(handle != 0 && !handles_.contains(handle));
  handles_[handle] = {file, is_read_write, (flags & O_ACCMODE) != O_WRONLY};
  if (!file->HasWritableHandle()) {
    file->ResetAppendOffsets();
  }
  file->has_appender |= (flags & O_APPEND) != 0;
  ++file->handle_count;
  if ((flags & O_ACCMODE) != O_WRONLY) {
    file->readable_handles.push_back(handle);
  }
  // The open drops the cached pages, and those that follow need the write lock.
  if (is_read_write) {
    if (file->read_write_handles.empty()) {
      file->OutdateReads();
    }
    file->read_write_handles.push_back(handle);
  }
}

void KernelCache::ReleaseHandle(FileHandle handle) {
  const auto [file, is_read_write, is_readable] = handles_.at(handle);
  handles_.erase(handle);
  CHECK(file->handle_count > 0);
  if (file->partial_write_handle == handle) {
    EndPartialWrite(*file);
  }
  if (is_read_write) {
    EraseHandle(file->read_write_handles, handle);
  }
  if (file->read_write_handles.empty()) {
    SetWritablePages(*file, false);
  }
  if (is_readable) {
    EraseHandle(file->readable_handles, handle);
  }
  file->has_pages &= --file->handle_count > 0;
  file->needs_exact_size &= file->handle_count > 0;
  if (file->handle_count == 0 && file->MayHaveSuspendedSize()) {
    ScheduleSizeUpdate(*file);
  }
  if (file->running_writeback_count > 0) {
    runtime_.Spawn(ReleaseAfterWriteback(filesystem_, file, handle));
  } else {
    filesystem_.Release(handle);
  }
}

FileHandle KernelCache::GetWritebackHandle(FileHandle handle) const {
  const CachedFile& file = *handles_.at(handle).file;
  FileHandle newest_intact_handle = handle;
  for (const FileHandle other : file.read_write_handles) {
    newest_intact_handle = filesystem_.HasFailed(other) ? newest_intact_handle : other;
  }
  return newest_intact_handle;
}

bool KernelCache::IsOpen(KernelInode inode) const {
  const FilePointer file = FindFile(inode);
  return file && file->handle_count > 0;
}

bool KernelCache::IsRetired(KernelInode inode) const {
  const FilePointer file = FindFile(inode);
  return file && file->is_retired;
}

Task<> KernelCache::DropPages(InodeId id) {
  // A drop waits for the size mutex, whose holder may be waiting for the rejoin. No change and no
  // page read can succeed before then, so expired pages need not wait for a shrink.
  if (filesystem_.GetPageExpiryTime().value_or(Instant()) < runtime_.Now()) {
    for (const FilePointer& file : FindFiles(id)) {
      if (file->has_pages) {
        file->StartCall([&](pid_t& /*thread_id*/) { return InvalidateAroundReads(*file, {}); });
      }
    }
  }
  for (const FilePointer& file : FindFiles(id)) {
    const Status status = co_await DropAllPages(*file, InodeLock::kNotHeld);
    LogKernelFailure(status);
    if (!status && file->has_writable_pages && !file->is_retired) {
      filesystem_.RecordFailedWriteback(id, status.error());
    } else if (!status) {
      // A peer may be waiting to change the file.
      co_await kernel_.WaitForFinalInvalidation();
    }
  }
}

Task<Status> KernelCache::SetSize(InodeId id, AttributeReader read_attributes) {
  GetLastPushNumber(id) = ++push_count_;
  for (const FilePointer& file : FindFiles(id)) {
    const Status status = co_await ApplyPushedSize(*file, read_attributes);
    if (!HasErrorCode(status, ENOTCONN)) {
      CO_RETURN_IF_ERROR(status);
    }
  }
  co_return Status();
}

Task<bool> KernelCache::TryRaiseSize(InodeId id, SizeWaiter wait_for_size) {
  // A reference would carry the state of a file that is closed meanwhile into its next open.
  std::weak_ptr<CachedFile> initial_file;
  uint64_t outdate_count = 0;
  if (const FileList initial_files = FindFiles(id); initial_files.size() == 1) {
    initial_file = initial_files.front();
    outdate_count = initial_files.front()->outdate_count;
  }
  const std::optional<uint64_t> size = co_await wait_for_size();
  const FileList files = FindFiles(id);
  if (!size || files.size() != 1 || files.front() != initial_file.lock() ||
      (suspends_sizes_ && MaySuspendSize(*files.front()))) {
    co_return false;
  }
  CachedFile& file = *files.front();
  GetLastPushNumber(id) = ++push_count_;
  const Semaphore::Permit permit = co_await file.size_mutex.Acquire();
  // After a push or a shrink, `size` may predate a truncation.
  if (file.outdate_count != outdate_count || *size < file.bounds->max_size ||
      FindFiles(id) != files) {
    co_return false;
  }
  file.OutdateReads();
  const auto get_attributes = [&]() -> Task<Result<Attributes>> {
    co_return Attributes{.size = *size};
  };
  co_return (co_await UpdateKernelSize(file, get_attributes, {})).has_value();
}

bool KernelCache::HasCachedSize(InodeId id, uint64_t size) {
  return std::ranges::all_of(FindFiles(id), [&](const FilePointer& file) {
    return file->bounds->min_size == size && file->bounds->max_size == size;
  });
}

Task<> KernelCache::BeginRelease(InodeId id, bool /*needs_barrier*/) {
  // The end of an overlapping release would admit writes too early.
  CHECK(!releasing_ids_.contains(id));
  releasing_ids_.insert(id);
  for (const FilePointer& file : FindFiles(id)) {
    LogKernelFailure(co_await PassWriteBarrier(*file));
    if (file->expired_barrier) {
      filesystem_.SetWriteInterrupted(file->partial_write_handle, true);
    }
  }
}

void KernelCache::EndRelease(InodeId id) {
  releasing_ids_.erase(id);
  for (const FilePointer& file : FindFiles(id)) {
    if (std::exchange(file->is_releasing, false) && file->running_write_count == 0) {
      EndPartialWrite(*file);
    }
    file->changed.NotifyAll();
  }
}

void KernelCache::RetireFile(InodeId id) {
  for (const FilePointer& file : FindFiles(id)) {
    file->is_retired = true;
    file->OutdateReads();
    kernel_.RetireInode(file->inode);
  }
}

}  // namespace diskbound
