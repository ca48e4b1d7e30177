// Reads the leaves of a directory in the order of TreeRemoval::cursor.
#pragma once

#include <deque>

#include "node/transaction/transaction_runner.h"

namespace diskbound {

// The result is complete only if no bucket splits or merges meanwhile.
class TrieScan {
 public:
  // With `runner`, it decides pending intents.
  TrieScan(RecordReader& reader, InodeId directory, std::vector<uint8_t> cursor,
           TransactionRunner* runner = nullptr)
      : reader_(reader), runner_(runner), directory_(directory), start_(std::move(cursor)) {}

  // Returns the next leaf, or null at the end.
  Task<Result<RecordVersionPointer>> PeekLeaf();
  // Like PeekLeaf, but passes damaged buckets. The cursor must then not be stored.
  Task<Result<RecordVersionPointer>> PeekIntactLeaf();
  // Requires that PeekLeaf has returned a leaf.
  void PopLeaf();

  // Returns the cursor before the next bucket, or nothing at the end.
  [[nodiscard]] std::optional<std::vector<uint8_t>> GetCursor() const;
  // The trie blocks whose last leaf has been popped.
  [[nodiscard]] const std::vector<BlockNumber>& GetPassedBlocks() const { return passed_blocks_; }

 private:
  struct Bucket {
    RecordVersionPointer version;
    std::vector<uint8_t> path;
    // The trie blocks that end with this bucket's subtree.
    std::vector<BlockNumber> ending_blocks;
  };

  Task<Status> ResolveIntent(Bucket& bucket);
  Task<Result<std::vector<Bucket>>> ReadChildren(const Bucket& parent, InteriorBucket interior);
  // Replaces the first few interior buckets by their children.
  Task<Status> ExpandBuckets();

  RecordReader& reader_;
  TransactionRunner* runner_;
  const InodeId directory_;
  const std::vector<uint8_t> start_;
  bool has_read_root_ = false;
  std::deque<Bucket> buckets_;
  std::vector<BlockNumber> passed_blocks_;
};

}  // namespace diskbound
