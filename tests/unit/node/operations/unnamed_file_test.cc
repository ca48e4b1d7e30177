#include "base/concurrency.h"
#include "unit/node/operations/publish_support.h"

namespace diskbound {
namespace {

class UnnamedFileTest : public PublicationTest {
 protected:
  OpenedFile CreateUnnamed(const Bytes& data, int flags = 0) {
    const OpenedFile file =
        Run(first_.CreateUnnamed(root_, MakeName("").directory, 0644, O_RDWR | flags)).value();
    CHECK(Run(first_.Write(root_, file.handle, 0, data)));
    return file;
  }
  int Link(const OpenedFile& file, const std::string& name) {
    return RunForErrno(first_.Link(root_, file.attributes.id, MakeName(name)));
  }
  void Store(const OpenedFile& file) {
    ASSERT_OK(Run(first_.CheckAccess(root_, file.attributes.id, R_OK)));
  }
  // The first write of the inode times out, and executes much later unless it is drained.
  void DelayInodeWrite(const OpenedFile& file) {
    InterceptFirst([this, id = file.attributes.id](const LunCommand& command, CommandPlan& plan) {
      if (command.kind == Command::Kind::kWrite && command.sector == id.GetAddress().sector &&
          write_count_++ == 0) {
        plan.is_abandoned_early = true;
        plan.request_delay = kLeasePeriod / 40;
      }
    });
  }

