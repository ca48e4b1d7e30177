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

std::optional<FileRecord> FilePool::TakeOldest(Duration timeout) {
  std::unique_lock lock(mutex_);
  if (!has_excess_.wait_for(lock, timeout, [this] { return bytes_ > retained_bytes_; })) {
    return std::nullopt;
  }
  return PopFront();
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
