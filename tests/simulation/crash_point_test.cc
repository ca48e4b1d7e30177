// Interrupts each scenario at every one of its commands, in three ways.
#include "base/coverage.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using enum OperationType;
using namespace std::chrono_literals;

enum class Interruption : uint8_t {
  // The sender crashes just after the command has executed.
  kCrash,
  // The sender pauses, and the command executes after the takeover. Then the sender resumes.
  kHoldAndPause,
  // The sender crashes and restarts at once, and the command is released much later.
  kHoldAndRestart,
};

struct Scenario {
  // Prepares the volume, and returns the action whose commands are enumerated.
  std::function<std::function<void()>(SimulatedCluster&)> prepare;
  // In heartbeat intervals: how long after the action its commands count.
  double duration = 0.5;
};

EntryName MakeRootEntry(SimulatedCluster& cluster, const std::string& name) {
  return {cluster.GetRoot(), name};
}

std::function<void()> StartOnFirstNode(SimulatedCluster& cluster, const Operation& request) {
  return [&cluster, request] {
    cluster.GetWorld().Start(*cluster.GetNode(0).process, cluster.Execute(0, request));
  };
}

// Leaves a file whose extent tree has two levels below the inode.
const Operation& CreateFragmentedFile(SimulatedCluster& cluster) {
  const Operation& opener = CreateFile(cluster, 0, MakeRootEntry(cluster, "a"), 0);
  for (uint64_t index = 0; index < 24; ++index) {
    cluster.Run(0,
                {.type = kWrite, .opener = &opener, .offset = 2 * index * kBlockSize, .size = 100});
  }
  cluster.Run(0, {.type = kSync, .opener = &opener});
  return opener;
}

// Leaves node 0 with a pool, an orphan and unsynced writes.
void PrepareRecovery(SimulatedCluster& cluster) {
  CloseFile(cluster, CreateFile(cluster, 0, MakeRootEntry(cluster, "b"), 9000));
  cluster.Run(0, {.type = kUnlink, .entry = MakeRootEntry(cluster, "b")});
  CreateFile(cluster, 0, MakeRootEntry(cluster, "a"), 9000);
}

// Deletes what the scenarios work on, and overwrites the space once it has been reclaimed.
void ReuseSpace(SimulatedCluster& cluster, size_t node_index) {
  const Operation& list = cluster.Run(node_index, {.type = kList, .inode = cluster.GetRoot()});
  for (const DirectoryEntry& entry : list.listing.entries) {
    cluster.Run(node_index, {.type = kGetAttributes, .inode = entry.inode});
  }
  cluster.Run(node_index, {.type = kUnlink, .entry = MakeRootEntry(cluster, "a")});
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod() / 3);
  CloseFile(cluster, CreateFile(cluster, node_index, MakeRootEntry(cluster, "reused"), 100'000));
}

class CrashPointTest : public FencingModeTest {
 protected:
  void Enumerate(const Scenario& scenario) {
    for (const Interruption interruption :
         {Interruption::kCrash, Interruption::kHoldAndPause, Interruption::kHoldAndRestart}) {
      size_t command_index = 0;
      for (bool is_reached = true; is_reached; ++command_index) {
        SCOPED_TRACE(fmt::format("interruption {} at command {}", static_cast<int>(interruption),
                                 command_index));
        ASSERT_NO_FATAL_FAILURE(RunOnce(scenario, interruption, command_index, is_reached));
      }
      ASSERT_GT(command_index, 2) << "the scenario sent fewer than two commands";
      RecordProperty("command_count", static_cast<int>(command_index - 1));
    }
  }

  // For an operation on the file "a", the file "b" and the directories "x" and "y".
  void EnumerateOperation(
      const std::function<Operation(SimulatedCluster&, InodeId, InodeId)>& create_request) {
    Enumerate({[&](SimulatedCluster& cluster) {
      const InodeId file =
          CloseFile(cluster, CreateFile(cluster, 0, MakeRootEntry(cluster, "a"), 9000));
      CloseFile(cluster, CreateFile(cluster, 1, MakeRootEntry(cluster, "b"), 100));
      MakeDirectory(cluster, 0, MakeRootEntry(cluster, "x"));
      return StartOnFirstNode(
          cluster,
          create_request(cluster, file, MakeDirectory(cluster, 1, MakeRootEntry(cluster, "y"))));
    }});
  }

 private:
  static void RunOnce(const Scenario& scenario, Interruption interruption, size_t command_index,
                      bool& is_reached) {
    SimulatedCluster cluster(1, GetOptions(3));
    World& world = cluster.GetWorld();
    ASSERT_OK(cluster.MountAll());
    const std::function<void()> action = scenario.prepare(cluster);
    std::optional<size_t> victim;
    size_t command_count = 0;
    cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
      if (command.priority == Priority::kHeartbeat || command_count++ != command_index) {
        return;
      }
      victim = cluster.GetNodeIndex(*command.process);
      plan.is_held = interruption != Interruption::kCrash;
      plan.is_split = false;
      world.Schedule(plan.request_delay + 1ns, [&] {
        if (interruption == Interruption::kHoldAndPause) {
          cluster.PauseNode(*victim);
        } else {
          cluster.CrashNode(*victim);
        }
        if (interruption == Interruption::kHoldAndRestart) {
          cluster.StartNode(*victim);
        }
      });
    };
    action();
    is_reached =
        world.RunUntil([&] { return victim.has_value(); },
                       std::chrono::duration_cast<Duration>(
                           cluster.GetSuperblock().GetHeartbeatInterval() * scenario.duration));
    cluster.GetHooks().intercept_command = nullptr;
    world.RunFor(10ms);
    ASSERT_OK(cluster.CheckVolumeCopy());
    if (is_reached) {
      world.RunFor(cluster.GetLeasePeriod());
      ReuseSpace(cluster, *victim == 1 ? 2 : 1);
      cluster.GetLun().ReleaseHeldCommands();
      world.RunFor(10ms);
      ASSERT_OK(cluster.CheckVolumeCopy(/*verify_data=*/true));
      cluster.ResumeNode(*victim);
    }
    world.RunFor(cluster.GetLeasePeriod() / 4);
    ASSERT_OK(RunFinalCheck(cluster));
  }
};

