// The offsets that KernelCache considers for an append whose request is still on its way.
#include <gtest/gtest-spi.h>

#include "support/key_fixture.h"
#include "testing/simulator/simulated_kernel.h"

namespace diskbound {
namespace {

// `kernel_` only holds the size. The tests deliver the requests to `cache_` themselves.
class AppendOffsetsTest : public KeyFixture {
 protected:
  std::optional<SimulatedKernel> kernel_;
  std::optional<KernelCache> cache_;
};

// Bug 1138: beyond max_background, the kernel holds back requests that HasQueuedRequest does not
// show. Here those are a positional write and a later append, both from before the peer's append.
TEST_P(AppendOffsetsTest, OpenBugHeldBackAppendCountsAsPositional) {
  SimulatedKernel& kernel = kernel_.emplace(process_, first_, MakeName("file"), Duration());
  const SimulatedKernel::Descriptor descriptor = Run(kernel.Open(O_RDONLY)).value();
  ASSERT_OK(Run(kernel.Close(descriptor)));
  const SimulatedInode& file = *descriptor.file;
  const uint64_t append_offset = file.size;
  KernelCache& cache = cache_.emplace(process_, first_, kernel);
  first_.SetCacheHooks(&cache);
  cache.RecordRepliedSize(file.inode, file.size);
  const auto open = [&] { return first_.Open(root_, file_, O_RDWR); };
  const FileHandle handle = Run(cache.RunOpen(file.inode, O_RDWR, open)).value();

  ASSERT_OK(Run(Append(second_, OpenFile(second_, O_WRONLY | O_SYNC), "record")));
  ASSERT_GT(file.size, append_offset);

  // Each WRITE request makes one call.
  EXPECT_TRUE(cache.TakeAppendOffsets(handle).Contains(append_offset));
  const bool may_be_append = cache.TakeAppendOffsets(handle).Contains(append_offset);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(may_be_append), "may_be_append");
}

INSTANTIATE_TEST_SUITE_P(Fencing, AppendOffsetsTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
