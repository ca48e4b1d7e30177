#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// `first_` has accepted a large write to "file", and a full thin pool has refused its chunks.
class FullThinPoolTest : public NodePairTest {
 protected:
  void SetUp() override {
    NodePairTest::SetUp();
    const OpenedFile file = OpenAndAppend(first_, "file", "");
    handle_ = file.handle;
    id_ = file.attributes.id;
    InterceptFirst([this](const LunCommand& command, CommandPlan& plan) {
      // Tree nodes are accepted, so that only the data can fail a commit.
      plan.is_refused = command.kind == Command::Kind::kWrite && command.data.size() > kBlockSize;
      plan.refusal_status = IoStatus::kNoSpace;
      refusal_count_ += plan.is_refused ? 1 : 0;
    });
    ASSERT_OK(Run(first_.Write(root_, handle_, 0, data_)));
    world_.RunFor(100ms);
    ASSERT_GT(refusal_count_, 0);
  }

  void AddSpace() {
    InterceptFirst([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  }
  void WaitForBackgroundCommit() { world_.RunFor(kLeasePeriod); }
  void ExpectDataIntact() {
    Bytes contents(data_.size());
    EXPECT_EQ(RunForErrno(first_.Read(handle_, 0, contents)), 0);
    EXPECT_TRUE(contents == data_);
    EXPECT_EQ(RunForErrno(first_.Sync(handle_)), 0);
    EXPECT_TRUE(ReadText(second_, "file") == std::string(kBlockSize, 'x'));
  }

  const Bytes data_ = Bytes(kMaxTransferSize, 'x');
  FileHandle handle_ = 0;
  InodeId id_;
  size_t refusal_count_ = 0;
};

TEST_P(FullThinPoolTest, ReadSucceedsOnceThereIsSpace) {
  AddSpace();
  ExpectDataIntact();
}

TEST_P(FullThinPoolTest, SyncSucceedsOnceThereIsSpace) {
  AddSpace();
  EXPECT_EQ(RunForErrno(first_.Sync(handle_)), 0);
  ExpectDataIntact();
}

TEST_P(FullThinPoolTest, BackgroundCommitSucceedsOnceThereIsSpace) {
  AddSpace();
  WaitForBackgroundCommit();
  ExpectDataIntact();
}

TEST_P(FullThinPoolTest, NextWriteReportsNoSpace) {
  EXPECT_EQ(RunForErrno(Append(first_, handle_, "more")), ENOSPC);
}

TEST_P(FullThinPoolTest, OpenFileKeepsItsWritesAfterFailedCommits) {
  WaitForBackgroundCommit();
  EXPECT_EQ(RunForErrno(first_.Sync(handle_)), ENOSPC);
  AddSpace();
  ExpectDataIntact();
}

TEST_P(FullThinPoolTest, RefusedWritesAreReadable) {
  WaitForBackgroundCommit();
  Bytes contents(data_.size());
  EXPECT_EQ(RunForErrno(first_.Read(handle_, 0, contents)), 0);
  EXPECT_TRUE(contents == data_);
}

TEST_P(FullThinPoolTest, WritesAreReadableIfOnlyTheirCommitIsRefused) {
  InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind == Command::Kind::kCompareAndWrite;
    plan.refusal_status = IoStatus::kNoSpace;
  });
  ASSERT_EQ(RunForErrno(first_.Sync(handle_)), ENOSPC);
  Bytes contents(data_.size() - 200);
  EXPECT_EQ(RunForErrno(first_.Read(handle_, 100, contents)), 0);
  EXPECT_TRUE(contents == Bytes(contents.size(), 'x'));
}

TEST_P(FullThinPoolTest, VersionWithRefusedWritesEndsAtTheNextWrite) {
  const Result<ReadResult> first_part =
      Run(first_.ReadShared(handle_, 0, kBlockSize, {.needs_version = true}));
  ASSERT_OK(first_part);
  ASSERT_TRUE(first_part->version);
  const ReadOptions options = {.version = first_part->version};
  const Result<ReadResult> second_part = Run(first_.ReadShared(handle_, kBlockSize, 1, options));
  ASSERT_OK(second_part);
  EXPECT_EQ(second_part->buffer[0], 'x');
  // Only a writeback changes the buffer without committing the refused writes first.
  ASSERT_OK(Run(first_.Write(root_, handle_, kBlockSize, Bytes(1, 'y'), {.is_writeback = true})));
  AddSpace();
  EXPECT_EQ(RunForErrno(first_.ReadShared(handle_, kBlockSize, 1, options)), ESTALE);
}

