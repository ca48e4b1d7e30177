// A clone has the machine id and the node name of the original, and another boot id (bug 2402).
#include "support/scenario_support.h"

namespace diskbound {
namespace {

class HostWithBootTime final : public Host {
 public:
  explicit HostWithBootTime(SimulatedProcess& process)
      : process_(process), boot_time_(process.GetWallTime()) {}

  [[nodiscard]] ProcessIdentity GetIdentity() const override { return process_.GetIdentity(); }
  [[nodiscard]] bool IsRunning(const ProcessIdentity& process) const override {
    return process_.IsRunning(process);
  }
  [[nodiscard]] std::optional<int64_t> GetBootWallTime() const override { return boot_time_; }

 private:
  SimulatedProcess& process_;
  int64_t boot_time_;
};

class ClonedHostTest : public testing::Test {
 protected:
  // Pauses the original, `uptime` after the clone's boot. Returns the time of the clone's mount.
  Duration MountCloneBesidePause(Duration uptime) {
    CHECK(cluster_.MountAll());
    world_.RunFor(cluster_.GetLeasePeriod());
    const SimulatedMachine& original = *cluster_.GetNode(0).machine;
    SimulatedMachine& clone = world_.AddMachine();
    clone = original;
    ++clone.boot_id;
    SimulatedProcess& process = world_.StartProcess(clone);
    const HostWithBootTime host(process);
    world_.RunFor(uptime);
    cluster_.PauseNode(0);
    const Instant start = world_.Now();
    SimulatedDevice device(cluster_.GetLun(), process, "clone");
    Filesystem filesystem(process, device, host, cluster_.GetNode(0).name);
    EXPECT_THAT(world_.Run(process, filesystem.Mount()), Succeeds());
    process.Crash();
    return world_.Now() - start;
  }
  [[nodiscard]] size_t CountQuarantinedSlots() {
    const VolumeView view(cluster_.GetLun().GetStore(), cluster_.GetSuperblock());
    size_t count = 0;
    for (SlotIndex index(0); index.GetValue() < cluster_.GetSuperblock().slot_count; ++index) {
      const Slot slot = view.ReadRecord<Slot>(Superblock::GetSlotAddress(index)).value();
      count += slot.state == SlotState::kQuarantined ? 1 : 0;
    }
    return count;
  }

  SimulatedCluster cluster_{1, {.node_count = 1}};
  World& world_ = cluster_.GetWorld();
};

TEST_F(ClonedHostTest, PausedOriginalIsFencedLikeAPeer) {
  EXPECT_GT(MountCloneBesidePause(cluster_.GetLeasePeriod()), cluster_.GetLeasePeriod() / 2);
  EXPECT_EQ(CountQuarantinedSlots(), 1);
}

// This looks like a reboot.
TEST_F(ClonedHostTest, OpenBugPauseBeforeTheBootOfTheCloneLeavesNoQuarantine) {
  EXPECT_LT(MountCloneBesidePause({}), cluster_.GetLeasePeriod() / 4);
  EXPECT_EQ(CountQuarantinedSlots(), 0);
}

}  // namespace
}  // namespace diskbound
