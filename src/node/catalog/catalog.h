// The projects and snapshots of a volume at one instant.
#pragma once

#include <map>
#include <memory>

#include "format/catalog_records.h"

namespace diskbound {

// The projects whose snapshots may contain an inode, or the records of a directory.
struct ProjectMembership {
  bool operator==(const ProjectMembership&) const = default;

  [[nodiscard]] bool Includes(const SnapshotEntry& snapshot) const;

  // Nothing for an orphan, and kAllProjects if it is unknown or the inode has several links.
  std::optional<ProjectId> project;
  // The snapshots of this project, or of kAllProjects, before `former_epoch` also count.
  ProjectId former_project = kVolumeProject;
  uint32_t former_epoch = 0;
  // For a file: its `parent` has been confirmed to have its entry.
  bool has_confirmed_parent = false;
};

class Catalog {
 public:
  Catalog() = default;
  // `pages` are the contents of `root.pages`.
  Catalog(CatalogRoot root, std::vector<CatalogPage> pages);

  [[nodiscard]] const CatalogRoot& GetRoot() const { return root_; }
  [[nodiscard]] const std::vector<CatalogPage>& GetPages() const { return pages_; }
  // By id. The volume's own project has an entry only once it has had a snapshot or a setting.
  [[nodiscard]] const std::vector<ProjectEntry>& GetProjects() const { return projects_; }
  // In all states, by epoch and then by index.
  [[nodiscard]] const std::vector<SnapshotEntry>& GetSnapshots() const { return snapshots_; }

  [[nodiscard]] const std::vector<UsageBlockEntry>& GetUsageBlocks() const { return usage_blocks_; }

  // Returns the UsageCounter::mark_epoch that a change of `project` in `epoch` requires, or 0 if
  // the change need not be counted.
  [[nodiscard]] uint32_t GetMarkEpoch(ProjectId project, uint32_t epoch) const;

  // Each returns null if there is no such entry.
  [[nodiscard]] const ProjectEntry* FindProject(ProjectId id) const;
  [[nodiscard]] const ProjectEntry* FindProject(InodeId root) const;
  [[nodiscard]] const SnapshotEntry* FindSnapshot(SnapshotIndex index) const;
  // Skips snapshots that are being deleted, whose names are free.
  [[nodiscard]] const SnapshotEntry* FindSnapshot(ProjectId project, std::string_view name) const;

  // Returns the newest snapshot that contains a version of a record or block of `membership` that
  // existed from `birth_epoch` until it was replaced in `death_epoch`.
  [[nodiscard]] const SnapshotEntry* FindNewestCovering(const ProjectMembership& membership,
                                                        uint32_t birth_epoch,
                                                        uint32_t death_epoch) const;
  // Likewise for any membership. If this is false, a caller need not resolve that.
  [[nodiscard]] bool MayCover(uint32_t birth_epoch, uint32_t death_epoch) const {
    return FindNewestCovering({.project = kAllProjects}, birth_epoch, death_epoch) != nullptr;
  }

  // Adds the snapshots of `project` before `end_epoch` to the former ones of `membership`.
  void AddFormerProject(ProjectMembership& membership, ProjectId project, uint32_t end_epoch) const;
  // Stores `membership` in an inode that is moved, loses its last link or is created as an orphan
  // in `epoch`.
  void StoreFormerMembership(ProjectMembership membership, uint32_t epoch, Inode& inode) const;

 private:
  CatalogRoot root_;
  std::vector<CatalogPage> pages_;
  std::vector<ProjectEntry> projects_;
  std::vector<SnapshotEntry> snapshots_;
  std::vector<UsageBlockEntry> usage_blocks_;
  // By project: the epoch of the snapshot that a recount walks.
  std::map<ProjectId, uint32_t> recount_epochs_;
};

using CatalogPointer = std::shared_ptr<const Catalog>;

}  // namespace diskbound
