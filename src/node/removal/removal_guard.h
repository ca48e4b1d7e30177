// The commit hook that keeps changes out of removed trees.
#pragma once

#include <set>

#include "node/directory/hash_trie.h"
#include "node/file/open_files.h"
#include "node/paths/directory_keys.h"

namespace diskbound {

// The trie blocks and most files of a removed tree are freed with their records unchanged, so a
// compare-and-write on them still matches. A change of one therefore confirms, once its intent is
// on the device, that the directory is linked. The remover unlinks the directory before it reads
// the record, so either the change fails or the remover finds it.
class RemovalGuard {
 public:
  RemovalGuard(HashTrie& trie, DirectoryKeys& directory_keys, OpenFiles& files)
      : trie_(trie), directory_keys_(directory_keys), files_(files) {}

  // A change of a removed tree's bucket fails with ENOENT, and one of its file with ESTALE. Adds no
  // check on a volume that has never had a removal.
  Task<Status> PrepareCommit(Session& session, Transaction& transaction);

  // Fails with ESTALE if the remover may free `file` despite its handles, since the first was added
  // after its directory's removal. After a success its changes need no check. `inode` is its value.
  Task<Status> ConfirmHandles(Session& session, std::shared_ptr<File> file, Inode inode);
  // Confirms the handles from before `session`, and keeps ConfirmHandles free of reads until the
  // volume's first removal.
  Task<> Run(Session& session);

  // A repair can move a file without changing it, so its parent says nothing about its removal.
  void RecordLookup(const EntryName& entry, InodeId id, const Inode& inode);

  // Changes of these directories need no check. A repair adds one whose entry it has found and
  // whose inode is damaged, which rules out its removal.
  std::multiset<InodeId>& GetRebuiltDirectories() { return rebuilt_directories_; }

 private:
  Task<Status> CheckDirectoryLinked(Session& session, InodeId id);
  Task<Status> CheckFileLinked(Session& session, InodeId id, InodeId parent);

  // Succeeds if a removal of `parent` would find the present handles of `id`.
  Task<Status> CheckRecentlyLinked(Session& session, InodeId id, InodeId parent);
  Task<> ConfirmRestoredHandles(Session& session);

  HashTrie& trie_;
  DirectoryKeys& directory_keys_;
  OpenFiles& files_;
  std::multiset<InodeId> rebuilt_directories_;
  // OpenFiles::GetEpoch at the start of the last read that has shown a volume without removals, or
  // a linked directory.
  std::optional<uint64_t> no_removal_epoch_;
  BoundedCache<InodeId, uint64_t> linked_epochs_{1024};
  // Where lookups have found files with another parent. A miss gives ESTALE, and so a new lookup.
  BoundedCache<InodeId, std::pair<InodeId, std::string>> misplaced_files_{1024};
};

}  // namespace diskbound
