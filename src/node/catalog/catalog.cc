#include "node/catalog/catalog.h"

namespace diskbound {

bool ProjectMembership::Includes(const SnapshotEntry& snapshot) const {
  const auto matches = [&](ProjectId id) { return id == kAllProjects || id == snapshot.project; };
  return (project && matches(*project)) ||
         (snapshot.epoch < former_epoch && matches(former_project));
}

Catalog::Catalog(CatalogRoot root, std::vector<CatalogPage> pages)
    : root_(std::move(root)), pages_(std::move(pages)) {
  for (const CatalogPage& page : pages_) {
    projects_.insert(projects_.end(), page.projects.begin(), page.projects.end());
    snapshots_.insert(snapshots_.end(), page.snapshots.begin(), page.snapshots.end());
    usage_blocks_.insert(usage_blocks_.end(), page.usage_blocks.begin(), page.usage_blocks.end());
  }
  for (const SnapshotEntry& snapshot : snapshots_) {
    if (snapshot.origin == SnapshotOrigin::kRecount && snapshot.state != SnapshotState::kDeleting) {
      recount_epochs_[snapshot.project] = snapshot.epoch;
    }
  }
  std::ranges::sort(projects_, {}, &ProjectEntry::id);
  std::ranges::sort(snapshots_, {},
                    [](const SnapshotEntry& entry) { return std::pair(entry.epoch, entry.index); });
}

uint32_t Catalog::GetMarkEpoch(ProjectId project, uint32_t epoch) const {
  const ProjectEntry* const entry = FindProject(project);
  if (entry == nullptr) {
    return 0;
  }
  const auto recount = recount_epochs_.find(project);
  return recount != recount_epochs_.end() && recount->second < epoch ? recount->second + 1
                                                                     : entry->count_epoch;
}

const ProjectEntry* Catalog::FindProject(ProjectId id) const {
  const auto found = std::ranges::lower_bound(projects_, id, {}, &ProjectEntry::id);
  return found != projects_.end() && found->id == id ? &*found : nullptr;
}

const ProjectEntry* Catalog::FindProject(InodeId root) const {
  const auto found = std::ranges::find(projects_, root, &ProjectEntry::root);
  return found != projects_.end() ? &*found : nullptr;
}

const SnapshotEntry* Catalog::FindSnapshot(SnapshotIndex index) const {
  const auto found = std::ranges::find(snapshots_, index, &SnapshotEntry::index);
  return found != snapshots_.end() ? &*found : nullptr;
}

const SnapshotEntry* Catalog::FindSnapshot(ProjectId project, std::string_view name) const {
  const auto found = std::ranges::find_if(snapshots_, [&](const SnapshotEntry& entry) {
    return entry.project == project && entry.name == name &&
           entry.state != SnapshotState::kDeleting;
  });
  return found != snapshots_.end() ? &*found : nullptr;
}

const SnapshotEntry* Catalog::FindNewestCovering(const ProjectMembership& membership,
                                                 uint32_t birth_epoch, uint32_t death_epoch) const {
  for (auto entry = snapshots_.rbegin(); entry != snapshots_.rend() && entry->epoch >= birth_epoch;
       ++entry) {
    if (entry->epoch < death_epoch && entry->state != SnapshotState::kDeleting &&
        membership.Includes(*entry)) {
      return &*entry;
    }
  }
  return nullptr;
}

void Catalog::AddFormerProject(ProjectMembership& membership, ProjectId project,
                               uint32_t end_epoch) const {
  const auto has_snapshots = [&](ProjectId id, uint32_t death_epoch) {
    return FindNewestCovering({.project = id}, 0, death_epoch) != nullptr;
  };
  if (!has_snapshots(project, end_epoch)) {
    return;
  }
  if (!has_snapshots(membership.former_project, membership.former_epoch)) {
    membership.former_project = project;
    membership.former_epoch = end_epoch;
    return;
  }
  if (membership.former_project != project) {
    membership.former_project = kAllProjects;
  }
  membership.former_epoch = std::max(membership.former_epoch, end_epoch);
}

void Catalog::StoreFormerMembership(ProjectMembership membership, uint32_t epoch,
                                    Inode& inode) const {
  if (membership.project) {
    AddFormerProject(membership, *membership.project, epoch);
  }
  inode.former_project = membership.former_project;
  inode.former_epoch = membership.former_epoch;
}

}  // namespace diskbound
