// The operator tools beside real nodes, in virtual time on a LUN that reorders commands.
#include <fcntl.h>

#include <deque>

#include "node/api/filesystem.h"
#include "support/run_diskbound.h"
#include "testing/simulator/simulated_device.h"
#include "testing/simulator/volume_view.h"
#include "tools/admin/status.h"
#include "tools/fsck/repair.h"
#include "tools/fsck/scrub.h"
#include "tools/grow/grow.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

const Credentials kRoot;

struct TestNode {
  TestNode(World& world, SimulatedLun& lun, const std::string& name)
      : process(world.StartProcess(world.AddMachine())),
        device(lun, process, name),
        filesystem(process, device, process, name) {}
  ~TestNode() { process.Crash(); }

  Task<Status> WriteFile(EntryName entry, Bytes data, uint64_t offset = 0) {
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await filesystem.Create(kRoot, entry, 0644, O_RDWR));
    const Status write_status = co_await filesystem.Write(kRoot, file.handle, offset, data);
    const Status sync_status = co_await filesystem.Sync(file.handle);
    filesystem.Release(file.handle);
    co_return write_status ? sync_status : write_status;
  }

  Task<Result<Bytes>> ReadFile(InodeId id) {
    CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await filesystem.Open(kRoot, id, O_RDONLY));
    Bytes data(kMaxTransferSize);
    const Result<size_t> size = co_await filesystem.Read(handle, 0, data);
    filesystem.Release(handle);
    CO_RETURN_IF_ERROR(size);
    data.resize(*size);
    co_return data;
  }

  // Overwrites, deletes and creates a few files and directories. Conflicts make some calls fail.
  Task<> Churn(InodeId directory, const bool& is_stopped, uint64_t& write_count) {
    while (!is_stopped) {
      const EntryName entry = {directory, std::string(60, 'a' + process.GenerateRandom(20))};
      if (process.GenerateRandom(4) == 0) {
        std::ignore = co_await filesystem.Unlink(kRoot, entry);
        std::ignore = co_await filesystem.RemoveDirectory(kRoot, entry);
      } else if (process.GenerateRandom(8) == 0) {
        std::ignore = co_await filesystem.MakeNode(kRoot, entry, S_IFDIR | 0755);
      } else {
        const Bytes data(1 + process.GenerateRandom(20'000), process.GenerateRandom());
        write_count +=
            (co_await WriteFile(entry, data, process.GenerateRandom(200'000))).has_value();
      }
    }
  }

  SimulatedProcess& process;
  SimulatedDevice device;
  Filesystem filesystem;
};

// The parameter is the seed. The LUN has reservations if it is odd.
class OnlineToolsTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_THAT(world.Run(tool, FormatVolume(tool, device,
                                             {.slot_count = 4,
                                              .lease_period = 2s,
                                              .size = 16 << 20,
                                              .extent_node_capacity = 4,
                                              .groups_per_region = 2,
                                              .journal_capacity = 64})),
                Succeeds());
    volume.superblock = world.Run(tool, AdminVolume::Open(tool, device))->superblock;
    root = volume.superblock.GetRootInode();
    for (const char* name : {"first", "second"}) {
      TestNode& node = nodes.emplace_back(world, lun, name);
      ASSERT_THAT(world.Run(node.process, node.filesystem.Mount()), Succeeds());
    }
  }

  void TearDown() override {
    nodes.clear();
    world.RunFor(1s);
    EXPECT_EQ(
        FormatProblems(world.Run(tool, CheckVolume(tool, device, {.verify_data = true})).value()),
        "");
  }

  InodeId WriteFile(TestNode& node, const EntryName& entry, const Bytes& data) {
    EXPECT_THAT(world.Run(node.process, node.WriteFile(entry, data)), Succeeds());
    return world.Run(node.process, node.filesystem.Lookup(kRoot, entry)).value().id;
  }

  World world{static_cast<uint64_t>(GetParam())};
  SimulatedLun lun{
      world, SectorStore((64 << 20) / kSectorSize), {.has_reservations = GetParam() % 2 == 1}};
  SimulatedProcess& tool = world.StartProcess(world.AddMachine());
  SimulatedDevice device{lun, tool, "tool"};
  AdminVolume volume = {tool, device, {}};
  InodeId root;
  bool is_stopped = false;
  uint64_t write_count = 0;
  std::deque<TestNode> nodes;
};

TEST_P(OnlineToolsTest, SlowScrubOfBusyVolumeReportsOnlyRealDamage) {
  const InodeId damaged = WriteFile(nodes[0], {root, "damaged"}, Bytes(100, 1));
  const Inode inode =
      VolumeView(lun.GetStore(), volume.superblock).ReadRecord<Inode>(damaged.GetAddress()).value();
  const SectorNumber sector = GetFirstSector(inode.extents.at(0).block);
  lun.GetStore().FlipBit(sector, 0);
  // Reads this slow find blocks that have been freed and reused.
  lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
    if (command.initiator == "tool" && tool.GenerateRandom(16) == 0) {
      plan.request_delay = 500ms;
    }
  });
  for (TestNode& node : nodes) {
    world.Start(node.process, node.Churn(root, is_stopped, write_count));
  }
  while (write_count < 3000) {
    const ScrubReport report = world.Run(tool, ScrubVolume(volume)).value();
    ASSERT_EQ(report.problem_count, 1);
    EXPECT_EQ(report.problems[0].path, "/damaged");
  }
  lun.SetInterceptor(nullptr);
  lun.GetStore().FlipBit(sector, 0);
}

