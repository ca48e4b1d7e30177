#include "node/removal/removal_policy.h"

#include <dirent.h>
#include <unistd.h>

#include <deque>

#include "base/concurrency.h"
#include "format/catalog_records.h"
#include "node/inode/permissions.h"
#include "node/removal/trie_scan.h"

namespace diskbound {
namespace {

constexpr Duration kMaxPlanningTime = std::chrono::milliseconds(400);
constexpr size_t kPlanningConcurrency = 32;
// Of one directory, and the number of files whose flags and owners are read.
constexpr size_t kMaxPlannedEntryCount = 4096;
constexpr size_t kMaxPlannedFileCount = 65536;

uint64_t HashPermissions(const Inode& inode, uint64_t volume_key) {
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(inode.mode, inode.uid, inode.gid, inode.access_control_list.checksum);
  return ComputeChecksum(bytes, volume_key);
}

// Nodes may change the tree meanwhile, so it skips what it cannot read.
class RemovalPlanner {
 public:
  RemovalPlanner(TransactionRunner& runner, const Credentials& caller)
      : runner_(runner),
        caller_(caller),
        deadline_(runner.GetRuntime().Now() + kMaxPlanningTime),
        removal_{.uid = caller.uid} {}

  Task<Result<TreeRemoval>> Run(InodeId id) {
    directories_.push_back({id, nullptr});
    do {
      // The permissions of directories matter to more files, so they come first.
      std::deque<PlannedEntry>& source = directories_.empty() ? files_ : directories_;
      const auto end = source.begin() + std::min(source.size(), kPlanningConcurrency);
      const std::vector<PlannedEntry> batch(source.begin(), end);
      source.erase(source.begin(), end);
      CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
          batch, batch.size(), [this](const PlannedEntry& entry) { return CheckEntry(entry); }));
    } while ((!directories_.empty() || !files_.empty()) && runner_.GetRuntime().Now() < deadline_);
    co_return removal_;
  }

 private:
  struct PlannedEntry {
    InodeId id;
    // Null for the top directory.
    std::shared_ptr<const Inode> parent;
  };

  Status ApproveDirectory(const Inode& inode) {
    const uint64_t volume_key = runner_.GetSuperblock().volume_key;
    if (MayEmptyDirectory(removal_, inode, volume_key)) {
      return {};
    }
    RETURN_IF_ERROR(CheckNotProtected(inode));
    RETURN_IF_ERROR(CheckPermission(caller_, inode, R_OK | W_OK | X_OK));
    if (removal_.approved_hashes.size() == TreeRemoval::kMaxHashCount) {
      return MakeError(E2BIG, "other users' directories in it have over {} different permissions",
                       TreeRemoval::kMaxHashCount);
    }
    removal_.approved_hashes.push_back(HashPermissions(inode, volume_key));
    return {};
  }

  Task<Status> CheckEntry(PlannedEntry planned) {
    Result<Inode> inode = co_await runner_.GetReader().ReadValue<Inode>(planned.id.GetAddress());
    if (!inode || inode->link_count == 0) {
      co_return Status();
    }
    if (planned.parent && !MayRemoveInode(removal_, *planned.parent, *inode)) {
      co_return IsProjectRoot(*inode)
          ? MakeError(EBUSY, "it contains the root of a project")
          : MakeError(EPERM, "inode {} in it is protected by a flag or a sticky directory",
                      planned.id.block);
    }
    if (!S_ISDIR(inode->mode)) {
      co_return Status();
    }
    const auto directory = std::make_shared<const Inode>(std::move(*inode));
    TrieScan scan(runner_.GetReader(), planned.id, {});
    for (size_t count = 0; count < kMaxPlannedEntryCount;) {
      const RecordVersionPointer leaf = (co_await scan.PeekLeaf()).value_or(nullptr);
      if (!leaf) {
        break;
      }
      scan.PopLeaf();
      const LeafBucket bucket = DecodeBody<LeafBucket>(leaf->body).value();
      for (const DirectoryEntry& entry : bucket.entries) {
        // Like rmdir, the removal of an empty directory needs no permission on it.
        if (count++ == 0) {
          CO_RETURN_IF_ERROR(ApproveDirectory(*directory));
        }
        if (entry.type == DT_DIR || files_.size() < kMaxPlannedFileCount) {
          (entry.type == DT_DIR ? directories_ : files_).push_back({entry.inode, directory});
        }
      }
      if (count > 0 && runner_.GetRuntime().Now() >= deadline_) {
        break;
      }
    }
    co_return Status();
  }

  TransactionRunner& runner_;
  const Credentials& caller_;
  const Instant deadline_;
  TreeRemoval removal_;
  std::deque<PlannedEntry> directories_;
  std::deque<PlannedEntry> files_;
};

}  // namespace

bool MayEmptyDirectory(const TreeRemoval& removal, const Inode& directory, uint64_t volume_key) {
  return CheckNotProtected(directory) &&
         (removal.uid == 0 ||
          (directory.uid == removal.uid && (directory.mode & S_IRWXU) == S_IRWXU) ||
          std::ranges::count(removal.approved_hashes, HashPermissions(directory, volume_key)) > 0);
}

bool MayRemoveInode(const TreeRemoval& removal, const Inode& directory, const Inode& inode) {
  return CheckNotProtected(inode) && !IsProjectRoot(inode) &&
         ((directory.mode & S_ISVTX) == 0 || removal.uid == 0 || removal.uid == directory.uid ||
          removal.uid == inode.uid);
}

Task<Result<TreeRemoval>> PlanTreeRemoval(TransactionRunner& runner, const Credentials& caller,
                                          InodeId id) {
  RemovalPlanner planner(runner, caller);
  co_return co_await planner.Run(id);
}

}  // namespace diskbound
