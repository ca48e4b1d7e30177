// Tells a pinning node which orphan queue records can hold an orphan that it has not examined.
// docs/internals/reclamation.md has the argument.
#pragma once

#include <deque>

#include "node/membership/slot_table.h"
#include "node/space/orphan_scan.h"

namespace diskbound {

class QueueChangeTracker {
 public:
  explicit QueueChangeTracker(const Superblock& superblock) : superblock_(superblock) {}

  // Returns the range to read for each slot of `table`, which a report has just read.
  [[nodiscard]] std::vector<QueueRange> SelectRanges(const SlotTable& table) const;
  // Records that this report is complete. It has held records of the queues of `held_slots`.
  void RecordReport(const SlotTable& table, std::set<SlotIndex> held_slots);
  // Must follow each report that lists the open files instead.
  void Reset() { samples_.clear(); }

 private:
  struct Sample {
    // kNoIncarnation unless the slot's sector shows a live owner that publishes `appends`.
    Incarnation incarnation;
    // Of the sector's image, which each heartbeat changes.
    uint64_t checksum = 0;
    OrphanAppends appends;
  };

  static Sample MakeSample(const SlotEntry& slot);
  // Returns nothing if the whole queue must be read.
  [[nodiscard]] std::optional<QueueRange> FindAppendedRange(SlotIndex index,
                                                            const Sample& current) const;

  const Superblock& superblock_;
  // By slot, for each of the last complete reports. The oldest is first.
  std::deque<std::vector<Sample>> samples_;
  std::set<SlotIndex> held_slots_;
};

}  // namespace diskbound
