#include "node/file/open_files.h"

#include <fcntl.h>

#include "base/coverage.h"

namespace diskbound {
namespace {

// A lookup protects its file during the epoch in which it began, and the next.
constexpr uint64_t kLookupEpochCount = 2;

}  // namespace

std::shared_ptr<File> OpenFiles::FindFile(InodeId id) const {
  const auto found = files_.find(id);
  return found == files_.end() ? nullptr : found->second.lock();
}

std::shared_ptr<File> OpenFiles::GetFile(InodeId id) {
  std::shared_ptr<File> file = FindFile(id);
  if (!file) {
    file = std::shared_ptr<File>(new File{id, Semaphore(runtime_, 1)}, [this](File* unused) {
      files_.erase(unused->id);
      delete unused;
    });
    files_[id] = file;
  }
  return file;
}

uint64_t OpenFiles::AddHandle(InodeId id, int flags) {
  std::shared_ptr<File> file = GetFile(id);
  ++file->handle_count;
  file->writable_handle_count += (flags & O_ACCMODE) != O_RDONLY ? 1 : 0;
  ++handle_counts_[id.block];
  const uint64_t loss_count = file->loss_count;
  handles_[++last_handle_].reset(new Handle{.file = std::move(file),
                                            .is_readable = (flags & O_ACCMODE) != O_WRONLY,
                                            .is_writable = (flags & O_ACCMODE) != O_RDONLY,
                                            .is_synchronous = (flags & O_DSYNC) != 0,
                                            .loss_count = loss_count,
                                            .append_mutex = Semaphore(runtime_, 1)});
  return last_handle_;
}

void OpenFiles::RemoveHandle(uint64_t number) {
  if (const auto node = handles_.extract(number)) {
    const Handle& handle = *node.mapped();
    CHECK(handle.file->handle_count > 0);
    CHECK(!handle.HasFailed() || handle.file->failed_handle_count > 0);
    handle.file->writable_handle_count -= handle.is_writable ? 1 : 0;
    if (--handle.file->handle_count == 0) {
      ++handle.file->last_close_count;
      handle.file->linked_incarnation = kNoIncarnation;
      handle.file->size_key = handle.file->page_key = nullptr;
      handle.file->follower_keys.clear();
      handle.file->contents.DropKey();
    }
    if (--handle_counts_[handle.file->id.block] == 0) {
      handle_counts_.erase(handle.file->id.block);
    }
    handle.file->failed_handle_count -= handle.HasFailed() ? 1 : 0;
  }
}

HandlePointer OpenFiles::FindHandle(uint64_t number) const {
  const auto found = handles_.find(number);
  return found == handles_.end() ? nullptr : found->second;
}

Result<HandlePointer> OpenFiles::GetHandle(uint64_t number) const {
  HandlePointer handle = FindHandle(number);
  if (!handle) {
    return MakeError(EBADF);
  }
  if (handle->HasFailed()) {
    return MakeError(ErrorKind::kDataLoss, "writes to the file or locks on it were lost");
  }
  return handle;
}

bool OpenFiles::IsRecentEpoch(uint64_t start_epoch) const {
  return start_epoch + kLookupEpochCount > epoch_;
}

bool OpenFiles::IsProtected(InodeId id) const {
  const std::shared_ptr<File> file = FindFile(id);
  const auto lookup = lookups_.find(id);
  return (file && file->protection == Protection::kIntact &&
          file->handle_count + file->protecting_opening_count > file->opening_count) ||
         (lookup != lookups_.end() && IsRecentEpoch(lookup->second.epoch));
}

Status OpenFiles::CheckProtected(InodeId id) const {
  if (IsProtected(id)) {
    return {};
  }
  CountBranch("file.orphan_unprotected");
  const std::shared_ptr<File> file = FindFile(id);
  return file && file->protection == Protection::kRestoring ? MakeError(ErrorKind::kConflict)
                                                            : MakeError(ESTALE);
}

std::vector<std::shared_ptr<File>> OpenFiles::ListOpenFiles(
    bool (*is_selected)(const File&)) const {
  std::vector<std::shared_ptr<File>> open_files;
  for (const auto& [id, weak_file] : files_) {
    if (std::shared_ptr<File> file = weak_file.lock();
        file->handle_count > 0 && (is_selected == nullptr || is_selected(*file))) {
      open_files.push_back(std::move(file));
    }
  }
  std::ranges::sort(open_files, {}, &File::id);
  return open_files;
}

std::set<Key> OpenFiles::ListSizeKeysOfWriters() const {
  std::set<Key> keys;
  for (const auto& [number, handle] : handles_) {
    if (handle->is_writable && handle->file->size_key) {
      keys.insert(*handle->file->size_key);
    }
  }
  return keys;
}

bool OpenFiles::HasOpenFile(bool (*is_selected)(const File&)) const {
  return std::ranges::any_of(handles_,
                             [&](const auto& entry) { return is_selected(*entry.second->file); });
}

std::vector<std::shared_ptr<File>> OpenFiles::EndProtection() {
  epoch_ += kLookupEpochCount;
  std::vector<std::shared_ptr<File>> open_files = ListOpenFiles();
  for (const std::shared_ptr<File>& file : open_files) {
    file->protection = Protection::kRestoring;
  }
  return open_files;
}

std::optional<std::vector<InodeBlock>> OpenFiles::CollectOpenFiles(size_t max_count) {
  ++epoch_;
  absl::erase_if(lookups_, [&](const auto& lookup) { return !IsRecentEpoch(lookup.second.epoch); });
  if (handle_counts_.size() > max_count) {
    return std::nullopt;
  }
  std::vector<InodeBlock> blocks;
  blocks.reserve(handle_counts_.size());
  for (const auto& [block, handle_count] : handle_counts_) {
    blocks.push_back({block});
  }
  std::ranges::sort(blocks);
  return blocks;
}

}  // namespace diskbound
