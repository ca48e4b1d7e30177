// What changes copy and retain for snapshots, and what deleting those frees.
#include "base/coverage.h"
#include "support/project_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class CopyOnWriteTest : public ProjectFixture {
 protected:
  void SetUp() override {
    ProjectFixture::SetUp();
    MakeProjects({"p"});
  }

  uint64_t CountRetainedBlocks() {
    WaitForReclamation();
    return CheckVolume().orphan_block_count;
  }
  Tree WriteFiles(const std::string& directory, size_t count) {
    Tree tree;
    for (size_t index = 0; index < count; ++index) {
      const std::string name = fmt::format("{:05}.png", index);
      WriteFile(fmt::format("{}/{}", directory, name), tree[name] = name);
    }
    return tree;
  }
  void WriteAt(FileHandle handle, uint64_t block, char byte) {
    CHECK(Run(first_.Write(root_, handle, block * kBlockSize, Bytes(kBlockSize, byte))));
    CHECK(Run(first_.Sync(handle)));
  }
  // Leaves no block for ordinary allocation on `first_`.
  void FillVolume() {
    const OpenedFile file = Run(first_.Create(root_, MakeName("filler"), 0644, O_WRONLY)).value();
    for (const size_t size : {size_t{1} << 20, kBlockSize}) {
      while (Run(first_.Write(root_, file.handle, std::nullopt, Bytes(size)))) {
      }
    }
    CHECK(Run(first_.Sync(file.handle)));
    first_.Release(file.handle);
    for (size_t index = 0; Run(first_.MakeNode(root_, MakeName(std::to_string(index)), S_IFREG));
         ++index) {
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Fencing, CopyOnWriteTest, testing::Values(false), GetFencingModeName);

TEST_P(CopyOnWriteTest, SnapshotsSurviveTheDeletionOfLaterOnes) {
  for (const std::string name : {"0", "1", "2", "3"}) {
    WriteFile("p/file", name);
    TakeSnapshot("p", name);
  }
  WriteFile("p/file", "live");
  // The record leads to the other copies through that of the newest snapshot.
  for (const std::string name : {"3", "1"}) {
    ASSERT_EQ(DeleteSnapshot("p", name), 0);
  }
  WaitForReclamation();
  WriteFiles("", 100);
  for (const std::string name : {"0", "2"}) {
    EXPECT_EQ(ReadSnapshotTree("p/.snapshots/" + name), (Tree{{"file", name}}));
  }
  // For each of the two, a copy, a garbage inode and the data; and the newest copy.
  EXPECT_EQ(CountRetainedBlocks(), 7);
  for (const std::string name : {"0", "2"}) {
    ASSERT_EQ(DeleteSnapshot("p", name), 0);
  }
  EXPECT_EQ(CountRetainedBlocks(), 0);
}

TEST_P(CopyOnWriteTest, OnlyBlocksFromBeforeTheCutAreRetained) {
  // More extents than a node with birth epochs holds.
  constexpr size_t kBlockCount = 200;
  const OpenedFile file = Run(first_.Create(root_, GetEntry("p/file"), 0644, O_RDWR)).value();
  for (size_t block = 0; block < kBlockCount; ++block) {
    WriteAt(file.handle, block, 'a');
  }
  TakeSnapshot("p", "s");
  WriteAt(file.handle, 7, 'b');
  const uint64_t retained_count = CountRetainedBlocks();
  EXPECT_GT(retained_count, 0);
  for (size_t count = 0; count < 20; ++count) {
    WriteAt(file.handle, 7, 'c');
  }
  EXPECT_EQ(CountRetainedBlocks(), retained_count);
  for (size_t block = 0; block < kBlockCount; ++block) {
    WriteAt(file.handle, block, 'd');
  }
  first_.Release(file.handle);
  WriteFile("p/file", "");
  EXPECT_LT(CountRetainedBlocks(), 2 * kBlockCount + 10);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"),
            (Tree{{"file", std::string(kBlockCount * kBlockSize, 'a')}}));
}

// Bug 2615.
TEST_P(CopyOnWriteTest, SnapshotHasTheMarkOfLostWritesFromItsCut) {
  const std::string name = "user.diskbound.lost_writes";
  const auto get_mark = [&](const std::string& snapshot) {
    const InodeId id = GetId("p/.snapshots/" + snapshot + "/file");
    return Run(second_.GetExtendedAttribute(root_, id, name));
  };
  WriteFile("p/file", "contents");
  TakeSnapshot("p", "intact");
  ASSERT_OK(Run(first_.SetExtendedAttribute(root_, GetId("p/file"), name, "restore", 0)));
  TakeSnapshot("p", "marked");
  ASSERT_OK(Run(first_.RemoveExtendedAttribute(root_, GetId("p/file"), name)));
  EXPECT_TRUE(HasErrorCode(get_mark("intact"), ENODATA));
  EXPECT_TRUE(get_mark("marked"));
}

TEST_P(CopyOnWriteTest, OnlyTheAttributesOfTheCutAreRetained) {
  WriteFile("p/file", "");
  const auto set_attribute = [&](const std::string& value) {
    return Run(first_.SetExtendedAttribute(root_, GetId("p/file"), "user.a", value, 0));
  };
  ASSERT_OK(set_attribute("old"));
  TakeSnapshot("p", "s");
  // The inode's copy precedes the replacement of its attributes.
  ASSERT_OK(Run(first_.SetAttributes(root_, GetId("p/file"), {.mode = 0600})));
  for (const std::string value : {"1", "2", "3"}) {
    ASSERT_OK(set_attribute(value));
  }
  EXPECT_EQ(CountRetainedBlocks(), 3);
  EXPECT_EQ(Run(second_.GetExtendedAttribute(root_, GetId("p/.snapshots/s/file"), "user.a")),
            "old");
}

