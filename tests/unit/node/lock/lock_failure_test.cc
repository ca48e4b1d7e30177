// Advisory locks that are lost, that time out, and that need a block of a full volume.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class LockFailureTest : public FencingModeTest {
 protected:
  static constexpr size_t kGroupCount = 3;

  static SimulatedClusterOptions GetSmallVolumeOptions() {
    SimulatedClusterOptions options = GetOptions(2);
    options.format.group_count = kGroupCount;
    return options;
  }

  void SetUp() override { ASSERT_OK(cluster.MountAll()); }
  void TearDown() override { ASSERT_OK(cluster.CheckVolumeCopy(true)); }

  Filesystem& GetFilesystem(size_t index) { return *cluster.GetNode(index).filesystem; }
  template <typename T>
  T Run(size_t index, Task<T> task) {
    return cluster.GetWorld().Run(*cluster.GetNode(index).process, std::move(task));
  }
  OpenedFile OpenFile(size_t index, const std::string& name) {
    return Run(index, GetFilesystem(index).Create({}, {root, name}, 0644, O_RDWR)).value();
  }
  // Returns errno or 0.
  int SetLock(size_t index, FileHandle handle, LockMode mode) {
    const FileLock lock = {.range = {.mode = mode}, .owner = handle, .handle = handle};
    const Status status = Run(index, GetFilesystem(index).SetLock(lock));
    return status ? 0 : status.error().code;
  }

  // The caller has a descriptor of `handle`.
  Credentials MakeHolder(FileHandle handle) {
    return {.has_lost_lock = [this, handle](LostLocks lost_locks) -> Task<bool> {
      ++inspection_count;
      co_return lost_locks.contains(handle);
    }};
  }
  // Node 0 has not run since its takeover when this returns.
  void TakeOverPausedNode() {
    cluster.PauseNode(0);
    cluster.GetWorld().RunFor(2 * cluster.GetLeasePeriod());
    ASSERT_EQ(cluster.GetTakeoverCount(), 1);
    cluster.ResumeNode(0);
  }

  // Holds node 0's compare-and-writes other than heartbeats, after the first `passed_count`.
  void HoldChanges(int passed_count) {
    cluster.GetHooks().intercept_command = [this, passed_count](const LunCommand& command,
                                                                CommandPlan& plan) mutable {
      plan.is_held = command.process == cluster.GetNode(0).process && !command.expected.empty() &&
                     command.priority != Priority::kHeartbeat && passed_count-- <= 0;
    };
  }
  void ReleaseChanges() {
    cluster.Heal();
    cluster.GetWorld().RunFor(5s);
    ASSERT_EQ(cluster.GetTakeoverCount(), 0);
  }

  // Takes every block that ordinary allocations can get.
  void FillVolume() {
    const FileHandle filler = OpenFile(0, "filler").handle;
    const Bytes data(16 * kBlockSize, 1);
    while (Run(0, GetFilesystem(0).Write({}, filler, std::nullopt, data))) {
    }
    ASSERT_OK(Run(0, GetFilesystem(0).Flush(filler)));
    Result<Attributes> created;
    while (created) {
      const EntryName entry = {root, fmt::format("filler{}", filler_count++)};
      created = Run(0, GetFilesystem(0).MakeNode({}, entry, S_IFREG));
    }
    ASSERT_EQ(created.error().code, ENOSPC);
  }

  SimulatedCluster cluster{1, GetSmallVolumeOptions()};
  const InodeId root = cluster.GetRoot();
  size_t inspection_count = 0;
  size_t filler_count = 0;
};

