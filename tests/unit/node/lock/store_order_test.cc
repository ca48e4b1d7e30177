// A read beside a peer that stores to a mapping and then writes.
#include "support/key_fixture.h"
#include "testing/simulator/simulated_kernel.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// `kernel_` runs on `second_`.
class StoreOrderTest : public KeyFixture {
 protected:
  void HoldInodeReadsOfFirst() {
    InterceptFirst(
        [sector = file_.GetAddress().sector](const LunCommand& command, CommandPlan& plan) {
          plan.is_held = command.sector == sector;
        });
  }

  std::optional<SimulatedKernel> kernel_;
};

// Bug 2322.
TEST_P(StoreOrderTest, ReadReturnsNoAppendWithoutTheEarlierStore) {
  ASSERT_OK(Run(Truncate(second_, kSimulatedPageSize)));
  SimulatedKernel& kernel = kernel_.emplace(process_, second_, MakeName("file"), 20us);
  // A size push would wait for the reads that the test delays.
  first_.SetCacheHooks(nullptr);
  const FileHandle reader = OpenFile(first_, O_RDONLY);
  const SimulatedKernel::Descriptor writer = Run(kernel.Open(O_RDWR)).value();
  const Bytes data = {'w'};
  ASSERT_OK(Run(kernel.Write(writer, 1, data, 1, [](uint64_t) {})));

  // The read finds the lock, and its next poll arrives only after the peer's next acquisition.
  Bytes contents(2 * kSimulatedPageSize);
  const auto read = world_.Start(process_, first_.Read(reader, 0, contents));
  bool has_requested_lock = false;
  InterceptFirst([&](const LunCommand& command, CommandPlan& /*plan*/) {
    has_requested_lock |= command.kind == Command::Kind::kCompareAndWrite;
  });
  ASSERT_TRUE(world_.RunUntil([&] { return has_requested_lock; }, 1s));
  HoldInodeReadsOfFirst();
  ASSERT_OK(Run(kernel.Sync(writer)));
  world_.RunFor(200ms);
  const SimulatedInode::PagePointer page = Run(kernel.FaultPage(writer, 0)).value();
  page->bytes[0] = 's';
  page->is_dirty = true;
  ASSERT_OK(Run(kernel.Write(writer, kSimulatedPageSize, data, 1, [](uint64_t) {})));
  // Like the commit of a write with O_DSYNC, this writes no page back.
  ASSERT_OK(Run(second_.Sync(writer.handle)));
  ASSERT_GT(ReadStoredInode().size, kSimulatedPageSize);
  ASSERT_TRUE(page->is_dirty);
  ASSERT_FALSE(read->has_value());
  Heal();

  ASSERT_OK(read->value());
  EXPECT_EQ(**read, kSimulatedPageSize + 1);
  EXPECT_EQ(contents[0], 's');
}

INSTANTIATE_TEST_SUITE_P(Fencing, StoreOrderTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