TEST_P(FullThinPoolTest, VersionWithRefusedWritesOutlastsALocalWriteThatCommitsThem) {
  const Result<ReadResult> first_part =
      Run(first_.ReadShared(handle_, 0, kBlockSize, {.needs_version = true}));
  ASSERT_OK(first_part);
  AddSpace();
  ASSERT_OK(Run(first_.Write(root_, handle_, kBlockSize, Bytes(1, 'y'))));
  const Result<ReadResult> second_part =
      Run(first_.ReadShared(handle_, kBlockSize, 1, {.version = first_part->version}));
  ASSERT_OK(second_part);
  const SharedRanges& shared = second_part->shared;
  EXPECT_EQ(shared.empty() ? second_part->buffer[0] : *shared[0].source.get(), 'x');
}

TEST_P(FullThinPoolTest, VersionWithRefusedWritesOutlastsTheirCommitAndAPeersWrite) {
  const Result<ReadResult> first_part =
      Run(first_.ReadShared(handle_, 0, kBlockSize, {.needs_version = true}));
  ASSERT_OK(first_part);
  ASSERT_TRUE(first_part->version.value().committed_extents);
  const auto read_second_part = [&] {
    return RunForErrno(first_.ReadShared(handle_, kBlockSize, 1, {.version = first_part->version}));
  };
  AddSpace();
  ASSERT_OK(Run(first_.Sync(handle_)));
  EXPECT_EQ(read_second_part(), 0);
  ASSERT_OK(Run(first_.Flush(handle_)));
  EXPECT_EQ(read_second_part(), 0);
  const FileHandle peer_handle = OpenAndAppend(second_, "file", "").handle;
  ASSERT_OK(Run(second_.Write(root_, peer_handle, kBlockSize, Bytes(1, 'y'))));
  const Result<ReadResult> last_part =
      Run(first_.ReadShared(handle_, kBlockSize, 1, {.version = first_part->version}));
  ASSERT_OK(last_part);
  EXPECT_EQ(last_part->shared.empty() ? last_part->buffer[0] : *last_part->shared[0].source.get(),
            'x');
}

TEST_P(FullThinPoolTest, VersionWithRefusedWritesOutlastsAChangeOfAttributes) {
  const Result<ReadResult> first_part =
      Run(first_.ReadShared(handle_, 0, kBlockSize, {.needs_version = true}));
  ASSERT_OK(first_part);
  AddSpace();
  ASSERT_OK(Run(first_.SetAttributes(root_, id_, {.mode = 0600})));
  ASSERT_OK(Run(first_.Sync(handle_)));
  const Result<ReadResult> second_part =
      Run(first_.ReadShared(handle_, kBlockSize, 1, {.version = first_part->version}));
  ASSERT_OK(second_part);
  EXPECT_EQ(second_part->size, 1);
}

TEST_P(FullThinPoolTest, OtherFilesBufferNoWritesUntilSpaceHasReturned) {
  const FileHandle handle = OpenAndAppend(first_, "other", "").handle;
  ASSERT_EQ(RunForErrno(first_.Sync(handle_)), ENOSPC);
  const Bytes data(2 * kBlockSize, 'y');
  EXPECT_EQ(RunForErrno(first_.Write(root_, handle, 0, data)), ENOSPC);
  EXPECT_EQ(ReadText(second_, "other"), "");

  AddSpace();
  WaitForBackgroundCommit();
  ASSERT_OK(Run(first_.Write(root_, handle, 0, data)));
  size_t write_count = 0;
  InterceptFirst([&](const LunCommand& command, CommandPlan& /*plan*/) {
    write_count += command.kind == Command::Kind::kWrite ? 1 : 0;
  });
  ASSERT_OK(Run(first_.Write(root_, handle, 0, data)));
  EXPECT_EQ(write_count, 0);
  AddSpace();
}

