#include "testing/load_generator/file_pool.h"

namespace diskbound::bench {

void FilePool::Add(const FileRecord& file) {
  std::unique_lock lock(mutex_);
  files_.push_back(file);
  bytes_ += file.size;
  if (bytes_ > retained_bytes_) {
    lock.unlock();
    has_excess_.notify_one();
  }
}

std::optional<FileRecord> FilePool::TakeOldest(const std::function<bool()>& is_cancelled) {
  std::unique_lock lock(mutex_);
  while (!is_cancelled()) {
    if (bytes_ > retained_bytes_) {
      const FileRecord file = PopFront();
      // One large file can make several small ones excess.
      if (bytes_ > retained_bytes_) {
        has_excess_.notify_one();
      }
      return file;
    }
    has_excess_.wait(lock);
  }
  return std::nullopt;
}

void FilePool::WakeWaiters() {
  const std::lock_guard lock(mutex_);
  has_excess_.notify_all();
}

std::optional<FileRecord> FilePool::TakeRandom(uint64_t random_value) {
  const std::lock_guard lock(mutex_);
  if (files_.empty()) {
    return std::nullopt;
  }
  std::swap(files_.front(), files_[random_value % files_.size()]);
  return PopFront();
}

size_t FilePool::GetCount() const {
  const std::lock_guard lock(mutex_);
  return files_.size();
}

std::deque<FileRecord> FilePool::CopyFiles() const {
  const std::lock_guard lock(mutex_);
  return files_;
}

FileRecord FilePool::PopFront() {
  const FileRecord file = files_.front();
  files_.pop_front();
  bytes_ -= file.size;
  return file;
}

}  // namespace diskbound::bench
