#include "tools/eviction/eviction.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "format/slot_area.h"
#include "testing/simulator/simulated_cluster.h"

namespace diskbound {
namespace {

// The parameter says whether the LUN has reservations.
class EvictionTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.MountAll()); }
  void TearDown() override { process_.Crash(); }

  Result<std::vector<RecoveredSlot>> Evict(const std::string& name) {
    return cluster_.GetWorld().Run(process_, EvictNode(process_, device_, name));
  }
  Result<std::vector<RecoveredSlot>> Release(const std::string& name,
                                             std::optional<SlotIndex> slot_index = {}) {
    return cluster_.GetWorld().Run(process_,
                                   ReleaseQuarantine(process_, device_, name, slot_index));
  }
  uint64_t GetQuarantinedBlockCount() {
    return cluster_.CheckVolumeCopy().value().quarantined_block_count;
  }

  SimulatedCluster cluster_{1, {.lun = {.has_reservations = GetParam()}}};
  SimulatedProcess& process_ = cluster_.GetWorld().StartProcess(cluster_.GetWorld().AddMachine());
  SimulatedDevice device_{cluster_.GetLun(), process_, "operator"};
};

TEST_P(EvictionTest, QuarantinesDeadNodeUntilReleased) {
  const std::string name = cluster_.GetNode(0).name;
  cluster_.CrashNode(0);
  EXPECT_TRUE(HasErrorCode(Release(name), ENOENT));
  const std::vector<RecoveredSlot> slots = Evict(name).value();
  ASSERT_EQ(slots.size(), 1);
  EXPECT_EQ(slots[0].quarantined_block_count, GetQuarantinedBlockCount());
  EXPECT_LT(cluster_.GetWorld().Now(), cluster_.GetLeasePeriod() / 2);
  EXPECT_EQ(GetQuarantinedBlockCount() > 0, !GetParam());
  EXPECT_EQ(Release(name).has_value(), !GetParam());
  EXPECT_EQ(GetQuarantinedBlockCount(), 0);
}

TEST_P(EvictionTest, FileThatIsLinkedOrPinnedAtTheRejoinCanBeReopenedWithoutALink) {
  std::vector<const Operation*> files;
  for (const std::string name : {"early", "late"}) {
    files.push_back(&cluster_.Run(
        0,
        {.type = OperationType::kCreate, .entry = {cluster_.GetRoot(), name}, .flags = O_RDONLY}));
  }
  ASSERT_EQ(cluster_.Run(0, {.type = OperationType::kUnlink, .entry = files[0]->entry}).error, 0);
  cluster_.RecordFault(cluster_.GetLeasePeriod());
  ASSERT_TRUE(Evict(cluster_.GetNode(0).name));
  cluster_.GetWorld().RunFor(cluster_.GetLeasePeriod());
  ASSERT_EQ(cluster_.Run(0, {.type = OperationType::kUnlink, .entry = files[1]->entry}).error, 0);
  // A paused peer may have decided to free the first file while the node had no slot.
  const VolumeView view(cluster_.GetLun().GetStore(), cluster_.GetSuperblock());
  EXPECT_TRUE(IsPinned(view.ReadRecord<Inode>(files[0]->inode.GetAddress()).value()));
  EXPECT_EQ(cluster_.Run(0, {.type = OperationType::kOpen, .inode = files[0]->inode}).error, 0);
  EXPECT_EQ(cluster_.Run(0, {.type = OperationType::kOpen, .inode = files[1]->inode}).error, 0);
}

TEST_P(EvictionTest, RunningNodeReportsLostWritesAndRejoins) {
  const EntryName entry = {cluster_.GetRoot(), "file"};
  const Operation& file =
      cluster_.Run(0, {.type = OperationType::kCreate, .entry = entry, .flags = O_RDWR});
  ASSERT_EQ(cluster_.Run(0, {.type = OperationType::kWrite, .opener = &file, .size = 10}).error, 0);
  cluster_.RecordFault(cluster_.GetLeasePeriod());
  ASSERT_TRUE(Evict(cluster_.GetNode(0).name));
  EXPECT_EQ(cluster_.Run(0, {.type = OperationType::kSync, .opener = &file}).error, EIO);
  cluster_.Release(file);
  const EntryName target = {cluster_.GetRoot(), "published"};
  EXPECT_EQ(
      cluster_.Run(0, {.type = OperationType::kRename, .entry = entry, .target = target}).error,
      EIO);
  EXPECT_EQ(
      cluster_.Run(0, {.type = OperationType::kRename, .entry = entry, .target = target}).error,
      EIO)
      << "a retry must not publish the file either";
  EXPECT_EQ(cluster_.Run(0, {.type = OperationType::kUnlink, .entry = entry}).error, 0);
  EXPECT_EQ(GetQuarantinedBlockCount(), 0);
}

