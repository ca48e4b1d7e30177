// A thread-safe collection of the files that a benchmark has written and not deleted.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>

#include "base/runtime.h"

namespace diskbound::bench {

struct FileRecord {
  // Unique within its FileSet, where it decides the name and the contents.
  uint64_t number = 0;
  uint64_t size = 0;
  uint32_t directory_index = 0;
  uint16_t writer_node = 0;
  // Counts the replacements of the file, each of which has other contents.
  uint16_t version = 0;
  // Its rename or unlink failed with an unknown outcome. If it exists, it must be correct.
  bool may_be_absent = false;
  bool is_verified = false;
};

class FilePool {
 public:
  // TakeOldest() leaves `retained_bytes` in the pool.
  explicit FilePool(uint64_t retained_bytes) : retained_bytes_(retained_bytes) {}

  void Add(const FileRecord& file);
  // Waits for the pool to exceed `retained_bytes`. Returns nothing if `is_cancelled` is true at the
  // start or after WakeWaiters().
  std::optional<FileRecord> TakeOldest(const std::function<bool()>& is_cancelled);
  void WakeWaiters();
  std::optional<FileRecord> TakeRandom(uint64_t random_value);

  [[nodiscard]] size_t GetCount() const;
  [[nodiscard]] std::deque<FileRecord> CopyFiles() const;

 private:
  FileRecord PopFront();

  const uint64_t retained_bytes_;
  mutable std::mutex mutex_;
  std::condition_variable has_excess_;
  std::deque<FileRecord> files_;
  uint64_t bytes_ = 0;
};

}  // namespace diskbound::bench
