#include "node/membership/space_pressure.h"

namespace diskbound {

void SpacePressure::Signal() {
  end_time_ = volume_.GetRuntime().Now() + volume_.GetTiming().space_pressure_duration;
}

bool SpacePressure::IsSignaledByAnyNode() const {
  return IsSignaledLocally() ||
         std::ranges::any_of(detector_.GetTable(), [](const SlotEntry& slot) {
           return IsLive(slot) && slot.value.needs_space;
         });
}

void SpacePressure::SignalUrgently() {
  Signal();
  urgency_end_time_ = end_time_;
}

bool SpacePressure::IsUrgentOnAnyNode() const {
  return IsUrgentLocally() || std::ranges::any_of(detector_.GetTable(), [](const SlotEntry& slot) {
           return IsLive(slot) && slot.value.needs_space_urgently;
         });
}

bool SpacePressure::IsHeartbeatDue(size_t step_count) const {
  constexpr size_t kNodesPerStep = 24;
  const size_t live_count = std::ranges::count_if(detector_.GetTable(), IsLive);
  return step_count * kNodesPerStep >= live_count ? IsSignaledByAnyNode() : IsUrgentOnAnyNode();
}

}  // namespace diskbound
