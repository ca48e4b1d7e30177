#include "node/removal/removal_policy.h"

#include <dirent.h>

#include <deque>

#include "base/concurrency.h"
#include "format/attachments.h"
#include "format/catalog_records.h"
#include "node/inode/permissions.h"
#include "node/removal/trie_scan.h"
#include "node/volume/immutable_block.h"

namespace diskbound {
namespace {

constexpr Duration kMaxPlanningTime = std::chrono::milliseconds(400);
constexpr size_t kPlanningConcurrency = 32;
// Of one directory, and the number of files whose flags and owners are read.
constexpr size_t kMaxPlannedEntryCount = 4096;
constexpr size_t kMaxPlannedFileCount = 65536;

bool MayRemoveEntry(const RemovalRights& rights, const Inode& directory, const Inode& inode) {
  return CheckNotProtected(inode) && !IsProjectRoot(inode) &&
         IsAllowedByStickyBit(rights.GetCredentials(), directory, inode);
}

// Nodes may change the tree meanwhile, so it skips what it cannot read.
class RemovalPlanner {
 public:
  RemovalPlanner(TransactionRunner& runner, const Credentials& caller)
      : runner_(runner),
        caller_(caller),
        deadline_(runner.GetRuntime().Now() + kMaxPlanningTime),
        rights_(caller, runner.GetSuperblock().volume_key) {
    caller_.find_acl = [this, &caller](const Attachment& attachment) {
      const auto found = acls_.find(attachment.checksum);
      return found != acls_.end() ? found->second : FindAcl(caller, attachment);
    };
  }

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
    co_return rights_.Encode();
  }

 private:
  struct PlannedEntry {
    InodeId id;
    // Null for the top directory.
    std::shared_ptr<const Inode> parent;
  };

  // Otherwise RunCall would load each ACL, and start the planning again.
  Task<> LoadAcl(Attachment attachment) {
    if (IsRoot(caller_) || FindAcl(caller_, attachment)) {
      co_return;
    }
    if (auto contents = co_await ReadImmutableBlock<AttachmentContents<AclEntry>>(
            runner_.GetVolume(), attachment.block, attachment.checksum)) {
      acls_[attachment.checksum] = std::make_shared<const AclEntries>(std::move(contents->entries));
    }
  }

  Task<Status> ApproveDirectory(const Inode& inode) {
    CO_RETURN_IF_ERROR(CheckNotProtected(inode));
    co_await LoadAcl(inode.access_control_list);
    co_return rights_.Approve(caller_, inode);
  }

  Task<Status> CheckEntry(PlannedEntry planned) {
    Result<Inode> inode = co_await runner_.GetReader().ReadValue<Inode>(planned.id.GetAddress());
    if (!inode || inode->link_count == 0) {
      co_return Status();
    }
    if (planned.parent && !MayRemoveEntry(rights_, *planned.parent, *inode)) {
      rights_.AddIdRanges(caller_, *inode);
    }
    if (planned.parent && !MayRemoveEntry(rights_, *planned.parent, *inode)) {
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
          CO_RETURN_IF_ERROR(co_await ApproveDirectory(*directory));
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
  Credentials caller_;
  const Instant deadline_;
  RemovalRights rights_;
  // By checksum.
  std::map<uint64_t, AclPointer> acls_;
  std::deque<PlannedEntry> directories_;
  std::deque<PlannedEntry> files_;
};

}  // namespace

bool MayEmptyDirectory(const TreeRemoval& removal, const Inode& directory, uint64_t volume_key) {
  return CheckNotProtected(directory) && RemovalRights(removal, volume_key).MayEmpty(directory);
}

bool MayRemoveInode(const TreeRemoval& removal, const Inode& directory, const Inode& inode) {
  // The volume's key matters only to approvals.
  return MayRemoveEntry(RemovalRights(removal, /*volume_key=*/0), directory, inode);
}

Task<Result<TreeRemoval>> PlanTreeRemoval(TransactionRunner& runner, const Credentials& caller,
                                          InodeId id) {
  RemovalPlanner planner(runner, caller);
  co_return co_await planner.Run(id);
}

}  // namespace diskbound
