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
  // How many regions from the first on allocation prefers: 8/7 of the occupied space, as of the
  // last heartbeat. A thin LUN maps only what has been written, so this bounds the use of its pool.
  [[nodiscard]] uint64_t GetPreferredRegionCount() const;
  // The regions that the live nodes need so that their refills rarely conflict.
  [[nodiscard]] uint64_t GetMinRegionCount() const;
  // Also updates the group count, in case the volume has grown.
  Task<Result<SpaceSummary>> ReadSummary();

 private:
  [[nodiscard]] SpaceSummary SummarizeTable(const SlotTable& table) const;

  TransactionRunner& runner_;
  Membership& membership_;
  uint64_t group_count_;
};

}  // namespace diskbound
