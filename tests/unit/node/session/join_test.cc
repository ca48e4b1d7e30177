#include <gtest/gtest.h>

#include "testing/simulator/simulated_cluster.h"

namespace diskbound {
namespace {

// Two nodes on a volume with two slots.
class JoinTest : public testing::Test {
 protected:
  void StartCluster(const LunOptions& lun) {
    SimulatedClusterOptions options{.lun = lun};
    options.format.slot_count = 2;
    cluster_ = std::make_unique<SimulatedCluster>(1, options);
    ASSERT_TRUE(cluster_->MountAll());
  }

  // Mounts in a new process on `machine`, which then crashes.
  Status Mount(SimulatedMachine& machine, const std::string& name) {
    SimulatedProcess& process = cluster_->GetWorld().StartProcess(machine);
    SimulatedDevice device(cluster_->GetLun(), process, name);
    Filesystem filesystem(process, device, process, name);
    Status status = cluster_->GetWorld().Run(process, filesystem.Mount());
    process.Crash();
    return status;
  }

  // Holds the next incarnation number.
  Sector ReadVolumeRecord() {
    return cluster_->GetLun().GetStore().ReadSector(Superblock::GetVolumeAddress().sector);
  }

  std::unique_ptr<SimulatedCluster> cluster_;
};

TEST_F(JoinTest, RefusalForLackOfSlotUsesNoIncarnation) {
  StartCluster({});
  const Sector before = ReadVolumeRecord();
  EXPECT_TRUE(HasErrorCode(Mount(cluster_->GetWorld().AddMachine(), "third"), EUSERS));
  EXPECT_EQ(ReadVolumeRecord(), before);
}

TEST_F(JoinTest, QuarantinedPredecessorMakesRoomOnlyOnItsOwnHost) {
  StartCluster({});
  const SimulatedNode& node = cluster_->GetNode(0);
  cluster_->CrashNode(0);
  cluster_->GetWorld().RunFor(2 * cluster_->GetLeasePeriod());
  const Sector before = ReadVolumeRecord();
  EXPECT_TRUE(HasErrorCode(Mount(cluster_->GetWorld().AddMachine(), node.name), EUSERS));
  EXPECT_EQ(ReadVolumeRecord(), before);
  EXPECT_TRUE(cluster_->MountAll());
}

// A second mount under the same name causes that, by draining the disk server's connections.
TEST_F(JoinTest, MountRepeatsALostReadOfTheSuperblock) {
  StartCluster({});
  cluster_->CrashNode(0);
  int read_count = 0;
  cluster_->GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_request_lost = command.sector == kSuperblockSector && read_count++ == 0;
  };
  EXPECT_TRUE(Mount(*cluster_->GetNode(0).machine, cluster_->GetNode(0).name));
  EXPECT_EQ(read_count, 2);
}

// As with a multipath map of which one path is down.
TEST_F(JoinTest, FencedNodeRejoinsWithoutDrain) {
  StartCluster({.has_reservations = true, .supports_drain = false});
  cluster_->CrashNode(0);
  EXPECT_TRUE(cluster_->MountAll());
  EXPECT_EQ(cluster_->CheckVolumeCopy().value().quarantined_block_count, 0);
}

}  // namespace
}  // namespace diskbound