TEST_P(CrashPointTest, Create) {
  EnumerateOperation([](auto& cluster, InodeId, InodeId) {
    return Operation{.type = kCreate, .entry = MakeRootEntry(cluster, "c"), .flags = O_RDWR};
  });
}

TEST_P(CrashPointTest, MakeDirectory) {
  EnumerateOperation([](auto&, InodeId, InodeId directory) {
    return Operation{.type = kMakeDirectory, .entry = {directory, "c"}};
  });
}

TEST_P(CrashPointTest, MakeSymlink) {
  EnumerateOperation([](auto&, InodeId, InodeId directory) {
    return Operation{.type = kMakeSymlink, .entry = {directory, "c"}, .size = 300};
  });
}

TEST_P(CrashPointTest, Link) {
  EnumerateOperation([](auto&, InodeId file, InodeId directory) {
    return Operation{.type = kLink, .entry = {directory, "c"}, .inode = file};
  });
}

TEST_P(CrashPointTest, Unlink) {
  EnumerateOperation([](auto& cluster, InodeId, InodeId) {
    return Operation{.type = kUnlink, .entry = MakeRootEntry(cluster, "b")};
  });
}

TEST_P(CrashPointTest, RemoveDirectory) {
  EnumerateOperation([](auto& cluster, InodeId, InodeId) {
    return Operation{.type = kRemoveDirectory, .entry = MakeRootEntry(cluster, "y")};
  });
}

TEST_P(CrashPointTest, ChangeOwner) {
  EnumerateOperation(
      [](auto&, InodeId file, InodeId) { return Operation{.type = kChangeOwner, .inode = file}; });
}

TEST_P(CrashPointTest, RenameOverAFile) {
  EnumerateOperation([](auto& cluster, InodeId, InodeId) {
    return Operation{.type = kRename,
                     .entry = MakeRootEntry(cluster, "a"),
                     .target = MakeRootEntry(cluster, "b")};
  });
}

TEST_P(CrashPointTest, MoveDirectory) {
  EnumerateOperation([](auto& cluster, InodeId, InodeId directory) {
    return Operation{
        .type = kRename, .entry = MakeRootEntry(cluster, "x"), .target = {directory, "x"}};
  });
}

TEST_P(CrashPointTest, Exchange) {
  EnumerateOperation([](auto& cluster, InodeId, InodeId) {
    return Operation{.type = kRename,
                     .entry = MakeRootEntry(cluster, "a"),
                     .target = MakeRootEntry(cluster, "x"),
                     .rename_mode = RenameMode::kExchange};
  });
}

