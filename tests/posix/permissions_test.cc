#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <numeric>

#include "posix/posix_fixture.h"
#include "support/program_paths.h"

namespace diskbound {
namespace {

struct User {
  uid_t uid = 0;
  gid_t gid = 0;
  std::vector<gid_t> supplementary_groups;
};

constexpr uid_t kOwnerUid = 2001;
constexpr gid_t kSharedGid = 3000;

User GetOwner() { return {kOwnerUid, kSharedGid}; }
User GetOtherUser() { return {2002, 2002}; }
// The shared group is the last of many.
User GetGroupMember() {
  User user{2003, 2003, std::vector<gid_t>(100)};
  std::iota(user.supplementary_groups.begin(), user.supplementary_groups.end(), kSharedGid - 99);
  return user;
}

// The raw system calls, unlike their wrappers in libc, change only the calling thread.
void RunAs(const User& user, const std::function<void()>& action) {
  const std::jthread thread([&] {
    ASSERT_EQ(
        syscall(SYS_setgroups, user.supplementary_groups.size(), user.supplementary_groups.data()),
        0);
    ASSERT_EQ(syscall(SYS_setresgid, user.gid, user.gid, user.gid), 0);
    ASSERT_EQ(syscall(SYS_setresuid, user.uid, user.uid, user.uid), 0);
    action();
  });
}

class PermissionsTest : public PosixFixture {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "acting as other users requires root";
    }
    ASSERT_NO_FATAL_FAILURE(PosixFixture::SetUp());
    for (const std::string& path : {GetDirectory().native(), GetPath(0, "")}) {
      ASSERT_EQ(chmod(path.c_str(), 0777), 0);
    }
  }

  // Creates "file" on node 0 as the owner, and returns its path on node 1.
  std::string CreateOwnedFile(mode_t mode) {
    RunAs(GetOwner(), [&] {
      WriteFile(GetPath(0, "file"), "contents");
      EXPECT_EQ(GetErrno(chmod(GetPath(0, "file").c_str(), mode)), 0);
    });
    return GetPath(1, "file");
  }
};

TEST_F(PermissionsTest, ModeBitsApplyToOwnerGroupAndOthers) {
  const std::string path = CreateOwnedFile(0640);
  RunAs(GetOwner(), [&] {
    EXPECT_EQ(File(path, O_RDWR).GetOpenError(), 0);
    EXPECT_EQ(GetErrno(access(path.c_str(), X_OK)), EACCES);
  });
  RunAs(GetGroupMember(), [&] {
    EXPECT_EQ(ReadFile(path), "contents");
    EXPECT_EQ(File(path, O_WRONLY).GetOpenError(), EACCES);
    EXPECT_EQ(File(path, O_RDONLY | O_TRUNC).GetOpenError(), EACCES);
    EXPECT_EQ(GetErrno(truncate(path.c_str(), 0)), EACCES);
    EXPECT_EQ(GetErrno(access(path.c_str(), R_OK)), 0);
    EXPECT_EQ(GetErrno(access(path.c_str(), W_OK)), EACCES);
  });
  RunAs(GetOtherUser(), [&] { EXPECT_EQ(File(path, O_RDONLY).GetOpenError(), EACCES); });
  EXPECT_EQ(GetErrno(chmod(GetPath(0, "file").c_str(), 0644)), 0);
  RunAs(GetOtherUser(), [&] { EXPECT_EQ(ReadFile(path), "contents"); });
}

TEST_F(PermissionsTest, DescriptorKeepsItsAccessMode) {
  RunAs(GetOwner(), [&] {
    const File file(GetPath(0, "file"), O_RDWR | O_CREAT, 0);
    file.Write(0, "contents");
    EXPECT_EQ(GetErrno(ftruncate(file.Get(), 3)), 0);
    EXPECT_EQ(file.ReadAll(), "con");
  });
}

TEST_F(PermissionsTest, DirectoryBitsGuardSearchListingAndChanges) {
  MakeDirectory(GetPath(0, "directory"), 0711);
  WriteFile(GetPath(0, "directory/file"), "contents");
  const std::string directory = GetPath(1, "directory");
  const std::string file = directory + "/file";
  RunAs(GetOtherUser(), [&] {
    EXPECT_EQ(ReadFile(file), "contents");
    EXPECT_EQ(File(directory, O_DIRECTORY).GetOpenError(), EACCES);
    EXPECT_EQ(File(directory + "/new", O_WRONLY | O_CREAT).GetOpenError(), EACCES);
    EXPECT_EQ(GetErrno(unlink(file.c_str())), EACCES);
    EXPECT_EQ(Rename(file, GetPath(1, "moved")), EACCES);
  });
  EXPECT_EQ(GetErrno(chmod(GetPath(0, "directory").c_str(), 0744)), 0);
  RunAs(GetOtherUser(), [&] {
    EXPECT_EQ(File(file, O_RDONLY).GetOpenError(), EACCES);
    EXPECT_THAT(ListNames(directory), testing::ElementsAre("file"));
  });
}

