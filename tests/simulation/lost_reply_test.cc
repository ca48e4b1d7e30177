// A compare-and-write executes, its reply is lost, and another fault hides its outcome.
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

class LostReplyTest : public NodePairTest {};

TEST_P(LostReplyTest, HeartbeatThatCannotBeReadBackLosesNoWrites) {
  const FileHandle handle = OpenAndAppend(first_, "file", "text").handle;
  // Writable pages keep the write lock, so a rejoin would fail the handle.
  ASSERT_OK(Run(first_.PreparePageRead(handle, /*is_writable=*/true)));
  std::optional<SectorNumber> slot_sector;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (slot_sector) {
      plan.is_refused = command.kind == Command::Kind::kRead && command.sector == slot_sector &&
                        command.data.size() == kSectorSize;
    } else if (command.kind == Command::Kind::kCompareAndWrite &&
               command.sector - kSlotTableSector < first_.GetSuperblock().slot_count) {
      slot_sector = command.sector;
      plan.is_reply_lost = true;
    }
  });
  world_.RunFor(kLeasePeriod);
  Heal();
  ASSERT_TRUE(slot_sector);
  EXPECT_THAT(Run(first_.Sync(handle)), Succeeds());
}

TEST_P(LostReplyTest, WriteLockWhoseCommitHasAnUnknownOutcomeIsNoLoss) {
  const InodeId id = WriteDurably(first_, "file", "text");
  const FileHandle handle = Run(first_.Open(root_, id, O_WRONLY)).value();
  world_.RunFor(kLeasePeriod);
  bool has_lost_reply = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = has_lost_reply;
    plan.is_reply_lost = IsCommit(command) && !std::exchange(has_lost_reply, true);
  });
  const Bytes data = {'n'};
  const auto write = world_.Start(process_, first_.Write(root_, handle, 0, data));
  world_.RunFor(kLeasePeriod);
  Heal();
  ASSERT_TRUE(*write);
  EXPECT_THAT(**write, Succeeds());
  EXPECT_THAT(Run(first_.Link(root_, id, MakeName("link"))), Succeeds());
  EXPECT_EQ(ReadText(second_, "link"), "next");
}

INSTANTIATE_TEST_SUITE_P(Fencing, LostReplyTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
