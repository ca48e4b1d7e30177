#include <absl/cleanup/cleanup.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/api/projects.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

// A volume of 2 GiB, whose reserve has about 43 MB.
class RootReserveTest : public testing::Test {
 protected:
  static constexpr Duration kLeasePeriod = std::chrono::seconds(20);

  ~RootReserveTest() override { process_.Crash(); }

  template <typename T>
  T Run(Task<T> task) {
    return world_.Run(process_, std::move(task));
  }

  void SetUp() override {
    ASSERT_OK(Run(FormatVolume(process_, device_, {.slot_count = 4, .force = true})));
    ASSERT_OK(Run(node_.Mount()));
    directory_ = node_.GetSuperblock().GetRootInode();
    ASSERT_OK(Run(node_.SetAttributes(root_, directory_, {.mode = 0777})));
  }

  SpaceStatistics GetSpace() { return Run(node_.GetSpaceStatistics()).value(); }

  // Makes the last slot report so much usage that `block_count` blocks are available to root.
  void SetAvailableBlockCount(uint64_t block_count) {
    const RecordAddress address = Superblock::GetSlotAddress(SlotIndex(3));
    const uint64_t key = node_.GetSuperblock().volume_key;
    const Sector image = lun_.GetStore().ReadSector(address.sector);
    Slot slot = DecodeBody<Slot>(DecodeRecord(image, key, address.sector).value().body).value();
    slot.closed_journal_usage.block_count +=
        static_cast<int64_t>(GetSpace().available_block_count - block_count);
    lun_.GetStore().Write(address.sector, EncodePlainRecord(address, EncodeBody(slot), key, 1));
    world_.RunFor(kLeasePeriod / 4);
  }

  std::vector<Result<Attributes>> PublishAsUser(const std::vector<NewFile>& files) {
    return Run(node_.Publish(user_, directory_, files, nullptr));
  }

  // Starts a count that takes two lease periods, and deletes a file that its snapshot then retains.
  void DeleteFileDuringCount(uint64_t block_count) {
    ASSERT_OK(PublishAsUser({{.path = "old", .data = Bytes(block_count * kBlockSize)}}).at(0));
    std::set<SectorNumber> sectors;
    InodeId parent = directory_;
    for (int depth = 0; depth < 200; ++depth) {
      parent = Run(node_.MakeNode(root_, {parent, "d"}, S_IFDIR)).value().id;
      sectors.insert(parent.GetAddress(kRootBucketIndex).sector);
    }
    lun_.SetInterceptor([sectors](const LunCommand& command, CommandPlan& plan) {
      if (sectors.contains(command.sector)) {
        plan.request_delay = kLeasePeriod / 100;
      }
    });
    TakeBranchCounts();
    ASSERT_OK(Run(Projects(node_).RecountProject(root_, directory_)));
    ASSERT_OK(Run(node_.Unlink(user_, {directory_, "old"})));
    world_.RunFor(kLeasePeriod / 4);
  }

  // Adds one file as root, and replaces another, ten times per second.
  Task<> ReplaceFilesForever() {
    for (int index = 0;; ++index) {
      const std::vector<NewFile> files = {{.path = std::to_string(index)},
                                          {.path = "latest", .replaces = true}};
      for (const Result<Attributes>& outcome :
           co_await node_.Publish(root_, directory_, files, nullptr)) {
        CHECK(outcome);
      }
      co_await process_.Sleep(std::chrono::milliseconds(100));
    }
  }

  World world_{1};
  SimulatedLun lun_{world_, SectorStore(1 << 22), {}};
  SimulatedProcess& process_ = world_.StartProcess(world_.AddMachine());
  SimulatedDevice device_{lun_, process_, "node"};
  Filesystem node_{process_, device_, process_, "node"};
  InodeId directory_;
  const Credentials root_;
  const Credentials user_ = {.uid = 7, .gid = 7};
  const Bytes data_ = Bytes(kMaxTransferSize);
};

