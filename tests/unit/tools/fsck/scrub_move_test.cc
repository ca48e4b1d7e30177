// A scrub beside nodes that rename files during each of its walks (bug 217).
#include <gtest/gtest-spi.h>

#include "support/node_pair_fixture.h"
#include "tools/fsck/scrub.h"

namespace diskbound {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ScrubMoveTest : public NodePairTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(NodePairTest::SetUp());
    for (size_t index = 0; index < directories_.size(); ++index) {
      directories_.at(index) =
          Run(first_.MakeNode(root_, MakeName(std::to_string(index)), S_IFDIR | 0755)).value().id;
    }
  }
  void TearDown() override { process_.Crash(); }

  // Runs `change` before each of the scrub's reads of the leaf of directories_[index].
  ScrubReport ScrubBeside(std::function<Task<Status>(size_t index)> change,
                          const ScrubOptions& options = {}) {
    change_ = std::move(change);
    lun_.SetInterceptor([this](const LunCommand& command, CommandPlan& plan) {
      for (size_t index = 0; index < directories_.size(); ++index) {
        if (command.initiator == "scrub" &&
            command.sector == directories_.at(index).GetAddress(kRootBucketIndex).sector) {
          // The reads of the two leaves are concurrent, and are executed in turn.
          const Duration delay = kChangeTime * (2 * index);
          process_.Spawn(RunChange(index, delay));
          plan.request_delay = delay + kChangeTime;
        }
      }
    });
    return RunScrub(options);
  }
  ScrubReport RunScrub(const ScrubOptions& options = {}) {
    const AdminVolume volume = Run(AdminVolume::Open(process_, scrub_device_)).value();
    return Run(ScrubVolume(volume, options)).value();
  }
  // Of the slot of `first_`, after its next heartbeats.
  uint32_t ReadMoveNumber() {
    world_.RunFor(kLeasePeriod / 2);
    const AdminVolume volume = Run(AdminVolume::Open(process_, scrub_device_)).value();
    const auto slots = volume.DecodeSlotTable(Run(volume.ReadSlotTable()).value());
    return slots[SlotIndex(0)].value().move_number;
  }
  Task<> RunChange(size_t index, Duration delay) {
    co_await process_.Sleep(delay);
    EXPECT_THAT(co_await change_(index), Succeeds());
  }

  // Moves "file" out of directories_[index], if it is there.
  Task<Status> MoveFile(size_t index, bool uses_link) {
    const EntryName source = {directories_.at(index), "file"};
    const EntryName target = {directories_.at(1 - index), "file"};
    const Result<Attributes> file = co_await first_.Lookup(root_, source);
    if (!file) {
      co_return Status();
    }
    if (!uses_link) {
      co_return co_await first_.Rename(root_, source, target, RenameMode::kReplace);
    }
    CO_RETURN_IF_ERROR(co_await first_.Link(root_, file->id, target));
    co_return co_await first_.Unlink(root_, source);
  }
  void CreateFile(uint32_t mode) {
    ASSERT_OK(Run(first_.MakeNode(root_, {directories_[0], "file"}, mode)));
  }

  static constexpr Duration kChangeTime = std::chrono::milliseconds(200);
  std::array<InodeId, 2> directories_;
  SimulatedDevice scrub_device_{lun_, process_, "scrub"};
  std::function<Task<Status>(size_t)> change_;
};

TEST_P(ScrubMoveTest, ReportsAFileThatIsRenamedPastEveryWalk) {
  CreateFile(S_IFREG);
  const ScrubReport report =
      ScrubBeside([this](size_t index) { return MoveFile(index, /*uses_link=*/false); });
  ASSERT_EQ(report.inode_count, 1 + directories_.size());
  EXPECT_THAT(report.unverified_paths, ElementsAre("/"));
}

TEST_P(ScrubMoveTest, ReportsAFileThatIsLinkedPastEveryWalk) {
  CreateFile(S_IFREG);
  const ScrubReport report =
      ScrubBeside([this](size_t index) { return MoveFile(index, /*uses_link=*/true); });
  ASSERT_EQ(report.inode_count, 1 + directories_.size());
  EXPECT_THAT(report.unverified_paths, ElementsAre("/"));
}

TEST_P(ScrubMoveTest, ReportsADirectoryThatIsRenamedPastEveryWalk) {
  CreateFile(S_IFDIR);
  const ScrubReport report =
      ScrubBeside([this](size_t index) { return MoveFile(index, /*uses_link=*/false); });
  ASSERT_EQ(report.inode_count, 1 + directories_.size());
  EXPECT_THAT(report.unverified_paths, ElementsAre("/"));
}

TEST_P(ScrubMoveTest, AcceptsThePublicationOfNewFiles) {
  size_t publish_count = 0;
  const ScrubReport report = ScrubBeside([&](size_t index) -> Task<Status> {
    const EntryName source = {directories_.at(index), "new"};
    const EntryName target = {directories_.at(1 - index), std::to_string(++publish_count)};
    CO_RETURN_IF_ERROR(co_await second_.MakeNode(root_, source, S_IFREG));
    co_return co_await second_.Rename(root_, source, target, RenameMode::kReplace);
  });
  EXPECT_THAT(report.unverified_paths, IsEmpty());
  EXPECT_EQ(publish_count, 2 * directories_.size());
}

