// The check of directories' states, buckets and names, without the inodes that they point to.
#pragma once

#include <variant>

#include "tools/fsck/analysis.h"

namespace diskbound {

// Pushes the entries and the trie blocks that it finds to `work`. The caller checks each EntryItem,
// and passes each TrieItem to CheckTrieBlock.
class TrieCheck {
 public:
  using Directory = std::shared_ptr<PathNode>;

  struct BucketPosition {
    Directory directory;
    RecordAddress address;
    size_t depth = 0;
    // Three bits per ancestor, from the root up in significance: the index of its child.
    uint64_t hash_prefix = 0;
    std::array<HashInput, kMaxTrieDepth> ancestor_inputs{};
    // Set for a removed tree.
    const std::vector<uint8_t>* cursor = nullptr;
  };
  struct TrieItem {
    BucketPosition parent;
    BlockPointer children;
  };
  struct EntryItem {
    Directory directory;
    RecordAddress bucket;
    DirectoryEntry entry;
    // The entry has waited for the one in its inode's recorded parent.
    bool is_deferred = false;
  };
  using Item = std::variant<EntryItem, TrieItem>;

  TrieCheck(Analysis& analysis, WorkStack<Item>& work) : analysis_(analysis), work_(work) {}

  // Skips the buckets before `cursor`, which must outlive the work.
  Task<Status> CheckDirectory(Directory directory, const std::vector<uint8_t>* cursor = nullptr);
  Task<Status> CheckTrieBlock(TrieItem item);
  // Plans the removal, and records the name for lost+found.
  void RemoveEntry(const EntryItem& item);

 private:
  void CheckBucket(const BucketPosition& position, const RecordValue& value);
  void CheckLeaf(const BucketPosition& position, LeafBucket leaf);
  void EmptyBucket(RecordAddress address);

  Analysis& analysis_;
  WorkStack<Item>& work_;
};

}  // namespace diskbound