TEST_F(PermissionsTest, OnlyTheOwnerChangesAttributes) {
  const std::string path = CreateOwnedFile(0666);
  const std::array<timespec, 2> times{};
  RunAs(GetOtherUser(), [&] {
    EXPECT_EQ(GetErrno(chmod(path.c_str(), 0777)), EPERM);
    EXPECT_EQ(GetErrno(chown(path.c_str(), -1, GetOtherUser().gid)), EPERM);
    EXPECT_EQ(GetErrno(utimensat(AT_FDCWD, path.c_str(), times.data(), 0)), EPERM);
    EXPECT_EQ(GetErrno(utimensat(AT_FDCWD, path.c_str(), nullptr, 0)), 0);
  });
  RunAs({kOwnerUid, kSharedGid, {4000}}, [&] {
    EXPECT_EQ(GetErrno(chown(path.c_str(), GetOtherUser().uid, -1)), EPERM);
    EXPECT_EQ(GetErrno(chown(path.c_str(), -1, 4001)), EPERM);
    EXPECT_EQ(GetErrno(chown(path.c_str(), -1, 4000)), 0);
  });
  EXPECT_EQ(GetErrno(chown(path.c_str(), 5000, -1)), 0);
  const struct stat status = GetStat(GetPath(0, "file"));
  EXPECT_EQ(std::pair(status.st_uid, status.st_gid), std::pair(5000U, 4000U));
}

TEST_F(PermissionsTest, ChangesClearSetuidAndSetgid) {
  const std::vector<std::function<void(const std::string&)>> changes = {
      [](const std::string& path) { File(path, O_WRONLY).Write(0, "x"); },
      [](const std::string& path) { EXPECT_EQ(truncate(path.c_str(), 1), 0); },
      [](const std::string& path) { EXPECT_EQ(File(path, O_WRONLY | O_TRUNC).GetOpenError(), 0); },
      [](const std::string& path) { EXPECT_EQ(chown(path.c_str(), -1, kSharedGid), 0); }};
  for (const auto& change : changes) {
    const std::string path = CreateOwnedFile(06777);
    EXPECT_EQ(GetStat(path).st_mode & ALLPERMS, 06777);
    RunAs(GetOwner(), [&] { change(path); });
    EXPECT_EQ(GetStat(GetPath(0, "file")).st_mode & ALLPERMS, 0777);
  }
}

TEST_F(PermissionsTest, ExecutionRequiresTheCallersExecuteBit) {
  WriteFile(GetPath(0, "program"), ReadFile("/bin/true"), 0744);
  // env(1) exits with 126 if it finds the program and cannot execute it.
  for (const auto& [mode, exit_code] : {std::pair(0744, 126), {0711, 0}}) {
    EXPECT_EQ(GetErrno(chmod(GetPath(0, "program").c_str(), mode)), 0);
    const Result<CommandOutput> output =
        RunCommand({"setpriv", "--reuid=2002", "--regid=2002", "--clear-groups", "env",
                    GetPath(1, "program")});
    ASSERT_THAT(output, Succeeds());
    EXPECT_THAT(*output, ExitsWith(exit_code));
  }
}

// Without a token, the disk server admits no other user.
class VolumeOwnerTest : public PermissionsTest {
 protected:
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread uses the environment between tests.
  VolumeOwnerTest() { setenv("DISKBOUND_TOKEN", "token of VolumeOwnerTest", 1); }
  ~VolumeOwnerTest() override { unsetenv("DISKBOUND_TOKEN"); }
  // NOLINTEND(concurrency-mt-unsafe)
};

TEST_F(VolumeOwnerTest, RootDirectoryBelongsToTheUserOfMkfs) {
  ASSERT_THAT(GetCluster().StopNodes(), Succeeds());
  const Result<CommandOutput> output =
      RunCommand({"setpriv", "--reuid=2002", "--regid=2003", "--clear-groups", kDiskboundPath,
                  "mkfs", GetCluster().GetDevice(), "--force", "--slots=4"});
  ASSERT_THAT(output, Succeeds());
  ASSERT_THAT(*output, ExitsWith(0));
  ASSERT_THAT(GetCluster().Restart(ClusterMember::ForNode(0)), Succeeds());
  EXPECT_EQ(GetStat(GetMountPoint(0)).st_uid, 2002);
  EXPECT_EQ(GetStat(GetMountPoint(0)).st_gid, 2003);
}

TEST_F(PermissionsTest, StickyDirectoryProtectsOtherUsersFiles) {
  EXPECT_EQ(GetErrno(chmod(GetPath(0, "").c_str(), 01777)), 0);
  const std::string path = CreateOwnedFile(0666);
  RunAs(GetOtherUser(), [&] {
    WriteFile(GetPath(1, "other"), "");
    EXPECT_EQ(GetErrno(unlink(path.c_str())), EPERM);
    EXPECT_EQ(Rename(path, GetPath(1, "moved")), EPERM);
    EXPECT_EQ(Rename(GetPath(1, "other"), path), EPERM);
  });
  RunAs(GetOwner(), [&] { EXPECT_EQ(GetErrno(unlink(path.c_str())), 0); });
}

