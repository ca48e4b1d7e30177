#include "node/session/session.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "node/session/recovery.h"

namespace diskbound {

Session::Session(TransactionRunner& runner, ClaimedSlot slot, uint64_t group_count,
                 OrphanQueueContents orphans, Callbacks callbacks)
    : runner_(runner),
      callbacks_(std::move(callbacks)),
      membership_(runner.GetChannel(), slot.index, std::move(slot.record), std::move(slot.table)),
      allocator_(runner, membership_, group_count, callbacks_.request_commits),
      orphans_(runner, slot.index, std::move(orphans), [this] { membership_.SignalPressure(); }),
      pinner_(runner, membership_, orphans_, callbacks_.is_open),
      reclaimer_(runner, membership_, allocator_, orphans_, pinner_) {}

Task<> Session::Start() {
  TaskGroup& tasks = GetChannel().GetTasks();
  tasks.Spawn(membership_.Run({.describe_node = [this](Slot& slot) { DescribeNode(slot); },
                               .protect_open_files = [this] { return ProtectOpenFiles(); },
                               .on_heartbeat = [this] { StartRecoveries(); },
                               .on_slot_damage = callbacks_.request_commits}));
  tasks.Spawn(GetReader().GetClaims().Run(GetChannel(), membership_));
  tasks.Spawn(allocator_.Run());
  tasks.Spawn(pinner_.Run());
  tasks.Spawn(reclaimer_.Run());
  return allocator_.Prefill();
}

Task<Status> Session::Run(TransactionBody body, Visibility visibility) {
  co_return co_await runner_.Run([&](Transaction& transaction) -> Task<Status> {
    if (visibility == Visibility::kVisible) {
      transaction.SetVisible();
    }
    CO_RETURN_IF_ERROR(co_await body(transaction));
    CO_RETURN_IF_ERROR(co_await orphans_.PrepareCommit(transaction));
    co_return co_await allocator_.PrepareCommit(transaction);
  });
}

void Session::DescribeNode(Slot& slot) {
  statistics_.wall_time = GetVolume().GetRuntime().GetWallTime();
  statistics_.commit_count = runner_.GetCommitCount();
  statistics_.conflict_count = runner_.GetConflictCount();
  statistics_.heartbeat_delay_microseconds = slot.statistics.heartbeat_delay_microseconds;
  slot.statistics = statistics_;
  statistics_.awaited_incarnation = kNoIncarnation;
  slot.usage = runner_.GetJournal().GetJournal().usage;
  slot.pool_block_count = allocator_.GetPoolSize();
  slot.orphan_count = reclaimer_.GetBacklog();
}

Task<Result<OpenFileReport>> Session::ProtectOpenFiles() {
  OpenLists& lists = membership_.GetOpenLists();
  if (auto files = callbacks_.collect_open_files(lists.GetCapacity())) {
    CO_ASSIGN_OR_RETURN(std::optional<OpenFileReport> report,
                        co_await lists.PublishOpenFiles(std::move(*files)));
    if (report) {
      co_return std::move(*report);
    }
  }
  co_return co_await pinner_.PinOpenOrphans();
}

void Session::StartRecoveries() {
  // A recoverer that dies or pauses is not waited for: about two peers join in at each heartbeat.
  constexpr int kStalledRecoveryHeartbeatCount = 2;
  constexpr int kAbandonedRecoveryHeartbeatCount = 6;
  Runtime& runtime = GetVolume().GetRuntime();
  const SlotTable& table = membership_.GetTable();
  const bool retries_damage = runtime.Now() >= retry_time_;
  if (retries_damage) {
    retry_time_ = runtime.Now() + GetDamageRetryDelay(GetVolume().GetSuperblock());
  }
  for (const SlotIndex index : table.GetIndexes()) {
    const Slot& slot = table[index].value;
    if (retries_damage && slot.is_drained &&
        index.GetValue() % membership_.GetLiveCount() == membership_.GetRank() &&
        recoveries_.insert(index).second) {
      CountBranch("recovery.repeated_after_damage");
      GetChannel().GetTasks().Spawn(Recover(index, slot.incarnation));
    }
    if (slot.state != SlotState::kRecovering || index == membership_.GetSlotIndex()) {
      continue;
    }
    const int missed_heartbeat_count = membership_.GetMissedHeartbeatCount(index);
    const bool is_assigned = slot.recoverer == GetIncarnation();
    const bool is_stalled = missed_heartbeat_count >= kAbandonedRecoveryHeartbeatCount ||
                            (missed_heartbeat_count >= kStalledRecoveryHeartbeatCount &&
                             runtime.GenerateRandom(membership_.GetLiveCount()) < 2);
    if ((is_assigned || is_stalled) && recoveries_.insert(index).second) {
      CountBranch(is_assigned ? "recovery.started" : "recovery.started_for_stalled_peer");
      GetChannel().GetTasks().Spawn(Recover(index, slot.incarnation));
    }
  }
}

Task<> Session::Recover(SlotIndex index, Incarnation victim) {
  if (const Status status = co_await RecoverSlot(runner_, index, victim, false);
      !status && !IsRevoked()) {
    spdlog::error("recovery of slot {} (incarnation {}) failed and will be repeated: {}", index,
                  victim, status.error().ToString());
  }
  recoveries_.erase(index);
}

}  // namespace diskbound
