#include "support/simulated_volume.h"

namespace diskbound {
namespace {

// The file has data in [0, kRangeSize) and a hole up to 2 * kRangeSize. Less than kRangeSize is
// free.
class AllocateSpaceTest : public SimulatedVolumeTest {
 protected:
  static constexpr uint64_t kRangeSize = 5 * kMaxTransferSize;

  void SetUp() override {
    Format({.group_count = 2});
    ASSERT_OK(Run(filesystem.Mount()));
    for (uint64_t offset = 0; offset < kRangeSize; offset += kMaxTransferSize) {
      ASSERT_OK(WriteFile("file", GenerateBytes(kMaxTransferSize), offset));
    }
    ASSERT_OK(WriteFile("file", GenerateBytes(1), 2 * kRangeSize));
  }

  // Returns the errno value, or 0.
  int AllocateRangeAt(uint64_t offset) {
    const Status status =
        Run(filesystem.Allocate(caller, OpenFile("file").handle, {offset, kRangeSize}));
    return status ? 0 : status.error().code;
  }
};

TEST_F(AllocateSpaceTest, DataOutsideTheRangeDoesNotCount) {
  EXPECT_EQ(AllocateRangeAt(kRangeSize - kBlockSize), ENOSPC);
  EXPECT_EQ(AllocateRangeAt(2 * kRangeSize), ENOSPC);
}

TEST_F(AllocateSpaceTest, DataInsideTheRangeCounts) {
  EXPECT_EQ(AllocateRangeAt(0), 0);
  EXPECT_EQ(AllocateRangeAt(kMaxTransferSize + 1), 0);
}

}  // namespace
}  // namespace diskbound
