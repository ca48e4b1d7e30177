// A directory's state record: the pause of a dead lister, and a sector that refuses writes.
#include "support/contention_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class DirectoryStateTest : public ContentionFixture {
 protected:
  void SetUp() override { ASSERT_NO_FATAL_FAILURE(StartNodes(2)); }

  DirectoryState ReadState() {
    return ReadRecord<DirectoryState>(root.GetAddress(kDirectoryStateIndex)).value();
  }

  // Makes node 0 pause the writer on node 1 for several seconds, and returns that writer.
  const LoopResult& StartLongPause() {
    SlowDownFirstNode();
    const LoopResult& writer =
        StartLoop(1, [this](Filesystem& filesystem, std::string name) -> Task<Status> {
          CO_RETURN_IF_ERROR(co_await filesystem.MakeNode(caller, {root, name}, S_IFREG));
          co_return Status();
        });
    GetWorld().RunFor(1s);
    GetWorld().Start(*cluster->GetNode(0).process, GetFilesystem(0).ListDirectory(caller, root));
    EXPECT_TRUE(GetWorld().RunUntil([&] { return ReadState().is_paused; }, 20s));
    EXPECT_GT(ReadState().pause_microseconds, 3'000'000);
    return writer;
  }
};

TEST_F(DirectoryStateTest, WritersEndPauseOfDeadListerAfterOneSecond) {
  const LoopResult& writer = StartLongPause();
  cluster->CrashNode(0);
  StopLoopsAfter(2s);
  EXPECT_EQ(writer.error_count, 0);
  EXPECT_LT(writer.max_step_time / 1ms, 1200);
}

TEST_F(DirectoryStateTest, LiveListerKeepsItsPause) {
  StartLongPause();
  int block_read_count = 0;
  InterceptFirstNode(kSlowLatency, [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.data.size() == kBlockSize && ++block_read_count == 1;
  });
  GetWorld().RunFor(2500ms);
  EXPECT_TRUE(ReadState().is_paused);
}

TEST_F(DirectoryStateTest, ChangeAdvancesObservedTimeDespiteTransientMediumError) {
  const int64_t observed_time = RunTask(1, GetFilesystem(1).GetAttributes(root))->modification_time;
  int write_count = 0;
  InterceptFirstNode(0s, [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = WritesRecord<DirectoryState>(command) && ++write_count <= 2;
  });
  ASSERT_OK(MakeNode(0, {root, "file"}));
  EXPECT_GT(ReadState().modification_time, observed_time);
}

// The parameter is whether the LUN has reservations.
class DirectoryTimeTest : public DirectoryStateTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(
        StartNodes(2, /*uses_read_leases=*/false, /*has_reservations=*/GetParam()));
  }

  // Sends the lookup of node 0 that precedes a change of `entry`, in a walk that predicts the
  // change.
  void LookUpBeforeChange(const EntryName& entry) {
    Filesystem& filesystem = GetFilesystem(0);
    ASSERT_OK(RunTask(0, filesystem.GetPermissions(entry.directory)));
    const PathHint hint = {
        .directory = entry.directory, .names = {entry.name}, .changes_entry = true};
    const PathWalkPointer walk = filesystem.BeginWalk(caller, {&hint, 1});
    ASSERT_TRUE(HasErrorCode(RunTask(0, filesystem.Lookup(caller, entry, walk)), ENOENT));
  }

  // Delays a create's write of a `Body` record until after its node's takeover.
  template <typename Body>
  void ExpectNoEffectOfLateCommand() {
    const auto get_time = [&] {
      return RunTask(1, GetFilesystem(1).GetAttributes(root))->modification_time;
    };
    ASSERT_OK(MakeNode(0, {root, "first"}));
    const int64_t observed_time = get_time();
    cluster->RecordFault(60s, 0);
    InterceptFirstNode(0s, [this](const LunCommand& command, CommandPlan& plan) {
      plan.request_delay += WritesRecord<Body>(command) ? 30s : 0s;
      // The abort of an admitted command may execute it, before the takeover.
      plan.is_admitted_early = false;
    });
    SimulatedProcess& process = *cluster->GetNode(0).process;
    GetWorld().Start(process, GetFilesystem(0).MakeNode(caller, {root, "second"}, S_IFREG));
    GetWorld().RunFor(100ms);
    process.Pause();
    GetWorld().RunFor(40s);
    EXPECT_TRUE(
        HasErrorCode(RunTask(1, GetFilesystem(1).Lookup(caller, {root, "second"})), ENOENT));
    EXPECT_EQ(get_time(), observed_time);
    cluster->CrashNode(0);
  }
};

INSTANTIATE_TEST_SUITE_P(Reservations, DirectoryTimeTest, testing::Bool());

// The entry's intent, the read of the times, their intent, and the commit.
TEST_P(DirectoryTimeTest, IdleNodeAdvancesTheTimesInFourRoundTrips) {
  ASSERT_OK(MakeNode(0, {root, "first"}));
  GetWorld().RunFor(2s);
  const int64_t old_time = ReadState().modification_time;
  InterceptFirstNode(
      0s, [](const LunCommand& /*command*/, CommandPlan& plan) { plan.reply_delay = 20ms; });
  const Instant start_time = GetWorld().Now();
  ASSERT_OK(MakeNode(0, {root, "second"}));
  EXPECT_EQ((GetWorld().Now() - start_time) / 20ms, 4);
  EXPECT_GT(ReadState().modification_time, old_time);
}

