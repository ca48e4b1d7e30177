#include "testing/simulator/final_check.h"

#include <dirent.h>
#include <fcntl.h>

#include "testing/simulator/history_checker.h"
#include "testing/simulator/snapshot_workload.h"
#include "testing/simulator/tree_workload.h"
#include "testing/simulator/usage_check.h"

namespace diskbound {
namespace {

using enum OperationType;

// Limits of the phases, in lease periods.
constexpr int kOperationTimeout = 4;
constexpr int kReclamationTimeout = 20;

// A node may be taken over, or learn of that, after the faults have ended. That fails the handles
// of its locked and unsynced files. CheckHistory rejects any other cause of EIO.
Status RetryAfterTakeover(const std::function<Status()>& use_file) {
  const Status status = use_file();
  return HasErrorCode(status, EIO) ? use_file() : status;
}

class FinalCheck {
 public:
  explicit FinalCheck(SimulatedCluster& cluster) : cluster_(cluster), world_(cluster.GetWorld()) {}

  Status Run() {
    cluster_.Heal();
    RETURN_IF_ERROR(cluster_.MountAll());
    RETURN_IF_ERROR(ReadTree(cluster_.GetRoot()));
    RETURN_IF_ERROR(CheckHistory(cluster_.GetHistory()));
    ASSIGN_OR_RETURN(const CheckReport report, cluster_.CheckVolumeCopy(/*verify_data=*/true));
    if (report.used_inode_count < inodes_.size() ||
        (report.used_inode_count > inodes_.size() && !cluster_.GetHistory().removes_trees)) {
      return MakeError(EPROTO, "fsck counts {} inodes, and listings {}", report.used_inode_count,
                       inodes_.size());
    }
    RETURN_IF_ERROR(CheckUsageCounters(cluster_));
    RETURN_IF_ERROR(RemoveSnapshots(cluster_));
    RETURN_IF_ERROR(RemoveEverything());
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      RETURN_IF_ERROR(RetryAfterTakeover([&] { return PublishFile(index); }));
    }
    // Empty buckets that a failed node left behind are merged by the next listing.
    RETURN_IF_ERROR(Execute(ChooseNode(), {.type = kList, .inode = cluster_.GetRoot()}));
    RETURN_IF_ERROR(WaitForReclamation());
    RETURN_IF_ERROR(UnmountAll());
    return CheckHistory(cluster_.GetHistory());
  }

 private:
  size_t ChooseNode() { return world_.GetRandom().GenerateBelow(cluster_.GetNodeCount()); }

  bool CanEndQuarantine() {
    const LunOptions& options = cluster_.GetLun().GetOptions();
    return options.has_reservations || options.supports_drain;
  }

  // Returns the operation whatever its result. CheckHistory decides whether an error is explained.
  Result<const Operation*> ExecuteOnce(size_t index, Operation request) {
    const auto result =
        world_.Start(*cluster_.GetNode(index).process, cluster_.Execute(index, std::move(request)));
    RETURN_IF_ERROR(cluster_.WaitUntil([&] { return result->has_value(); },
                                       kOperationTimeout * cluster_.GetLeasePeriod(),
                                       "an operation after the faults ended"));
    return **result;
  }

  // Retries while the last faults may still have effects.
  Result<const Operation*> Execute(size_t index, const Operation& request) {
    const Instant deadline = world_.Now() + kOperationTimeout * cluster_.GetLeasePeriod();
    for (;; world_.RunFor(cluster_.GetLeasePeriod() / 10)) {
      ASSIGN_OR_RETURN(const Operation* const operation, ExecuteOnce(index, request));
      if (operation->error == 0) {
        return operation;
      }
      if (operation->error != ETIMEDOUT || world_.Now() >= deadline) {
        RETURN_IF_ERROR(CheckHistory(cluster_.GetHistory()));
        return MakeError(operation->error, "an operation failed after the faults ended: {}",
                         operation->ToString());
      }
    }
  }

  Status RemoveEverything() {
    for (const Operation& removal : removals_) {
      Result<const Operation*> result = Execute(ChooseNode(), removal);
      // After a late takeover, `removal` may have taken effect.
      if (HasErrorCode(result, EIO)) {
        result = Execute(ChooseNode(), removal);
        if (HasErrorCode(result, ENOENT) || HasErrorCode(result, ENODATA)) {
          continue;
        }
      }
      RETURN_IF_ERROR(result);
    }
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      cluster_.ReleaseAll(index);
    }
    return {};
  }

  Status ReadExtendedAttributes(InodeId inode) {
    ASSIGN_OR_RETURN(const Operation* const list,
                     Execute(ChooseNode(), {.type = kListExtendedAttributes, .inode = inode}));
    for (const std::string& name : list->attribute_names) {
      Operation request = {.type = kGetExtendedAttribute, .inode = inode, .attribute_name = name};
      RETURN_IF_ERROR(Execute(ChooseNode(), request));
      if (inode == cluster_.GetRoot()) {
        request.type = kRemoveExtendedAttribute;
        removals_.push_back(std::move(request));
      }
    }
    return {};
  }

  Status ReadTree(InodeId directory) {
    RETURN_IF_ERROR(Execute(ChooseNode(), {.type = kGetAttributes, .inode = directory}));
    RETURN_IF_ERROR(ReadExtendedAttributes(directory));
    ASSIGN_OR_RETURN(const Operation* const list,
                     Execute(ChooseNode(), {.type = kList, .inode = directory}));
    for (const DirectoryEntry& entry : list->listing.entries) {
      if (inodes_.insert(entry.inode).second) {
        RETURN_IF_ERROR(entry.type == DT_DIR ? ReadTree(entry.inode) : ReadFile(entry));
      }
      removals_.push_back({.type = entry.type == DT_DIR ? kRemoveDirectory : kUnlink,
                           .entry = {directory, entry.name}});
    }
    return {};
  }

