#include "node/projects/lost_versions.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/projects/copy_search.h"
#include "node/versions/epoch_reader.h"
#include "node/versions/retention_list.h"

namespace diskbound {

Task<Status> LostVersionFinder::AddCopies(const SnapshotEntry& snapshot,
                                          std::vector<InodeBlock> orphans, Instant deadline) {
  constexpr size_t kMaxReadCount = 64;
  constexpr size_t kMaxCopyCount = 1 << 21;
  co_return co_await ForEachConcurrently(
      orphans, kMaxReadCount, [&](InodeBlock orphan) -> Task<Status> {
        if (reader_.GetVolume().GetRuntime().Now() > deadline ||
            index_.blocks.size() >= kMaxCopyCount) {
          co_return MakeError(E2BIG);
        }
        const Result<std::optional<RecordCopy>> copy =
            co_await ReadChangedCopy(reader_, orphan, /*is_retained=*/false, snapshot, UINT32_MAX);
        if (copy && *copy) {
          index_.blocks[(*copy)->source.sector] = orphan.block;
        }
        co_return Status();
      });
}

Task<Status> LostVersionFinder::BuildIndex(const SnapshotEntry& snapshot) {
  Volume& volume = reader_.GetVolume();
  const Instant start_time = volume.GetRuntime().Now();
  const Instant deadline = start_time + volume.GetTiming().lease_period / 2;
  index_ = {};
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await catalog_.Read());
  const SnapshotEntry* const current = catalog->FindSnapshot(snapshot.index);
  if (current == nullptr || current->state != SnapshotState::kComplete) {
    co_return Status();
  }
  const auto add_copies = [&](std::vector<InodeBlock> orphans) {
    return AddCopies(snapshot, std::move(orphans), deadline);
  };
  // In the order in which orphans move.
  if (Session* const session = sessions_.GetSession()) {
    const TaskGroup::Reference reference = session->GetChannel().GetTasks().AddReference();
    Result<std::vector<InodeBlock>> orphans = co_await ReadUnretainedOrphans(session->GetRunner());
    std::ignore = co_await add_copies(std::move(orphans).value_or(std::vector<InodeBlock>()));
  }
  std::vector<RecordAddress> heads;
  for (const SnapshotEntry& entry : catalog->GetSnapshots()) {
    for (size_t index = 0; index < kSectorsPerBlock && entry.epoch >= snapshot.epoch; ++index) {
      heads.push_back(entry.retention.GetAddress(index));
    }
  }
  std::ignore = co_await ForEachConcurrently(
      heads, kSectorsPerBlock, [&](RecordAddress head) -> Task<Status> {
        const Status status = co_await VisitRetentionList(reader_, head, add_copies);
        co_return HasErrorCode(status, E2BIG) ? status : Status();
      });
  // Long searches may take only a tenth of the time.
  const Duration duration = volume.GetRuntime().Now() - start_time;
  index_.retention = snapshot.retention;
  index_.expiry_time =
      duration > volume.GetTiming().heartbeat_interval ? start_time + duration * 10 : start_time;
  co_return Status();
}

Task<Result<std::optional<Bytes>>> LostVersionFinder::FindBody(SnapshotEntry snapshot,
                                                               RecordAddress address) {
  const Instant call_time = reader_.GetVolume().GetRuntime().Now();
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (index_.retention != snapshot.retention ||
      (call_time > index_.expiry_time && !index_.blocks.contains(address.sector))) {
    CO_RETURN_IF_ERROR(co_await BuildIndex(snapshot));
  }
  const auto found = index_.blocks.find(address.sector);
  if (found == index_.blocks.end()) {
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(std::optional<RecordCopy> copy,
                      co_await ReadCopyBlock(reader_.GetVolume(), found->second));
  // A removed entry has only the upper half of a damaged inode's allocation id.
  if (!copy || copy->source.sector != address.sector ||
      copy->source.allocation_id >> 32 != address.allocation_id >> 32) {
    co_return std::nullopt;
  }
  CountBranch("snapshot.lost_version_found");
  co_return co_await GetSnapshotBody(reader_, std::move(copy->body), snapshot.epoch);
}

}  // namespace diskbound
