// sync(2), syncfs(2) and umount(2) return only when earlier writes and stores are durable.
#include <sys/mman.h>
#include <sys/mount.h>

#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

class MountSyncTest : public ShortLeaseFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ShortLeaseFixture::SetUp());
    if (geteuid() != 0 || access("/dev/loop-control", W_OK) != 0) {
      GTEST_SKIP() << "a fuseblk mount needs root and a loop device";
    }
  }

  static bool HasSyncfsRequests() {
    utsname system{};
    uname(&system);
    return strverscmp(system.release, "6.18") >= 0;
  }

  // Keeps a commit in the background from finishing before the kill.
  void DelayCommandsOfFirstNode() {
    ASSERT_THAT(
        RunDiskbound({"fault", GetCluster().GetDevice(), "--initiator=node-0", "--latency=50ms"}),
        ExitsWith(0));
  }

  // Returns a mapping without a descriptor, in which `data_` has been stored.
  void* StoreThroughMapping(const std::string& name) {
    WriteFile(GetPath(0, name), std::string(data_.size(), '-'));
    void* mapping = mmap(nullptr, data_.size(), PROT_READ | PROT_WRITE, MAP_SHARED,
                         File(GetPath(0, name), O_RDWR).Get(), 0);
    CHECK(mapping != MAP_FAILED);
    return std::memcpy(mapping, data_.data(), data_.size());
  }

  void ExpectDataAfterKill(const std::vector<std::string>& names) {
    // After umount(2), the node may have exited already.
    std::ignore = GetCluster().Kill(ClusterMember::ForNode(0));
    for (const std::string& name : names) {
      EXPECT_TRUE(ReadFile(GetPath(1, name)) == data_) << name;
    }
    ASSERT_THAT(GetCluster().Restart(ClusterMember::ForNode(0)), Succeeds());
  }

  const std::string data_ = GenerateData(100'000, 1);
};

// sync(2) sends the same request, but would also wait for the paused nodes of parallel tests.
TEST_F(MountSyncTest, SyncfsCommitsEveryOpenFileAndMapping) {
  if (!HasSyncfsRequests()) {
    GTEST_SKIP() << "the kernel sends no SYNCFS";
  }
  void* mapping = StoreThroughMapping("mapped");
  const File first(GetPath(0, "first"), O_WRONLY | O_CREAT);
  const File second(GetPath(0, "second"), O_WRONLY | O_CREAT);
  DelayCommandsOfFirstNode();
  first.Write(0, data_);
  second.Write(0, data_);
  EXPECT_EQ(GetErrno(syncfs(first.Get())), 0);
  ExpectDataAfterKill({"first", "second", "mapped"});
  munmap(mapping, data_.size());
}

TEST_F(MountSyncTest, SyncfsFailsWhileAnOpenFileHasLostWrites) {
  if (!HasSyncfsRequests()) {
    GTEST_SKIP() << "the kernel sends no SYNCFS";
  }
  const File directory(GetMountPoint(0), O_RDONLY);
  File file(GetPath(0, "file"), O_WRONLY | O_CREAT);
  file.Write(0, "-");
  DelayCommandsOfFirstNode();
  file.Write(0, data_);
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForNode(0)), Succeeds());
  ASSERT_THAT(RunDiskbound({"fault", GetCluster().GetDevice(), "--clear"}), ExitsWith(0));
  const bool is_lost = ReadFile(GetPath(1, "file")) != data_;
  ASSERT_THAT(GetCluster().Resume(ClusterMember::ForNode(0)), Succeeds());
  const int error = GetErrno(syncfs(directory.Get()));
  EXPECT_TRUE(error == EIO || (error == 0 && !is_lost)) << error;
  file.Close();
  EXPECT_EQ(GetErrno(syncfs(directory.Get())), 0);
}

TEST_F(MountSyncTest, UmountReturnsAfterTheNodeHasCommittedAndLeft) {
  if (HasSharedMappings()) {
    void* mapping = StoreThroughMapping("file");
    DelayCommandsOfFirstNode();
    munmap(mapping, data_.size());
  } else {
    WriteFile(GetPath(0, "file"), data_);
    DelayCommandsOfFirstNode();
  }
  ASSERT_EQ(GetErrno(umount(GetMountPoint(0).c_str())), 0);
  std::ignore = GetCluster().Kill(ClusterMember::ForNode(0));
  EXPECT_THAT(RunDiskbound({"status", GetCluster().GetDevice()}).standard_output,
              testing::HasSubstr("slots: 1 live, 0 recovering, 0 quarantined"));
  ExpectDataAfterKill({"file"});
}

TEST_F(MountSyncTest, MountTableNamesTheVolumeAndNotTheLoopDevice) {
  const Result<CommandOutput> output = RunCommand(
      {"findmnt", "--noheadings", "--raw", "--output=SOURCE,FSTYPE,OPTIONS", GetMountPoint(0)});
  ASSERT_THAT(output, Succeeds());
  EXPECT_THAT(output->standard_output,
              testing::StartsWith(GetCluster().GetDevice() + " fuseblk.diskbound rw,nosuid,nodev"));
}

}  // namespace
}  // namespace diskbound