TEST_P(OnlineToolsTest, NodesUseSpaceThatGrowAdds) {
  TestNode& node = nodes[0];
  int file_count = 0;
  const auto fill_volume = [&] {
    Status status;
    while (status) {
      status = world.Run(node.process, node.WriteFile({root, std::to_string(file_count++)},
                                                      Bytes(kMaxTransferSize, 1)));
    }
    EXPECT_EQ(status.error().code, ENOSPC);
  };
  fill_volume();
  EXPECT_LT(file_count, 16);
  ASSERT_THAT(world.Run(tool, GrowVolume(volume)), Succeeds());
  world.RunFor(1s);
  fill_volume();
  EXPECT_GT(file_count, 55);
}

TEST_P(OnlineToolsTest, OfflineToolsRefuseMountedVolume) {
  EXPECT_TRUE(HasErrorCode(world.Run(tool, CheckVolume(tool, device)), EBUSY));
  EXPECT_TRUE(HasErrorCode(world.Run(tool, RepairVolume(tool, device)), EBUSY));
  EXPECT_TRUE(HasErrorCode(
      world.Run(tool, FormatVolume(tool, device, {.slot_count = 4, .force = true})), EBUSY));
  WriteFile(nodes[1], {root, "file"}, Bytes(5000, 1));
  world.RunFor(1s);
  StatusMonitor monitor(volume);
  const VolumeStatus status = world.Run(tool, monitor.Observe()).value();
  EXPECT_EQ(status.used_bytes, 3 * kBlockSize);
  EXPECT_THAT(status.nodes,
              testing::AllOf(testing::SizeIs(2),
                             testing::Each(testing::Field(&NodeStatus::is_heartbeating, true))));
}

TEST_P(OnlineToolsTest, NodesPausedAcrossRepairRejoinAndReadSalvagedFile) {
  TestNode& node = nodes[0];
  const auto create_directory = [&](const char* name) {
    return world.Run(node.process, node.filesystem.MakeNode(kRoot, {root, name}, S_IFDIR | 0755))
        .value()
        .id;
  };
  const InodeId directory = create_directory("damaged");
  const InodeId busy = create_directory("busy");
  const Bytes data(50'000, 7);
  const InodeId file = WriteFile(node, {directory, "file"}, data);
  for (TestNode& writer : nodes) {
    world.Start(writer.process, writer.Churn(busy, is_stopped, write_count));
  }
  const SectorNumber bucket_sector = directory.GetAddress(kRootBucketIndex).sector;
  const auto is_second_node_evicted = [&] {
    const auto address = Superblock::GetSlotAddress(SlotIndex(1));
    return volume.Decode<Slot>(address, lun.GetStore().ReadSector(address.sector))->state !=
           SlotState::kLive;
  };
  const auto start_repair = [&] {
    world.RunFor(300ms);
    for (TestNode& writer : nodes) {
      writer.process.Pause();
    }
    world.RunFor(10ms);
    lun.GetStore().FlipBit(bucket_sector, 0);
    auto repair = world.Start(tool, RepairVolume(tool, device));
    EXPECT_TRUE(
        world.RunUntil([&] { return is_second_node_evicted() || repair->has_value(); }, 1min));
    return repair;
  };
  auto result = start_repair();
  // Without reservations, the repair must refuse a node that is paused in a deferred create, whose
  // inode body can land late. Another pause then provides the state that this test is about.
  if (result->has_value() && !device.HasReservations()) {
    ASSERT_TRUE(HasErrorCode(**result, EPERM));
    lun.GetStore().FlipBit(bucket_sector, 0);
    for (TestNode& writer : nodes) {
      writer.process.Resume();
    }
    result = start_repair();
  }
  // The second node resumes in the middle of the repair, and the first after it.
  ASSERT_TRUE(is_second_node_evicted());
  nodes[1].process.Resume();
  ASSERT_TRUE(world.RunUntil([&] { return result->has_value(); }, 1min));
  ASSERT_THAT(**result, Succeeds());
  const RepairReport& report = ***result;
  EXPECT_EQ(FormatProblems(report.after), "");
  EXPECT_THAT(report.salvaged_paths,
              testing::ElementsAre(fmt::format("/lost+found/{}", file.block)));

  node.process.Resume();
  world.RunFor(3s);
  is_stopped = true;
  for (TestNode& reader : nodes) {
    const InodeId lost =
        world.Run(reader.process, reader.filesystem.Lookup(kRoot, {root, "lost+found"})).value().id;
    const EntryName entry = {lost, fmt::to_string(file.block)};
    EXPECT_EQ(world.Run(reader.process, reader.filesystem.Lookup(kRoot, entry)).value().id, file);
    EXPECT_TRUE(world.Run(reader.process, reader.ReadFile(file)) == data);
    WriteFile(reader, {directory, "new"}, data);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OnlineToolsTest, testing::Range(0, 6));

}  // namespace
}  // namespace diskbound
