#include "node/operations/tree_spill.h"

#include <dirent.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/tree_removal.h"
#include "node/operations/entry_identity.h"
#include "node/operations/removed_directory_editor.h"
#include "node/removal/removal_rights.h"

namespace diskbound {
namespace {

// The entries of a spill directory, which has only a root bucket. Each may add a copy to the
// allocation log.
constexpr size_t kMaxSpillEntryCount = Journal::kMaxOrphanCount / 2;

struct SpilledTree {
  RemovedTreePointer tree;
  RecordAddress queue_record;
};

// The `uid` and `approved_hashes` of a TreeRemoval, which a subdirectory inherits.
using EncodedRights = std::pair<uint32_t, std::vector<uint64_t>>;

// Returns nothing unless `inode` may be linked again, which requires that it owns all its buckets.
std::optional<EncodedRights> GetSpillRights(const Inode& inode) {
  if (!IsUnfinishedTree(inode) || !inode.removal.cursor.empty()) {
    return std::nullopt;
  }
  return EncodedRights(inode.removal.uid, inode.removal.approved_hashes);
}

// Moves `spilled` from its queue record to `entry`. Fails with EAGAIN if it has changed.
Task<Status> RelinkTree(Session& session, Transaction& transaction, const SpilledTree& spilled,
                        const EncodedRights& rights, const EntryName& entry) {
  const InodeId id = spilled.tree->id;
  CO_ASSIGN_OR_RETURN(OrphanQueue queue,
                      co_await transaction.Read<OrphanQueue>(spilled.queue_record));
  CO_ASSIGN_OR_RETURN(Inode inode, co_await transaction.Read<Inode>(id.GetAddress()));
  if (GetSpillRights(inode) != rights || std::erase(queue.inodes, InodeBlock{id.block}) == 0) {
    co_return MakeError(EAGAIN);
  }
  inode.link_count = 1;
  inode.is_removed_tree = false;
  inode.removal = {};
  SetOnlyEntry(session, entry, inode);
  inode.parent = entry.directory;
  transaction.Write(id.GetAddress(), inode);
  transaction.Write(spilled.queue_record, queue);
  co_return Status();
}

// Returns the new removed tree whose subdirectories are `trees`.
Task<Result<InodeId>> WriteSpillDirectory(Session& session, Transaction& transaction,
                                          std::span<const SpilledTree> trees,
                                          const EncodedRights& rights) {
  transaction.SetUncharged();
  CO_ASSIGN_OR_RETURN(const InodeId id, co_await session.GetAllocator().AllocateRecordBlock(
                                            transaction, ReserveAccess::kVolumeReserve));
  transaction.SetRemovedTree(id);
  LeafBucket leaf;
  for (const SpilledTree& spilled : trees) {
    const EntryName entry = {id, std::string(1, static_cast<char>('a' + leaf.entries.size()))};
    CO_RETURN_IF_ERROR(co_await RelinkTree(session, transaction, spilled, rights, entry));
    leaf.entries.push_back({entry.name, spilled.tree->id, DT_DIR});
  }
  const TreeRemoval removal = {.uid = rights.first, .approved_hashes = rights.second};
  const Inode inode = {.mode = S_IFDIR | ACCESSPERMS,
                       .uid = GetRemoverUid(removal),
                       .birth_epoch = transaction.GetEpoch(),
                       .is_removed_tree = true,
                       .removal = removal};
  transaction.WriteRecords(id, {EncodeBody(inode), EncodeBody(DirectoryState()), EncodeBody(leaf)});
  transaction.GetAllocationLog().orphans.push_back({id.block});
  ++transaction.GetAllocationLog().usage.inode_count;
  co_return id;
}

// Returns how many of `trees` have left the queue. After a lasting error they are stalled.
Task<Result<size_t>> SpillBatch(Session& session, std::span<const SpilledTree> trees,
                                const EncodedRights& rights) {
  RemovedTrees& removed_trees = session.GetRemovedTrees();
  InodeId id;
  const Status status = co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(id, co_await WriteSpillDirectory(session, transaction, trees, rights));
    co_return Status();
  });
  for (const SpilledTree& spilled : trees) {
    if (status) {
      removed_trees.RecordEnd(*spilled.tree);
    } else if (IsLastingRemovalError(status.error())) {
      removed_trees.RecordStall(*spilled.tree);
    }
  }
  if (!status) {
    // After a timeout, each further batch would wait as long.
    CO_RETURN_IF_ERROR(HasErrorKind(status, ErrorKind::kUnavailable) ? status : Status());
    co_return 0;
  }
  CountBranch("tree_removal.trees_spilled");
  // Otherwise the reclaimer adds it later.
  std::ignore = removed_trees.AddQueuedTree(id);
  co_return trees.size();
}

