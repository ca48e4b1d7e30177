#include <sys/xattr.h>

#include "posix/posix_fixture.h"

namespace diskbound {
namespace {

class ExtendedAttributesTest : public PosixFixture {
 protected:
  // Changes go to the root directory on node 0, and queries to node 1.
  int SetAttribute(const char* name, const std::string& value, int flags = 0) {
    return GetErrno(setxattr(GetPath(0, "").c_str(), name, value.data(), value.size(), flags));
  }
  int RemoveAttribute(const char* name) {
    return GetErrno(removexattr(GetPath(0, "").c_str(), name));
  }
  tl::expected<std::string, int> GetAttribute(const char* name, size_t capacity = 8192) {
    std::string value(capacity, '?');
    const ssize_t size = getxattr(GetPath(1, "").c_str(), name, value.data(), capacity);
    if (size < 0) {
      return tl::unexpected(errno);
    }
    return value.substr(0, size);
  }
  std::string ListAttributes() {
    std::string names(listxattr(GetPath(1, "").c_str(), nullptr, 0), '?');
    EXPECT_EQ(listxattr(GetPath(1, "").c_str(), names.data(), names.size()), std::ssize(names));
    std::ranges::replace(names, '\0', ';');
    return names;
  }
};

TEST_F(ExtendedAttributesTest, ChangesAreVisibleAtOnce) {
  const std::string value = GenerateData(1000, 1);
  EXPECT_EQ(SetAttribute("user.first", value, XATTR_REPLACE), ENODATA);
  EXPECT_EQ(SetAttribute("user.first", "old", XATTR_CREATE), 0);
  EXPECT_EQ(SetAttribute("user.first", value, XATTR_CREATE), EEXIST);
  EXPECT_EQ(SetAttribute("user.first", value, XATTR_REPLACE), 0);
  EXPECT_EQ(SetAttribute("user.empty", ""), 0);
  EXPECT_EQ(GetAttribute("user.first"), value);
  EXPECT_EQ(GetAttribute("user.first", 999), tl::unexpected(ERANGE));
  EXPECT_EQ(GetAttribute("user.empty"), "");
  EXPECT_EQ(ListAttributes(), "user.first;user.empty;");

  EXPECT_EQ(RemoveAttribute("user.first"), 0);
  EXPECT_EQ(RemoveAttribute("user.first"), ENODATA);
  EXPECT_EQ(GetAttribute("user.first"), tl::unexpected(ENODATA));
  EXPECT_EQ(RemoveAttribute("user.empty"), 0);
  EXPECT_EQ(ListAttributes(), "");
}

TEST_F(ExtendedAttributesTest, RefusedChangesLoseNothing) {
  const std::string value(4000, 'v');
  EXPECT_EQ(SetAttribute("user.large", value), 0);
  EXPECT_EQ(SetAttribute("user.second", std::string(100, 'v')), ENOSPC);
  EXPECT_EQ(SetAttribute("user.large", std::string(65536, 'v')), ENOSPC);
  EXPECT_EQ(SetAttribute("unknown.name", ""), EOPNOTSUPP);
  EXPECT_EQ(SetAttribute("user.", ""), EINVAL);
  EXPECT_EQ(GetAttribute("user.large"), value);
}

TEST_F(ExtendedAttributesTest, ConcurrentChangesAndWritesAllTakeEffect) {
  constexpr size_t kAttributeCount = 20;
  RunOnBothNodes([&](size_t node_index) {
    const File file(GetPath(node_index, "file"), O_WRONLY | O_CREAT | O_APPEND);
    for (size_t index = 0; index < kAttributeCount; ++index) {
      file.Write(0, "x");
      const std::string name = fmt::format("user.{}{:02}", node_index, index);
      EXPECT_EQ(GetErrno(fsetxattr(file.Get(), name.c_str(), "", 0, XATTR_CREATE)), 0);
    }
  });
  EXPECT_EQ(listxattr(GetPath(0, "file").c_str(), nullptr, 0),
            2 * kAttributeCount * sizeof("user.000"));
  EXPECT_EQ(ReadFile(GetPath(0, "file")), std::string(2 * kAttributeCount, 'x'));
}

using ExtendedAttributesTimeoutTest = ShortLeaseFixture;

TEST_F(ExtendedAttributesTimeoutTest, TimeoutIsNotReportedAsUnsupported) {
  WriteFile(GetPath(0, "file"), "");
  const File file(GetPath(0, "file"), O_RDONLY);
  // The outage outlasts io_timeout.
  ASSERT_THAT(GetCluster().Pause(ClusterMember::ForDiskServer()), Succeeds());
  EXPECT_EQ(GetErrno(fsetxattr(file.Get(), "user.name", "", 0, 0)), ETIMEDOUT);
  ASSERT_THAT(GetCluster().Resume(ClusterMember::ForDiskServer()), Succeeds());
  int error = 0;
  EXPECT_TRUE(WaitUntil([&] {
    error = GetErrno(fgetxattr(file.Get(), "user.name", nullptr, 0));
    return error != ETIMEDOUT;
  }));
  EXPECT_EQ(error, ENODATA);
}

}  // namespace
}  // namespace diskbound
