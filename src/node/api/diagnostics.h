// What a node tells `diskbound stats` and `diskbound locks`, as the encoded values of two extended
// attributes that no listing shows.
#pragma once

#include <string>
#include <vector>

#include "base/latency_histogram.h"
#include "format/attachments.h"

namespace diskbound {

// Any file or directory has them. Their values are a DiagnosticList of KindStatistics and of
// LockDescription.
inline constexpr const char* kStatisticsAttributeName = "diskbound.statistics";
inline constexpr const char* kLocksAttributeName = "diskbound.locks";

template <typename Entry>
struct DiagnosticList {
  void Visit(auto& archive) { archive(LongSequence<decltype(entries)>{entries}); }

  std::vector<Entry> entries;
};

// The completed FUSE requests or LUN commands of one kind, since the mount.
struct KindStatistics {
  void Visit(auto& archive) { archive(is_lun_command, name, error_count, byte_count, latencies); }

  bool is_lun_command = false;
  std::string name;
  uint64_t error_count = 0;
  // Only for LUN commands.
  uint64_t byte_count = 0;
  LatencyHistogram latencies;
};

struct LockDescription {
  void Visit(auto& archive) {
    archive(node_name, process_id, is_waiting, is_write_lock, range.kind, range.mode,
            range.first_offset, range.last_offset);
  }

  // Empty for a waiter in a slot that has no claim record of its own.
  std::string node_name;
  // 0 unless the process is on this node.
  uint32_t process_id = 0;
  bool is_waiting = false;
  // Inode::writer. `range` is then the whole file.
  bool is_write_lock = false;
  // The mode is kUnlocked for a peer's waiter, whose claim does not include it.
  LockRange range;
};

}  // namespace diskbound
