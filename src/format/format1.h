// Format 1 has other type numbers for the records through which a process joins, commits or takes
// over, so that a paused process of that format cannot use them after an upgrade. This release
// decodes both, because an upgrade cannot convert a sector that the device refuses.
#pragma once

#include "format/record.h"

namespace diskbound {

inline constexpr std::array<std::pair<RecordType, uint8_t>, 4> kFormat1Types = {
    {{RecordType::kVolume, 2},
     {RecordType::kSlot, 3},
     {RecordType::kJournal, 4},
     {RecordType::kSlotBackup, 16}}};

inline void ConvertToFormat1(Bytes& body) {
  for (const auto& [type, format1_type] : kFormat1Types) {
    if (!body.empty() && body.front() == static_cast<uint8_t>(type)) {
      body.front() = format1_type;
    }
  }
}

inline void ConvertFromFormat1(Bytes& body) {
  for (const auto& [type, format1_type] : kFormat1Types) {
    if (!body.empty() && body.front() == format1_type) {
      body.front() = static_cast<uint8_t>(type);
    }
  }
}

}  // namespace diskbound
