#include "device/scsi/lun_identity.h"

#include <xxhash.h>

#include <algorithm>

#include "device/scsi/protocol.h"

namespace diskbound::scsi {

bool LunIdentity::IsSameLun(const LunIdentity& other) const {
  const bool uses_permanent =
      !permanent_designators.empty() && !other.permanent_designators.empty();
  const auto& first = uses_permanent ? permanent_designators : designators;
  const auto& second = uses_permanent ? other.permanent_designators : other.designators;
  return !first.empty() && !second.empty() &&
         (std::ranges::includes(first, second) || std::ranges::includes(second, first));
}

std::string LunIdentity::ToString() const {
  return fmt::format(
      "{}", fmt::join(permanent_designators.empty() ? designators : permanent_designators, ","));
}

uint64_t LunIdentity::ComputeHash() const {
  const std::string text = ToString();
  return XXH3_64bits(text.data(), text.size());
}

LunIdentity ParseLunIdentity(std::span<const uint8_t> page) {
  const size_t page_end = std::min<size_t>(page.size(), 4 + LoadBigEndian(page, 2, 2));
  constexpr uint8_t kEui64Type = 2;
  constexpr uint8_t kNaaType = 3;
  LunIdentity identity;
  for (size_t offset = 4; offset + 4 <= page_end; offset += 4 + page[offset + 3]) {
    const bool names_logical_unit = (page[offset + 1] & 0x30) == 0;
    if (!names_logical_unit) {
      continue;
    }
    const size_t size = std::min<size_t>(page[offset + 3], page_end - offset - 4);
    std::string designator = fmt::format("{:02x}", fmt::join(page.subspan(offset + 4, size), ""));
    if (const uint8_t type = page[offset + 1] & 0x0F; type == kEui64Type || type == kNaaType) {
      identity.permanent_designators.insert(designator);
    }
    identity.designators.insert(std::move(designator));
  }
  return identity;
}

}  // namespace diskbound::scsi
