#include "support/simulated_volume.h"

namespace diskbound {
namespace {

using ClaimRecordTest = SimulatedVolumeTest;

TEST_F(ClaimRecordTest, SlotsBeyondTheTableGetRecordsOfTheirOwn) {
  Format({.group_count = 2});
  Session& session = StartSession();
  const ClaimKey key = {ClaimType::kWriteLock, SectorNumber(1)};
  std::vector<Slot> slots(2 * kClaimRecordCount + 1);
  const auto get_slot = [&](SlotIndex index) -> const Slot& { return slots[index.GetValue()]; };
  std::list<ClaimTable> tables;
  std::vector<ClaimTable::Handle> claims;
  for (uint32_t index = 0; index < slots.size(); index += kClaimRecordCount) {
    slots[index].state = SlotState::kLive;
    ClaimTable& table = tables.emplace_back(session.GetVolume());
    const SlotView view = {SlotIndex(index), slots.size(), get_slot, [](SlotIndex) { return 0; }};
    world.Start(process, table.Run(session.GetChannel(), view));
    world.RunFor(ClaimTable::kStarvationTime);
    claims.push_back(Run(table.AddLastClaim(key)));
    EXPECT_EQ(table.CountPredecessors(key, {&key, 1}), claims.size() - 1);
  }
  process.Crash();
}

}  // namespace
}  // namespace diskbound
