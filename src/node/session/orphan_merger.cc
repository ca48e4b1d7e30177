#include "node/session/orphan_merger.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/reclamation/merge_rule.h"
#include "node/session/garbage_inode.h"

namespace diskbound {
namespace {

using OpenFileSet = absl::flat_hash_set<BlockNumber>;

// Longer than a grace period, so that turns rarely overlap.
constexpr uint64_t kHeartbeatsPerTurn = 6;
// The queue records of one transaction.
constexpr size_t kMaxMergedRecordCount = 192;

struct MergedRecord {
  // Read before the grace period.
  RecordVersionPointer version;
  // From 0 for the oldest record of its queue to 1.
  double age_rank = 0;
  // The other fields hold only while `version` is current.
  OrphanQueue remainder;
  int64_t inode_count = 0;
  std::vector<BlockRun> runs;
};

bool HasOrphans(const SlotEntry& slot) { return IsLive(slot) && slot.value.orphan_count > 0; }

// Returns the number of the current turn if it is this node's. The first responsive slot is the
// common counter. A hash selects the node, so peers mostly agree even if their tables differ.
std::optional<uint64_t> FindOwnTurn(const Membership& membership) {
  std::optional<uint64_t> turn;
  std::optional<std::pair<uint64_t, SlotIndex>> winner;
  for (const SlotIndex index : membership.GetTable().GetIndexes()) {
    const SlotEntry& slot = membership.GetTable()[index];
    if (!IsLive(slot) || membership.GetMissedHeartbeatCount(index) >= kUnresponsiveHeartbeatCount) {
      continue;
    }
    const uint64_t number = turn.value_or(slot.value.heartbeat_count / kHeartbeatsPerTurn);
    turn = number;
    if (HasOrphans(slot)) {
      const std::array<uint8_t, 4> bytes = std::bit_cast<std::array<uint8_t, 4>>(index.GetValue());
      winner = std::max(winner, std::optional(std::pair(ComputeChecksum(bytes, number), index)));
    }
  }
  return winner && winner->second == membership.GetSlotIndex() ? turn : std::nullopt;
}

// Returns the records with an entry in the queues of live nodes, roughly in the order of deletion.
Task<Result<std::vector<MergedRecord>>> ScanLiveQueues(Session& session,
                                                       const std::set<uint64_t>& skipped_sectors) {
  const Superblock& superblock = session.GetVolume().GetSuperblock();
  std::vector<MergedRecord> records;
  for (const SlotIndex slot : superblock.GetSlotIndexes()) {
    if (!HasOrphans(session.GetMembership().GetTable()[slot])) {
      continue;
    }
    auto versions = co_await session.GetReader().ReadRange(
        superblock.GetOrphanQueueAddress(slot, 0), superblock.orphan_record_count);
    if (IsDamage(versions)) {
      continue;
    }
    CO_RETURN_IF_ERROR(versions);
    std::erase_if(*versions, [&](const RecordVersionPointer& version) {
      return version->is_pending || skipped_sectors.contains(version->address.sector.GetValue()) ||
             DecodeBody<OrphanQueue>(version->body).value_or(OrphanQueue()).inodes.empty();
    });
    std::ranges::sort(*versions, {}, &RecordVersion::stamp);
    for (size_t rank = 0; rank < versions->size(); ++rank) {
      records.push_back(
          {(*versions)[rank], static_cast<double>(rank) / static_cast<double>(versions->size())});
    }
  }
  std::ranges::sort(records, {}, &MergedRecord::age_rank);
  co_return records;
}

// An image never repeats, so each entry of such a record is the orphan that had the grace period.
Task<bool> IsRecordUnchanged(Session& session, const MergedRecord& record) {
  const Result<RecordVersionPointer> current =
      co_await session.GetReader().Read(record.version->address);
  co_return current && (*current)->image == record.version->image;
}

// Sets the fields of `record` from `remainder` on. An unreadable inode stays in the queue.
Task<Status> ReadMergedInodes(Session& session, const OpenFileSet& open_files,
                              MergedRecord& record) {
  if (open_files.contains(MakeHeldQueueMarker(record.version->address).block) ||
      !co_await IsRecordUnchanged(session, record)) {
    co_return Status();
  }
  const OrphanQueue queue = DecodeBody<OrphanQueue>(record.version->body).value();
  co_return co_await ForEachConcurrently(
      queue.inodes, queue.inodes.size(), [&](InodeBlock orphan) -> Task<Status> {
        const Result<RecordVersionPointer> version =
            co_await session.GetReader().ReadAnyAllocation(GetFirstSector(orphan.block));
        const std::optional<Inode> inode =
            version && !(*version)->is_pending ? DecodeBody<Inode>((*version)->body) : std::nullopt;
        if (inode && IsMergeable(*inode) && !session.GetCoverage().MayCoverOrphan(*inode) &&
            !open_files.contains(orphan.block) &&
            AppendFileRuns(session.GetVolume().GetSuperblock(), orphan.block, *inode,
                           record.runs)) {
          ++record.inode_count;
        } else {
          record.remainder.inodes.push_back(orphan);
        }
        co_return Status();
      });
}

Task<Status> WriteMerge(Session& session, Transaction& transaction,
                        std::span<const MergedRecord> records) {
  constexpr size_t kConcurrency = 64;
  std::vector<BlockRun> runs;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      records, kConcurrency, [&](const MergedRecord& record) -> Task<Status> {
        if (record.inode_count > 0 && co_await IsRecordUnchanged(session, record)) {
          transaction.Add(record.version, /*is_cached=*/false);
          transaction.Write(record.version->address, record.remainder);
          transaction.GetAllocationLog().usage.inode_count -= record.inode_count;
          runs.insert(runs.end(), record.runs.begin(), record.runs.end());
        }
        co_return Status();
      }));
  if (runs.empty()) {
    co_return Status();
  }
  // A release must not wait for space, and the owners need none.
  if (session.GetMembership().IsUnderUrgentPressure() ||
      session.GetAllocator().NeedsRefill(
          GetMaxGarbageBlockCount(session.GetVolume().GetSuperblock(), runs.size()))) {
    co_return MakeError(ErrorKind::kUnavailable);
  }
  CountBranch("reclaimer.orphans_merged");
  transaction.SetPaced();
  co_return co_await AddGarbageRuns(session, transaction, std::move(runs));
}

