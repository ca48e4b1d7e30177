// The round trips of tree walks, in virtual time.
#include "support/contents_key_fixture.h"

namespace diskbound {
namespace {

class ContentsPrefetcherTest : public ContentsKeyFixture {
 protected:
  static constexpr size_t kFileCount = 600;

  // Walks `inner_` on `first_` as ls -l or tar does, and returns how many files made it wait.
  size_t CountWaits(const std::function<void(std::vector<DirectoryEntry>&)>& sort_entries,
                    bool reads_files) {
    world_.RunFor(2 * kTiming.contents_idle_timeout);
    std::vector<DirectoryEntry> entries = Run(first_.ListDirectory(user_, inner_)).value()->entries;
    sort_entries(entries);
    size_t wait_count = 0;
    for (const DirectoryEntry& entry : entries) {
      const Instant start_time = world_.Now();
      EXPECT_EQ(Run(first_.Lookup(user_, {inner_, entry.name})).value().id, entry.inode);
      EXPECT_EQ(Run(first_.GetAttributes(entry.inode)).value().size, entry.name.size());
      if (reads_files) {
        const FileHandle handle = Run(first_.Open(user_, entry.inode, O_RDONLY)).value();
        Bytes data(kBlockSize);
        data.resize(Run(first_.Read(handle, 0, data)).value());
        first_.Release(handle);
        EXPECT_EQ(std::string(data.begin(), data.end()), entry.name);
      }
      wait_count += world_.Now() > start_time ? 1 : 0;
      // The program's own work.
      world_.RunFor(std::chrono::microseconds(100));
    }
    return wait_count;
  }
  static void SortByName(std::vector<DirectoryEntry>& entries) {
    std::ranges::sort(entries, {}, &DirectoryEntry::name);
  }
  static void SortByInode(std::vector<DirectoryEntry>& entries) {
    std::ranges::sort(entries, {}, &DirectoryEntry::inode);
  }
};

TEST_P(ContentsPrefetcherTest, WalksInTheUsualOrdersRarelyWait) {
  CreateFiles(kFileCount);
  for (const bool reads_files : {false, true}) {
    EXPECT_LT(CountWaits([](auto& /*entries*/) {}, reads_files), kFileCount / 10);
    EXPECT_LT(CountWaits(SortByName, reads_files), kFileCount / 10);
    EXPECT_LT(CountWaits(SortByInode, reads_files), kFileCount / 10);
  }
}

TEST_P(ContentsPrefetcherTest, WalkMarksFilesThatWereMovedIntoItsDirectory) {
  for (size_t index = 0; index < kFileCount; ++index) {
    const std::string name = std::to_string(index);
    CreateFile(second_, {outer_, name});
    ASSERT_OK(Run(second_.Rename(root_, {outer_, name}, {inner_, name}, RenameMode::kReplace)));
  }
  EXPECT_LT(CountWaits(SortByName, /*reads_files=*/false), kFileCount / 10);
}

TEST_P(ContentsPrefetcherTest, FewLookupsInALargeDirectoryLoadFewInodes) {
  CreateFiles(kFileCount);
  ListAndProbe(first_);
  ASSERT_TRUE(HasKey(first_));
  size_t command_count = 0;
  InterceptFirst([&](const LunCommand& /*command*/, CommandPlan& /*plan*/) { ++command_count; });
  ASSERT_OK(Run(first_.Lookup(user_, file_name_)));
  EXPECT_LT(command_count, 30);
}

TEST_P(ContentsPrefetcherTest, ExtentStaysCachedUntilItsLastByteIsRead) {
  const OpenedFile file = OpenAndAppend(second_, "tile", std::string(4 * kBlockSize, 'x'));
  ASSERT_OK(Run(second_.Sync(file.handle)));
  ASSERT_OK(Run(first_.Lookup(user_, MakeName("tile"))));
  const FileHandle handle = Run(first_.Open(user_, file.attributes.id, O_RDONLY)).value();
  Bytes data(4 * kBlockSize - 100);
  ASSERT_OK(Run(first_.Read(handle, 0, data)));
  EXPECT_TRUE(IsServedFromMemory(first_.Read(handle, data.size(), data)));
}

INSTANTIATE_TEST_SUITE_P(Fencing, ContentsPrefetcherTest, testing::Values(false),
                         GetFencingModeName);

}  // namespace
}  // namespace diskbound
