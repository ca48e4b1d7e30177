// Distributes the entries of the directories that a restore has opened among its threads.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "tools/restore/exposure.h"

namespace diskbound {

// A directory of the source, and its counterpart in the target.
struct DirectoryPair {
  // Empty for SOURCE and TARGET themselves. Otherwise each name below them, after a slash.
  std::string path;
  SourceFile source;
  // Open for reading.
  OwnedDescriptor target;
  // This restore has created `target`, so its entries are probably missing.
  bool is_new = false;
  Exposure exposure;
  std::atomic<bool> has_failure = false;
  std::atomic<bool> has_deferred_links = false;

  std::mutex reader_mutex;
  // Of `source`. Reset at its end.
  std::optional<NameReader> reader;
};

// The kernel adds one entry to a directory at a time, so the threads take turns among several
// directories. Those are the newest `width`, so at most `width` are open per level of the tree.
class DirectoryQueue {
 public:
  explicit DirectoryQueue(size_t width) : width_(width) {}

  void Add(std::shared_ptr<DirectoryPair> directory);
  // Ends the calls of Serve.
  void Stop();

  // Calls `visit` for entries until all directories are exhausted and no thread can add another.
  // An error in `name` ends that directory.
  using Visitor = std::function<void(DirectoryPair&, const Result<std::string>& name)>;
  void Serve(const Visitor& visit);

 private:
  // Returns null at the end.
  std::shared_ptr<DirectoryPair> AcquireDirectory();
  void VisitNextEntry(const std::shared_ptr<DirectoryPair>& directory, const Visitor& visit);

  const size_t width_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::shared_ptr<DirectoryPair>> directories_;
  size_t turn_ = 0;
  size_t busy_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace diskbound
