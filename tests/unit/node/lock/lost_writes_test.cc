#include "support/node_pair_fixture.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// `first_` has unsynced writes to "file", and has just become unresponsive.
class LostWritesTest : public NodePairTest {
 protected:
  void SetUp() override {
    NodePairTest::SetUp();
    file_ = OpenAndAppend(first_, "file", "unsynced");
    StallFirst();
  }

  // A drain can complete a held heartbeat, and the lease period then counts from that.
  void WaitForTakeover() {
    const VolumeView view(lun_.GetStore(), first_.GetSuperblock());
    const auto read_heartbeat_count = [&] {
      const Slot slot = view.ReadRecord<Slot>(Superblock::GetSlotAddress(SlotIndex(0))).value();
      CHECK(slot.incarnation == kFirstIncarnation);
      return slot.heartbeat_count;
    };
    const uint64_t initial_count = read_heartbeat_count();
    if (world_.RunUntil([&] { return read_heartbeat_count() > initial_count; }, kLeasePeriod)) {
      world_.RunFor(kLeasePeriod);
    }
    const RecordAddress journal = first_.GetSuperblock().GetJournalAddress(kFirstIncarnation);
    ASSERT_TRUE(view.ReadRecord<Journal>(journal).value().is_closed);
  }
  int Rename(Filesystem& node) {
    return RunForErrno(
        node.Rename(root_, MakeName("file"), MakeName("published"), RenameMode::kReplace));
  }
  int Link(Filesystem& node) {
    return RunForErrno(node.Link(root_, file_.attributes.id, MakeName("published")));
  }
  int Sync(Filesystem& node) {
    return RunForErrno(node.Sync(Run(node.Open(root_, file_.attributes.id, O_RDONLY)).value()));
  }

  OpenedFile file_;
};

TEST_P(LostWritesTest, RenameWaitsForAnUnresponsiveWriter) {
  const EntryName source = MakeName("file");
  const EntryName target = MakeName("published");
  const auto rename =
      world_.Start(process_, second_.Rename(root_, source, target, RenameMode::kReplace));
  world_.RunFor(10s);
  ASSERT_FALSE(rename->has_value());
  Heal();
  ASSERT_OK(rename->value());
  EXPECT_EQ(ReadText(second_, "published"), "unsynced");
}

TEST_P(LostWritesTest, TakeoverAfterSyncOfAllFilesLeavesNoMark) {
  Heal();
  OpenAndAppend(first_, "file", "synced");
  ASSERT_OK(Run(first_.SyncAllFiles()));
  StallFirst();
  WaitForTakeover();
  ASSERT_EQ(Rename(second_), 0);
  EXPECT_EQ(ReadText(second_, "published"), "synced");
}

TEST_P(LostWritesTest, RewriteClearsTheLoss) {
  WaitForTakeover();
  OpenAndAppend(second_, "file", "rewritten");
  EXPECT_EQ(Rename(second_), 0);
}

TEST_P(LostWritesTest, WriterReportsItsOwnLossThroughItsHandle) {
  WaitForTakeover();
  Heal();
  EXPECT_EQ(RunForErrno(first_.Sync(file_.handle)), EIO);
  first_.Release(file_.handle);
  EXPECT_EQ(Sync(first_), 0);
  EXPECT_EQ(Rename(first_), EIO);
  EXPECT_EQ(Link(first_), EIO);
}

TEST_P(LostWritesTest, WriterThatHadCommittedEverythingReportsNoLoss) {
  Heal();
  OpenAndAppend(first_, "file", "synchronous", O_SYNC);
  StallFirst();
  WaitForTakeover();
  Heal();
  EXPECT_EQ(Rename(first_), 0);
}

INSTANTIATE_TEST_SUITE_P(Fencing, LostWritesTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
