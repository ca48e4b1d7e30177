// Decides which slots this node recovers after a takeover, and when.
#pragma once

#include <set>

#include "node/membership/membership.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

class RecoveryScheduler {
 public:
  RecoveryScheduler(TransactionRunner& runner, const Membership& membership)
      : runner_(runner), membership_(membership) {}

  // Spawns RecoverSlot for the slots that this node has taken over, for those whose recoverer has
  // stalled, and for those whose recovery met damage. Called after each read of the slot table.
  void StartRecoveries();

 private:
  // Whether this node joins the recovery of `index`. The result is randomized.
  bool ShouldAssistRecovery(SlotIndex index);
  // Returns false if this node is already recovering `index`.
  bool StartRecovery(SlotIndex index, Incarnation victim);
  Task<> Recover(SlotIndex index, Incarnation victim);

  TransactionRunner& runner_;
  const Membership& membership_;
  std::set<SlotIndex> recovering_slots_;
  // When the recoveries that met damage are repeated next.
  Instant retry_time_{};
};

}  // namespace diskbound
