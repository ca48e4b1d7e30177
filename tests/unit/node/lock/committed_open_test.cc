// An open with O_TRUNC or O_CREAT, after its commit.
#include "support/key_fixture.h"

namespace diskbound {
namespace {

class CommittedOpenTest : public KeyFixture {};

TEST_P(CommittedOpenTest, TruncationSucceedsAlthoughALaterWriterStalls) {
  OpenFile(first_, O_RDONLY);
  const FileHandle writer = OpenFile(first_, O_WRONLY);
  // The open is still pushing its size while `first_` pushes another and takes the write lock.
  first_hooks_.size_delay = kLeasePeriod / 2;
  const auto result = world_.Start(process_, second_.Open(root_, file_, O_RDWR | O_TRUNC));
  // The first recall precedes the commit.
  world_.RunFor(first_hooks_.size_delay + std::chrono::seconds(1));
  ASSERT_OK(Run(Append(first_, writer, "synced")));
  ASSERT_OK(Run(first_.Sync(writer)));
  ASSERT_OK(Run(first_.Write(root_, writer, 0, Bytes{'S'})));
  InterceptFirst(
      [this](const LunCommand& command, CommandPlan& plan) { plan.is_held = IsCommit(command); });
  ASSERT_FALSE(result->has_value());
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 3 * kLeasePeriod));
  ASSERT_OK(result->value());
  first_hooks_.size_delay = {};
  Heal();
  EXPECT_EQ(ReadText(second_, "file"), "Synced");
}

TEST_P(CommittedOpenTest, CreateSucceedsAlthoughALaterWriterStalls) {
  const EntryName entry = {first_.GetSuperblock().GetRootInode(), "new"};
  InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
    if (IsCommit(command)) {
      plan.reply_delay = kLeasePeriod / 4;
    }
  });
  const auto result = world_.Start(process_, first_.Create(root_, entry, 0644, O_RDONLY));
  world_.RunFor(kHeartbeatInterval);
  const FileHandle writer = Run(second_.Create(root_, entry, 0644, O_WRONLY)).value().handle;
  ASSERT_OK(Run(Append(second_, writer, "synced")));
  ASSERT_OK(Run(second_.Sync(writer)));
  ASSERT_OK(Run(second_.Write(root_, writer, 0, Bytes{'S'})));
  lun_.SetInterceptor([this](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.initiator == "second" && IsCommit(command);
  });
  ASSERT_FALSE(result->has_value());
  ASSERT_TRUE(world_.RunUntil([&] { return result->has_value(); }, 3 * kLeasePeriod));
  ASSERT_OK(result->value());
  EXPECT_EQ(result->value()->attributes.size, 6);
}

INSTANTIATE_TEST_SUITE_P(Fencing, CommittedOpenTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
