// Reads the reports and the events that nodes have stored on the LUN.
#pragma once

#include "format/event_records.h"
#include "tools/admin/volume.h"

namespace diskbound {

struct SlotEvent {
  SlotIndex slot_index;
  uint64_t number = 0;
  std::string node_name;
  NodeEvent event;
};

// Returns nothing unless `incarnation` has stored a report in `slot`.
Task<Result<std::optional<NodeReport>>> ReadNodeReport(const AdminVolume& volume, SlotIndex slot,
                                                       Incarnation incarnation);

// Each poll costs a read of the slot table, and one per slot that has ever had an owner.
class EventReader {
 public:
  explicit EventReader(const AdminVolume& volume)
      : volume_(volume), end_numbers_(volume.superblock.slot_count) {}

  // Returns the events that no earlier call has. Those of a slot are in their order, and the slots
  // are merged by the nodes' clocks.
  Task<Result<std::vector<SlotEvent>>> Poll();

 private:
  Task<Result<std::vector<SlotEvent>>> ReadNewEvents(SlotIndex slot);

  const AdminVolume& volume_;
  IndexedVector<SlotIndex, uint64_t> end_numbers_;
};

std::string_view GetSeverityName(EventSeverity severity);

// Formats nanoseconds since the Unix epoch in UTC, such as "2027-01-09T23:59:59.123Z".
std::string FormatWallTime(int64_t wall_time);

}  // namespace diskbound
