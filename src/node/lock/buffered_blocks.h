// Running totals of the blocks in a node's write buffers, so that no write has to visit them all.
#pragma once

#include "node/file/open_files.h"

namespace diskbound {

// How many more blocks a file with the committed value `inode` can have at `size`.
int64_t CountMissingBlocks(const Inode& inode, uint64_t size);
// An upper bound of the blocks that the commit of its buffer adds to `file`.
int64_t GetBufferedGrowth(const File& file);
// Whether `file` has buffered writes that count against the quota of `project`.
bool HasChargedWrites(const File& file, uint16_t project);

class BufferedBlocks {
 public:
  // Must follow each change of the buffer or the `quota_project` of `file`.
  void UpdateFile(const File& file);

  // The sum of WriteBuffer::GetAddedBlockCount.
  [[nodiscard]] uint64_t GetAddedCount() const { return added_count_; }
  // The sum of GetBufferedGrowth over the files that satisfy HasChargedWrites.
  [[nodiscard]] int64_t GetProjectGrowth(uint16_t project) const;

 private:
  struct FileCounts {
    uint64_t added_count = 0;
    uint16_t project = 0;
    int64_t growth = 0;
  };

  // The files whose buffers have blocks.
  absl::flat_hash_map<InodeId, FileCounts> files_;
  absl::flat_hash_map<uint16_t, int64_t> project_growths_;
  uint64_t added_count_ = 0;
};

}  // namespace diskbound