  const Bytes data_ = GenerateBytes(30000);
};

TEST_P(UnnamedFileTest, WritesNothingBeforeItsLinkAndThenUsesOneTransaction) {
  StartCounting();
  const OpenedFile file = CreateUnnamed(data_);
  ASSERT_OK(Run(first_.SetAttributes(root_, file.attributes.id, {.mode = 0600})));
  ASSERT_OK(Run(first_.Sync(file.handle)));
  ASSERT_OK(Run(first_.Flush(file.handle)));
  Bytes contents(data_.size());
  ASSERT_OK(Run(first_.Read(file.handle, 0, contents)));
  EXPECT_EQ(contents, data_);
  const Attributes attributes = Run(first_.GetAttributes(file.attributes.id)).value();
  EXPECT_EQ(attributes.size, data_.size());
  EXPECT_EQ(attributes.link_count, 0);
  EXPECT_EQ(write_count_ + swap_count_, 0);

  ASSERT_EQ(Link(file, "tile"), 0);
  EXPECT_EQ(write_count_, 2);
  // The entry's intent, the commit and the directory's time.
  EXPECT_LE(swap_count_, 3);
  StallFirst();
  EXPECT_EQ(ReadOnPeer(MakeName("tile")), data_);
  EXPECT_EQ(Run(second_.GetAttributes(file.attributes.id)).value().mode, S_IFREG | 0600);
}

TEST_P(UnnamedFileTest, WriteDoesNotQueueBehindTheStoresOfOtherFiles) {
  constexpr size_t kFileCount = 500;
  std::vector<Task<Result<OpenedFile>>> creates;
  while (creates.size() < kFileCount) {
    creates.push_back(first_.CreateUnnamed(root_, MakeName("").directory, 0644, O_WRONLY));
  }
  ASSERT_THAT(Run(WhenAll(std::move(creates))), testing::Each(Succeeds()));
  StartCounting();
  while (write_count_ == 0) {
    world_.RunFor(std::chrono::milliseconds(1));
  }
  world_.RunFor(std::chrono::milliseconds(20));
  ASSERT_OK(Run(first_.Allocate(root_, CreateUnnamed({}).handle, {.size = 1})));
  EXPECT_LT(write_count_, kFileCount / 10);
  world_.RunFor(kLeasePeriod);
  EXPECT_GT(write_count_, kFileCount);
}

TEST_P(UnnamedFileTest, FailedLinkCanBeRepeated) {
  WriteDurably(second_, "taken", "old");
  for (const bool is_stored : {false, true}) {
    const OpenedFile file = CreateUnnamed(data_);
    if (is_stored) {
      Store(file);
    }
    const std::string name = fmt::to_string(is_stored);
    EXPECT_EQ(Link(file, "taken"), EEXIST);
    EXPECT_EQ(Link(file, name), 0);
    EXPECT_EQ(Link(file, name + "2"), 0);
    EXPECT_EQ(ReadOnPeer(MakeName(name)), data_);
    EXPECT_EQ(Run(second_.GetAttributes(file.attributes.id)).value().link_count, 2);
    first_.Release(file.handle);
  }
  EXPECT_EQ(ReadText(second_, "taken"), "old");
  ExpectCleanVolume(3);
}

TEST_P(UnnamedFileTest, StoredFilesSurviveGracePeriodsAndAreLinkedOrReclaimed) {
  const std::array files = {CreateUnnamed(data_), CreateUnnamed(data_), CreateUnnamed(data_)};
  world_.RunFor(2 * kLeasePeriod);
  EXPECT_EQ(CheckStore(lun_.GetStore(), /*verify_data=*/true).value().orphan_inode_count, 3);
  EXPECT_EQ(Link(files[1], "tile"), 0);
  for (const OpenedFile& file : files) {
    first_.Release(file.handle);
  }
  world_.RunFor(2 * kLeasePeriod);
  EXPECT_EQ(ReadOnPeer(MakeName("tile")), data_);
  ExpectCleanVolume(1);
}

TEST_P(UnnamedFileTest, ExclusiveFileCannotBeLinked) {
  EXPECT_EQ(Link(CreateUnnamed(data_, O_EXCL), "tile"), ENOENT);
}

TEST_P(UnnamedFileTest, CreationAndLinkCheckPermissions) {
  const InodeId shared = Run(first_.MakeNode(root_, MakeName("d"), S_IFDIR | 0777)).value().id;
  EXPECT_EQ(RunForErrno(first_.CreateUnnamed(user_, MakeName("").directory, 0644, O_RDWR)), EACCES);
  const InodeId own = Run(first_.CreateUnnamed(user_, shared, 0, O_RDWR)).value().attributes.id;
  EXPECT_EQ(RunForErrno(first_.Link(user_, own, MakeName("tile"))), EACCES);
  const InodeId foreign = CreateUnnamed(data_).attributes.id;
  EXPECT_EQ(RunForErrno(first_.Link(user_, foreign, {shared, "tile"})), EPERM);
  EXPECT_EQ(RunForErrno(first_.Link(user_, own, {shared, "tile"})), 0);
}

TEST_P(UnnamedFileTest, ClosedFilesReturnTheirBlocksWithoutBecomingOrphans) {
  const Bytes data = GenerateBytes(kMaxTransferSize);
  // Twice the size of the volume.
  for (int count = 0; count < 256; ++count) {
    first_.Release(CreateUnnamed(data).handle);
    world_.RunFor(kLeasePeriod / 100);
  }
  EXPECT_EQ(CheckStore(lun_.GetStore(), /*verify_data=*/false).value().orphan_inode_count, 0);
  ExpectCleanVolume(0);
}

TEST_P(UnnamedFileTest, FullVolumeFailsTheWriteAndNotTheLink) {
  const Bytes data = GenerateBytes(kMaxTransferSize);
  const OpenedFile file = CreateUnnamed({});
  uint64_t size = 0;
  int error = 0;
  while ((error = RunForErrno(first_.Write(root_, file.handle, size, data))) == 0) {
    size += data.size();
  }
  EXPECT_EQ(error, ENOSPC);
  EXPECT_EQ(Link(file, "scene"), 0);
  EXPECT_EQ(Run(second_.GetAttributes(file.attributes.id)).value().size, size);
  first_.Release(file.handle);
  ExpectCleanVolume(1);
}

TEST_P(UnnamedFileTest, TakeoverLosesTheFile) {
  const std::array files = {CreateUnnamed(data_), CreateUnnamed(data_), CreateUnnamed({})};
  Store(files[0]);
  StallFirst();
  world_.RunFor(2 * kLeasePeriod);
  Heal();
  EXPECT_EQ(RunForErrno(first_.Sync(files[1].handle)), EIO);
  EXPECT_EQ(RunForErrno(first_.Flush(files[2].handle)), EIO);
  EXPECT_EQ(RunForErrno(first_.Write(root_, files[2].handle, 0, data_)), EIO);
  for (const OpenedFile& file : files) {
    EXPECT_EQ(Link(file, "tile"), EIO);
    first_.Release(file.handle);
  }
  ExpectCleanVolume(0);
}

TEST_P(UnnamedFileTest, EveryCallReportsAFileThatWasReclaimedAfterATakeoverAsLost) {
  const OpenedFile file = CreateUnnamed(data_);
  Store(file);
  // Releases the write lock, so that the takeover does not fail the handle.
  ASSERT_OK(Run(first_.Sync(file.handle)));
  const InodeId id = file.attributes.id;
  StallFirst();
  world_.RunFor(3 * kLeasePeriod);
  ASSERT_EQ(CheckStore(lun_.GetStore(), /*verify_data=*/false).value().orphan_inode_count, 0);
  Heal();
  Bytes contents(data_.size());
  EXPECT_EQ(RunForErrno(first_.Write(root_, file.handle, 0, data_)), EIO);
  EXPECT_EQ(RunForErrno(first_.Read(file.handle, 0, contents)), EIO);
  EXPECT_EQ(RunForErrno(first_.Sync(file.handle)), EIO);
  EXPECT_EQ(RunForErrno(first_.Allocate(root_, file.handle, {.size = 1 << 20})), EIO);
  EXPECT_EQ(RunForErrno(first_.Seek(file.handle, 0, SeekTarget::kHole)), EIO);
  EXPECT_EQ(RunForErrno(first_.GetAttributes(id)), EIO);
  EXPECT_EQ(RunForErrno(first_.SetAttributes(root_, id, {.mode = 0600})), EIO);
  EXPECT_EQ(RunForErrno(first_.SetExtendedAttribute(root_, id, "user.a", "b", 0)), EIO);
  EXPECT_EQ(RunForErrno(first_.Open(root_, id, O_RDONLY)), EIO);
  EXPECT_EQ(Link(file, "tile"), EIO);
  first_.Release(file.handle);
  ExpectCleanVolume(0);
}

TEST_P(UnnamedFileTest, LinkReportsTheLossBeforeAHeartbeatNoticesTheTakeover) {
  const OpenedFile file = CreateUnnamed(data_);
  Store(file);
  // The link's commands resume after the file has been reclaimed, and heartbeats later still.
  const Instant stall_end = process_.Now() + 3 * kLeasePeriod;
  InterceptFirst([this, stall_end](const LunCommand& command, CommandPlan& plan) {
    const bool is_heartbeat = command.priority == Priority::kHeartbeat;
    const Instant end = is_heartbeat ? stall_end + kLeasePeriod / 20 : stall_end;
    plan.request_delay = std::max(plan.request_delay, end - process_.Now());
  });
  EXPECT_EQ(Link(file, "tile"), EIO);
  EXPECT_EQ(ReadOnPeer(MakeName("tile")), std::nullopt);
}

// The aborted attempt leaves a valid image with one link in a block that belongs to the pool.
TEST_P(UnnamedFileTest, ImageOfAnAbortedLinkIsNeverUsed) {
  WriteDurably(first_, "cached", "");
  WriteDurably(second_, "taken", "old");
  const OpenedFile file = CreateUnnamed({});
  const InodeId id = file.attributes.id;
  StartCounting();
  EXPECT_EQ(Link(file, "taken"), EEXIST);
  ASSERT_EQ(write_count_, 1);
  EXPECT_EQ(Run(first_.GetAttributes(id)).value().link_count, 0);
  first_.Release(file.handle);
  world_.RunFor(kLeasePeriod);
  EXPECT_EQ(Link(file, "tile"), ENOENT);
  EXPECT_EQ(RunForErrno(first_.Open(root_, id, O_RDWR)), ESTALE);
  EXPECT_EQ(RunForErrno(first_.SetAttributes(root_, id, {.size = 1})), ESTALE);
  EXPECT_EQ(RunForErrno(first_.SetExtendedAttribute(root_, id, "user.a", "b", 0)), ESTALE);
  ExpectCleanVolume(2);
}

TEST_P(UnnamedFileTest, DelayedWriteOfTheInodeCannotUndoALaterChange) {
  const OpenedFile file = CreateUnnamed(data_);
  DelayInodeWrite(file);
  ASSERT_EQ(Link(file, "tile"), 0);
  ASSERT_OK(Run(second_.SetAttributes(root_, file.attributes.id, {.mode = 0600})));
  Heal();
  EXPECT_EQ(Run(second_.GetAttributes(file.attributes.id)).value().mode, S_IFREG | 0600);
}

TEST_P(UnnamedFileTest, DelayedWriteOfTheInodeFailsTheLinkWithoutADrain) {
  lun_.GetOptions().supports_drain = false;
  const OpenedFile file = CreateUnnamed(data_);
  DelayInodeWrite(file);
  EXPECT_EQ(Link(file, "tile"), EIO);
  EXPECT_EQ(ReadOnPeer(MakeName("tile")), std::nullopt);
}

// Bug 3961. The id is that of a deleted file whose block the neighbor in the pin list has reused.
TEST_P(UnnamedFileTest, LinkSucceedsAfterAReadOfAStaleIdOfItsNeighbor) {
  const OpenedFile neighbor = CreateUnnamed(data_);
  const OpenedFile file = CreateUnnamed(data_);
  Store(neighbor);
  Store(file);
  InodeId stale_id = neighbor.attributes.id;
  --stale_id.allocation_id;
  ASSERT_EQ(RunForErrno(first_.GetAttributes(stale_id)), ESTALE);
  EXPECT_EQ(Link(file, "tile"), 0);
  EXPECT_EQ(ReadOnPeer(MakeName("tile")), data_);
}

INSTANTIATE_TEST_SUITE_P(Fencing, UnnamedFileTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