TEST_P(EvictionTest, FlushAgreesWithRenameIfTheCommitIsAnsweredAfterTheTakeover) {
  const EntryName entry = {cluster_.GetRoot(), "file"};
  const Operation& file =
      cluster_.Run(0, {.type = OperationType::kCreate, .entry = entry, .flags = O_RDWR});
  ASSERT_EQ(cluster_.Run(0, {.type = OperationType::kWrite, .opener = &file, .size = 10}).error, 0);
  // Background commits end first, so that the delayed one is the flush's.
  cluster_.GetWorld().RunFor(cluster_.GetLeasePeriod() / 200);
  const SectorNumber journal_sector =
      cluster_.GetSuperblock().GetJournalAddress(file.incarnation).sector;
  bool is_delayed = false;
  cluster_.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kCompareAndWrite && command.sector == journal_sector &&
        !std::exchange(is_delayed, true)) {
      plan.reply_delay = cluster_.GetLun().GetOptions().command_timeout * 9 / 10;
    }
  };
  cluster_.RecordFault(cluster_.GetLeasePeriod());
  const auto flush = cluster_.GetWorld().Start(
      *cluster_.GetNode(0).process,
      cluster_.Execute(0, {.type = OperationType::kFlush, .opener = &file}));
  cluster_.GetWorld().RunFor(cluster_.GetLeasePeriod() / 200);
  ASSERT_TRUE(is_delayed && Evict(cluster_.GetNode(0).name));
  ASSERT_TRUE(cluster_.WaitUntil([&] { return flush->has_value(); }, cluster_.GetLeasePeriod(),
                                 "the flush returns"));
  const Operation rename = {
      .type = OperationType::kRename, .entry = entry, .target = {cluster_.GetRoot(), "published"}};
  EXPECT_EQ((**flush)->error, EIO);
  EXPECT_EQ(cluster_.Run(0, rename).error, EIO);
  // The commit has taken effect, so the file has no mark.
  cluster_.Release(file);
  EXPECT_EQ(cluster_.Run(0, rename).error, 0);
  EXPECT_EQ(
      cluster_.Run(1, {.type = OperationType::kGetAttributes, .inode = file.inode}).attributes.size,
      10);
}

TEST_P(EvictionTest, RefusesUnknownNode) { EXPECT_TRUE(HasErrorCode(Evict("absent"), ENOENT)); }

INSTANTIATE_TEST_SUITE_P(FencingModes, EvictionTest, testing::Bool());

class QuarantineReleaseTest : public EvictionTest {};

TEST_P(QuarantineReleaseTest, QuarantinesOfDifferentHostsNeedSlotIndex) {
  SimulatedNode& node = cluster_.GetNode(0);
  cluster_.CrashNode(0);
  const RecoveredSlot first = Evict(node.name).value().at(0);
  node.machine = &cluster_.GetWorld().AddMachine();
  ASSERT_TRUE(cluster_.MountAll());
  cluster_.CrashNode(0);
  const RecoveredSlot second = Evict(node.name).value().at(0);

  EXPECT_THAT(Release(node.name).error().message, testing::HasSubstr("different hosts"));
  EXPECT_TRUE(HasErrorCode(Release(node.name, SlotIndex(7)), ENOENT));
  EXPECT_EQ(GetQuarantinedBlockCount(),
            first.quarantined_block_count + second.quarantined_block_count);
  EXPECT_EQ(Release(node.name, second.index).value().size(), 1);
  EXPECT_EQ(GetQuarantinedBlockCount(), first.quarantined_block_count);
  EXPECT_EQ(Release(node.name).value().at(0).index, first.index);
  EXPECT_EQ(GetQuarantinedBlockCount(), 0);
}

INSTANTIATE_TEST_SUITE_P(WithoutReservations, QuarantineReleaseTest, testing::Values(false));

// A SCSI device as a process sees it whose host has a mount: writes pass under the mount's key,
// which the process can neither use for a preemption nor replace.
class MountedHostDevice final : public BlockDevice {
 public:
  explicit MountedHostDevice(BlockDevice& device) : device_(device) {}

  [[nodiscard]] uint64_t GetSectorCount() const override { return device_.GetSectorCount(); }
  Task<IoStatus> Execute(Command command) override { return device_.Execute(command); }
  Task<Status> Drain() override { co_return MakeError(EBUSY); }
  [[nodiscard]] bool HasReservations() const override { return true; }
  Task<Status> Register(uint64_t /*key*/) override { co_return MakeError(EBUSY); }
  Task<Status> PreemptAndAbort(uint64_t /*victim_key*/) override {
    co_return MakeError(ErrorKind::kNotRegistered);
  }

 private:
  BlockDevice& device_;
};

class SharedKeyTest : public EvictionTest {};

TEST_P(SharedKeyTest, MountedNodeFinishesEvictionFromItsHost) {
  SimulatedDevice path(cluster_.GetLun(), process_, cluster_.GetNode(1).name);
  MountedHostDevice device(path);
  cluster_.CrashNode(0);
  const auto slots =
      cluster_.GetWorld().Run(process_, EvictNode(process_, device, cluster_.GetNode(0).name));
  ASSERT_TRUE(slots) << slots.error().ToString();
  EXPECT_EQ(slots->at(0).quarantined_block_count, 0);
  EXPECT_LT(cluster_.GetWorld().Now(), cluster_.GetLeasePeriod() / 2);
}

INSTANTIATE_TEST_SUITE_P(WithReservations, SharedKeyTest, testing::Values(true));

}  // namespace
}  // namespace diskbound
