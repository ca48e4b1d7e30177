#include "node/membership/space_pressure.h"

namespace diskbound {

void SpacePressure::Signal() {
  end_time_ = volume_.GetRuntime().Now() +
              volume_.GetSuperblock().GetHeartbeatInterval() * kSignalIntervalCount;
}

bool SpacePressure::IsSignaledByAnyNode() const {
  return IsSignaledLocally() ||
         std::ranges::any_of(detector_.GetTable(), [](const SlotEntry& slot) {
           return IsLive(slot) && slot.value.needs_space;
         });
}

}  // namespace diskbound
