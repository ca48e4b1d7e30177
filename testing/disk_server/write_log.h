// One write-ahead log file of a data directory.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "testing/disk_server/file.h"

namespace diskbound::disk_server {

struct LoggedWrite {
  uint64_t offset = 0;
  // Empty for the unmap of the chunk at `offset`.
  std::span<const uint8_t> bytes;
};

// A header block, then checksummed batches of writes, each padded to a block so that an append
// never rewrites a sector of an earlier batch. The file is overwritten from its start in each
// generation, because a sync that allocates no blocks is cheaper. A random salt per generation
// keeps earlier contents from passing the checksum. Not thread-safe.
class WriteLog {
 public:
  // Syncs the file first: a killed process may have left batches in the page cache only.
  static Result<WriteLog> Open(const std::filesystem::path& path);

  // Returns 0 if the log is retired.
  [[nodiscard]] uint64_t GetGeneration() const { return header_.generation; }
  [[nodiscard]] uint64_t GetSize() const { return end_offset_; }

  // Calls `apply` for each write of each intact batch, in order.
  [[nodiscard]] Status Replay(const std::function<Status(const LoggedWrite&)>& apply) const;

  // Each of these is durable when it returns.
  Status Start(uint64_t generation);
  Status Append(std::span<const LoggedWrite> writes);
  Status Retire() { return Start(0); }

 private:
  struct Header {
    uint64_t generation = 0;
    uint64_t salt = 0;
  };

  File file_;
  Header header_;
  uint64_t end_offset_ = 0;
  std::vector<uint8_t> batch_;
};

}  // namespace diskbound::disk_server
