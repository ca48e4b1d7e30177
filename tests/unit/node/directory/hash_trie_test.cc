// The shape of a directory's trie on the device after splits and merges, and stale cached paths.
#include "format/name_hash.h"
#include "support/contention_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;
using testing::UnorderedElementsAreArray;

class HashTrieTest : public ContentionFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StartNodes(2));
    directory = MakeNode(0, {root, "directory"}, S_IFDIR)->id;
  }

  NameHash GetHash(const std::string& name) { return {name, cluster->GetSuperblock().volume_key}; }

  // Returns the buckets from the root to the leaf of `name`.
  std::vector<RecordAddress> ReadPath(const std::string& name) {
    std::vector<RecordAddress> path = {directory.GetAddress(kRootBucketIndex)};
    while (const auto interior = ReadRecord<InteriorBucket>(path.back())) {
      path.push_back(GetHash(name).GetChildAddress(*interior, path.size() - 1));
    }
    return path;
  }

  // Returns a long name whose hash first selects another child than that of `name` at `depth`.
  std::string FindDivergingName(const std::string& name, int depth) {
    for (size_t index = 1;; ++index) {
      int level = 0;
      while (level <= depth &&
             GetHash(name).GetChildIndex(HashInput::kName, level) ==
                 GetHash(MakeLongName(index)).GetChildIndex(HashInput::kName, level)) {
        ++level;
      }
      if (level == depth) {
        return MakeLongName(index);
      }
    }
  }

  void AddNames(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      ASSERT_OK(MakeNode(0, {directory, name}));
    }
  }
  // Also waits for the merges, which run in the background.
  void RemoveNames(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      ASSERT_OK(RunTask(0, GetFilesystem(0).Unlink(caller, {directory, name})));
    }
    GetWorld().RunFor(500ms);
  }
  Result<Attributes> LookUpOnPeer(const std::string& name) {
    return RunTask(1, GetFilesystem(1).Lookup(caller, {directory, name}));
  }
  Status RemoveDirectory() {
    return RunTask(0, GetFilesystem(0).RemoveDirectory(caller, {root, "directory"}));
  }

  InodeId directory;
  const std::string first = MakeLongName(0);
};

TEST_F(HashTrieTest, LeafSplitsOnlyWhenItIsFull) {
  const RecordAddress address = directory.GetAddress(kRootBucketIndex);
  LeafBucket expected;
  do {
    expected.entries.push_back({.name = fmt::format("name-{}", expected.entries.size())});
    AddNames({expected.entries.back().name});
    ASSERT_EQ(ReadRecord<LeafBucket>(address).has_value(),
              EncodeBody(expected).size() <= LeafBucket::kMaxBodySize);
  } while (!ReadRecord<InteriorBucket>(address));
}

TEST_F(HashTrieTest, EachLeafHoldsExactlyTheNamesWithItsHashPrefix) {
  std::vector<std::string> names(500);
  std::ranges::generate(names, [index = 0]() mutable { return std::to_string(index++); });
  AddNames(names);
  std::map<RecordAddress, std::vector<std::string>> expected_leaves;
  for (const std::string& name : names) {
    expected_leaves[ReadPath(name).back()].push_back(name);
    ASSERT_OK(LookUpOnPeer(name));
  }
  EXPECT_GT(expected_leaves.size(), kSectorsPerBlock);
  for (const auto& [address, expected_names] : expected_leaves) {
    std::vector<std::string> stored_names;
    std::ranges::transform(ReadRecord<LeafBucket>(address).value().entries,
                           std::back_inserter(stored_names), &DirectoryEntry::name);
    EXPECT_THAT(stored_names, UnorderedElementsAreArray(expected_names));
  }
}

TEST_F(HashTrieTest, TemporaryNamesShareTheLeafOfTheirStem) {
  for (int index = 0; index < 300; ++index) {
    const std::string name = fmt::format("{}.png", index);
    AddNames({name, name + ".tmp"});
    ASSERT_EQ(ReadPath(name), ReadPath(name + ".tmp"));
  }
  EXPECT_GT(ReadPath("0.png").size(), 2);
}

