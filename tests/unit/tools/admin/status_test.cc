#include "format/slot_area.h"
#include "node/space/space_summary.h"
#include "tools/admin/health.h"
#include "tools/admin/metrics.h"
#include "tools/admin/status_format.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class StatusTest : public testing::Test, public SampleVolume {
 protected:
  void EditSlot(SlotIndex index, std::function<void(Slot&)> edit) {
    Edit<Slot>(Superblock::GetSlotAddress(index), std::move(edit));
  }
  VolumeStatus Observe() { return runtime.Run(monitor.Observe()).value(); }

  StatusMonitor monitor{volume};
};

TEST_F(StatusTest, SumsSpaceOverSlots) {
  const CheckReport report = Check();
  EditSlot(kLiveSlot, [](Slot& slot) {
    slot.usage = {5, 1};
    slot.pool_block_count = 10;
  });
  EditSlot(kQuarantinedSlot, [](Slot& slot) { slot.pool_block_count = 20; });
  const VolumeStatus status = Observe();
  EXPECT_EQ(status.used_bytes,
            (report.used_block_count + report.orphan_block_count + 5) * kBlockSize);
  EXPECT_EQ(status.inode_count, report.used_inode_count + report.orphan_inode_count + 1);
  EXPECT_EQ(status.quarantined_bytes, 20 * kBlockSize);
  EXPECT_EQ(status.free_bytes, (report.free_block_count + 10 - 5) * kBlockSize);
  EXPECT_EQ(status.remaining_incarnation_count, 61);
  EXPECT_EQ(status.free_slot_count, 2);
}

TEST_F(StatusTest, AgreesWithStatfsOnThePoolOfASlotInEachState) {
  const uint64_t group_count = Get<VolumeRecord>(Superblock::GetVolumeAddress()).group_count;
  for (const SlotState state :
       {SlotState::kLive, SlotState::kRecovering, SlotState::kQuarantined}) {
    AddNodeSlot(SlotIndex(3), state);
    EditSlot(SlotIndex(3), [](Slot& slot) { slot.pool_block_count = 100; });
    SlotTable table(superblock.slot_count);
    for (const SlotIndex index : table.GetIndexes()) {
      table[index].value = Get<Slot>(Superblock::GetSlotAddress(index));
    }
    const SpaceSummary summary =
        SummarizeSpace(table, superblock, group_count, kLiveSlot, table[kLiveSlot].value.usage);
    EXPECT_EQ(Observe().free_bytes, summary.free_block_count * kBlockSize)
        << GetSlotStateName(state);
  }
}

TEST_F(StatusTest, TellsHeartbeatingFromUnresponsiveNodes) {
  AddNodeSlot(SlotIndex(2), SlotState::kLive, "paused");
  AddNodeSlot(SlotIndex(3), SlotState::kRecovering, "dead");
  EditSlot(SlotIndex(3), [&](Slot& slot) { slot.recoverer = live; });
  StartHeartbeats(kLiveSlot);
  const std::string text = FormatStatus(Observe());
  EXPECT_THAT(text, ContainsRegex("\"node\"[^\n]* live\n"));
  EXPECT_THAT(text, ContainsRegex("\"paused\"[^\n]* silent"));
  EXPECT_THAT(text, ContainsRegex("\"dead\"[^\n]* in recovery by \"node\"\n"));
  EXPECT_THAT(text, ContainsRegex("\"node\"[^\n]* quarantined\n"));
}

