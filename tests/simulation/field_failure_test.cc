// Failures that other cluster filesystems have had in production. Every test also ends with the
// simulator's check of the history, of fsck and of the space.
#include <dirent.h>

#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;
using namespace std::chrono_literals;
using testing::AnyOf;

constexpr size_t kNodeCount = 4;

class FieldFailureTest : public FencingModeTest {
 protected:
  void SetUp() override { ASSERT_OK(cluster.MountAll()); }
  void TearDown() override {
    if (!HasFailure()) {
      ASSERT_OK(RunFinalCheck(cluster));
    }
  }

  // Runs `client` on every node at once.
  void RunOnAllNodes(const std::function<Task<>(size_t)>& client) {
    std::vector<std::shared_ptr<std::optional<bool>>> results;
    results.reserve(kNodeCount);
    for (size_t index = 0; index < kNodeCount; ++index) {
      results.push_back(world.Start(*cluster.GetNode(index).process, client(index)));
    }
    const Status status = cluster.WaitUntil(
        [&] {
          return std::ranges::all_of(results,
                                     [](const auto& result) { return result->has_value(); });
        },
        10 * lease_period, "the clients");
    ASSERT_OK(status);
  }

  // Runs request i on node i, each after a random delay of up to a few round trips.
  std::vector<int> Race(const std::vector<Operation>& requests) {
    std::vector<int> errors(requests.size());
    RunOnAllNodes([&](size_t index) -> Task<> {
      if (index < requests.size()) {
        co_await cluster.GetNode(index).process->Sleep(
            world.GetRandom().GenerateDuration(100us, 4ms));
        errors[index] = (co_await cluster.Execute(index, requests[index]))->error;
      }
    });
    return errors;
  }

  Task<const Operation*> Open(size_t index, InodeId file, int flags = O_RDONLY) {
    return cluster.Execute(index, {.type = kOpen, .inode = file, .flags = flags});
  }
  Task<const Operation*> ReadAll(const Operation& opener) {
    return cluster.Execute(opener.node_index,
                           {.type = kRead, .opener = &opener, .offset = 0, .size = 200'000});
  }
  const Operation& OpenNow(size_t index, InodeId file, int flags = O_RDONLY) {
    return *world.Run(*cluster.GetNode(index).process, Open(index, file, flags));
  }
  const Operation& ReadAllNow(const Operation& opener) {
    return *world.Run(*cluster.GetNode(opener.node_index).process, ReadAll(opener));
  }

  Task<> RemoveTree(size_t index, InodeId directory) {
    const Operation* const list =
        co_await cluster.Execute(index, {.type = kList, .inode = directory});
    for (const DirectoryEntry& entry : list->listing.entries) {
      co_await RemoveTree(index, entry.inode);
      const Operation* const removal = co_await cluster.Execute(
          index, {.type = kRemoveDirectory, .entry = {directory, entry.name}});
      EXPECT_THAT(removal->error, AnyOf(0, ENOENT, ESTALE, ENOTEMPTY));
    }
  }

  SimulatedCluster cluster{1, GetOptions(kNodeCount)};
  World& world = cluster.GetWorld();
  const InodeId root = cluster.GetRoot();
  const Duration lease_period = cluster.GetLeasePeriod();
};

TEST_P(FieldFailureTest, HeartbeatsWithLostRepliesEvictNobody) {
  const Operation& opener = CreateFile(cluster, 0, {root, "a"}, 100);
  size_t heartbeat_count = 0;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.sector == kSlotTableSector && command.kind == Command::Kind::kCompareAndWrite) {
      plan.is_reply_lost = ++heartbeat_count % 2 == 1;
    }
  };
  world.RunFor(3 * lease_period);
  EXPECT_GT(heartbeat_count, 50);
  EXPECT_EQ(cluster.GetTakeoverCount(), 0);
  EXPECT_EQ(cluster.Run(0, {.type = kSync, .opener = &opener}).error, 0);
}

