#include "node/session/recovery_scheduler.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "node/reclamation/orphan_queue.h"
#include "node/session/recovery.h"

namespace diskbound {

void RecoveryScheduler::StartRecoveries() {
  const Volume& volume = runner_.GetVolume();
  const Instant now = volume.GetRuntime().Now();
  const bool retries_damage = now >= retry_time_;
  if (retries_damage) {
    retry_time_ = now + volume.GetTiming().damage_retry_delay;
  }
  const SlotTable& table = membership_.GetTable();
  for (const SlotIndex index : table.GetIndexes()) {
    const Slot& slot = table[index].value;
    // Damage may have ended, or an interrupted release may have left `pool_block_count` too high.
    if (retries_damage && slot.state == SlotState::kQuarantined &&
        membership_.IsResponsibleFor(index) && StartRecovery(index, slot.incarnation)) {
      CountBranch("recovery.repeated_after_damage");
    }
    if (slot.state != SlotState::kRecovering || index == membership_.GetSlotIndex()) {
      continue;
    }
    const bool is_recoverer = slot.recoverer == runner_.GetJournal().GetIncarnation();
    if ((ShouldAssistRecovery(index) || is_recoverer) && StartRecovery(index, slot.incarnation)) {
      CountBranch(is_recoverer ? "recovery.started" : "recovery.started_for_stalled_peer");
    }
  }
}

// A recoverer that dies or pauses is not waited for: about two peers join at each heartbeat.
bool RecoveryScheduler::ShouldAssistRecovery(SlotIndex index) {
  const int missed_count = membership_.GetMissedHeartbeatCount(index);
  return missed_count >= kAbandonedRecoveryHeartbeatCount ||
         (missed_count >= kStalledRecoveryHeartbeatCount &&
          runner_.GetVolume().GetRuntime().GenerateRandom(membership_.GetLiveCount()) < 2);
}

bool RecoveryScheduler::StartRecovery(SlotIndex index, Incarnation victim) {
  if (!recovering_slots_.insert(index).second) {
    return false;
  }
  runner_.GetChannel().GetTasks().Spawn(Recover(index, victim));
  return true;
}

Task<> RecoveryScheduler::Recover(SlotIndex index, Incarnation victim) {
  if (const Status status = co_await RecoverSlot(runner_, index, victim, /*is_quiescent=*/false);
      !status && !runner_.GetChannel().IsRevoked()) {
    spdlog::error("recovery of slot {} (incarnation {}) failed and will be repeated: {}", index,
                  victim, status.error().ToString());
  }
  recovering_slots_.erase(index);
}

}  // namespace diskbound
