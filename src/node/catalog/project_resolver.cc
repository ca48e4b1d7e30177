#include "node/catalog/project_resolver.h"

#include "base/coverage.h"
#include "format/rebuild_marks.h"

namespace diskbound {

ProjectResolver::Ancestor ProjectResolver::MakeAncestor(InodeId id, const Inode& inode) const {
  Ancestor ancestor = {inode.parent, GetFormerMembership(inode), inode.is_removed_tree};
  // Release 0.4.0 marked a replaced directory only by removing its permissions.
  ancestor.may_be_replaced =
      (IsReplacedDirectory(inode) || inode.mode == S_IFDIR) && id != root_ && !IsProjectRoot(inode);
  if (inode.link_count == 0) {
    ancestor.parent = {};
  } else if (id == root_ || IsProjectRoot(inode)) {
    ancestor.own.project = inode.project;
  } else if (!S_ISDIR(inode.mode) && (inode.link_count > 1 || !inode.identifies_entry)) {
    ancestor.own.project = kAllProjects;
  }
  return ancestor;
}

Task<Result<ProjectMembership>> ProjectResolver::ResolveDirectory(InodeId id) {
  return ResolveChain({.parent = id}, Subject::kDirectoryRecords);
}

Task<Result<ProjectMembership>> ProjectResolver::ResolveInode(InodeId id, const Inode& inode,
                                                              bool is_in_parent) {
  Ancestor start = MakeAncestor(id, inode);
  // A snapshot of the enclosing project reads this inode to learn that it must stop here.
  if (IsProjectRoot(inode)) {
    start.own.project = kAllProjects;
  }
  CO_ASSIGN_OR_RETURN(ProjectMembership membership, co_await ResolveChain(start));
  if (!S_ISDIR(inode.mode) && inode.link_count == 1 && membership.project != kAllProjects) {
    if (!is_in_parent) {
      CO_ASSIGN_OR_RETURN(is_in_parent, co_await entries_.IsInParent(id, inode));
    }
    membership.has_confirmed_parent = is_in_parent;
    membership.project = is_in_parent ? membership.project : kAllProjects;
  }
  co_return membership;
}

Task<Result<std::optional<ProjectId>>> ProjectResolver::FindEnclosingProject(InodeId id) {
  CO_ASSIGN_OR_RETURN(const ProjectMembership membership,
                      co_await ResolveChain({.parent = id}, Subject::kUsage));
  co_return membership.project;
}

Task<Status> ProjectResolver::PreserveMembership(InodeId id, Inode& inode) {
  // The records below a directory are either younger, or have been moved there.
  if (catalog_->MayCover(inode.birth_epoch, epoch_)) {
    // The root of a project keeps its own snapshots, and leaves those of the enclosing project.
    const Ancestor start = IsProjectRoot(inode) ? Ancestor{inode.parent, GetFormerMembership(inode)}
                                                : MakeAncestor(id, inode);
    CO_ASSIGN_OR_RETURN(const ProjectMembership membership, co_await ResolveChain(start));
    catalog_->StoreFormerMembership(membership, epoch_, inode);
  }
  co_return Status();
}

Task<Result<ProjectMembership>> ProjectResolver::ResolveChain(Ancestor start, Subject subject) {
  for (const bool allows_cached : {true, false}) {
    CO_ASSIGN_OR_RETURN(const auto membership,
                        co_await TryResolveChain(start, subject, allows_cached));
    if (membership) {
      co_return *membership;
    }
  }
  co_return ProjectMembership{.project = kAllProjects};
}

Task<Result<std::optional<ProjectMembership>>> ProjectResolver::TryResolveChain(
    Ancestor start, Subject subject, bool allows_cached) {
  ProjectMembership membership = start.own;
  // Brent's algorithm detects a cycle without allocating.
  InodeId checkpoint;
  InodeId id = start.parent;
  for (size_t depth = 1; !membership.project && id != InodeId(); ++depth) {
    if (id == checkpoint || !IsOnDevice(reader_.GetVolume(), id.GetAddress())) {
      co_return std::nullopt;
    }
    checkpoint = std::has_single_bit(depth) ? id : checkpoint;
    const Ancestor* ancestor = allows_cached ? ancestors_.Find(id) : nullptr;
    if (ancestor == nullptr) {
      const Result<Inode> inode = co_await reader_.ReadValue<Inode>(id.GetAddress());
      if (IsDamage(inode) || HasErrorCode(inode, ESTALE)) {
        co_return std::nullopt;
      }
      CO_RETURN_IF_ERROR(inode);
      ancestor = &ancestors_.Insert(id, MakeAncestor(id, *inode));
    }
    // A removed directory has no entries, so the version that led here is out of date.
    if (ancestor->parent == InodeId() && !ancestor->is_removed_tree &&
        (depth > 1 || subject != Subject::kDirectoryRecords)) {
      co_return std::nullopt;
    }
    membership.project = ancestor->may_be_replaced && subject != Subject::kUsage
                             ? kAllProjects
                             : ancestor->own.project;
    catalog_->AddFormerProject(membership, ancestor->own.former_project,
                               ancestor->own.former_epoch);
    id = ancestor->parent;
  }
  co_return membership;
}

}  // namespace diskbound