TEST_F(PermissionsTest, LinkToAnotherUsersFileRequiresReadAndWritePermission) {
  const std::string path = CreateOwnedFile(0064);
  const auto add_link = [&](const char* name) {
    return GetErrno(link(path.c_str(), GetPath(1, name).c_str()));
  };
  RunAs(GetOtherUser(), [&] { EXPECT_EQ(add_link("other"), EPERM); });
  RunAs(GetGroupMember(), [&] { EXPECT_EQ(add_link("member"), 0); });
  RunAs(GetOwner(), [&] { EXPECT_EQ(add_link("owner"), 0); });
}

TEST_F(PermissionsTest, SetgidDirectoryPassesOnItsGroup) {
  EXPECT_EQ(GetErrno(chown(GetPath(0, "").c_str(), 0, kSharedGid)), 0);
  EXPECT_EQ(GetErrno(chmod(GetPath(0, "").c_str(), 02777)), 0);
  RunAs(GetOtherUser(), [&] {
    MakeDirectory(GetPath(1, "directory"));
    EXPECT_EQ(File(GetPath(1, "directory/file"), O_CREAT, 02755).GetOpenError(), 0);
  });
  EXPECT_EQ(GetStat(GetPath(0, "directory")).st_mode, S_IFDIR | 02755);
  const struct stat status = GetStat(GetPath(0, "directory/file"));
  EXPECT_EQ(status.st_gid, kSharedGid);
  EXPECT_EQ(status.st_mode, S_IFREG | 0755);
}

TEST_F(PermissionsTest, ExtendedAttributesFollowTheModeBits) {
  const std::string path = CreateOwnedFile(0640);
  const auto set_attribute = [&](const char* name) {
    return GetErrno(setxattr(path.c_str(), name, "", 0, 0));
  };
  const auto get_attribute = [&] { return GetErrno(getxattr(path.c_str(), "user.a", nullptr, 0)); };
  EXPECT_EQ(set_attribute("trusted.a"), 0);
  RunAs(GetOwner(), [&] {
    EXPECT_EQ(set_attribute("user.a"), 0);
    EXPECT_EQ(listxattr(path.c_str(), nullptr, 0), sizeof("user.a"));
  });
  RunAs(GetGroupMember(), [&] {
    EXPECT_EQ(get_attribute(), 0);
    EXPECT_EQ(set_attribute("user.a"), EACCES);
  });
  RunAs(GetOtherUser(), [&] { EXPECT_EQ(get_attribute(), EACCES); });
}

class KernelPermissionsTest : public PermissionsTest {
 protected:
  [[nodiscard]] ClusterOptions GetClusterOptions() const override {
    ClusterOptions options = PermissionsTest::GetClusterOptions();
    options.mount_arguments = {"-o", "dev"};
    return options;
  }
};

TEST_F(KernelPermissionsTest, ModeBitsGuardFifosAndDevices) {
  EXPECT_EQ(GetErrno(mkfifo(GetPath(0, "fifo").c_str(), 0644)), 0);
  EXPECT_EQ(GetErrno(mknod(GetPath(0, "null").c_str(), S_IFCHR | 0644, makedev(1, 3))), 0);
  RunAs(GetOtherUser(), [&] {
    for (const char* name : {"fifo", "null"}) {
      EXPECT_EQ(File(GetPath(1, name), O_RDONLY | O_NONBLOCK).GetOpenError(), 0);
      EXPECT_EQ(File(GetPath(1, name), O_RDWR).GetOpenError(), EACCES);
    }
  });
}

TEST_F(PermissionsTest, ModeBitsGuardTheOpenOfAFifoButNotItsLookup) {
  EXPECT_EQ(GetErrno(mkfifo(GetPath(0, "readable").c_str(), 0644)), 0);
  EXPECT_EQ(GetErrno(mkfifo(GetPath(0, "private").c_str(), 0600)), 0);
  RunAs(GetOtherUser(), [&] {
    EXPECT_EQ(File(GetPath(1, "readable"), O_RDONLY | O_NONBLOCK).GetOpenError(), 0);
    EXPECT_EQ(File(GetPath(1, "readable"), O_RDWR).GetOpenError(), EACCES);
    EXPECT_EQ(File(GetPath(1, "private"), O_RDONLY | O_NONBLOCK).GetOpenError(), EACCES);
    EXPECT_EQ(File(GetPath(1, "private"), O_PATH).GetOpenError(), 0);
    EXPECT_EQ(File(GetPath(1, "private"), O_WRONLY | O_CREAT | O_EXCL).GetOpenError(), EEXIST);
    EXPECT_EQ(GetStat(GetPath(1, "private")).st_mode, S_IFIFO | 0600);
  });
}

TEST_F(PermissionsTest, DeviceNodeKeepsItsNumber) {
  EXPECT_EQ(GetErrno(mknod(GetPath(0, "device").c_str(), S_IFCHR | 0600, makedev(300, 70000))), 0);
  EXPECT_EQ(GetStat(GetPath(1, "device")).st_rdev, makedev(300, 70000));
}

}  // namespace
}  // namespace diskbound