TEST_P(ScrubMoveTest, AcceptsRenamesWithinOneLeaf) {
  CreateFile(S_IFREG);
  std::array<EntryName, 2> names = {{{directories_[0], "file"}, {directories_[0], "other"}}};
  const ScrubReport report = ScrubBeside([&](size_t index) -> Task<Status> {
    if (index == 0) {
      CO_RETURN_IF_ERROR(co_await first_.Rename(root_, names[0], names[1], RenameMode::kReplace));
      std::swap(names[0], names[1]);
    }
    co_return Status();
  });
  EXPECT_THAT(report.unverified_paths, IsEmpty());
}

TEST_P(ScrubMoveTest, AcceptsRenamesBesideASingleFile) {
  CreateFile(S_IFREG);
  ASSERT_OK(Run(first_.MakeNode(root_, {directories_[0], "selected"}, S_IFREG)));
  const ScrubReport report = ScrubBeside(
      [this](size_t index) -> Task<Status> {
        CO_RETURN_IF_ERROR(co_await MoveFile(index, /*uses_link=*/false));
        co_return co_await MoveFile(1 - index, /*uses_link=*/false);
      },
      {.path = "/0/selected"});
  EXPECT_THAT(report.unverified_paths, IsEmpty());
}

TEST_P(ScrubMoveTest, ResumedScrubVerifiesOnlyWhatHasMovedIntoTheFinishedPart) {
  CreateFile(S_IFREG);
  const InodeId directory = Run(first_.MakeNode(root_, MakeName("tree"), S_IFDIR)).value().id;
  ASSERT_OK(Run(first_.MakeNode(root_, {directory, "file"}, S_IFREG)));
  world_.RunFor(2 * kLeasePeriod);
  // Only the root does not precede this position.
  const ScrubOptions options = {.first_position = "\xff",
                                .min_change_time = RunScrub().min_change_time};
  EXPECT_EQ(RunScrub(options).inode_count, 1);
  ASSERT_OK(Run(MoveFile(0, /*uses_link=*/false)));
  world_.RunFor(2 * kLeasePeriod);
  EXPECT_EQ(RunScrub(options).inode_count, 2);
  ASSERT_OK(Run(first_.Rename(root_, MakeName("tree"), MakeName("moved"), RenameMode::kReplace)));
  EXPECT_EQ(RunScrub(options).inode_count, 4);
}

TEST_P(ScrubMoveTest, OpenBugResumedScrubMissesAFileThatMovedUnderALateClock) {
  CreateFile(S_IFREG);
  world_.RunFor(2 * kLeasePeriod);
  const ScrubOptions options = {.first_position = "\xff",
                                .min_change_time = RunScrub().min_change_time};
  machine_.wall_clock_offset -= 3 * kLeasePeriod;
  ASSERT_OK(Run(MoveFile(0, /*uses_link=*/false)));
  machine_.wall_clock_offset += 3 * kLeasePeriod;
  world_.RunFor(2 * kLeasePeriod);
  const ScrubReport report = RunScrub(options);
  // The root is always verified.
  const bool is_file_missed = report.inode_count == 1 && report.unverified_paths.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_file_missed), "is_file_missed");
}

TEST_P(ScrubMoveTest, VerifiesAMovedFileWithoutLeafDigests) {
  ASSERT_OK(Run(first_.MakeNode(root_, {directories_[1], "file"}, S_IFREG)));
  world_.RunFor(2 * kLeasePeriod);
  bool has_moved = false;
  const ScrubReport report = ScrubBeside(
      [&](size_t index) -> Task<Status> {
        if (index == 0 || std::exchange(has_moved, true)) {
          co_return Status();
        }
        co_return co_await MoveFile(index, /*uses_link=*/false);
      },
      {.max_leaf_count = 1});
  EXPECT_EQ(report.inode_count, 2 + directories_.size());
  EXPECT_THAT(report.unverified_paths, IsEmpty());
}

TEST_P(ScrubMoveTest, ReportsAFileThatIsRenamedPastEveryWalkWithoutLeafDigests) {
  CreateFile(S_IFREG);
  const ScrubReport report = ScrubBeside(
      [this](size_t index) { return MoveFile(index, /*uses_link=*/false); }, {.max_leaf_count = 1});
  EXPECT_THAT(report.unverified_paths, ElementsAre("/"));
}

TEST_P(ScrubMoveTest, RepairCountsAsAMove) {
  const InodeId file = Run(second_.MakeNode(root_, MakeName("file"), S_IFREG)).value().id;
  for (const auto& [name, id] : {std::pair("file", file), std::pair("0", directories_[0])}) {
    const uint32_t move_number = ReadMoveNumber();
    lun_.GetStore().Write(id.GetAddress().sector, Bytes(kSectorSize));
    ASSERT_OK(Run(first_.RepairEntry(root_, MakeName(name))));
    EXPECT_NE(ReadMoveNumber(), move_number) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, ScrubMoveTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