TEST_F(RootReserveTest, UserPublishesOnAVolumeThatIs95PercentFull) {
  SetAvailableBlockCount(GetSpace().capacity * 4 / 100);
  EXPECT_THAT(PublishAsUser({{.path = "tile", .data = std::span(data_).first(kBlockSize)}}).at(0),
              Succeeds());
}

TEST_F(RootReserveTest, BufferedWritesLeaveTheReserve) {
  const uint64_t reserve = GetSpace().root_block_count;
  SetAvailableBlockCount(reserve + 1000);
  const OpenedFile file = Run(node_.Create(user_, {directory_, "stream"}, 0644, O_WRONLY)).value();
  Status status;
  while (status) {
    status = Run(node_.Write(user_, file.handle, std::nullopt, data_));
  }
  EXPECT_TRUE(HasErrorCode(status, ENOSPC));
  ASSERT_OK(Run(node_.Sync(file.handle)));
  node_.Release(file.handle);
  EXPECT_NEAR(GetSpace().available_block_count, reserve, 1.0 * kMaxTransferSize / kBlockSize);
}

// Bug 2201.
TEST_F(RootReserveTest, WritersOnTwoNodesLeaveTheReserve) {
  SimulatedDevice peer_device(lun_, process_, "peer");
  Filesystem peer(process_, peer_device, process_, "peer");
  const absl::Cleanup end_tasks = [&] { process_.Crash(); };
  ASSERT_OK(Run(peer.Mount()));
  const uint64_t reserve = GetSpace().root_block_count;
  SetAvailableBlockCount(2 * reserve);
  const auto fill_volume = [&](Filesystem* node) -> Task<Status> {
    const EntryName entry = {directory_, node == &peer ? "second" : "first"};
    CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await node->Create(user_, entry, 0644, O_WRONLY));
    Status status;
    while (status) {
      status = co_await node->Write(user_, file.handle, std::nullopt, data_);
    }
    EXPECT_TRUE(HasErrorCode(status, ENOSPC));
    status = co_await node->Sync(file.handle);
    node->Release(file.handle);
    co_return status;
  };
  const std::vector<Filesystem*> nodes = {&node_, &peer};
  ASSERT_OK(Run(ForEachConcurrently(nodes, nodes.size(), fill_volume)));
  world_.RunFor(kLeasePeriod / 4);
  EXPECT_NEAR(GetSpace().available_block_count, reserve,
              reserve / 16.0 + 2.0 * data_.size() / kBlockSize);
}

TEST_F(RootReserveTest, EveryKindOfAllocationIsChecked) {
  const OpenedFile file = Run(node_.Create(user_, {directory_, "file"}, 0644, O_WRONLY)).value();
  const uint64_t reserve = GetSpace().root_block_count;
  SetAvailableBlockCount(reserve + 100);
  EXPECT_TRUE(
      HasErrorCode(Run(node_.Allocate(user_, file.handle, {.size = data_.size()})), ENOSPC));
  EXPECT_TRUE(HasErrorCode(PublishAsUser({{.path = "large", .data = data_}}).at(0), ENOSPC));

  SetAvailableBlockCount(reserve / 2);
  EXPECT_TRUE(HasErrorCode(Run(node_.CreateUnnamed(user_, directory_, 0644, O_WRONLY)), ENOSPC));
  const std::vector<NewFile> group = {{.path = "a", .attributes = AttributeChanges()},
                                      {.path = "b", .attributes = AttributeChanges()}};
  EXPECT_TRUE(HasErrorCode(PublishAsUser(group).at(0), ENOSPC));
  ASSERT_OK(Run(node_.Allocate(root_, file.handle, {.size = data_.size()})));
  node_.Release(file.handle);
}