// Moves those of `trees` that a snapshot covers to its retention list, which needs neither a block
// nor a queue entry. Their removal continues once that snapshot is deleted.
Task<Status> RetainCoveredTrees(Session& session, std::span<const SpilledTree> trees) {
  std::vector<RemovedTreePointer> retained;
  CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    transaction.SetVersioning(Transaction::Versioning::kNone);
    RetentionBatch batch(session.GetRunner(), session.GetCoverage(), transaction);
    retained.clear();
    for (const SpilledTree& spilled : trees) {
      CO_ASSIGN_OR_RETURN(OrphanQueue queue,
                          co_await transaction.Read<OrphanQueue>(spilled.queue_record));
      CO_ASSIGN_OR_RETURN(RecordVersionPointer version,
                          co_await transaction.Load(spilled.tree->id.GetAddress(), false));
      CO_ASSIGN_OR_RETURN(const auto list, co_await batch.FindRetention(*version));
      if (list && std::erase(queue.inodes, InodeBlock{spilled.tree->id.block}) > 0) {
        transaction.Write(spilled.queue_record, queue);
        transaction.Lock(version->address);
        batch.Add(*list, std::move(version));
        retained.push_back(spilled.tree);
      }
    }
    co_return co_await batch.Finish();
  }));
  for (const RemovedTreePointer& tree : retained) {
    CountBranch("tree_removal.tree_retained");
    session.GetRemovedTrees().RecordEnd(*tree);
  }
  co_return Status();
}

// Omits the trees that are still in the allocation log.
Task<Result<std::map<EncodedRights, std::vector<SpilledTree>>>> GroupTreesByRights(
    Session& session, const std::vector<RemovedTreePointer>& trees) {
  constexpr size_t kConcurrency = 32;
  TransactionRunner& runner = session.GetRunner();
  CO_ASSIGN_OR_RETURN(const std::vector<QueuedOrphan> orphans,
                      co_await ReadOrphanQueue(runner, session.GetMembership().GetSlotIndex()));
  std::map<BlockNumber, RecordAddress> records;
  for (const QueuedOrphan& orphan : orphans) {
    records[orphan.inode.block] =
        runner.GetSuperblock().GetOrphanQueueAddress(orphan.slot, orphan.record);
  }
  std::map<EncodedRights, std::vector<SpilledTree>> groups;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      trees, kConcurrency, [&](const RemovedTreePointer& tree) -> Task<Status> {
        const Result<Inode> inode =
            co_await runner.GetReader().ReadValue<Inode>(tree->id.GetAddress());
        if (!IsDamage(inode) && !HasErrorCode(inode, ESTALE)) {
          CO_RETURN_IF_ERROR(inode);
        }
        const std::optional<EncodedRights> rights = GetSpillRights(inode.value_or(Inode()));
        if (!rights) {
          session.GetRemovedTrees().RecordStall(*tree);
        } else if (records.contains(tree->id.block)) {
          groups[*rights].push_back({tree, records[tree->id.block]});
        }
        co_return Status();
      }));
  co_return groups;
}

}  // namespace

Task<Result<size_t>> SpillTrees(Session& session, const std::vector<RemovedTreePointer>& trees) {
  CO_ASSIGN_OR_RETURN(auto groups, co_await GroupTreesByRights(session, trees));
  size_t spilled_count = 0;
  for (auto& [rights, group] : groups) {
    if (group.size() == 1) {
      session.GetRemovedTrees().RecordStall(*group.front().tree);
    }
    std::ranges::sort(group, {}, &SpilledTree::queue_record);
    if (session.GetRemovedTrees().IsQueueFullOfTrees()) {
      const size_t count = std::min(group.size(), Journal::kMaxOrphanCount);
      CO_RETURN_IF_ERROR(co_await RetainCoveredTrees(session, std::span(group).first(count)));
      // The reclaimer notices that the entries are free.
      if (std::erase_if(group, [](const auto& spilled) { return spilled.tree->has_ended; }) > 0) {
        co_return spilled_count;
      }
    }
    // A spill of one tree would gain no entry.
    for (std::span<const SpilledTree> rest = group; rest.size() > 1 && !session.IsRevoked();) {
      const size_t count = std::min(rest.size(), kMaxSpillEntryCount);
      CO_ASSIGN_OR_RETURN(const size_t batch_count,
                          co_await SpillBatch(session, rest.first(count), rights));
      spilled_count += batch_count;
      rest = rest.subspan(count);
    }
  }
  co_return spilled_count;
}

}  // namespace diskbound