TEST_P(LockFailureTest, HolderOfALostLockChangesNothingUntilItReleasesTheHandle) {
  Filesystem& filesystem = GetFilesystem(0);
  const FileHandle lock = OpenFile(0, "lock").handle;
  const OpenedFile file = OpenFile(0, "stale");
  const InodeId id = file.attributes.id;
  const Credentials holder = MakeHolder(lock);
  const EntryName stale = {root, "stale"};
  const EntryName catalog = {root, "catalog"};
  ASSERT_EQ(SetLock(0, lock, LockMode::kExclusive), 0);
  ASSERT_OK(Run(0, filesystem.MakeNode(holder, {root, "directory"}, S_IFDIR)));
  EXPECT_EQ(inspection_count, 0);
  cluster.GetWorld().RunFor(5s);
  TakeOverPausedNode();

  const auto is_refused = [&](auto task) { return HasErrorCode(Run(0, std::move(task)), EIO); };
  EXPECT_TRUE(is_refused(filesystem.Rename(holder, stale, catalog, RenameMode::kReplace)));
  EXPECT_TRUE(is_refused(filesystem.Link(holder, id, catalog)));
  EXPECT_TRUE(is_refused(filesystem.Unlink(holder, stale)));
  EXPECT_TRUE(is_refused(filesystem.RemoveDirectory(holder, {root, "directory"})));
  EXPECT_TRUE(is_refused(filesystem.Create(holder, catalog, 0644, O_RDWR)));
  EXPECT_TRUE(is_refused(filesystem.MakeNode(holder, catalog, S_IFDIR)));
  EXPECT_TRUE(is_refused(filesystem.MakeSymlink(holder, catalog, "target")));
  EXPECT_TRUE(is_refused(filesystem.Open(holder, id, O_RDWR | O_TRUNC)));
  EXPECT_TRUE(is_refused(filesystem.SetAttributes(holder, id, {.mode = 0600})));
  EXPECT_TRUE(is_refused(filesystem.Write(holder, file.handle, 0, Bytes(1))));
  EXPECT_TRUE(is_refused(filesystem.Allocate(holder, file.handle, {.size = 1})));
  EXPECT_TRUE(is_refused(filesystem.SetExtendedAttribute(holder, id, "user.name", "value", 0)));
  EXPECT_TRUE(is_refused(filesystem.RemoveExtendedAttribute(holder, id, "user.name")));

  ASSERT_OK(Run(0, filesystem.Open(holder, id, O_RDONLY)));
  ASSERT_OK(Run(0, filesystem.Write(MakeHolder(file.handle), file.handle, 0, Bytes(1))));
  filesystem.Release(lock);
  inspection_count = 0;
  ASSERT_OK(Run(0, filesystem.Rename(holder, stale, catalog, RenameMode::kNoReplace)));
  EXPECT_EQ(inspection_count, 0);
}

TEST_P(LockFailureTest, WaiterSurvivesTheLossOfALocalHoldersLock) {
  const FileHandle holder = OpenFile(0, "lock").handle;
  const FileHandle waiter = OpenFile(0, "lock").handle;
  ASSERT_EQ(SetLock(0, holder, LockMode::kExclusive), 0);
  ASSERT_EQ(SetLock(0, waiter, LockMode::kExclusive), EAGAIN);
  TakeOverPausedNode();
  EXPECT_EQ(SetLock(0, holder, LockMode::kUnlocked), 0);
  EXPECT_EQ(SetLock(0, holder, LockMode::kExclusive), EIO);
  EXPECT_EQ(SetLock(0, waiter, LockMode::kExclusive), 0);
  ASSERT_OK(Run(0, GetFilesystem(0).MakeNode(MakeHolder(waiter), {root, "file"}, S_IFREG)));
}

TEST_P(LockFailureTest, UpgradeThatTimesOutKeepsOnlyTheOldLock) {
  const FileHandle holder = OpenFile(0, "lock").handle;
  const FileHandle peer = OpenFile(1, "lock").handle;
  cluster.GetWorld().RunFor(5s);
  std::set<int> errors;
  for (int passed_count = 0; !errors.contains(0); ++passed_count) {
    ASSERT_EQ(SetLock(0, holder, LockMode::kShared), 0);
    HoldChanges(passed_count);
    const int error = SetLock(0, holder, LockMode::kExclusive);
    errors.insert(error);
    ASSERT_NO_FATAL_FAILURE(ReleaseChanges());
    EXPECT_EQ(SetLock(1, peer, LockMode::kExclusive), EAGAIN);
    EXPECT_EQ(SetLock(1, peer, LockMode::kShared), error == 0 ? EAGAIN : 0);
    ASSERT_EQ(SetLock(1, peer, LockMode::kUnlocked), 0);
  }
  EXPECT_EQ(errors, std::set({0, ETIMEDOUT, EIO}));
}

