// Derives from the copies of records which names may differ between two snapshots of a project.
#pragma once

#include <map>
#include <set>

#include "format/version_records.h"
#include "node/transaction/record_reader.h"
#include "protocol/backup_protocol.h"

namespace diskbound {

// Takes and returns live ids. Finds paths in the older snapshot. That lacks a copied record only if
// it has moved into the project later, and then the comparison finds it as added. The result counts
// only if both snapshots still exist afterwards.
class ChangeHintFinder {
 public:
  // The names take at most 40 MB. Beyond them, a hint covers its whole directory.
  static constexpr size_t kMaxNameBytes = 8 << 20;
  static constexpr size_t kMaxDirectoryCount = 500'000;

  ChangeHintFinder(RecordReader& reader, InodeId root, uint32_t old_epoch, uint32_t new_epoch)
      : reader_(reader), root_(root), old_epoch_(old_epoch), new_epoch_(new_epoch) {}

  // For each copy that holds its record's value in the older snapshot, and has died before the
  // newer one. May be repeated, and run concurrently. An error says that the hints would be
  // incomplete.
  Task<Status> AddCopy(const RecordCopy& copy);

  // Adds the names that lead from the root to the directories with hints, and omits the directories
  // of other projects.
  Task<Result<std::vector<backup_protocol::ChangeHint>>> Finish();

 private:
  struct DirectoryHints {
    std::set<std::string> names;
    bool has_all_names = false;
    // Set by Finish, except for the root of a project.
    InodeId parent;
    bool is_routed = false;
  };

  Result<DirectoryHints*> GetHints(InodeId directory);
  void AddName(DirectoryHints& hints, std::string name);
  // Returns nothing if the directory was created after the older snapshot.
  Task<Result<std::optional<Inode>>> ReadOldDirectory(InodeId id);
  // Appends the entries below the bucket at `address`. With `file`, only those that may be its.
  Task<Status> ReadEntriesBelow(RecordAddress address, uint32_t epoch, size_t depth,
                                const Inode* file, std::vector<DirectoryEntry>& entries);
  Task<Status> AddBucketCopy(const RecordCopy& copy);
  // For a copied file whose entry is unknown.
  Task<Status> CheckFileUnchanged(InodeId id, const Inode& inode);
  Task<Status> AddFileCopy(InodeId id, const Inode& inode, bool has_confirmed_parent);
  // Reads the parent of each directory that has none yet. Returns those directories by parent.
  Task<Result<std::map<InodeId, std::set<InodeId>>>> ReadParents();
  Task<Status> AddSubdirectoryNames(InodeId parent, const std::set<InodeId>& children);
  [[nodiscard]] bool IsInProject(InodeId directory) const;

  RecordReader& reader_;
  const InodeId root_;
  const uint32_t old_epoch_;
  const uint32_t new_epoch_;
  std::map<InodeId, DirectoryHints> directories_;
  size_t name_bytes_ = 0;
};

}  // namespace diskbound
