// The read of a file's key row that runs beside the commit of its write lock.
#include "support/key_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class HolderSearchTest : public KeyFixture {
 protected:
  Task<Status> WriteAtEnd(FileHandle handle) {
    const Bytes data(3);
    co_return co_await first_.Write(root_, handle, data.size(), data);
  }
  // Writes through `first_`, and runs `action` before the intent of its lock reaches the device.
  void WriteWithLateIntent(absl::FunctionRef<void()> action) {
    const FileHandle handle = OpenFile(first_, O_WRONLY);
    InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.kind == Command::Kind::kCompareAndWrite &&
                     command.sector == file_.GetAddress().sector;
    });
    const auto result = world_.Start(process_, WriteAtEnd(handle));
    world_.RunFor(20ms);
    action();
    ASSERT_FALSE(result->has_value());
    InterceptFirst([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
    lun_.ReleaseHeldCommands();
    ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 1s));
    ASSERT_OK(result->value());
  }
};

TEST_P(HolderSearchTest, FirstWriteReadsTheRowOnceBesideTheCommit) {
  const FileHandle handle = OpenFile(first_, O_WRONLY);
  std::vector<Instant> read_times;
  Instant commit_time{};
  InterceptFirst([&](const LunCommand& command, CommandPlan& /*plan*/) {
    if (command.kind == Command::Kind::kRead && IsInKeyTable(command)) {
      read_times.push_back(world_.Now());
    }
    commit_time = IsCommit(command) ? world_.Now() : commit_time;
  });
  ASSERT_OK(Run(WriteAtEnd(handle)));
  ASSERT_EQ(read_times.size(), 1);
  EXPECT_LE(read_times.front(), commit_time);
}

TEST_P(HolderSearchTest, FindsAPageKeyThatPrecedesTheIntent) {
  WriteWithLateIntent([&] { MapFile(second_, O_RDONLY); });
  EXPECT_THAT(second_hooks_.events, testing::Contains("drop"));
}

TEST_P(HolderSearchTest, FindsASizeKeyThatPrecedesTheIntent) {
  WriteWithLateIntent([&] { OpenFile(second_, O_RDONLY); });
  EXPECT_EQ(second_hooks_.sizes[file_], 6);
}

INSTANTIATE_TEST_SUITE_P(Fencing, HolderSearchTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