TEST_P(LockFailureTest, DowngradeThatTimesOutWithoutACommitKeepsTheOldLock) {
  const FileHandle holder = OpenFile(0, "lock").handle;
  const FileHandle reader = OpenFile(0, "lock").handle;
  // The escalation keeps the list unchanged.
  GetFilesystem(0).RecordMapping(holder);
  ASSERT_EQ(SetLock(0, holder, LockMode::kExclusive), 0);
  cluster.GetWorld().RunFor(5s);
  cluster.GetHooks().intercept_command = [](const LunCommand& /*command*/, CommandPlan& plan) {
    plan.is_held = true;
  };
  cluster.GetWorld().RunFor(cluster.GetLeasePeriod());
  ASSERT_EQ(SetLock(0, holder, LockMode::kShared), ETIMEDOUT);
  ASSERT_NO_FATAL_FAILURE(ReleaseChanges());
  EXPECT_EQ(SetLock(0, reader, LockMode::kShared), EAGAIN);
}

TEST_P(LockFailureTest, UnlockThatTimesOutTakesEffect) {
  const FileHandle holder = OpenFile(0, "lock").handle;
  ASSERT_EQ(SetLock(0, holder, LockMode::kExclusive), 0);
  cluster.GetWorld().RunFor(5s);
  HoldChanges(0);
  EXPECT_EQ(SetLock(0, holder, LockMode::kUnlocked), 0);
  ReleaseChanges();
  EXPECT_EQ(SetLock(1, OpenFile(1, "lock").handle, LockMode::kExclusive), 0);
}

TEST_P(LockFailureTest, LateNodeLocksFilesOfAFullVolumeAndCanStillTruncate) {
  constexpr size_t kLockableFileCount = 8 * kGroupCount;
  cluster.GetWorld().Run(*cluster.GetNode(1).process, cluster.Unmount(1));
  ASSERT_OK(cluster.WaitUntil([&] { return !cluster.GetNode(1).IsRunning(); },
                              cluster.GetLeasePeriod(), "the unmount"));
  std::array<std::vector<FileHandle>, 2> handles;
  const auto open_files = [&](size_t node_index) {
    for (size_t index = 0; index < kLockableFileCount; ++index) {
      handles[node_index].push_back(OpenFile(node_index, std::to_string(index)).handle);
    }
  };
  const auto set_locks = [&](size_t node_index, LockMode mode) {
    for (const FileHandle handle : handles[node_index]) {
      ASSERT_EQ(SetLock(node_index, handle, mode), 0) << "handle " << handle;
    }
  };
  open_files(0);
  FillVolume();
  ASSERT_OK(cluster.MountAll());
  open_files(1);
  const OpenedFile filler = OpenFile(1, "filler");

  // A writer must not be able to take the blocks that unlocks free.
  for (int iteration = 0; iteration < 3; ++iteration) {
    set_locks(0, LockMode::kUnlocked);
    set_locks(1, LockMode::kUnlocked);
    FillVolume();
    set_locks(1, LockMode::kShared);
    set_locks(0, LockMode::kShared);
    EXPECT_EQ(SetLock(0, handles[0][0], LockMode::kExclusive), EAGAIN);
    EXPECT_EQ(SetLock(1, filler.handle, LockMode::kShared), ENOLCK);
  }
  ASSERT_OK(Run(1, GetFilesystem(1).SetAttributes({}, filler.attributes.id,
                                                  {.size = 1000 * kBlockSize + 1})));
}

INSTANTIATE_TEST_SUITE_P(Fencing, LockFailureTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
