// Lets the later passes of a repair skip the plain files that one pass has found intact.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>

#include "format/inode_records.h"
#include "tools/fsck/block_set.h"

namespace diskbound {

// A repair never changes such a file. So its blocks stay in the set of owned blocks, from which
// those of all other owners are removed between passes. A later pass takes each entry of a regular
// file for one of them unless it knows better, and counts only if it has met exactly those files.
// See journal/repair-passes.md. Not thread-safe.
class VerifiedFiles {
 public:
  explicit VerifiedFiles(const AdminVolume& volume) : blocks_(std::make_shared<BlockSet>(volume)) {}

  // The set in which each pass marks the owned blocks.
  [[nodiscard]] const std::shared_ptr<BlockSet>& GetBlocks() const { return blocks_; }
  // Must see every mark in GetBlocks() that is not for a file passed to AddFile.
  void AddOtherBlocks(BlockNumber block, uint64_t count) {
    other_runs_.push_back(block.GetValue() << kCountBitCount | count);
  }
  // For an inode that each pass has to read, although an entry calls it a regular file.
  void AddOtherFile(InodeId id) { other_files_.insert(id); }
  [[nodiscard]] bool IsOtherFile(InodeId id) const { return other_files_.contains(id); }
  // The first pass has verified the file, or a later one has met its entry.
  void AddFile(InodeId id, uint64_t block_count) {
    digest_ += absl::HashOf(id);
    block_count_ += block_count;
  }

  void StartNextPass() {
    first_digest_ = first_digest_.value_or(digest_);
    digest_ = 0;
    for (const uint64_t run : std::exchange(other_runs_, {})) {
      blocks_->Erase(BlockNumber(run >> kCountBitCount), run % (1 << kCountBitCount));
    }
    blocks_->ClearVisited();
  }
  [[nodiscard]] bool IsFirstPass() const { return !first_digest_; }
  [[nodiscard]] bool HasMetSameFiles() const { return first_digest_ == digest_; }
  [[nodiscard]] uint64_t GetBlockCount() const { return block_count_; }

 private:
  static constexpr int kCountBitCount = 16;

  std::shared_ptr<BlockSet> blocks_;
  // Each has a block number and a count. There is one for every 14 files or so.
  std::deque<uint64_t> other_runs_;
  absl::flat_hash_set<InodeId> other_files_;
  // Sums over the files of the current pass, and of the first.
  uint64_t digest_ = 0;
  std::optional<uint64_t> first_digest_;
  uint64_t block_count_ = 0;
};

}  // namespace diskbound
