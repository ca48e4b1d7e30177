// The traversal of the directory tree, and the check of each entry against its inode.
#pragma once

#include "tools/fsck/link_count_check.h"
#include "tools/fsck/plain_file_check.h"
#include "tools/fsck/trie_check.h"

namespace diskbound {

class TreeCheck {
 public:
  explicit TreeCheck(Analysis& analysis)
      : analysis_(analysis), plain_files_(analysis), work_(analysis.volume.runtime) {}

  // Checks everything that is reachable from the root.
  Task<Status> CheckRoot();
  // Checks what is left of Analysis::removed_trees.
  Task<Status> CheckRemovedTrees();
  // Checks the trees below inodes that have links although no entry seen so far points to them.
  Task<Status> CheckDetached(std::vector<std::pair<InodeId, Inode>> inodes);
  // Reports what only the whole traversal can tell.
  void Finish();

 private:
  using EntryItem = TrieCheck::EntryItem;
  using TrieItem = TrieCheck::TrieItem;
  using Item = TrieCheck::Item;

  Task<Status> DrainWork();
  Task<Status> CheckBatch(std::vector<Item> batch);
  Task<Status> CheckEntry(EntryItem item);
  void CheckAdditionalEntry(const EntryItem& item, const PathNode& file, const Inode& inode);
  // Returns a substitute for an inode that is damaged or has no valid file type, if there is one.
  Task<Result<std::optional<Inode>>> ReconstructInode(const PathNode& file, RecordValue value);
  // For the first reference to an inode.
  Task<Status> CheckInode(const PathNode& file, const Inode& inode);
  void RemoveEntryIfDamaged(const EntryItem& item);

  Analysis& analysis_;
  PlainFileCheck plain_files_;
  WorkStack<Item> work_;
  TrieCheck tries_{analysis_, work_};
  LinkCountCheck link_counts_{analysis_};
  // Entries for directories that name another parent. They wait, so that the parent's entry wins.
  std::vector<EntryItem> deferred_entries_;
};

}  // namespace diskbound