Task<Status> RunMergeTurn(Session& session, const std::set<uint64_t>& skipped_sectors) {
  constexpr size_t kRecordConcurrency = 2;
  CO_ASSIGN_OR_RETURN(std::vector<MergedRecord> records,
                      co_await ScanLiveQueues(session, skipped_sectors));
  CO_ASSIGN_OR_RETURN(const OpenFileSet open_files,
                      co_await WaitForOpenFiles(session.GetMembership()));
  const size_t batch_count = (records.size() + kMaxMergedRecordCount - 1) / kMaxMergedRecordCount;
  for (size_t index = 0; index < batch_count; ++index) {
    const std::span<MergedRecord> batch(
        records.begin() + records.size() * index / batch_count,
        records.begin() + records.size() * (index + 1) / batch_count);
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        batch, kRecordConcurrency,
        [&](MergedRecord& record) { return ReadMergedInodes(session, open_files, record); }));
    CO_RETURN_IF_ERROR(co_await session.Run(
        [&](Transaction& transaction) { return WriteMerge(session, transaction, batch); },
        Visibility::kInternal));
  }
  co_return Status();
}

}  // namespace

Task<Result<OpenFileSet>> WaitForOpenFiles(Membership& membership) {
  const std::optional<GracePeriod> grace_period = co_await membership.StartGracePeriod();
  while (!grace_period || !membership.HasEnded(*grace_period)) {
    if (!co_await membership.WaitForHeartbeat()) {
      co_return MakeError(ErrorKind::kRevoked);
    }
  }
  if (!membership.ListsAllWriters()) {
    co_return MakeError(ErrorKind::kUnavailable);
  }
  co_return co_await membership.ReadOpenFiles();
}

Task<> OrphanMerger::Run() {
  (co_await GetCallContext()).label = "reclamation";
  Membership& membership = session_.GetMembership();
  for (std::optional<uint64_t> last_turn; co_await membership.WaitForHeartbeat();) {
    if (!reclaimer_.AwaitsMerge()) {
      continue;
    }
    if (const std::optional<uint64_t> turn = FindOwnTurn(membership); turn && turn != last_turn) {
      last_turn = turn;
      is_merging_ = true;
      // A rollback changes the images, so a repetition needs a new grace period. The next turn, or
      // the owners, free what any other error has left.
      Status status;
      do {
        status = co_await RunMergeTurn(session_, refused_sectors_);
      } while (IsDamage(status) && status.error().sector &&
               refused_sectors_.insert(*status.error().sector).second);
      is_merging_ = false;
    }
  }
}

}  // namespace diskbound
