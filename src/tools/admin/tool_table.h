// The list of the tools that may still write to a device.
#pragma once

#include "tools/admin/volume.h"

namespace diskbound {

// The address and the checksum key belong to no volume, so the table outlasts a format.
inline constexpr SectorNumber kToolTableSector(9);

enum class ToolKind : uint8_t { kMkfs, kRepair, kUpgrade, kLabels, kGrow, kEviction };

// The process behind one run of a tool.
struct ToolIdentity {
  static constexpr size_t kMaxNameSize = 36;
  void Visit(auto& archive) { archive(process, initiator_name, host_name); }

  ProcessIdentity process;
  std::string initiator_name;
  // Only for messages.
  std::string host_name;
};

struct ToolEntry {
  void Visit(auto& archive) { archive(id, kind, reservation_key, identity); }
  [[nodiscard]] std::string ToString() const;

  // Random.
  uint64_t id = 0;
  ToolKind kind = ToolKind::kMkfs;
  // 0 if the tool has no registration of its own.
  uint64_t reservation_key = 0;
  ToolIdentity identity;
};

struct ToolTable {
  // Outside the types of any format version.
  static constexpr RecordType kType{255};
  void Visit(auto& archive) { archive(entries); }

  // Appends `entry`. To make room, it replaces the oldest entries by one anonymous entry per kind,
  // which nothing can fence.
  void AddEntry(const ToolEntry& entry);

  std::vector<ToolEntry> entries;
};

// A sector that holds no table, such as that of a blank device, is an empty table.
Task<Result<ToolTable>> ReadToolTable(const AdminVolume& volume);

// Applies `change`, which must be idempotent, by compare-and-write. Returns the new table.
Task<Result<ToolTable>> UpdateToolTable(const AdminVolume& volume,
                                        std::function<void(ToolTable&)> change);

}  // namespace diskbound
