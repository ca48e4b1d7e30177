// A key list or a request list whose sector no rewrite repairs.
#include "support/key_fixture.h"
#include "unit/node/session/slot_support.h"

namespace diskbound {
namespace {

class UnusableKeySectorTest : public KeyFixture {
 protected:
  void RefuseSector(RecordAddress address, bool refuses_reads = true) {
    lun_.SetInterceptor([=](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused =
          CoversRecord(command, address) && (refuses_reads || command.kind != Command::Kind::kRead);
    });
  }
  void ExpectSizePush(Filesystem& node, uint64_t size) {
    ASSERT_OK(Run(Truncate(node, size)));
    EXPECT_EQ(first_hooks_.sizes[file_], size);
  }
};

TEST_P(UnusableKeySectorTest, FileOpensAndIsRecalledAlsoAfterTheKeyListReturns) {
  RefuseSector(GetFirstKeyAddress());
  ASSERT_OK(Run(first_.Open(root_, file_, O_RDONLY)));
  ExpectSizePush(second_, 2);
  Heal();
  ASSERT_FALSE(IsStoredByFirst(KeyKind::kSize));
  ExpectSizePush(second_, 1);
}

TEST_P(UnusableKeySectorTest, RecallAwaitsASlowHolderWhoseKeyListIsReadOnly) {
  RefuseSector(GetFirstKeyAddress(), /*refuses_reads=*/false);
  ASSERT_OK(Run(first_.Open(root_, file_, O_RDONLY)));
  first_hooks_.size_delay = 2 * kHeartbeatInterval;
  ExpectSizePush(second_, 2);
}

TEST_P(UnusableKeySectorTest, RecallReachesAnUnlistedHolderWhoseJournalIsUnreadable) {
  RefuseSector(GetFirstKeyAddress());
  ASSERT_OK(Run(first_.Open(root_, file_, O_RDONLY)));
  const Slot slot = GetView().ReadRecord<Slot>(Superblock::GetSlotAddress(FindFirstSlot())).value();
  RefuseSector(first_.GetSuperblock().GetJournalAddress(slot.incarnation));
  ExpectSizePush(second_, 2);
}

TEST_P(UnusableKeySectorTest, OpenWaitsUntilEveryPeerHasReadTheSlotTable) {
  const RecordAddress address = GetFirstKeyAddress();
  lun_.SetInterceptor([=](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.initiator == "first" && CoversRecord(command, address);
    if (command.initiator == "second" && command.kind == Command::Kind::kRead &&
        command.sector == kSlotTableSector) {
      plan.reply_delay = 4 * kHeartbeatInterval;
    }
  });
  ASSERT_OK(Run(first_.Open(root_, file_, O_RDONLY)));
  ExpectSizePush(second_, 2);
}

TEST_P(UnusableKeySectorTest, OpenOutlastsAReadErrorOfTheNodesSlot) {
  const RecordAddress address = GetFirstKeyAddress();
  const RecordAddress slot_address = Superblock::GetSlotAddress(FindFirstSlot());
  const Instant end_time = world_.Now() + 2 * kHeartbeatInterval;
  lun_.SetInterceptor([=, this](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = CoversRecord(command, address) ||
                      (CoversRecord(command, slot_address) && world_.Now() < end_time);
  });
  ASSERT_OK(Run(first_.Open(root_, file_, O_RDONLY)));
  ExpectSizePush(second_, 2);
}

TEST_P(UnusableKeySectorTest, NodeThatJoinsLaterRecallsTheUnlistedKey) {
  RefuseSector(GetFirstKeyAddress(), /*refuses_reads=*/false);
  ASSERT_OK(Run(first_.Open(root_, file_, O_RDONLY)));
  SimulatedDevice device(lun_, process_, "third");
  Filesystem third(process_, device, process_, "third");
  EXPECT_THAT(Run(third.Mount()), Succeeds());
  ExpectSizePush(third, 1);
  process_.Crash();
}

TEST_P(UnusableKeySectorTest, RecallsUseASpareRequestListAndLaterTheFirstAgain) {
  OpenFile(first_, O_RDONLY);
  RefuseSector(GetFirstRequestAddress());
  ExpectSizePush(second_, 2);
  Heal();
  ExpectSizePush(second_, 1);
  EXPECT_TRUE(
      Run(CheckVolume(process_, first_device_, {.detect_activity = false})).value().IsClean());
}

INSTANTIATE_TEST_SUITE_P(Fencing, UnusableKeySectorTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
