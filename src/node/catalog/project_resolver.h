// Finds the projects whose snapshots may contain an inode. spec/project_membership.pml is the
// model.
#pragma once

#include "node/catalog/catalog.h"
#include "node/catalog/entry_verifier.h"
#include "node/transaction/record_reader.h"

namespace diskbound {

// Returns the membership that `inode` itself stores, which is all of an orphan's.
inline ProjectMembership GetFormerMembership(const Inode& inode) {
  return {.former_project = inode.former_project, .former_epoch = inode.former_epoch};
}

// Serves one epoch, and must be created after the cut that began it has ended: each ancestor may
// have any value that it had since then, so each is read once. If an ancestor is damaged, the
// result is kAllProjects.
class ProjectResolver {
 public:
  // `catalog` must have been read after that cut.
  ProjectResolver(RecordReader& reader, InodeId root, CatalogPointer catalog, uint32_t epoch)
      : reader_(reader), root_(root), catalog_(std::move(catalog)), epoch_(epoch) {}

  // For the buckets and the state of the directory `id`.
  Task<Result<ProjectMembership>> ResolveDirectory(InodeId id);
  // For the record and the blocks of the inode `id`, whose value before a change is `inode`.
  // `is_in_parent` says that the commit depends on a leaf of `inode.parent` with its entry.
  Task<Result<ProjectMembership>> ResolveInode(InodeId id, const Inode& inode, bool is_in_parent);

  // Returns the project that contains the entries of the directory `id`: nothing in a removed tree,
  // and kAllProjects if it is unknown.
  Task<Result<std::optional<ProjectId>>> FindEnclosingProject(InodeId id);

  // Stores the membership of `inode`, which a transaction has read, in its former_project and
  // former_epoch. Must precede each change of its `parent`, `link_count` or `project`. Sends no
  // command if no snapshot is as old as the inode.
  Task<Status> PreserveMembership(InodeId id, Inode& inode);

 private:
  static constexpr size_t kAncestorCacheSize = 65536;

  // The fields of a directory's inode.
  struct Ancestor {
    InodeId parent;
    ProjectMembership own;
    bool is_removed_tree = false;
    // An inode that names this directory may be in its successor.
    bool may_be_replaced = false;
  };
  // What a chain starts with.
  enum class Subject : uint8_t { kInode, kDirectoryRecords, kUsage };

  [[nodiscard]] Ancestor MakeAncestor(InodeId id, const Inode& inode) const;
  Task<Result<ProjectMembership>> ResolveChain(Ancestor start, Subject subject = Subject::kInode);
  // Returns nothing if the versions that it has used form no path to the root of a project.
  Task<Result<std::optional<ProjectMembership>>> TryResolveChain(Ancestor start, Subject subject,
                                                                 bool allows_cached);

  RecordReader& reader_;
  const InodeId root_;
  const CatalogPointer catalog_;
  const uint32_t epoch_;
  BoundedCache<InodeId, Ancestor> ancestors_{kAncestorCacheSize};
  EntryVerifier entries_{reader_};
};

}  // namespace diskbound
