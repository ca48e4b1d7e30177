#include "frontend/dentries/directory_streams.h"

#include <gmock/gmock.h>

namespace diskbound {
namespace {

class DirectoryStreamsTest : public testing::Test {
 protected:
  static constexpr size_t kEntryCount = 1000;
  // 18 bytes per entry beside its name, which has 10 bytes, and "." and "..".
  static constexpr size_t kSnapshotSize = kEntryCount * 28 + 39;

  static std::string MakeName(size_t version, size_t index) {
    return fmt::format("{:05}{:05}", version, index);
  }
  Status SetListing(uint64_t handle, size_t version) {
    const auto listing = std::make_shared<Listing>();
    for (size_t index = 0; index < kEntryCount; ++index) {
      listing->entries.push_back({MakeName(version, index), {.block = BlockNumber(index)}});
    }
    return streams.SetListing(handle, {}, listing);
  }
  uint64_t OpenStream(size_t version) {
    const uint64_t handle = streams.OpenStream();
    EXPECT_TRUE(SetListing(handle, version));
    return handle;
  }
  std::vector<std::string> ReadNames(uint64_t handle, size_t first_index) {
    std::vector<std::string> names;
    streams.VisitEntries(handle, first_index, [&](const DirectoryEntry& entry, size_t index) {
      EXPECT_EQ(index, first_index + names.size());
      names.push_back(entry.name);
      return true;
    });
    return names;
  }

  DirectoryStreams streams{2 * kSnapshotSize, 1};
};

TEST_F(DirectoryStreamsTest, ReadsFromEveryIndex) {
  const uint64_t handle = OpenStream(0);
  std::vector<std::string> expected = {".", ".."};
  for (size_t index = 0; index < kEntryCount; ++index) {
    expected.push_back(MakeName(0, index));
  }
  for (size_t index = 0; index <= expected.size(); ++index) {
    ASSERT_EQ(ReadNames(handle, index), std::vector(expected.begin() + index, expected.end()));
  }
}

TEST_F(DirectoryStreamsTest, EqualListingsShareOneSnapshotUntilTheLastClose) {
  std::vector<uint64_t> handles(30);
  std::ranges::generate(handles, [&] { return OpenStream(0); });
  for (const uint64_t handle : handles) {
    EXPECT_EQ(streams.GetSize(), kSnapshotSize);
    EXPECT_FALSE(streams.NeedsListing(handle, 1));
    streams.ResetStream(handle);
  }
  EXPECT_EQ(streams.GetSize(), 0);
}

TEST_F(DirectoryStreamsTest, EvictedStreamContinuesOnlyWithAnEqualListing) {
  const uint64_t handle = OpenStream(0);
  const std::vector<std::string> expected = ReadNames(handle, 500);
  for (size_t version = 1; version < 10; ++version) {
    OpenStream(version);
    EXPECT_EQ(streams.GetSize(), 2 * kSnapshotSize);
  }
  EXPECT_FALSE(streams.NeedsListing(handle, kEntryCount + 2));
  ASSERT_TRUE(streams.NeedsListing(handle, 500));
  EXPECT_TRUE(HasErrorCode(SetListing(handle, 10), ESTALE));
  ASSERT_TRUE(SetListing(handle, 0));
  EXPECT_EQ(ReadNames(handle, 500), expected);
}

TEST_F(DirectoryStreamsTest, StreamsAtTheirEndAreEvictedFirst) {
  const uint64_t handle = OpenStream(0);
  for (size_t version = 1; version < 10; ++version) {
    EXPECT_THAT(ReadNames(OpenStream(version), kEntryCount + 2), testing::IsEmpty());
  }
  EXPECT_FALSE(streams.NeedsListing(handle, 1));
}

}  // namespace
}  // namespace diskbound