TEST_P(FieldFailureTest, StallOfThreeLeasePeriodsEvictsNobody) {
  const Operation& opener = CreateFile(cluster, 0, {root, "a"}, 9000);
  cluster.GetLun().Stall(3 * lease_period);
  world.RunFor(4 * lease_period);
  EXPECT_EQ(cluster.GetTakeoverCount(), 0);
  EXPECT_EQ(cluster.Run(0, {.type = kSync, .opener = &opener}).error, 0);
  EXPECT_EQ(ReadAllNow(OpenNow(1, opener.inode)).data.size(), 9000);
}

TEST_P(FieldFailureTest, RestartedHostNeedNotWaitForItsLease) {
  for (const bool reboots_machine : {false, true}) {
    const InodeId file = CreateFile(cluster, 0, {root, "a"}, 9000).inode;
    const Instant start = world.Now();
    cluster.CrashNode(0, reboots_machine);
    ASSERT_OK(cluster.MountAll());
    EXPECT_EQ(cluster.Run(1, {.type = kGetAttributes, .inode = file}).error, 0);
    EXPECT_LT(world.Now() - start, lease_period / 4);
  }
}

TEST_P(FieldFailureTest, SecondLiveMountOfANameIsRefused) {
  const Operation& opener = CreateFile(cluster, 0, {root, "a"}, 100);
  for (SimulatedMachine* machine : {cluster.GetNode(0).machine, &world.AddMachine()}) {
    SimulatedProcess& process = world.StartProcess(*machine);
    SimulatedDevice device(cluster.GetLun(), process, cluster.GetNode(0).name);
    Filesystem filesystem(process, device, process, cluster.GetNode(0).name);
    EXPECT_TRUE(HasErrorCode(world.Run(process, filesystem.Mount()), EBUSY));
    process.Crash();
  }
  EXPECT_EQ(cluster.Run(0, {.type = kSync, .opener = &opener}).error, 0);
  EXPECT_EQ(cluster.GetTakeoverCount(), 0);
}

