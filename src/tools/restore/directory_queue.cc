#include "tools/restore/directory_queue.h"

namespace diskbound {

void DirectoryQueue::Add(std::shared_ptr<DirectoryPair> directory) {
  const std::scoped_lock lock(mutex_);
  directories_.push_back(std::move(directory));
  changed_.notify_all();
}

void DirectoryQueue::Stop() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  changed_.notify_all();
}

std::shared_ptr<DirectoryPair> DirectoryQueue::AcquireDirectory() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return is_stopped_ || !directories_.empty() || busy_count_ == 0; });
  if (is_stopped_ || directories_.empty()) {
    return nullptr;
  }
  ++busy_count_;
  return directories_[directories_.size() - 1 - turn_++ % std::min(width_, directories_.size())];
}

void DirectoryQueue::VisitNextEntry(const std::shared_ptr<DirectoryPair>& directory,
                                    const Visitor& visit) {
  std::unique_lock reader_lock(directory->reader_mutex);
  if (!directory->reader) {
    return;
  }
  const Result<std::optional<std::string>> name = directory->reader->ReadName();
  if (!name || !*name) {
    directory->reader.reset();
    const std::scoped_lock lock(mutex_);
    std::erase(directories_, directory);
  }
  reader_lock.unlock();
  if (!name) {
    visit(*directory, tl::unexpected(name.error()));
  } else if (const std::optional<std::string>& value = *name) {
    visit(*directory, *value);
  }
}

void DirectoryQueue::Serve(const Visitor& visit) {
  while (const std::shared_ptr<DirectoryPair> directory = AcquireDirectory()) {
    VisitNextEntry(directory, visit);
    const std::scoped_lock lock(mutex_);
    if (--busy_count_ == 0) {
      changed_.notify_all();
    }
  }
}

}  // namespace diskbound