TEST_F(HashTrieTest, NamesWithOneStemAddOnlyTwoLevels) {
  std::vector<std::string> names(500);
  std::ranges::generate(names, [index = 0]() mutable { return fmt::format("a.log.{}", index++); });
  AddNames(names);
  for (const std::string& name : names) {
    // 500 unrelated names have paths of up to 4 buckets.
    ASSERT_LE(ReadPath(name).size(), 4 + 2);
    ASSERT_OK(LookUpOnPeer(name));
  }
  RemoveNames(names);
  ASSERT_OK(RemoveDirectory());
}

TEST_F(HashTrieTest, RepeatedRenamesOfLongTemporaryNamesDoNotDeepenTheTrie) {
  for (const size_t size : {124, 240}) {
    EntryName source = {directory, std::string(size, 'a')};
    EntryName target = {directory, source.name + ".tmp"};
    AddNames({source.name});
    for (int count = 0; count < 50; ++count) {
      ASSERT_OK(RunTask(0, GetFilesystem(0).Rename(caller, source, target, RenameMode::kReplace)));
      std::swap(source, target);
    }
    EXPECT_LE(ReadPath(source.name).size(), 4);
  }
}

TEST_F(HashTrieTest, OneInsertionSplitsUntilTheHashesDiffer) {
  const std::string second = FindDivergingName(first, 3);
  AddNames({first, second});
  EXPECT_EQ(ReadPath(first).size(), 5);
  ASSERT_OK(LookUpOnPeer(first));
  ASSERT_OK(LookUpOnPeer(second));
}

TEST_F(HashTrieTest, MergeStopsAtOccupiedSiblingAndLeavesTombstones) {
  const std::string deep = FindDivergingName(first, 2);
  const std::string shallow = FindDivergingName(first, 0);
  AddNames({first, deep, shallow});
  const std::vector<RecordAddress> path = ReadPath(first);
  RemoveNames({deep});
  EXPECT_EQ(ReadPath(first), path);
  RemoveNames({first});
  EXPECT_EQ(ReadPath(first).size(), 2);
  EXPECT_TRUE(ReadRecord<Tombstone>(path.at(2)));
  EXPECT_TRUE(ReadRecord<Tombstone>(path.at(3)));
  RemoveNames({shallow});
  EXPECT_EQ(ReadPath(first).size(), 1);
}

TEST_F(HashTrieTest, PeerWithCachedPathSurvivesMergeAndSecondSplit) {
  const std::string second = FindDivergingName(first, 2);
  AddNames({first, second});
  ASSERT_OK(LookUpOnPeer(first));
  RemoveNames({first, second});
  AddNames({second});
  const InodeId id = MakeNode(0, {directory, first})->id;
  EXPECT_EQ(LookUpOnPeer(first).value().id, id);
  RemoveNames({first, second});
  ASSERT_OK(MakeNode(1, {directory, first}));
  EXPECT_EQ(ReadRecord<LeafBucket>(directory.GetAddress(kRootBucketIndex)).value().entries.size(),
            1);
}

TEST_F(HashTrieTest, RemovalOfDirectoryNeedsEmptyTrieAndDefeatsCachedRoot) {
  EXPECT_TRUE(HasErrorCode(LookUpOnPeer(first), ENOENT));
  const std::string second = FindDivergingName(first, 2);
  AddNames({first, second});
  RemoveNames({first});
  EXPECT_TRUE(HasErrorCode(RemoveDirectory(), ENOTEMPTY));
  RemoveNames({second});
  ASSERT_OK(RemoveDirectory());
  EXPECT_TRUE(HasErrorCode(MakeNode(1, {directory, first}), ENOENT));
}

}  // namespace
}  // namespace diskbound
