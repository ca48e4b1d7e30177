// Groups any number of paths by a key, in bounded memory.
#pragma once

#include <cstdio>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace diskbound {

// Stores the paths in an unnamed file of TMPDIR. Not thread-safe.
class PathGroups {
 public:
  using Key = std::array<uint64_t, 2>;
  // Each element has all paths of one key, in the order of the calls of Add.
  using Batch = std::vector<std::vector<std::string>>;

  // Only the paths of a single key can exceed `max_batch_bytes`.
  explicit PathGroups(uint64_t max_batch_bytes = 8 << 20) : max_batch_bytes_(max_batch_bytes) {}

  Status Add(const Key& key, const std::string& path);
  // Passes each group to `visit` once, and leaves the object empty.
  Status Drain(const std::function<void(const Batch&)>& visit);

 private:
  // Passes each path to `visit`, and leaves the object empty.
  Status TakePaths(const std::function<Status(const Key&, const std::string&)>& visit);

  uint64_t max_batch_bytes_;
  // The number of times that these paths have been partitioned.
  uint64_t depth_ = 0;
  std::unique_ptr<FILE, int (*)(FILE*)> file_{nullptr, &std::fclose};
  uint64_t stored_bytes_ = 0;
  Key first_key_{};
  bool has_several_keys_ = false;
};

}  // namespace diskbound