TEST_P(CopyOnWriteTest, MergedBucketsStayReadable) {
  const Tree tree = WriteFiles("p", 200);
  TakeSnapshot("p", "s");
  TakeBranchCounts();
  for (const auto& [name, contents] : tree) {
    RemoveFile("p/" + name);
  }
  WaitForReclamation();
  std::map<std::string, uint64_t> counts = TakeBranchCounts();
  EXPECT_GT(counts["trie.merge"], 0);
  EXPECT_GT(counts["snapshot.metadata_block_retained"], 0);
  WriteFiles("", 300);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), tree);
  ASSERT_EQ(DeleteSnapshot("p", "s"), 0);
  EXPECT_EQ(CountRetainedBlocks(), 0);
}

TEST_P(CopyOnWriteTest, UnlinksProceedWhileADeletedSnapshotIsEmptied) {
  const Tree tree = WriteFiles("p", 2000);
  TakeSnapshot("p", "s");
  for (const auto& [name, contents] : tree) {
    RemoveFile("p/" + name);
  }
  WaitForReclamation();
  ASSERT_EQ(DeleteSnapshot("p", "s"), 0);
  TakeBranchCounts();
  Duration max_duration{};
  Duration min_duration = Duration::max();
  const Instant end_time = world_.Now() + 2 * first_.GetSuperblock().GetHeartbeatInterval();
  while (world_.Now() < end_time) {
    WriteFile("temporary", "");
    const Instant start_time = world_.Now();
    RemoveFile("temporary");
    max_duration = std::max(max_duration, world_.Now() - start_time);
    min_duration = std::min(min_duration, world_.Now() - start_time);
  }
  EXPECT_GT(TakeBranchCounts()["snapshot.list_emptied"], 0);
  EXPECT_LT(max_duration, 20 * min_duration);
}

// The creation of a project cuts an epoch, after which each leaf keeps room for its tags.
using FirstEpochTest = ProjectFixture;

INSTANTIATE_TEST_SUITE_P(Fencing, FirstEpochTest, testing::Values(false), GetFencingModeName);

TEST_P(FirstEpochTest, LeafWithoutRoomForATagIsSplitFirst) {
  MakeDirectories({"p"});
  // The two entries fill LeafBucket::kMaxBodySize.
  const Tree tree = {{std::string(211, 'a'), ""}, {std::string(212, 'b'), ""}};
  for (const auto& [name, contents] : tree) {
    ASSERT_OK(Run(first_.MakeNode(root_, GetEntry("p/" + name), S_IFREG)));
  }
  ASSERT_OK(Run(Projects(first_).CreateProject(root_, GetId("p"))));
  TakeSnapshot("p", "s");
  // An attempt in an outdated epoch would be counted too.
  WaitForReclamation();
  TakeBranchCounts();
  WriteFile("p/c", "new");
  EXPECT_EQ(TakeBranchCounts()["snapshot.full_leaf_split"], 1);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), tree);
}

TEST_P(CopyOnWriteTest, UnlinksWorkOnAFullVolume) {
  const Tree tree = WriteFiles("p", 300);
  TakeSnapshot("p", "s");
  FillVolume();
  const uint64_t free_count = CheckVolume().free_block_count;
  EXPECT_EQ(RunForErrno(first_.SetAttributes(root_, GetId("p/00000.png"), {.mode = 0600})), ENOSPC);
  const Instant start = world_.Now();
  for (const auto& [name, contents] : tree) {
    RemoveFile("p/" + name);
  }
  EXPECT_LT(world_.Now() - start, kLeasePeriod);
  EXPECT_THAT(Run(second_.ListDirectory(root_, GetId("p"))).value()->entries, testing::IsEmpty());
  EXPECT_EQ(CountRetainedBlocks(), 2 * tree.size());
  EXPECT_GE(CheckVolume().free_block_count, free_count);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), tree);
  ASSERT_EQ(DeleteSnapshot("p", "s"), 0);
  EXPECT_EQ(CountRetainedBlocks(), 0);
  EXPECT_EQ(WriteFiles("p", 100).size(), 100);
}

// Bug 2145.
TEST_P(CopyOnWriteTest, DirectoryIsRemovedOnAFullVolumeOnceNoSnapshotNeedsItsRemovedEntries) {
  MakeDirectories({"p/d"});
  WriteFile("p/d/file", "data");
  TakeSnapshot("p", "before");
  FillVolume();
  RemoveFile("p/d/file");
  EXPECT_EQ(RunForErrno(first_.RemoveDirectory(root_, GetEntry("p/d"))), ENOSPC);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/before/d"), (Tree{{"file", "data"}}));
  RemoveFile("filler");
  ASSERT_EQ(DeleteSnapshot("p", "before"), 0);
  WaitForReclamation();
  TakeSnapshot("p", "after");
  FillVolume();
  EXPECT_EQ(RunForErrno(first_.RemoveDirectory(root_, GetEntry("p/d"))), 0);
  WaitForReclamation();
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/after"), (Tree{{"d/", "directory"}}));
  CheckVolume();
}

TEST_P(CopyOnWriteTest, LaterSnapshotLacksEntriesThatAFullVolumeKept) {
  const Tree tree = WriteFiles("p", 2);
  TakeSnapshot("p", "before");
  FillVolume();
  RemoveFile("p/00000.png");
  RemoveFile("filler");
  WaitForReclamation();
  TakeSnapshot("p", "after");
  WriteFile("p/00000.png", "again");
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/before"), tree);
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/after"), (Tree{{"00001.png", "00001.png"}}));
}

}  // namespace
}  // namespace diskbound
