// Repeated pauses of one directory: how soon they start and take effect.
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

}  // namespace
}  // namespace diskbound