  Status ReadFile(const DirectoryEntry& entry) {
    const size_t index = ChooseNode();
    ASSIGN_OR_RETURN(const Operation* const file,
                     Execute(index, {.type = kGetAttributes, .inode = entry.inode}));
    RETURN_IF_ERROR(ReadExtendedAttributes(entry.inode));
    if (entry.type == DT_LNK) {
      RETURN_IF_ERROR(Execute(index, {.type = kReadLink, .inode = entry.inode}));
      return {};
    }
    return RetryAfterTakeover(
        [&] { return ReadContents(index, entry.inode, file->attributes.size); });
  }

  Status ReadContents(size_t index, InodeId inode, uint64_t size) {
    ASSIGN_OR_RETURN(const Operation* const opener,
                     Execute(index, {.type = kOpen, .inode = inode, .flags = O_RDONLY}));
    for (uint64_t offset = 0; offset < size; offset += kMaxTransferSize) {
      RETURN_IF_ERROR(Execute(index, {.type = kRead,
                                      .opener = opener,
                                      .offset = offset,
                                      .size = std::min(size - offset, kMaxTransferSize)}));
    }
    cluster_.Release(*opener);
    return {};
  }

  Status PublishFile(size_t index) {
    const EntryName entry = {cluster_.GetRoot(), "final"};
    const Result<const Operation*> opener =
        Execute(index, {.type = kCreate, .entry = entry, .flags = O_RDWR | O_EXCL});
    Status status = opener.map([](const Operation*) {});
    if (opener) {
      status = WriteAndSync(**opener);
      cluster_.Release(**opener);
      RETURN_IF_ERROR(Execute(ChooseNode(), {.type = kUnlink, .entry = entry}));
    }
    // Quarantine that only an operator can end may hold the whole volume.
    return HasErrorCode(status, ENOSPC) && !CanEndQuarantine() ? Status() : status;
  }

  Status WriteAndSync(const Operation& opener) {
    RETURN_IF_ERROR(Execute(opener.node_index, {.type = kWrite, .opener = &opener, .size = 5000}));
    RETURN_IF_ERROR(Execute(opener.node_index, {.type = kSync, .opener = &opener}));
    return {};
  }

  Status CheckVolumeIsEmpty(const CheckReport& report, bool allows_pools) {
    if (report.used_inode_count + report.used_block_count + report.orphan_block_count == 0 &&
        (allows_pools || report.pool_block_count == 0) &&
        (!CanEndQuarantine() || report.quarantined_block_count == 0)) {
      return {};
    }
    return MakeError(EPROTO,
                     "space did not come back {} unmounting: {} inodes, {} used blocks, {} orphans "
                     "with {} blocks, {} blocks in pools, {} in quarantine",
                     allows_pools ? "before" : "after", report.used_inode_count,
                     report.used_block_count, report.orphan_inode_count, report.orphan_block_count,
                     report.pool_block_count, report.quarantined_block_count);
  }

  Status CheckSpaceStatistics(const CheckReport& report) {
    SimulatedNode& node = cluster_.GetNode(ChooseNode());
    ASSIGN_OR_RETURN(const SpaceStatistics statistics,
                     world_.Run(*node.process, node.filesystem->GetSpaceStatistics()));
    if (statistics.inode_count > 1 || statistics.capacity != report.capacity_block_count ||
        statistics.free_block_count + report.quarantined_block_count < statistics.capacity ||
        statistics.free_block_count > statistics.capacity) {
      return MakeError(EPROTO, "an empty volume reports {} inodes and {} of {} blocks free",
                       statistics.inode_count, statistics.free_block_count, statistics.capacity);
    }
    return {};
  }

  Status WaitForReclamation() {
    const Instant deadline = world_.Now() + kReclamationTimeout * cluster_.GetLeasePeriod();
    for (Duration interval = cluster_.GetLeasePeriod() / 3;; interval += interval / 4) {
      if (cluster_.GetHistory().removes_trees) {
        RemoveTreeWorkloadEntries(cluster_, ChooseNode());
      }
      world_.RunFor(interval);
      RETURN_IF_ERROR(cluster_.GetStatus());
      ASSIGN_OR_RETURN(const CheckReport report, cluster_.CheckVolumeCopy());
      Status status = CheckVolumeIsEmpty(report, /*allows_pools=*/true).and_then([&] {
        return CheckSpaceStatistics(report);
      });
      if (status || world_.Now() > deadline) {
        return status;
      }
    }
  }

  Status UnmountAll() {
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      world_.Start(*cluster_.GetNode(index).process, cluster_.Unmount(index));
    }
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      RETURN_IF_ERROR(cluster_.WaitUntil([&] { return !cluster_.GetNode(index).IsRunning(); },
                                         kOperationTimeout * cluster_.GetLeasePeriod(),
                                         "a node to unmount"));
    }
    ASSIGN_OR_RETURN(const CheckReport report, cluster_.CheckVolumeCopy());
    return CheckVolumeIsEmpty(report, /*allows_pools=*/false);
  }

  SimulatedCluster& cluster_;
  World& world_;
  std::set<InodeId> inodes_;
  // Children come before their directory.
  std::vector<Operation> removals_;
};

}  // namespace

Status RunFinalCheck(SimulatedCluster& cluster) { return FinalCheck(cluster).Run(); }

}  // namespace diskbound
