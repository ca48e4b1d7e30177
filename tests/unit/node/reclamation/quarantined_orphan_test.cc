// A node crashes while the deferred intent of its new file is pending.
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

class QuarantinedOrphanTest : public NodePairTest {
 protected:
  void CreateFileAndCrash(bool unlinks_file) {
    SimulatedProcess& process = world_.StartProcess(world_.AddMachine());
    SimulatedDevice device(lun_, process, "third");
    Filesystem third(process, device, process, "third");
    CHECK(world_.Run(process, third.Mount()));
    world_.RunFor(kLeasePeriod);
    CHECK(world_.Run(process, third.Create(root_, MakeName("file"), 0644, O_WRONLY | O_EXCL)));
    CHECK(!unlinks_file || world_.Run(process, third.Unlink(root_, MakeName("file"))));
    process.Crash();
    world_.RunFor(2 * kLeasePeriod);
  }

  // Appends to `name` until that fails, and returns the errno value.
  int FillVolume(const std::string& name) {
    const FileHandle handle = OpenAndAppend(first_, name, "").handle;
    const std::string data(kMaxTransferSize, '\0');
    int error = 0;
    while (error == 0) {
      error = RunForErrno(Append(first_, handle, data));
    }
    CHECK(Run(first_.Sync(handle)));
    first_.Release(handle);
    return error;
  }

  uint64_t GetFreeBlockCount() { return Run(first_.GetSpaceStatistics()).value().free_block_count; }
};

TEST_P(QuarantinedOrphanTest, FullVolumeReportsNoSpace) {
  CreateFileAndCrash(/*unlinks_file=*/true);
  EXPECT_EQ(FillVolume("filler"), ENOSPC);
}

TEST_P(QuarantinedOrphanTest, DeletionFreesAllButTheInodeBlock) {
  CreateFileAndCrash(/*unlinks_file=*/false);
  const uint64_t free_count = GetFreeBlockCount();
  ASSERT_EQ(FillVolume("file"), ENOSPC);
  const InodeId id = Run(first_.Lookup(root_, MakeName("file"))).value().id;
  ASSERT_OK(Run(first_.SetExtendedAttribute(root_, id, "user.name", "value", 0)));
  ASSERT_OK(Run(first_.Unlink(root_, MakeName("file"))));
  world_.RunFor(kLeasePeriod);
  // With reservations there is no quarantine.
  EXPECT_EQ(GetFreeBlockCount(), free_count + (GetParam() ? 1 : 0));
  EXPECT_TRUE(
      Run(CheckVolume(process_, first_device_, {.detect_activity = false})).value().IsClean());
}

INSTANTIATE_TEST_SUITE_P(Fencing, QuarantinedOrphanTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
