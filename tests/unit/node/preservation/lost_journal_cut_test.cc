// Cuts while the journal of `first_` is unreadable (bug 2430).
#include "base/coverage.h"
#include "support/project_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class LostJournalCutTest : public ProjectFixture {
 protected:
  void SetUp() override {
    ProjectFixture::SetUp();
    MakeDirectories({"other"});
    MakeProjects({"p"});
    ASSERT_OK(TryWriteFile(second_, "p/file", "old"));
    project_ = GetId("p");
    other_ = GetId("other");
    world_.RunFor(kLeasePeriod);
  }

  void RefuseJournal(bool stalls_owner) {
    const SectorNumber sector = first_.GetSuperblock().GetJournalAddress(kFirstIncarnation).sector;
    lun_.SetInterceptor([=](const LunCommand& command, CommandPlan& plan) {
      if (stalls_owner && command.initiator == "first") {
        plan.is_held = true;
      } else if (sector >= command.sector &&
                 sector < command.sector + command.data.size() / kSectorSize) {
        plan.is_refused = true;
        plan.refused_sector_offset = sector - command.sector;
      }
    });
  }
  int CreateSnapshot() {
    return RunForErrno(Projects(second_).CreateSnapshot(root_, project_, {"s"}));
  }

  InodeId project_;
  InodeId other_;
};
INSTANTIATE_TEST_SUITE_P(Fencing, LostJournalCutTest, testing::Bool(), GetFencingModeName);

TEST_P(LostJournalCutTest, SucceedsAfterTheOwnerHasRejoined) {
  RefuseJournal(/*stalls_owner=*/false);
  EXPECT_FALSE(Run(first_.MakeNode(root_, {other_, "refused"}, S_IFDIR | 0755)));
  world_.RunFor(4 * kLeasePeriod);
  ASSERT_EQ(CreateSnapshot(), 0);
  WriteFile("p/file", "new");
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), (Tree{{"file", "old"}}));
}

TEST_P(LostJournalCutTest, FailsAtOnceWhileTheOwnerIsLive) {
  RefuseJournal(/*stalls_owner=*/false);
  TakeBranchCounts();
  const Instant start = world_.Now();
  EXPECT_EQ(CreateSnapshot(), EIO);
  EXPECT_LT(world_.Now() - start, 1s);
  EXPECT_EQ(TakeBranchCounts()["snapshot.cut_cancelled"], 3);
}

// Without reservations, the owner could still commit to the epoch that the snapshot ends.
TEST_P(LostJournalCutTest, NeedsTheFencingOfAStalledOwner) {
  RefuseJournal(/*stalls_owner=*/true);
  world_.RunFor(4 * kLeasePeriod);
  EXPECT_EQ(CreateSnapshot(), GetParam() ? 0 : EIO);
}

// Bug 3144. A group's record is also unreadable if it has an intent of a lost journal.
TEST_P(LostJournalCutTest, SucceedsWhileTheGroupOfTheCatalogIsUnreadable) {
  const Superblock& superblock = first_.GetSuperblock();
  const CatalogRoot root = VolumeView(lun_.GetStore(), superblock)
                               .ReadRecord<CatalogRoot>(GetCatalogAddress(superblock))
                               .value();
  const SectorNumber sector =
      superblock.GetGroupAddress(superblock.GetGroup(root.pages.at(0).blocks[0])).sector;
  lun_.SetInterceptor([=](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.sector == sector;
  });
  ASSERT_EQ(CreateSnapshot(), 0);
  WriteFile("p/file", "new");
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), (Tree{{"file", "old"}}));
  Heal();
  WaitForReclamation();
  CheckVolume();
}

}  // namespace
}  // namespace diskbound