TEST_P(CrashPointTest, RenameAFileThatAPeerIsWriting) {
  Enumerate({[](SimulatedCluster& cluster) {
               CreateFile(cluster, 1, MakeRootEntry(cluster, "a"), 9000);
               return StartOnFirstNode(cluster, {.type = kRename,
                                                 .entry = MakeRootEntry(cluster, "a"),
                                                 .target = MakeRootEntry(cluster, "b")});
             },
             1.5});
}

TEST_P(CrashPointTest, Write) {
  Enumerate({[](SimulatedCluster& cluster) {
               const Operation& opener = CreateFragmentedFile(cluster);
               return StartOnFirstNode(
                   cluster, {.type = kWrite, .opener = &opener, .offset = 50, .size = 9000});
             },
             5});
}

TEST_P(CrashPointTest, Sync) {
  Enumerate({[](SimulatedCluster& cluster) {
    const Operation& opener = CreateFile(cluster, 0, MakeRootEntry(cluster, "a"), 300'000);
    return StartOnFirstNode(cluster, {.type = kSync, .opener = &opener});
  }});
}

TEST_P(CrashPointTest, Truncate) {
  Enumerate({[](SimulatedCluster& cluster) {
    const InodeId file = CloseFile(cluster, CreateFragmentedFile(cluster));
    return StartOnFirstNode(cluster,
                            {.type = kTruncate, .inode = file, .size = 10 * kBlockSize + 50});
  }});
}

TEST_P(CrashPointTest, Reclamation) {
  Enumerate({[](SimulatedCluster& cluster) {
               CloseFile(cluster, CreateFragmentedFile(cluster));
               return StartOnFirstNode(cluster,
                                       {.type = kUnlink, .entry = MakeRootEntry(cluster, "a")});
             },
             10});
}

TEST_P(CrashPointTest, TrieSplit) {
  TakeBranchCounts();
  Enumerate({[](SimulatedCluster& cluster) {
    const InodeId directory = MakeDirectory(cluster, 0, MakeRootEntry(cluster, "x"));
    MakeDirectory(cluster, 0, {directory, MakeLongName(0)});
    return StartOnFirstNode(cluster,
                            {.type = kMakeDirectory, .entry = {directory, MakeLongName(1)}});
  }});
  EXPECT_GT(TakeBranchCounts()["trie.split"], 0);
}

TEST_P(CrashPointTest, TrieMerge) {
  Enumerate({[](SimulatedCluster& cluster) {
               const InodeId directory = MakeDirectory(cluster, 0, MakeRootEntry(cluster, "x"));
               MakeDirectory(cluster, 0, {directory, MakeLongName(0)});
               MakeDirectory(cluster, 0, {directory, MakeLongName(1)});
               cluster.Run(0, {.type = kRemoveDirectory, .entry = {directory, MakeLongName(0)}});
               return StartOnFirstNode(
                   cluster, {.type = kRemoveDirectory, .entry = {directory, MakeLongName(1)}});
             },
             2});
}

TEST_P(CrashPointTest, RecoveryByAPeer) {
  Enumerate({[](SimulatedCluster& cluster) {
               PrepareRecovery(cluster);
               cluster.CrashNode(0);
               cluster.GetWorld().RunFor(cluster.GetLeasePeriod() * 3 / 4);
               CHECK(cluster.GetTakeoverCount() == 0);
               return [] {};
             },
             5});
}

TEST_P(CrashPointTest, RecoveryByARestart) {
  Enumerate({[](SimulatedCluster& cluster) {
    PrepareRecovery(cluster);
    cluster.CrashNode(0);
    return [&cluster] { cluster.StartNode(0); };
  }});
}

TEST_P(CrashPointTest, RejoinAfterATakeover) {
  Enumerate({[](SimulatedCluster& cluster) {
    PrepareRecovery(cluster);
    cluster.PauseNode(0);
    cluster.GetWorld().RunFor(cluster.GetLeasePeriod() * 2);
    return [&cluster] { cluster.ResumeNode(0); };
  }});
}

TEST_P(CrashPointTest, Unmount) {
  Enumerate({[](SimulatedCluster& cluster) {
               PrepareRecovery(cluster);
               return [&cluster] {
                 cluster.GetWorld().Start(*cluster.GetNode(0).process, cluster.Unmount(0));
               };
             },
             6});
}

INSTANTIATE_TEST_SUITE_P(Fencing, CrashPointTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
