#include "node/versions/coverage.h"

#include "base/coverage.h"

namespace diskbound {

void Coverage::SetCatalog(CatalogPointer catalog) {
  ++generation_;
  catalog_ = std::move(catalog);
  if (catalog_ && !resolver_) {
    resolver_ = std::make_shared<ProjectResolver>(
        runner_.GetReader(), runner_.GetSuperblock().GetRootInode(), catalog_, epoch_);
  }
}

Task<Status> Coverage::EnterEpoch(uint32_t epoch) {
  Result<CatalogPointer> catalog = catalog_;
  if (epoch > 0) {
    catalog = co_await catalog_reader_.Read();
  }
  if (IsDamage(catalog)) {
    CountBranch("snapshot.catalog_damaged");
    catalog = nullptr;
  }
  CO_RETURN_IF_ERROR(catalog);
  epoch_ = epoch;
  resolver_ = nullptr;
  SetCatalog(std::move(*catalog));
  co_return Status();
}

Task<Result<bool>> Coverage::Refresh() {
  const CatalogPointer previous = catalog_;
  for (;;) {
    const uint64_t generation = generation_;
    CO_ASSIGN_OR_RETURN(CatalogPointer catalog, co_await catalog_reader_.Read());
    if (catalog == catalog_) {
      break;
    }
    if (generation == generation_) {
      SetCatalog(std::move(catalog));
      break;
    }
  }
  co_return catalog_ != previous;
}

std::optional<uint32_t> Coverage::FindNewestEpoch(const ProjectMembership& membership,
                                                  uint32_t birth_epoch,
                                                  uint32_t death_epoch) const {
  if (!catalog_) {
    return birth_epoch < death_epoch ? std::optional(death_epoch - 1) : std::nullopt;
  }
  const SnapshotEntry* const snapshot =
      catalog_->FindNewestCovering(membership, birth_epoch, death_epoch);
  return snapshot != nullptr ? std::optional(snapshot->epoch) : std::nullopt;
}

bool Coverage::MayCoverOrphan(const Inode& orphan) const {
  // The catalog lacks the snapshots from `epoch_` on. A copy may lead to older ones.
  return orphan.former_epoch > epoch_ ||
         FindNewestEpoch(GetFormerMembership(orphan), orphan.is_copy ? 0 : orphan.birth_epoch,
                         orphan.former_epoch);
}

Task<Result<ProjectMembership>> Coverage::ResolveDirectory(InodeId id) {
  const std::shared_ptr<ProjectResolver> resolver = resolver_;
  if (!resolver || id == InodeId()) {
    co_return ProjectMembership{.project = kAllProjects};
  }
  co_return co_await resolver->ResolveDirectory(id);
}

Task<Result<ProjectMembership>> Coverage::ResolveInode(InodeId id, const Inode& inode,
                                                       bool is_in_parent) {
  const std::shared_ptr<ProjectResolver> resolver = resolver_;
  if (!resolver) {
    co_return ProjectMembership{.project = kAllProjects};
  }
  co_return co_await resolver->ResolveInode(id, inode, is_in_parent);
}

Task<Result<std::optional<ProjectId>>> Coverage::FindEnclosingProject(InodeId id) {
  const std::shared_ptr<ProjectResolver> resolver = resolver_;
  co_return resolver ? co_await resolver->FindEnclosingProject(id) : kAllProjects;
}

Task<Status> Coverage::PreserveMembership(InodeId id, Inode& inode) {
  if (const std::shared_ptr<ProjectResolver> resolver = resolver_) {
    co_return co_await resolver->PreserveMembership(id, inode);
  }
  PreserveUnknownMembership(inode);
  co_return Status();
}

void Coverage::PreserveUnknownMembership(Inode& inode) const {
  inode.former_project = kAllProjects;
  inode.former_epoch = std::max(inode.former_epoch, epoch_);
}

Inode Coverage::MakeRetainedGarbage(const ProjectMembership& membership,
                                    uint32_t birth_epoch) const {
  Inode inode = {
      .birth_epoch = birth_epoch, .former_project = kAllProjects, .former_epoch = epoch_};
  if (catalog_) {
    catalog_->StoreFormerMembership(membership, epoch_, inode);
  }
  return inode;
}

}  // namespace diskbound