TEST_P(DirectoryTimeTest, PrefetchedTimesAdvanceInTheRoundTripOfTheEntry) {
  ASSERT_OK(MakeNode(0, {root, "first"}));
  GetWorld().RunFor(2s);
  const int64_t old_time = ReadState().modification_time;
  ASSERT_NO_FATAL_FAILURE(LookUpBeforeChange({root, "second"}));
  InterceptFirstNode(
      0s, [](const LunCommand& /*command*/, CommandPlan& plan) { plan.reply_delay = 20ms; });
  const Instant start_time = GetWorld().Now();
  ASSERT_OK(MakeNode(0, {root, "second"}));
  EXPECT_EQ((GetWorld().Now() - start_time) / 20ms, 2);
  EXPECT_GT(ReadState().modification_time, old_time);
}

TEST_P(DirectoryTimeTest, ChangeAdvancesATimeThatWasObservedAfterItsPrefetch) {
  const InodeId other_directory = MakeNode(0, {root, "first"}, S_IFDIR)->id;
  for (const auto& [is_due_at_prefetch, is_idle] :
       {std::pair{true, true}, {false, true}, {true, false}, {false, false}}) {
    const EntryName entry = {root, fmt::format("due-{}-idle-{}", is_due_at_prefetch, is_idle)};
    SCOPED_TRACE(entry.name);
    GetWorld().RunFor(2s);
    if (!is_due_at_prefetch) {
      ASSERT_OK(MakeNode(1, {root, "peer-" + entry.name}));
    }
    // An idle node advances times that are not due.
    if (!is_idle) {
      ASSERT_NO_FATAL_FAILURE(LookUpBeforeChange({other_directory, "file"}));
    }
    ASSERT_NO_FATAL_FAILURE(LookUpBeforeChange(entry));
    const int64_t observed_time =
        RunTask(1, GetFilesystem(1).GetAttributes(root))->modification_time;
    ASSERT_OK(MakeNode(0, entry));
    EXPECT_GT(ReadState().modification_time, observed_time);
  }
}

// Two renames in opposite directions could otherwise each wait for the other's intent.
TEST_P(DirectoryTimeTest, RenameBetweenDirectoriesSwapsTheirTimesInOrder) {
  std::array directories = {MakeNode(0, {root, "a"}, S_IFDIR)->id,
                            MakeNode(0, {root, "b"}, S_IFDIR)->id};
  std::ranges::sort(directories);
  const EntryName source = {directories[0], "file"};
  const EntryName target = {directories[1], "file"};
  ASSERT_OK(MakeNode(0, source));
  GetWorld().RunFor(2s);
  ASSERT_NO_FATAL_FAILURE(LookUpBeforeChange(target));
  std::vector<SectorNumber> sectors;
  InterceptFirstNode(0s, [&](const LunCommand& command, CommandPlan& /*plan*/) {
    if (WritesRecord<DirectoryState>(command)) {
      sectors.push_back(command.sector);
    }
  });
  ASSERT_OK(RunTask(0, GetFilesystem(0).Rename(caller, source, target, RenameMode::kReplace)));
  EXPECT_EQ(sectors, (std::vector{source.directory.GetAddress(kDirectoryStateIndex).sector,
                                  target.directory.GetAddress(kDirectoryStateIndex).sector}));
  InterceptFirstNode(0s);
}

TEST_P(DirectoryTimeTest, EntryAndTimeChangeTogetherIfTheTimesSwapIsLate) {
  ExpectNoEffectOfLateCommand<DirectoryState>();
}

TEST_P(DirectoryTimeTest, EntryAndTimeChangeTogetherIfTheCommitIsLate) {
  ExpectNoEffectOfLateCommand<Journal>();
}

TEST_P(DirectoryTimeTest, ChangeAdvancesATimeThatWasObservedBeforeItsIntents) {
  ASSERT_OK(MakeNode(0, {root, "first"}));
  GetWorld().RunFor(2s);
  // This time is not due when the change starts.
  ASSERT_OK(MakeNode(1, {root, "second"}));
  ASSERT_OK(RunTask(0, GetFilesystem(0).Lookup(caller, {root, "second"})));
  InterceptFirstNode(0s, [this](const LunCommand& command, CommandPlan& plan) {
    plan.request_delay += WritesRecord<LeafBucket>(command) ? 200ms : 0ms;
  });
  const auto change = GetWorld().Start(*cluster->GetNode(0).process,
                                       GetFilesystem(0).MakeNode(caller, {root, "third"}, S_IFREG));
  GetWorld().RunFor(50ms);
  const int64_t observed_time = RunTask(1, GetFilesystem(1).GetAttributes(root))->modification_time;
  ASSERT_TRUE(GetWorld().RunUntil([&] { return change->has_value(); }, 1s));
  EXPECT_GT(ReadState().modification_time, observed_time);
}

}  // namespace
}  // namespace diskbound
