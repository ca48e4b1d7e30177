#include "tools/admin/node_events.h"

#include <absl/time/time.h>

#include <map>

namespace diskbound {

Task<Result<std::optional<NodeReport>>> ReadNodeReport(const AdminVolume& volume, SlotIndex slot,
                                                       Incarnation incarnation) {
  if (volume.superblock.event_record_count == 0) {
    co_return std::nullopt;
  }
  const RecordAddress address = GetEventRecordAddress(volume.superblock, slot, 0);
  CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await volume.ReadSectorsOrZeros(address.sector, 1));
  const std::optional<NodeReport> report = volume.Decode<NodeReport>(address, bytes);
  co_return report && report->incarnation == incarnation ? report : std::nullopt;
}

Task<Result<std::vector<SlotEvent>>> EventReader::ReadNewEvents(SlotIndex slot) {
  const Superblock& superblock = volume_.superblock;
  CO_ASSIGN_OR_RETURN(const Bytes bytes, co_await volume_.ReadSectorsOrZeros(
                                             GetEventRecordAddress(superblock, slot, 0).sector,
                                             superblock.event_record_count));
  std::vector<SlotEvent> events;
  for (uint32_t index = 1; index < superblock.event_record_count; ++index) {
    const EventList list = volume_
                               .Decode<EventList>(GetEventRecordAddress(superblock, slot, index),
                                                  GetSector(bytes, index))
                               .value_or(EventList());
    for (uint64_t number = std::max(list.first_number, end_numbers_[slot]);
         number < list.GetEndNumber(); ++number) {
      events.push_back({slot, number, list.node_name, list.events[number - list.first_number]});
    }
  }
  std::ranges::sort(events, {}, &SlotEvent::number);
  if (!events.empty()) {
    end_numbers_[slot] = events.back().number + 1;
  }
  co_return events;
}

Task<Result<std::vector<SlotEvent>>> EventReader::Poll() {
  constexpr size_t kConcurrency = 32;
  CO_ASSIGN_OR_RETURN(const Bytes table, co_await volume_.ReadSlotTable());
  const IndexedVector<SlotIndex, std::optional<Slot>> slots = volume_.DecodeSlotTable(table);
  // By a time that does not decrease within a slot, the slot and the number.
  std::map<std::tuple<int64_t, SlotIndex, uint64_t>, SlotEvent> sorted_events;
  const auto read_slot = [&](uint64_t index) -> Task<Status> {
    const SlotIndex slot(index);
    if (slots[slot] && slots[slot]->incarnation == kNoIncarnation) {
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(const std::vector<SlotEvent> events, co_await ReadNewEvents(slot));
    int64_t time = INT64_MIN;
    for (const SlotEvent& event : events) {
      time = std::max(time, event.event.wall_time);
      sorted_events.emplace(std::tuple(time, slot, event.number), event);
    }
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(
      volume_.superblock.event_record_count > 0 ? slots.size() : 0, kConcurrency, read_slot));
  std::vector<SlotEvent> events;
  events.reserve(sorted_events.size());
  for (auto& [key, event] : sorted_events) {
    events.push_back(std::move(event));
  }
  co_return events;
}

std::string_view GetSeverityName(EventSeverity severity) {
  constexpr std::array kNames = {"info", "warning", "error"};
  return kNames[static_cast<size_t>(severity)];
}

std::string FormatWallTime(int64_t wall_time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixNanos(wall_time),
                          absl::UTCTimeZone());
}

}  // namespace diskbound
