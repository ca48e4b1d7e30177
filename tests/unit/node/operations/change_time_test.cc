// The effect of rename on the change time, and of a postdated change time on later calls.
#include "node/operations/postdated_times.h"
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

class ChangeTimeTest : public NodePairTest {
 protected:
  int64_t GetChangeTime(Filesystem& node, InodeId id) {
    return Run(node.GetAttributes(id)).value().change_time;
  }
  void RenameEntry(Filesystem& node, const std::string& source, const std::string& target,
                   RenameMode mode = RenameMode::kReplace) {
    ASSERT_OK(Run(node.Rename(root_, MakeName(source), MakeName(target), mode)));
  }
};

TEST_P(ChangeTimeTest, RenameOfAPublishDoesNotWriteTheInode) {
  const InodeId id = WriteDurably(first_, "temporary", "tile");
  size_t swap_count = 0;
  InterceptFirst([&](const LunCommand& command, CommandPlan& /*plan*/) {
    if (command.kind == Command::Kind::kCompareAndWrite &&
        command.sector == id.GetAddress().sector) {
      ++swap_count;
    }
  });
  const int64_t start_time = process_.GetWallTime();
  RenameEntry(first_, "temporary", "tile");
  EXPECT_EQ(swap_count, 0);
  const int64_t change_time = GetChangeTime(second_, id);
  EXPECT_GE(change_time, start_time);
  RenameEntry(first_, "tile", "archived");
  EXPECT_EQ(swap_count, 1);
  EXPECT_GT(GetChangeTime(second_, id), change_time);
}

TEST_P(ChangeTimeTest, RenameAdvancesAReportedTime) {
  const InodeId id = WriteDurably(first_, "temporary", "tile");
  const int64_t change_time = GetChangeTime(first_, id);
  RenameEntry(first_, "temporary", "tile");
  EXPECT_GT(GetChangeTime(first_, id), change_time);
}

TEST_P(ChangeTimeTest, RenameAdvancesAnExpiredTime) {
  const InodeId id = WriteDurably(first_, "temporary", "tile");
  world_.RunFor(2 * PostdatedTimes::kOffset);
  const int64_t start_time = process_.GetWallTime();
  RenameEntry(first_, "temporary", "tile");
  EXPECT_GE(GetChangeTime(second_, id), start_time);
}

TEST_P(ChangeTimeTest, ExchangeAdvancesTheTimesOfAFileAndADirectory) {
  const InodeId file = WriteDurably(first_, "file", "tile");
  const InodeId directory =
      Run(first_.MakeNode(root_, MakeName("directory"), S_IFDIR | 0755)).value().id;
  const Attributes file_attributes = Run(second_.GetAttributes(file)).value();
  const int64_t directory_time = GetChangeTime(second_, directory);
  RenameEntry(second_, "file", "directory", RenameMode::kExchange);
  EXPECT_GT(GetChangeTime(first_, file), file_attributes.change_time);
  EXPECT_GT(GetChangeTime(first_, directory), directory_time);
  EXPECT_EQ(Run(first_.GetAttributes(file)).value().modification_time,
            file_attributes.modification_time);
}

TEST_P(ChangeTimeTest, LaterChangesAdvanceAPostdatedTimeAndDoNotPostdateTheModificationTime) {
  const OpenedFile file = OpenAndAppend(first_, "log", "first");
  const InodeId id = file.attributes.id;
  ASSERT_OK(Run(first_.Sync(file.handle)));
  int64_t change_time = GetChangeTime(first_, id);
  const auto expect_change = [&] {
    const Attributes attributes = Run(first_.GetAttributes(id)).value();
    EXPECT_GT(attributes.change_time, std::exchange(change_time, attributes.change_time));
    EXPECT_LE(attributes.modification_time, process_.GetWallTime());
  };
  for (const AttributeChanges& changes : {AttributeChanges{.mode = 0600},
                                          {.size = 1},
                                          {.modification_time = AttributeChanges::kNow}}) {
    ASSERT_OK(Run(Append(first_, file.handle, "more")));
    expect_change();
    ASSERT_OK(Run(first_.SetAttributes(root_, id, changes)));
    expect_change();
  }
  EXPECT_GT(change_time, process_.GetWallTime());
}

INSTANTIATE_TEST_SUITE_P(Fencing, ChangeTimeTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
