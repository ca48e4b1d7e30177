// What a node tells other hosts about itself: a report, and a ring of its latest log messages.
// These hints are changed by a plain compare-and-write, and created on first use. A sector with
// other contents stands for the default value.
#pragma once

#include <string>

#include "format/superblock.h"

namespace diskbound {

enum class EventSeverity : uint8_t { kInfo, kWarning, kError };

struct NodeEvent {
  static constexpr size_t kMaxMessageSize = 255;
  void Visit(auto& archive) {
    archive(wall_time, severity, message);
    if constexpr (std::is_same_v<decltype(archive), Decoder&>) {
      archive.Require(severity <= EventSeverity::kError);
    }
  }

  // By the node's own clock.
  int64_t wall_time = 0;
  EventSeverity severity = EventSeverity::kInfo;
  std::string message;
};

// One record of a slot's ring, with as many events of one node as fit.
struct EventList {
  static constexpr RecordType kType = RecordType::kEventList;
  void Visit(auto& archive) {
    archive(first_number, node_name, TrailingSequence<decltype(events)>{events});
  }
  [[nodiscard]] uint64_t GetEndNumber() const { return first_number + events.size(); }

  // A slot's events are numbered consecutively across its owners.
  uint64_t first_number = 0;
  std::string node_name;
  std::vector<NodeEvent> events;
};

// Describes a slot's owner. The counts are since its process started.
struct NodeReport {
  static constexpr RecordType kType = RecordType::kNodeReport;
  static constexpr size_t kMaxReleaseSize = 16;
  static constexpr size_t kMaxOptionsSize = 160;
  void Visit(auto& archive) {
    archive(incarnation, release, options, warning_count, error_count, last_error);
  }

  Incarnation incarnation;
  std::string release;
  // The mount options that differ from their defaults, comma-separated.
  std::string options;
  uint64_t warning_count = 0;
  uint64_t error_count = 0;
  // Valid unless `error_count` is 0. Later events cannot displace it, as they do in the ring.
  NodeEvent last_error;
};

// The number of event records that mkfs adds to `open_list_count` sectors, and that upgrade takes
// from them.
constexpr uint32_t ChooseEventRecordCount(uint32_t open_list_count) { return open_list_count / 8; }

// The event record at index 0 is the NodeReport, and the others are the ring. `index` must be below
// Superblock::event_record_count.
inline RecordAddress GetEventRecordAddress(const Superblock& superblock, SlotIndex slot,
                                           uint32_t index) {
  return superblock.GetOpenListAddress(slot, superblock.GetOpenListCount() + index);
}

}  // namespace diskbound
