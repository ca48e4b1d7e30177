// A node has more open, unlinked files than its open lists hold.
#include "format/slot_area.h"
#include "support/virtual_runtime.h"
#include "testing/simulator/offline_tools.h"
#include "tools/admin/status.h"
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

class PinnedOrphanTest : public FencingModeTest {
 protected:
  // The open lists and a queue each hold 156 files.
  static constexpr size_t kOpenFileCount = 200;

  void SetUp() override {
    ASSERT_OK(cluster.MountAll());
    first_sector = GetPinListAddress(cluster.GetSuperblock(), FindSlotIndex(cluster, 1), 0).sector;
  }

  void ExpectOnlyClosedFilesAreReclaimed() {
    using enum OperationType;
    const EntryName entry = {cluster.GetRoot(), "file"};
    std::vector<const Operation*> openers;
    for (size_t index = 0; index < 2 * kOpenFileCount; ++index) {
      const InodeId id = CloseFile(cluster, CreateFile(cluster, 0, entry, 1));
      if (index % 2 == 0) {
        openers.push_back(&cluster.Run(1, {.type = kOpen, .inode = id, .flags = O_RDWR}));
      }
      ASSERT_EQ(cluster.Run(0, {.type = kUnlink, .entry = entry}).error, 0) << index;
    }
    cluster.GetWorld().RunFor(2 * cluster.GetLeasePeriod());
    EXPECT_EQ(
        CheckStore(cluster.GetLun().GetStore(), /*verify_data=*/false).value().orphan_inode_count,
        kOpenFileCount);
    for (const Operation* opener : openers) {
      ASSERT_EQ(cluster.Run(1, {.type = kRead, .opener = opener, .offset = 0, .size = 1}).error, 0);
    }
  }

  SimulatedCluster cluster{1, GetOptions(2)};
  SectorNumber first_sector;
};

TEST_P(PinnedOrphanTest, ReclamationContinuesWithCorruptLists) {
  for (uint32_t index = 0; index < kPinListCount; ++index) {
    cluster.GetLun().GetStore().FlipBit(first_sector + index, 0);
  }
  ExpectOnlyClosedFilesAreReclaimed();
}

TEST_P(PinnedOrphanTest, ReclamationContinuesWithUnreadableLists) {
  cluster.GetHooks().intercept_command = [this](const LunCommand& command, CommandPlan& plan) {
    for (uint32_t index = 0; index < kPinListCount; ++index) {
      plan.is_refused = plan.is_refused || CoversRecord(command, {first_sector + index});
    }
  };
  ExpectOnlyClosedFilesAreReclaimed();
}

TEST_P(PinnedOrphanTest, StatusCountsOpenOrphansUntilTheyAreClosed) {
  const auto read_orphan_count = [&] {
    SectorStore store = cluster.GetLun().GetStore();
    ImmediateDevice device(store);
    VirtualRuntime runtime;
    const AdminVolume volume = {runtime, device, cluster.GetSuperblock()};
    StatusMonitor monitor(volume);
    return runtime.Run(monitor.Poll()).value().orphan_count;
  };
  ExpectOnlyClosedFilesAreReclaimed();
  EXPECT_EQ(read_orphan_count(), kOpenFileCount);
  cluster.CrashNode(1);
  cluster.GetWorld().RunFor(3 * cluster.GetLeasePeriod());
  EXPECT_EQ(read_orphan_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Fencing, PinnedOrphanTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
