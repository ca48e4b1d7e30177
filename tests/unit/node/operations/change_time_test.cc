// Every change advances the change time.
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

INSTANTIATE_TEST_SUITE_P(Fencing, ChangeTimeTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
