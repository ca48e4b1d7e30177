// The differences between two trees, of any number, and what a backup needs to reproduce them.
#pragma once

#include <atomic>
#include <mutex>

#include "tools/backup/database.h"
#include "tools/backup/operation.h"
#include "tools/backup/snapshot_source.h"

namespace diskbound {

// The values are stored in the database.
enum class ChangeKind : uint8_t { kNone, kAdded, kModified, kRenamed, kRemoved };

struct Change {
  ChangeKind kind = ChangeKind::kNone;
  // In the new tree, or for kRemoved in the old one.
  std::string path;
  // Only for kRenamed.
  std::string old_path;
  bool is_directory = false;
};

struct PlannedMember {
  std::string path;
  mode_t type = 0;
  // Without holes, and 0 for a hard link.
  uint64_t data_size = 0;
  std::string hard_link_source;
};

// Covers the last name of `path` and the type, and except for a directory the size and the
// modification time. It is equal on all volumes, and 0 for the root and for a socket. The last
// names form 64 buckets. It omits the size and the time in those whose bit is in `damaged_buckets`.
uint64_t ComputeEntryHash(const std::string& path, const FetchedFile& file,
                          uint64_t damaged_buckets);

// The Add calls are thread-safe, and name each path at most once. The Visit calls follow Finish.
class ChangeSet {
 public:
  // `old_epoch` is that of the old snapshot, if there is one.
  static Result<std::unique_ptr<ChangeSet>> Create(std::optional<uint32_t> old_epoch);

  // Whether the old tree can contain `file`.
  [[nodiscard]] bool MayBeOld(const FetchedFile& file) const {
    return file.birth_epoch <= old_epoch_;
  }

  // `replaced_path` is the removed name at the same position in the old tree, or empty.
  Status AddNewName(const std::string& path, const FetchedFile& file,
                    const std::string& replaced_path = "");
  Status AddRemovedName(const std::string& old_path, const FetchedFile& file);
  // For a name that refers to one inode in both trees.
  Status AddKeptName(const std::string& path, const FetchedFile& old_file, const FetchedFile& file);
  Status AddRenamedDirectory(const std::string& old_path, const FetchedFile& old_file,
                             const std::string& path, const FetchedFile& file);
  // Says that the size and the time of an old file with the last name `name` are unknown.
  void AddDamagedName(const std::string& name);
  // Says that a directory of both trees has lost an entry. May be repeated.
  Status AddChangedParent(const std::string& path);

  // Turns the removal and the addition of one file into a rename, and of one name into a
  // modification.
  Status Finish();
  // Whether each changed file with several links has all its names here, or an unchanged one.
  Result<bool> HasAllHardLinks();
  // The sum of ComputeEntryHash over the new tree, less that over the old one.
  [[nodiscard]] uint64_t GetTreeHashDifference(uint64_t damaged_buckets) const;
  // The buckets of the arguments of AddDamagedName.
  [[nodiscard]] uint64_t GetDamagedBuckets() const { return damaged_buckets_; }

  // Sorted by path. A renamed entry that has also changed comes again as kModified.
  Status VisitChanges(const std::function<Status(const Change&)>& visit);
  // In the order of an archive. Includes the root, and each directory that an operation or another
  // member changes.
  Status VisitMembers(const std::function<Status(const PlannedMember&)>& visit);
  Status VisitOperations(const OperationVisitor& visit);

 private:
  struct NewRow {
    ChangeKind kind = ChangeKind::kNone;
    bool is_member = false;
    std::string replaced_path;
  };

  explicit ChangeSet(std::optional<uint32_t> old_epoch) : old_epoch_(old_epoch) {}

  // `factor` is 1 for an entry of the new tree, and -1 for one of the old tree.
  void AddEntryHash(const std::string& path, const FetchedFile& file, int factor);
  Status InsertNewRow(const std::string& path, const FetchedFile& file, const NewRow& row);
  Status InsertOldRow(const std::string& old_path, const FetchedFile& file,
                      const std::string& new_path);

  const std::optional<uint32_t> old_epoch_;
  // By bucket: the difference if it is intact, and if it is damaged.
  std::array<std::array<std::atomic<uint64_t>, 2>, 64> hash_differences_{};
  std::atomic<uint64_t> damaged_buckets_ = 0;
  std::mutex mutex_;
  Database database_;
};

}  // namespace diskbound
