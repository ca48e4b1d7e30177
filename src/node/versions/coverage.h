// Which snapshots contain a version of a record or a block.
#pragma once

#include "node/catalog/catalog_store.h"
#include "node/catalog/project_resolver.h"

namespace diskbound {

// Answers for the epoch that this node has entered last, from a catalog that was read after that
// epoch's cut. It thus has every snapshot that a transaction of the epoch must preserve, and maybe
// some that have been deleted. While the catalog is damaged, every earlier epoch counts as having a
// snapshot of every project.
class Coverage {
 public:
  explicit Coverage(TransactionRunner& runner)
      : runner_(runner), catalog_reader_(runner.GetReader(), runner.GetVolume()) {}

  // For EpochGate::Callbacks.
  Task<Status> EnterEpoch(uint32_t epoch);
  // Reads the catalog again. Returns whether it has changed.
  Task<Result<bool>> Refresh();

  [[nodiscard]] uint32_t GetEpoch() const { return epoch_; }
  // Null while the catalog is damaged. It may be out of date, and is empty in epoch 0 until
  // Refresh.
  [[nodiscard]] CatalogPointer GetCatalog() const { return catalog_; }
  CatalogReader& GetCatalogReader() { return catalog_reader_; }

  // Returns the epoch of the newest snapshot that contains a version of `membership` that existed
  // from `birth_epoch` until it was replaced in `death_epoch`.
  [[nodiscard]] std::optional<uint32_t> FindNewestEpoch(const ProjectMembership& membership,
                                                        uint32_t birth_epoch,
                                                        uint32_t death_epoch) const;
  // Whether a snapshot of any project may contain a current version from `birth_epoch`.
  [[nodiscard]] bool MayCover(uint32_t birth_epoch = 0) const {
    return FindNewestEpoch({.project = kAllProjects}, birth_epoch, epoch_).has_value();
  }
  // Whether a snapshot may need the block of `orphan`, or one that it owns. Once this is false, it
  // stays so.
  [[nodiscard]] bool MayCoverOrphan(const Inode& orphan) const;

  // As in ProjectResolver.
  Task<Result<ProjectMembership>> ResolveDirectory(InodeId id);
  Task<Result<ProjectMembership>> ResolveInode(InodeId id, const Inode& inode,
                                               bool is_in_parent = false);
  Task<Result<std::optional<ProjectId>>> FindEnclosingProject(InodeId id);
  Task<Status> PreserveMembership(InodeId id, Inode& inode);
  // Like PreserveMembership, for an inode whose previous projects are unknown.
  void PreserveUnknownMembership(Inode& inode) const;
  // Returns a garbage inode for blocks of `membership` that have existed since `birth_epoch`, and
  // that a transaction of this epoch replaces.
  [[nodiscard]] Inode MakeRetainedGarbage(const ProjectMembership& membership,
                                          uint32_t birth_epoch) const;

 private:
  void SetCatalog(CatalogPointer catalog);

  TransactionRunner& runner_;
  CatalogReader catalog_reader_;
  uint32_t epoch_ = 0;
  CatalogPointer catalog_ = std::make_shared<Catalog>();
  // Null if `catalog_` has been null throughout the epoch. A call keeps it alive across a cut.
  std::shared_ptr<ProjectResolver> resolver_;
  // Incremented whenever `catalog_` is set, so that an earlier read does not replace it.
  uint64_t generation_ = 0;
};

}  // namespace diskbound