TEST_F(StatusTest, ComputesRatesByClockOfNode) {
  const Incarnation holder = AddNodeSlot(SlotIndex(2), SlotState::kLive, "holder");
  Observe();
  EditSlot(kLiveSlot, [&](Slot& slot) {
    ++slot.heartbeat_count;
    slot.statistics = {
        .wall_time = 2'000'000'000, .rename_count = 500, .awaited_incarnation = holder};
  });
  const VolumeStatus status = Observe();
  EXPECT_EQ(status.FindNode(live)->rates.renames, 250);
  EXPECT_THAT(FormatActivity(status), ContainsRegex(" 250 [^\n]*waits for \"holder\"\n"));

  runtime.Run(runtime.Sleep(superblock.lease_period));
  EXPECT_EQ(Observe().FindNode(live)->rates.renames, 0);
}

TEST_F(StatusTest, WarnsWhenAQuarterOfTheIncarnationsRemain) {
  const auto observe_with_remainder = [&](uint32_t count) {
    Edit<VolumeRecord>(Superblock::GetVolumeAddress(), [&](VolumeRecord& record) {
      record.next_incarnation = superblock.GetEndIncarnation() - count;
    });
    return Observe();
  };
  EXPECT_THAT(FormatStatus(observe_with_remainder(17)), testing::Not(HasSubstr("warning")));
  const VolumeStatus status = observe_with_remainder(16);
  EXPECT_THAT(FormatStatus(status), HasSubstr("warning: 16 incarnation numbers remain"));
  EXPECT_THAT(FormatMetrics(status), ContainsRegex("\ndiskbound_low_on_incarnations[^ ]* 1\n"));
}

TEST_F(StatusTest, ShowsDamagedSlot) {
  FlipBit(Superblock::GetSlotAddress(SlotIndex(2)).sector);
  EXPECT_THAT(FormatStatus(Observe()), HasSubstr("damaged slots: 2;"));
}

TEST_F(StatusTest, UnverifiedFilesOfAScrubAreAProblem) {
  VolumeStatus status;
  status.last_scrub = ScrubResult{.unverified_count = 3};
  EXPECT_THAT(ListHealthProblems(status),
              testing::ElementsAre("the last scrub could not verify 3 files"));
}

TEST_F(StatusTest, UsesTheBackupOfADamagedSlot) {
  const RecordAddress address = Superblock::GetSlotAddress(kQuarantinedSlot);
  EditSlot(kQuarantinedSlot, [](Slot& slot) {
    slot.closed_journal_usage = {500, 7};
    slot.pool_block_count = 20;
  });
  const VolumeStatus expected = Observe();
  Put(GetSlotBackupAddress(superblock, kQuarantinedSlot), SlotBackup{Get<Slot>(address)});
  FlipBit(address.sector);
  const VolumeStatus status = Observe();
  EXPECT_THAT(status.damaged_slots, testing::ElementsAre(kQuarantinedSlot));
  EXPECT_EQ(status.used_bytes, expected.used_bytes);
  EXPECT_EQ(status.free_bytes, expected.free_bytes);
  EXPECT_EQ(status.CountNodes(SlotState::kQuarantined), 1);
}

TEST_F(StatusTest, ShowsARecoveryThatOnlyTheBackupRecords) {
  Slot slot = Get<Slot>(Superblock::GetSlotAddress(kLiveSlot));
  slot.state = SlotState::kQuarantined;
  Put(GetSlotBackupAddress(superblock, kLiveSlot), SlotBackup{slot});
  EXPECT_EQ(Observe().FindNode(live)->slot.state, SlotState::kQuarantined);
}

TEST_F(StatusTest, KeepsNodeNamesText) {
  EditSlot(kLiveSlot, [](Slot& slot) { slot.node_name = "a\"\\\n\x1b\xff"; });
  const VolumeStatus status = Observe();
  EXPECT_THAT(FormatStatus(status), HasSubstr(R"("a\"\\\n\033\377")"));
  EXPECT_THAT(FormatMetrics(status),
              HasSubstr(fmt::format("\ndiskbound_node_up{{volume=\"{}\",slot=\"0\",node="
                                    "\"a\\\"\\\\\\n\x1b\uFFFD\"}} 0\n",
                                    status.uuid)));
}

}  // namespace
}  // namespace diskbound