TEST_P(FullThinPoolTest, ClosedFileKeepsItsWritesAfterReportingNoSpace) {
  WaitForBackgroundCommit();
  EXPECT_EQ(RunForErrno(first_.Sync(handle_)), ENOSPC);
  EXPECT_EQ(RunForErrno(first_.Flush(handle_)), ENOSPC);
  first_.Release(handle_);
  WaitForBackgroundCommit();
  AddSpace();
  EXPECT_TRUE(ReadText(second_, "file") == std::string(kBlockSize, 'x'));
  EXPECT_EQ(first_.GetLossCount(), 0);
  WriteDurably(first_, "file", "rewritten");
  EXPECT_EQ(ReadText(second_, "file"), "rewritten");
}

TEST_P(FullThinPoolTest, QueriesSucceedIfOverwritesAreRefusedToo) {
  WriteDurably(second_, "other", "contents");
  InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind != Command::Kind::kRead;
    plan.refusal_status = IoStatus::kNoSpace;
  });
  EXPECT_EQ(RunForErrno(first_.GetAttributes(first_.GetSuperblock().GetRootInode())), 0);
  EXPECT_EQ(RunForErrno(first_.AcquirePathKey(first_.GetSuperblock().GetRootInode())), 0);
  EXPECT_EQ(ReadText(first_, "other"), "contents");
  AddSpace();
  ExpectDataIntact();
}

TEST_P(FullThinPoolTest, DirectoryTimeShowsAChangeThatFollowsAnUnmarkedStat) {
  const InodeId directory = first_.GetSuperblock().GetRootInode();
  const auto advance_times = [&](const std::string& name) {
    ASSERT_OK(Run(second_.GetAttributes(directory)));
    WriteDurably(second_, name, "");
  };
  advance_times("before");
  InterceptFirst([](const LunCommand& command, CommandPlan& plan) {
    plan.is_refused = command.kind != Command::Kind::kRead;
    plan.refusal_status = IoStatus::kNoSpace;
  });
  const auto attributes = world_.Start(process_, first_.GetAttributes(directory));
  world_.RunFor(800ms);
  advance_times("during");
  ASSERT_TRUE(world_.RunUntil([&] { return attributes->has_value(); }, kLeasePeriod));
  ASSERT_OK(**attributes);
  WriteDurably(second_, "after", "");
  EXPECT_GT(Run(second_.GetAttributes(directory)).value().modification_time,
            (**attributes)->modification_time);
  AddSpace();
}

using ThinJournalTableTest = NodePairTest;

TEST_P(ThinJournalTableTest, NodeRejoinsAndUnmountsWithoutNewBlocks) {
  WriteDurably(second_, "file", "contents");
  const Superblock& superblock = first_.GetSuperblock();
  const SectorNumber end_sector = superblock.GetJournalTableEnd();
  const auto refuse_allocation = [&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind != Command::Kind::kRead &&
        command.sector >= superblock.GetJournalTableSector() && command.sector < end_sector) {
      Bytes block(kBlockSize);
      lun_.GetStore().Read(GetFirstSector(GetContainingBlock(command.sector)), block);
      plan.is_refused = block == Bytes(kBlockSize);
      plan.refusal_status = IoStatus::kNoSpace;
    }
  };
  for (size_t count = 0; count < 2 * kSectorsPerBlock; ++count) {
    StallFirst();
    world_.RunFor(kLeasePeriod * 3 / 2);
    lun_.Heal();
    InterceptFirst(refuse_allocation);
    world_.RunFor(kLeasePeriod);
    ASSERT_EQ(ReadText(first_, "file"), "contents");
  }
  ASSERT_OK(Run(first_.Unmount()));
}

INSTANTIATE_TEST_SUITE_P(Fencing, ThinJournalTableTest, testing::Bool(), GetFencingModeName);
INSTANTIATE_TEST_SUITE_P(Fencing, FullThinPoolTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
