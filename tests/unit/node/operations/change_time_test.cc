// Every change advances the change time, and takes the modification time from its node's clock.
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

TEST_P(ChangeTimeTest, RenameOfANewFileAdvancesTheTime) {
  for (Filesystem* const observer : {&first_, &second_}) {
    const InodeId id = WriteDurably(first_, "temporary", "tile");
    const int64_t change_time = GetChangeTime(*observer, id);
    const int64_t start_time = process_.GetWallTime();
    RenameEntry(first_, "temporary", "tile");
    EXPECT_GT(GetChangeTime(*observer, id), change_time);
    EXPECT_GE(GetChangeTime(*observer, id), start_time);
  }
}

TEST_P(ChangeTimeTest, DirectoryChangeAdvancesATimeThatIsAheadOfTheClock) {
  const InodeId id = Run(first_.MakeNode(root_, MakeName("old"), S_IFDIR | 0755)).value().id;
  int entry_count = 0;
  const std::function<void()> add_entry = [&] {
    ASSERT_OK(Run(second_.MakeNode(root_, {id, std::to_string(++entry_count)}, S_IFREG | 0644)));
  };
  const std::vector<std::function<void()>> changes = {
      add_entry, [&] { ASSERT_OK(Run(first_.SetAttributes(root_, id, {.mode = 0700}))); },
      add_entry, [&] { RenameEntry(first_, "old", "new"); },
      add_entry, [&] { ASSERT_OK(Run(first_.SetExtendedAttribute(root_, id, "user.a", "", 0))); }};
  for (const auto& change : changes) {
    const int64_t change_time = GetChangeTime(first_, id);
    machine_.wall_clock_offset -= std::chrono::seconds(1);
    change();
    EXPECT_GT(GetChangeTime(first_, id), change_time) << &change - changes.data();
  }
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

TEST_P(ChangeTimeTest, FileChangeAdvancesATimeThatIsAheadOfTheClock) {
  const OpenedFile file = OpenAndAppend(first_, "log", "first");
  const InodeId id = file.attributes.id;
  ASSERT_OK(Run(first_.Sync(file.handle)));
  int64_t change_time = GetChangeTime(first_, id);
  const int64_t max_time = process_.GetWallTime();
  machine_.wall_clock_offset -= std::chrono::seconds(1);
  const auto expect_change = [&] {
    const Attributes attributes = Run(first_.GetAttributes(id)).value();
    EXPECT_GT(attributes.change_time, std::exchange(change_time, attributes.change_time));
    EXPECT_LE(attributes.modification_time, max_time);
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

TEST_P(ChangeTimeTest, ModificationTimeFollowsTheWritersClockInBothDirections) {
  const InodeId directory = MakeName("").directory;
  const OpenedFile file = OpenAndAppend(first_, "scene", "first");
  const InodeId id = file.attributes.id;
  int entry_count = 0;
  const auto set_attributes = [&](InodeId target, const AttributeChanges& changes) {
    ASSERT_OK(Run(second_.SetAttributes(root_, target, changes)));
  };
  const AttributeChanges touch = {.modification_time = AttributeChanges::kNow};
  const std::vector<std::pair<InodeId, std::function<void()>>> changes = {
      {id, [&] { ASSERT_OK(Run(Append(first_, file.handle, "more"))); }},
      {id, [&] { WriteDurably(second_, "scene", "other"); }},
      {id, [&] { set_attributes(id, {.size = 1}); }},
      {id, [&] { set_attributes(id, touch); }},
      {directory, [&] { set_attributes(directory, touch); }},
      {directory, [&] { WriteDurably(second_, std::to_string(++entry_count), "tile"); }}};
  for (size_t index = 0; index < changes.size(); ++index) {
    const auto& [target, change] = changes[index];
    for (const int step_seconds : {30, -25, -3, -2}) {
      SCOPED_TRACE(fmt::format("change {} after a step of {} s", index, step_seconds));
      const int64_t change_time = GetChangeTime(first_, target);
      machine_.wall_clock_offset += std::chrono::seconds(step_seconds);
      const int64_t start_time = process_.GetWallTime();
      change();
      const Attributes attributes = Run(first_.GetAttributes(target)).value();
      EXPECT_GE(attributes.modification_time, start_time);
      EXPECT_LE(attributes.modification_time, process_.GetWallTime());
      EXPECT_GE(attributes.change_time, std::max(change_time + 1, start_time));
    }
  }
}

TEST_P(ChangeTimeTest, TouchAdvancesADirectoryTimeThatIsAheadWithinTheSecond) {
  const InodeId directory = MakeName("").directory;
  machine_.wall_clock_offset += std::chrono::milliseconds(10'500) -
                                Duration(process_.GetWallTime()) % std::chrono::seconds(1);
  WriteDurably(first_, "tile", "data");
  const int64_t previous_time = Run(first_.GetAttributes(directory)).value().modification_time;
  machine_.wall_clock_offset -= std::chrono::milliseconds(400);
  ASSERT_OK(
      Run(second_.SetAttributes(root_, directory, {.modification_time = AttributeChanges::kNow})));
  ASSERT_LT(process_.GetWallTime(), previous_time);
  EXPECT_GT(Run(first_.GetAttributes(directory)).value().modification_time, previous_time);
}

// Bug 1705.
TEST_P(ChangeTimeTest, PeersChangeAdvancesTheTimeOfUnsyncedWrites) {
  for (const int skew_seconds : {5, 100}) {
    SCOPED_TRACE(skew_seconds);
    const std::string name = fmt::format("log{}", skew_seconds);
    const OpenedFile file = OpenAndAppend(first_, name, "first");
    const InodeId id = file.attributes.id;
    ASSERT_OK(Run(first_.Link(root_, id, MakeName("link"))));
    machine_.wall_clock_offset += std::chrono::seconds(skew_seconds);
    ASSERT_OK(Run(Append(first_, file.handle, "more")));
    machine_.wall_clock_offset -= std::chrono::seconds(skew_seconds);
    const int64_t write_time = GetChangeTime(first_, id);

    ASSERT_OK(Run(second_.SetAttributes(root_, id, {.mode = 0600})));
    const int64_t mode_time = GetChangeTime(first_, id);
    EXPECT_GT(mode_time, write_time);
    EXPECT_EQ(GetChangeTime(first_, id), mode_time);
    ASSERT_OK(Run(second_.Unlink(root_, MakeName("link"))));
    // This call makes the first node commit.
    const int64_t unlink_time = GetChangeTime(second_, id);
    EXPECT_GT(unlink_time, mode_time);
    EXPECT_EQ(GetChangeTime(first_, id), unlink_time);
  }
}

// Bug 1705.
TEST_P(ChangeTimeTest, DirectoryChangeAltersATimeThatIsMinutesAhead) {
  const InodeId id = Run(first_.MakeNode(root_, MakeName("tiles"), S_IFDIR | 0755)).value().id;
  int entry_count = 0;
  const std::function<void()> add_entry = [&] {
    ASSERT_OK(Run(second_.MakeNode(root_, {id, std::to_string(++entry_count)}, S_IFREG | 0644)));
  };
  const std::vector<std::function<void()>> changes = {
      add_entry, [&] { ASSERT_OK(Run(first_.SetAttributes(root_, id, {.mode = 0700}))); },
      [&] { ASSERT_OK(Run(first_.SetAttributes(root_, id, {.modification_time = 1}))); },
      [&] { ASSERT_OK(Run(first_.SetExtendedAttribute(root_, id, "user.a", "", 0))); }};
  for (const auto& early_change : changes) {
    for (const auto& late_change : changes) {
      SCOPED_TRACE(fmt::format("change {} after change {}", &late_change - changes.data(),
                               &early_change - changes.data()));
      machine_.wall_clock_offset += std::chrono::seconds(100);
      early_change();
      machine_.wall_clock_offset -= std::chrono::seconds(100);
      std::set<int64_t> change_times = {GetChangeTime(first_, id)};
      for (int count = 0; count < 3; ++count) {
        late_change();
        EXPECT_TRUE(change_times.insert(GetChangeTime(first_, id)).second);
      }
    }
  }
  EXPECT_LE(GetChangeTime(first_, id), process_.GetWallTime());
}

INSTANTIATE_TEST_SUITE_P(Fencing, ChangeTimeTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
