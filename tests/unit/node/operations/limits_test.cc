#include "support/contention_fixture.h"
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

using LimitsTest = ContentionFixture;

// Bug 1550.
TEST_F(LimitsTest, MoreNodesShareALockThanAListHasRanges) {
  constexpr size_t kNodeCount = NodeLock::kMaxCount + 14;
  ASSERT_NO_FATAL_FAILURE(StartNodes(kNodeCount));
  const InodeId id = MakeNode(0, {root, "file"}).value().id;
  std::vector<FileHandle> handles;
  const auto set_lock = [&](size_t index, LockMode mode) {
    const FileLock request = {{LockKind::kFlock, mode}, /*owner=*/1, handles[index]};
    return RunTask(index, GetFilesystem(index).SetLock(request));
  };
  for (size_t index = 0; index < kNodeCount; ++index) {
    handles.push_back(RunTask(index, GetFilesystem(index).Open(caller, id, O_RDONLY)).value());
    ASSERT_OK(set_lock(index, LockMode::kShared));
  }
  for (size_t index = 0; index + 1 < kNodeCount; ++index) {
    ASSERT_OK(set_lock(index, LockMode::kUnlocked));
  }
  EXPECT_TRUE(HasErrorCode(set_lock(0, LockMode::kExclusive), EAGAIN));
  ASSERT_OK(set_lock(kNodeCount - 1, LockMode::kExclusive));
}

using LinkLimitTest = NodePairTest;

TEST_P(LinkLimitTest, LinkCountReachesTheMaximumOfAnInt) {
  const InodeId id = Run(first_.MakeNode(root_, MakeName("file"), S_IFREG)).value().id;
  Volume volume(process_, first_device_, first_.GetSuperblock(), Volume::kNoIoTimeout);
  const Inode inode = {.mode = S_IFREG, .link_count = INT32_MAX - 1};
  lun_.GetStore().Write(id.GetAddress().sector,
                        volume.MakePlainImage(id.GetAddress(), EncodeBody(inode)));
  EXPECT_EQ(Run(second_.Link(root_, id, MakeName("last"))).value().link_count, INT32_MAX);
  EXPECT_EQ(RunForErrno(second_.Link(root_, id, MakeName("further"))), EMLINK);
}

INSTANTIATE_TEST_SUITE_P(Fencing, LinkLimitTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
