#include "frontend/transfers/write_positions.h"

#include <unistd.h>

#include <thread>

#include "support/node_pair_fixture.h"
#include "testing/simulator/simulated_kernel.h"

namespace diskbound {
namespace {

// The base class only provides a Kernel without queued requests. `submitter_` stands for a thread
// that has returned from io_submit(2), and waits for the completion.
class WritePositionsTest : public NodePairTest {
 protected:
  static constexpr uint64_t kOldSize = 100;
  static constexpr uint64_t kPushedSize = 200;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(NodePairTest::SetUp());
    kernel_.emplace(process_, first_, MakeName("file"), Duration());
    std::promise<pid_t> thread_id;
    std::future<pid_t> started_thread_id = thread_id.get_future();
    submitter_ = std::thread([this, thread_id = std::move(thread_id)]() mutable {
      thread_id.set_value(gettid());
      is_finished_.wait(false);
    });
    submitter_id_ = started_thread_id.get();
  }
  void TearDown() override {
    process_.Crash();
    is_finished_ = true;
    is_finished_.notify_one();
    submitter_.join();
  }

  // Returns the position of a write at kOldSize, which a push has raised to kPushedSize.
  Result<uint64_t> ResolvePosition(bool has_append_mode, bool may_precede_raise) {
    EventLoop loop;
    WorkerPool workers(loop);
    TransferInspector inspector(loop, kernel_.value(), workers);
    FilePositions file_positions(inspector, workers);
    WritePositions write_positions(inspector, file_positions, workers);
    const Transfer transfer = {.thread_id = submitter_id_,
                               .handle = 1,
                               .is_write = true,
                               .offset = kOldSize,
                               .size = data_.size()};
    const WritePositions::Resolver resolver =
        write_positions.MakeResolver({.transfer = inspector.RecordArrival(transfer),
                                      .data = data_,
                                      .has_append_mode = has_append_mode,
                                      .kernel_size = {kPushedSize, kPushedSize},
                                      .append_offsets = {kOldSize, kPushedSize},
                                      .may_precede_raise = may_precede_raise});
    return loop.Run(resolver.resolve_position(kPushedSize));
  }

  const Bytes data_ = Bytes(10, 'x');
  std::optional<SimulatedKernel> kernel_;
  std::atomic<bool> is_finished_ = false;
  std::thread submitter_;
  pid_t submitter_id_ = 0;
};

// Bug 1131: the kernel does not wait for an append if a push falls between its two reads of the
// size. Without O_APPEND, that request equals one of a positional write.
TEST_P(WritePositionsTest, FirstAppendWithoutAWaitingSubmitterIsRefused) {
  EXPECT_TRUE(
      HasErrorCode(ResolvePosition(/*has_append_mode=*/false, /*may_precede_raise=*/true), EINTR));
}

TEST_P(WritePositionsTest, WriteKeepsItsOffsetAfterARaiseUnderTheInodeLock) {
  EXPECT_EQ(ResolvePosition(/*has_append_mode=*/false, /*may_precede_raise=*/false).value_or(0),
            kOldSize);
}

TEST_P(WritePositionsTest, AppendModeNeverOverwrites) {
  for (const bool may_precede_raise : {false, true}) {
    EXPECT_NE(ResolvePosition(/*has_append_mode=*/true, may_precede_raise).value_or(kPushedSize),
              kOldSize);
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, WritePositionsTest, testing::Values(true), GetFencingModeName);

}  // namespace
}  // namespace diskbound