TEST_P(FieldFailureTest, TimedOutWriteCannotDamageReusedSpace) {
  const Operation& opener = CreateFile(cluster, 0, {root, "a"}, 0);
  size_t held_count = 0;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind == Command::Kind::kWrite && held_count++ == 0;
  };
  cluster.RecordFault(lease_period);
  cluster.Run(0, {.type = kWrite, .opener = &opener, .size = 100'000});
  CloseFile(cluster, opener);
  ASSERT_GT(held_count, 0);
  EXPECT_EQ(cluster.Run(1, {.type = kUnlink, .entry = {root, "a"}}).error, 0);
  world.RunFor(2 * lease_period);
  // Every block that can be allocated gets new data.
  const Operation& filler = CreateFile(cluster, 1, {root, "filler"}, 0);
  for (uint64_t size = kMaxTransferSize; size >= kBlockSize;) {
    size = cluster.Run(1, {.type = kWrite, .opener = &filler, .size = size}).error == 0 ? size
                                                                                        : size / 4;
  }
  CloseFile(cluster, filler);
  cluster.GetLun().ReleaseHeldCommands();
  world.RunFor(1s);
  ASSERT_OK(cluster.CheckVolumeCopy(/*verify_data=*/true));
}

TEST_P(FieldFailureTest, PausedNodeStaysFencedAfterEveryPeerHasUnmounted) {
  const Operation& opener = CreateFile(cluster, 0, {root, "a"}, 100'000);
  cluster.PauseNode(0);
  world.Start(*cluster.GetNode(0).process, cluster.Execute(0, {.type = kSync, .opener = &opener}));
  world.RunFor(2 * lease_period);
  for (size_t index = 1; index < kNodeCount; ++index) {
    world.Run(*cluster.GetNode(index).process, cluster.Unmount(index));
  }
  cluster.ResumeNode(0);
  world.RunFor(lease_period);
  ASSERT_OK(cluster.GetStatus());
}

TEST_P(FieldFailureTest, OnlyOneOfTwoCrossingDirectoryMovesSucceeds) {
  for (int iteration = 0; iteration < 40; ++iteration) {
    const InodeId parent = MakeDirectory(cluster, 2, {root, std::to_string(iteration)});
    const InodeId left = MakeDirectory(cluster, 2, {parent, "left"});
    const InodeId right = MakeDirectory(cluster, 2, {parent, "right"});
    const InodeId below_left =
        MakeDirectory(cluster, 3, {MakeDirectory(cluster, 3, {left, "x"}), "y"});
    const InodeId below_right = MakeDirectory(cluster, 3, {right, "x"});
    EXPECT_THAT(
        Race({{.type = kRename, .entry = {parent, "left"}, .target = {below_right, "moved"}},
              {.type = kRename, .entry = {parent, "right"}, .target = {below_left, "moved"}}}),
        testing::UnorderedElementsAre(0, EINVAL));
  }
}

TEST_P(FieldFailureTest, CreateRacesRemovalAndRenameOfItsParent) {
  std::set<bool> outcomes;
  for (int iteration = 0; iteration < 100; ++iteration) {
    const EntryName entry = {root, std::to_string(iteration)};
    const InodeId directory = MakeDirectory(cluster, 3, entry);
    const std::vector<int> errors =
        Race({{.type = kCreate, .entry = {directory, "a"}, .flags = O_RDWR},
              {.type = kRemoveDirectory, .entry = entry},
              {.type = kRename, .entry = entry, .target = {root, entry.name + "-moved"}}});
    EXPECT_NE(errors[0] == 0, errors[1] == 0);
    EXPECT_NE(errors[2] == 0, errors[1] == 0);
    outcomes.insert(errors[0] == 0);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_P(FieldFailureTest, AllNodesCreateAndRemoveOneTree) {
  RunOnAllNodes([&](size_t index) -> Task<> {
    for (int iteration = 0; iteration < 20; ++iteration) {
      InodeId directory = root;
      for (size_t depth = 0; depth < 4 && directory != InodeId(); ++depth) {
        const EntryName entry = {directory, MakeLongName(depth < 2 ? 0 : index)};
        EXPECT_THAT(
            (co_await cluster.Execute(index, {.type = kMakeDirectory, .entry = entry}))->error,
            AnyOf(0, EEXIST, ENOENT, ESTALE));
        directory =
            (co_await cluster.Execute(index, {.type = kLookup, .entry = entry}))->attributes.id;
      }
      co_await RemoveTree(index, root);
    }
  });
}

TEST_P(FieldFailureTest, OpenDuringRenameReplaceAlwaysGetsOneWholeVersion) {
  CloseFile(cluster, CreateFile(cluster, 0, {root, "a"}, 9000));
  const Instant end = world.Now() + lease_period / 2;
  std::set<InodeId> versions;
  RunOnAllNodes([&](size_t index) -> Task<> {
    while (world.Now() < end) {
      const Operation* opener = nullptr;
      if (index < 2) {
        const EntryName entry = {root, std::to_string(index)};
        opener =
            co_await cluster.Execute(index, {.type = kCreate, .entry = entry, .flags = O_RDWR});
        co_await cluster.Execute(index, {.type = kWrite, .opener = opener, .size = 9000});
        co_await cluster.Execute(index, {.type = kRename, .entry = entry, .target = {root, "a"}});
      } else {
        const Operation* const lookup =
            co_await cluster.Execute(index, {.type = kLookup, .entry = {root, "a"}});
        opener = co_await Open(index, lookup->attributes.id);
        CHECK(lookup->error == 0 && opener->error == 0);
        EXPECT_EQ((co_await ReadAll(*opener))->data.size(), 9000);
        versions.insert(opener->inode);
      }
      cluster.Release(*opener);
      co_await cluster.GetNode(index).process->Sleep(
          world.GetRandom().GenerateDuration(1us, 100ms));
    }
  });
  EXPECT_GT(versions.size(), 100);
}

TEST_P(FieldFailureTest, ListingDuringRenamesShowsExactlyOneName) {
  constexpr size_t kEntryCount = 20;
  for (size_t index = 0; index < kEntryCount; ++index) {
    MakeDirectory(cluster, 0, {root, MakeLongName(index)});
  }
  size_t listing_count = 0;
  RunOnAllNodes([&](size_t index) -> Task<> {
    for (size_t name = index; listing_count < 100;) {
      if (index < 2) {
        const size_t previous = std::exchange(name, name + 2 * kEntryCount);
        EXPECT_EQ((co_await cluster.Execute(index, {.type = kRename,
                                                    .entry = {root, MakeLongName(previous)},
                                                    .target = {root, MakeLongName(name)}}))
                      ->error,
                  0);
      } else {
        EXPECT_EQ((co_await cluster.Execute(index, {.type = kList, .inode = root}))
                      ->listing.entries.size(),
                  kEntryCount);
        ++listing_count;
      }
    }
  });
}

TEST_P(FieldFailureTest, AppendsFromAllNodesAreAllKept) {
  const InodeId file = CloseFile(cluster, CreateFile(cluster, 0, {root, "a"}, 0));
  RunOnAllNodes([&](size_t index) -> Task<> {
    const Operation* const opener = co_await Open(index, file, O_RDWR);
    for (int count = 0; count < 50; ++count) {
      EXPECT_EQ(
          (co_await cluster.Execute(index, {.type = kWrite, .opener = opener, .size = 777}))->error,
          0);
      co_await cluster.GetNode(index).process->Sleep(
          world.GetRandom().GenerateDuration(1ms, 100ms));
    }
  });
  EXPECT_EQ(ReadAllNow(OpenNow(0, file)).data.size(), kNodeCount * 50 * 777);
}

TEST_P(FieldFailureTest, FollowerOfACrashedWriterSeesNoZerosAndWaitsAtMostALease) {
  const Operation& writer = CreateFile(cluster, 0, {root, "a"}, 0);
  const Operation& follower = OpenNow(1, writer.inode);
  for (uint64_t count = 1; count <= 10; ++count) {
    cluster.Run(0, {.type = kWrite, .opener = &writer, .size = 5000});
    EXPECT_EQ(ReadAllNow(follower).data.size(), count * 5000);
  }
  cluster.Run(0, {.type = kWrite, .opener = &writer, .size = 100'000});
  cluster.CrashNode(0);
  const Operation& read = ReadAllNow(follower);
  EXPECT_THAT(read.data.size(), AnyOf(50'000, 150'000));
  EXPECT_EQ(std::ranges::count(read.data, 0), 0);
  EXPECT_LE(read.return_time - read.invocation_time, lease_period);
}

TEST_P(FieldFailureTest, HeldFileAndDirectoryOutliveTheirRecreation) {
  const InodeId directory = MakeDirectory(cluster, 1, {root, "x"});
  const Operation& opener =
      OpenNow(0, CloseFile(cluster, CreateFile(cluster, 1, {directory, "a"}, 9000)), O_RDWR);
  cluster.Run(1, {.type = kUnlink, .entry = {directory, "a"}});
  cluster.Run(1, {.type = kRemoveDirectory, .entry = {root, "x"}});
  world.RunFor(3 * lease_period);
  CloseFile(cluster, CreateFile(cluster, 1, {MakeDirectory(cluster, 1, {root, "x"}), "a"}, 500));
  EXPECT_EQ(cluster.Run(0, {.type = kWrite, .opener = &opener, .size = 1000}).error, 0);
  EXPECT_EQ(ReadAllNow(opener).data.size(), 10'000);
  for (const OperationType type : {kLookup, kMakeDirectory}) {
    EXPECT_THAT(cluster.Run(0, {.type = type, .entry = {directory, "a"}}).error,
                AnyOf(ENOENT, ESTALE));
  }
}

TEST_P(FieldFailureTest, RemovedDirectoryIsNotMistakenForTheNextUserOfItsBlock) {
  const InodeId directory = MakeDirectory(cluster, 0, {root, "x"});
  const InodeId removed = {directory.block, directory.allocation_id + 2};
  for (size_t index = 0; index < kNodeCount; ++index) {
    EXPECT_THAT(
        cluster.Run(index, {.type = kRename, .entry = {root, "x"}, .target = {removed, "y"}}).error,
        AnyOf(ENOENT, ESTALE));
  }
}

TEST_P(FieldFailureTest, IdleWritesBecomeDurableWithoutASync) {
  const InodeId file = CreateFile(cluster, 0, {root, "a"}, 9000).inode;
  world.RunFor(lease_period / 4);
  cluster.CrashNode(0);
  EXPECT_EQ(ReadAllNow(OpenNow(1, file)).data.size(), 9000);
}

INSTANTIATE_TEST_SUITE_P(Fencing, FieldFailureTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