// Bug 2204.
TEST_F(RootReserveTest, UserMapsNoHolesOnceStoresHaveReachedTheReserve) {
  const OpenedFile file = Run(node_.Create(user_, {directory_, "file"}, 0644, O_RDWR)).value();
  ASSERT_OK(Run(node_.SetAttributes(user_, file.attributes.id, {.size = 2 * data_.size()})));
  SetAvailableBlockCount(GetSpace().root_block_count + 100);
  const auto read_last_page = [&](const Credentials& caller) {
    return Run(node_.PreparePageRead(file.handle, /*is_writable=*/true, 2 * data_.size(),
                                     2 * data_.size() - kBlockSize, caller));
  };
  ASSERT_OK(read_last_page(user_));
  ASSERT_OK(Run(node_.Write(root_, file.handle, 0, data_, {.is_writeback = true})));
  EXPECT_THAT(read_last_page(root_), Succeeds());
  EXPECT_TRUE(HasErrorCode(read_last_page(user_), ENOSPC));
  node_.Release(file.handle);
}

// Bug 3643.
TEST_F(RootReserveTest, CountThatRetainsNothingEndsAtTheReserve) {
  const uint64_t reserve = GetSpace().root_block_count;
  SetAvailableBlockCount(reserve + 100);
  TakeBranchCounts();
  ASSERT_OK(Run(Projects(node_).RecountProject(root_, directory_)));
  world_.RunFor(kLeasePeriod / 2);
  EXPECT_EQ(GetBranchCount("quota.recount_cancelled"), 0);
  EXPECT_GT(GetBranchCount("quota.project_counted"), 0);
}

// Bug 3643.
TEST_F(RootReserveTest, CountReleasesDeletedFilesAtTheReserve) {
  ASSERT_NO_FATAL_FAILURE(DeleteFileDuringCount(1000));
  const uint64_t reserve = GetSpace().root_block_count;
  SetAvailableBlockCount(reserve + 100);
  world_.RunFor(kLeasePeriod);
  EXPECT_GT(GetSpace().available_block_count, reserve + 1000);
  EXPECT_EQ(GetBranchCount("quota.project_counted"), 0);
  world_.RunFor(4 * kLeasePeriod);
  EXPECT_GT(GetBranchCount("quota.project_counted"), 0);
}

// Bug 3842.
TEST_F(RootReserveTest, UserGetsTheBlocksThatACountRetains) {
  ASSERT_NO_FATAL_FAILURE(DeleteFileDuringCount(1000));
  SetAvailableBlockCount(GetSpace().root_block_count + 400);
  EXPECT_TRUE(HasErrorCode(
      PublishAsUser({{.path = "large", .data = Bytes(2000 * kBlockSize)}}).at(0), ENOSPC));
  EXPECT_EQ(GetBranchCount("quota.recount_snapshot_released"), 0);
  EXPECT_THAT(PublishAsUser({{.path = "new", .data = Bytes(1000 * kBlockSize)}}).at(0), Succeeds());
}

TEST_F(RootReserveTest, UserGetsNoTimeoutWhileRootReplacesFiles) {
  SetAvailableBlockCount(GetSpace().root_block_count / 2);
  process_.Spawn(ReplaceFilesForever());
  world_.RunFor(kLeasePeriod / 4);
  const Instant start_time = process_.Now();
  EXPECT_TRUE(HasErrorCode(Run(node_.MakeNode(user_, {directory_, "new"}, S_IFREG)), ENOSPC));
  EXPECT_LT(process_.Now() - start_time, kLeasePeriod / 2);
}

TEST_F(RootReserveTest, UserWaitsForItsOwnDeletion) {
  ASSERT_OK(PublishAsUser({{.path = "old", .data = data_}}).at(0));
  SetAvailableBlockCount(GetSpace().root_block_count - 100);
  ASSERT_OK(Run(node_.Unlink(user_, {directory_, "old"})));
  EXPECT_THAT(Run(node_.MakeNode(user_, {directory_, "new"}, S_IFREG)), Succeeds());
}

}  // namespace
}  // namespace diskbound
