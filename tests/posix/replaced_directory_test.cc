// A peer replaces a directory between the kernel's lookup of it and the request that removes it.
#include <dirent.h>
#include <sys/mman.h>

#include <future>

#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

// The parameter says whether rename(2) removes the directory, or rmdir(2).
class ReplacedDirectoryTest : public PosixFixture, public testing::WithParamInterface<bool> {
 protected:
  [[nodiscard]] ClusterOptions GetClusterOptions() const override {
    ClusterOptions options = PosixFixture::GetClusterOptions();
    options.node_count = 3;
    return options;
  }
};

TEST_P(ReplacedDirectoryTest, MovedDirectoryStaysUsable) {
  constexpr size_t kBufferSize = 4096;
  constexpr std::chrono::milliseconds kStartDelay(300);
  const std::string path = GetPath(0, "directory");
  MakeDirectory(path);
  MakeDirectory(GetPath(0, "source"));
  const File directory(path, O_RDONLY | O_DIRECTORY);
  WriteFile(GetPath(2, "buffer"), std::string(kBufferSize, 'x'));
  const File buffer_file(GetPath(2, "buffer"), O_RDONLY);
  void* buffer =
      mmap(nullptr, kBufferSize, PROT_READ | PROT_WRITE, MAP_PRIVATE, buffer_file.Get(), 0);
  ASSERT_NE(buffer, MAP_FAILED);

  // getdents holds the directory's lock while its page fault waits for node 2. The removal waits
  // for that lock after its lookup.
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForNode(2)), Succeeds());
  auto listing = std::async([&] { return getdents64(directory.Get(), buffer, kBufferSize); });
  EXPECT_EQ(listing.wait_for(kStartDelay), std::future_status::timeout);
  auto removal = std::async([&] {
    return GetParam() ? Rename(GetPath(0, "source"), path) : GetErrno(rmdir(path.c_str()));
  });
  EXPECT_EQ(removal.wait_for(kStartDelay), std::future_status::timeout);
  EXPECT_EQ(Rename(GetPath(1, "directory"), GetPath(1, "moved")), 0);
  MakeDirectory(GetPath(1, "directory"));
  ASSERT_THAT(GetCluster().Resume(ClusterMember::ForNode(2)), Succeeds());

  EXPECT_GT(listing.get(), 0);
  EXPECT_EQ(removal.get(), 0);
  EXPECT_EQ(GetErrno(mkdirat(directory.Get(), "first", 0755)), 0);
  MakeDirectory(GetPath(0, "moved/second"));
  munmap(buffer, kBufferSize);
}

INSTANTIATE_TEST_SUITE_P(ByRename, ReplacedDirectoryTest, testing::Bool());

}  // namespace
}  // namespace diskbound
