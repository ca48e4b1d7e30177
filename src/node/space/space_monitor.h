// The volume's capacity and free space, as one node sees them.
#pragma once

#include "node/membership/membership.h"
#include "node/space/space_summary.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

class SpaceMonitor {
 public:
  SpaceMonitor(TransactionRunner& runner, Membership& membership, uint64_t group_count)
      : runner_(runner), membership_(membership), group_count_(group_count) {}

  [[nodiscard]] uint64_t GetGroupCount() const { return group_count_; }
  [[nodiscard]] uint64_t GetCapacity() const {
    return runner_.GetVolume().GetSuperblock().GetCapacity(group_count_);
  }
  // As of the last heartbeat.
  [[nodiscard]] SpaceSummary GetSummary() const { return SummarizeTable(membership_.GetTable()); }
  // Also updates the group count, in case the volume has grown.
  Task<Result<SpaceSummary>> ReadSummary();

 private:
  [[nodiscard]] SpaceSummary SummarizeTable(const SlotTable& table) const;

  TransactionRunner& runner_;
  Membership& membership_;
  uint64_t group_count_;
};

}  // namespace diskbound
