// Repeated pauses of one directory: how soon they start and take effect.
#include <gtest/gtest-spi.h>

#include "support/contention_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Node 0 lists slowly, and node 1 changes the directory all the time.
class WriterPauseTest : public ContentionFixture {
 protected:
  // Ends just after a first pause.
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StartNodes(3));
    InterceptFirstNode(10ms);
    StartLoop(1, [this](Filesystem& filesystem, std::string name) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await filesystem.MakeNode(caller, {root, name}, S_IFREG));
      co_return Status();
    });
    GetWorld().RunFor(100ms);
    ASSERT_TRUE(StartPause());
    ASSERT_TRUE(GetWorld().RunUntil([&] { return !ReadState().is_paused; }, 5s));
  }

  DirectoryState ReadState() {
    return ReadRecord<DirectoryState>(root.GetAddress(kDirectoryStateIndex)).value();
  }
  bool StartPause() {
    GetWorld().Start(*cluster->GetNode(0).process, GetFilesystem(0).ListDirectory(caller, root));
    return GetWorld().RunUntil([&] { return ReadState().is_paused; }, 5s);
  }
};

TEST_F(WriterPauseTest, OccasionalWriterLearnsOfThePauseFromItsLookup) {
  ASSERT_OK(MakeNode(2, {root, "first"}));
  ASSERT_TRUE(StartPause());
  EXPECT_TRUE(HasErrorCode(RunTask(2, GetFilesystem(2).Lookup(caller, {root, "second"})), ENOENT));
  GetWorld().RunFor(1ms);
  ASSERT_OK(MakeNode(2, {root, "second"}));
  EXPECT_FALSE(ReadState().is_paused);
}

TEST_F(WriterPauseTest, ListerClearsTheLengthAfterThreeTimesAsLong) {
  const std::chrono::microseconds length(ReadState().pause_microseconds);
  GetWorld().RunFor(length * 3);
  EXPECT_GT(ReadState().pause_microseconds, 0);
  GetWorld().RunFor(100ms);
  EXPECT_EQ(ReadState().pause_microseconds, 0);
}

// Node 0 reads only 20 blocks a second, so that a pass over 1,500 entries takes as long as one over
// millions would.
class SlowPassTest : public ContentionFixture {
 protected:
  static constexpr size_t kEntryCount = 1500;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StartNodes(2));
    for (size_t index = 0; index < kEntryCount; ++index) {
      ASSERT_OK(MakeNode(1, {root, fmt::format("{:060}", index)}));
    }
    InterceptFirstNode(0s, [this](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kRead && command.data.size() == kBlockSize) {
        next_read_time_ = std::max(next_read_time_, GetWorld().Now()) + 50ms;
        plan.request_delay += next_read_time_ - GetWorld().Now();
      }
    });
  }

  int ListForErrno() {
    const auto listing = RunTask(0, GetFilesystem(0).ListDirectory(caller, root));
    return listing ? 0 : listing.error().code;
  }

 private:
  Instant next_read_time_{};
};

TEST_F(SlowPassTest, UnchangedDirectoryIsListed) { EXPECT_EQ(ListForErrno(), 0); }

// Bug 1550: two passes do not fit in one pause.
TEST_F(SlowPassTest, OpenBugListingTimesOutBesideAWriter) {
  StartLoop(1, [this](Filesystem& filesystem, std::string name) -> Task<Status> {
    co_await cluster->GetNode(1).process->Sleep(100ms);
    CO_RETURN_IF_ERROR(co_await filesystem.MakeNode(caller, {root, name}, S_IFREG));
    co_return Status();
  });
  const int listing_errno = ListForErrno();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(listing_errno, 0), fmt::format("Which is: {}", ETIMEDOUT));
  StopLoopsAfter(0s);
}

}  // namespace
}  // namespace diskbound
