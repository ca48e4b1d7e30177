// The offsets that KernelCache considers for an append whose request is still on its way.
#include "support/key_fixture.h"
#include "testing/simulator/simulated_kernel.h"

namespace diskbound {
namespace {

class AppendOffsetsTest : public KeyFixture {
 protected:
  std::optional<SimulatedKernel> kernel_;
  std::optional<KernelCache> cache_;
};

// Bug 1138: beyond max_background, the kernel holds back requests that HasQueuedRequest does not
// show. Here those are a positional write and a later append, both from before the peer's append.
// `kernel_` only holds the size and the inode lock. The test delivers the requests to `cache_`.
TEST_P(AppendOffsetsTest, HeldBackAppendIsInspected) {
  SimulatedKernel& kernel = kernel_.emplace(process_, first_, MakeName("file"), Duration());
  const SimulatedKernel::Descriptor descriptor = Run(kernel.Open(O_WRONLY)).value();
  const SimulatedInode& file = *descriptor.file;
  const uint64_t append_offset = file.size;
  KernelCache& cache = cache_.emplace(process_, first_, kernel);
  first_.SetCacheHooks(&cache);
  cache.RecordRepliedSize(file.inode, file.size);
  const auto open = [&] { return first_.Open(root_, file_, O_RDWR); };
  // With O_APPEND, a raise calls no HoldInodeLock, whose request would reach the cache of `kernel`.
  const FileHandle handle = Run(cache.RunOpen(file.inode, O_RDWR | O_APPEND, open)).value();

  // Like the append, this write holds the inode lock until its reply.
  const Bytes data = {'x'};
  descriptor.file->write_delay = std::chrono::seconds(3);
  world_.Start(process_, kernel.Write(descriptor, 0, data, 1, [](uint64_t) {}));
  ASSERT_OK(Run(Append(second_, OpenFile(second_, O_WRONLY | O_SYNC), "record")));
  ASSERT_GT(file.size, append_offset);

  // Each WRITE request makes one call.
  EXPECT_TRUE(cache.TakeAppendOffsets(handle).Contains(append_offset));
  world_.RunFor(std::chrono::seconds(1));
  EXPECT_TRUE(cache.MayPrecedeRaise(handle, append_offset));
  world_.RunFor(std::chrono::seconds(5));
  EXPECT_FALSE(cache.MayPrecedeRaise(handle, append_offset));
}

// Bug 1138: an append that meets a raise releases the inode lock before its request is sent.
TEST_P(AppendOffsetsTest, WithheldAppendWithoutTheInodeLockIsInspected) {
  SimulatedKernel& kernel = kernel_.emplace(process_, first_, MakeName("file"), Duration());
  const SimulatedInode& file = *Run(kernel.Open(O_WRONLY)).value().file;
  const uint64_t append_offset = file.size;
  KernelCache& cache = cache_.emplace(process_, first_, kernel);
  first_.SetCacheHooks(&cache);
  cache.RecordRepliedSize(file.inode, file.size);
  const auto open = [&] { return first_.Open(root_, file_, O_RDWR); };
  const FileHandle handle = Run(cache.RunOpen(file.inode, O_RDWR | O_APPEND, open)).value();

  kernel.SetWithholdsRequests(true);
  ASSERT_OK(Run(Append(second_, OpenFile(second_, O_WRONLY | O_SYNC), "record")));
  ASSERT_GT(file.size, append_offset);
  world_.RunFor(std::chrono::seconds(5));
  EXPECT_TRUE(cache.MayPrecedeRaise(handle, append_offset));
  kernel.SetWithholdsRequests(false);
  world_.RunFor(std::chrono::seconds(1));
  EXPECT_FALSE(cache.MayPrecedeRaise(handle, append_offset));
}

// Bug 1131: an append reads the size twice while it holds the inode lock.
TEST_P(AppendOffsetsTest, RaiseBesideAWritableHandleHoldsTheInodeLock) {
  SimulatedKernel& kernel =
      kernel_.emplace(process_, first_, MakeName("file"), std::chrono::microseconds(20));
  const SimulatedInode& file = *Run(kernel.Open(O_RDWR)).value().file;
  const uint64_t old_size = file.size;
  const FileHandle peer_handle = OpenFile(second_, O_WRONLY | O_SYNC);
  const auto append = world_.Start(process_, Append(second_, peer_handle, "record"));

  ASSERT_TRUE(world_.RunUntil([&] { return file.size > old_size; }, std::chrono::seconds(5)));
  EXPECT_TRUE(file.IsLocked());
  ASSERT_TRUE(
      world_.RunUntil([&] { return *append && !file.IsLocked(); }, std::chrono::seconds(5)));
  EXPECT_THAT(**append, Succeeds());
}

INSTANTIATE_TEST_SUITE_P(Fencing, AppendOffsetsTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
