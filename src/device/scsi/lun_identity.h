// What identifies a logical unit on all of its paths.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>

namespace diskbound::scsi {

struct LunIdentity {
  // True if neither is empty and one has all designators of the other, since an array can add one.
  // A common designator is not enough: a clone can have its origin's beside its own.
  [[nodiscard]] bool IsSameLun(const LunIdentity& other) const;
  [[nodiscard]] std::string ToString() const;
  [[nodiscard]] uint64_t ComputeHash() const;

  // In hexadecimal.
  std::set<std::string> designators;
  // Those of `designators` that have the type EUI-64 or NAA. If both LUNs have any, only they
  // count.
  std::set<std::string> permanent_designators;
};

// Returns the designators in a Device Identification page that belong to the logical unit.
LunIdentity ParseLunIdentity(std::span<const uint8_t> page);

}  // namespace diskbound::scsi
