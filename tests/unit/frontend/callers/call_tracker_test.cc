// The node runs in virtual time. CallTracker inspects a real thread, which blocks in open(2).
#include "frontend/callers/call_tracker.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/coverage.h"
#include "support/node_pair_fixture.h"
#include "support/temporary_directory.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class ConstantCounter final : public CallCounter {
 public:
  [[nodiscard]] std::optional<Reading> ReadCount() const override { return Reading{1}; }
  [[nodiscard]] std::string ReadCallLine() const override { return {}; }
  [[nodiscard]] bool IsSleeping() override { return true; }
  [[nodiscard]] std::string ReadKernelStack() override { return {}; }
};

class FakeCounterSource final : public CallCounterSource {
 public:
  [[nodiscard]] size_t GetMaxCounterCount() const override { return 100; }
  [[nodiscard]] std::shared_ptr<CallCounter> OpenCounter(pid_t /*thread_id*/) const override {
    return is_exhausted ? nullptr : std::make_shared<ConstantCounter>();
  }

  std::atomic<bool> is_exhausted = true;
};

// A thread that stays in open(2) with O_CREAT until the destructor runs.
class BlockedCreator {
 public:
  explicit BlockedCreator(std::string path) : path_(std::move(path)) {
    CHECK(mkfifo(path_.c_str(), 0600) == 0);
    std::future<pid_t> thread_id = thread_id_promise_.get_future();
    thread_ = std::thread([this] {
      thread_id_promise_.set_value(gettid());
      close(open(path_.c_str(), O_WRONLY | O_CREAT, 0600));
    });
    thread_id_ = thread_id.get();
    while ((InspectThread(thread_id_).GetOpenFlags().value_or(0) & O_CREAT) == 0) {
      std::this_thread::sleep_for(1ms);
    }
  }
  ~BlockedCreator() {
    const int reader = open(path_.c_str(), O_RDONLY | O_NONBLOCK);
    thread_.join();
    close(reader);
  }

  [[nodiscard]] pid_t GetThreadId() const { return thread_id_; }

 private:
  const std::string path_;
  std::promise<pid_t> thread_id_promise_;
  std::thread thread_;
  pid_t thread_id_ = 0;
};

class CallTrackerTest : public NodePairTest {
 protected:
  Task<CreatePermit> AdmitCreate() {
    const PathHint hint = {MakeName("").directory, {"other"}};
    co_return co_await first_.AdmitCreate(hint, nullptr);
  }
  // Queues creates that never release their permits, and resets the branch counts.
  void AddBacklog() {
    for (int index = 0; index < 2000; ++index) {
      permits_.push_back(world_.Start(process_, AdmitCreate()));
    }
    world_.RunFor(1ms);
    TakeBranchCounts();
  }
  // Delivers the workers' results until `is_done` is true. No virtual time passes.
  void RunWorkersUntil(const std::function<bool()>& is_done) {
    for (world_.RunFor(0ms); !is_done(); world_.RunFor(0ms)) {
      loop_.Run(loop_.Sleep(1ms));
    }
  }

  FakeCounterSource counters_;
  EventLoop loop_;
  WorkerPool workers_{loop_};
  std::vector<std::shared_ptr<std::optional<CreatePermit>>> permits_;
};
INSTANTIATE_TEST_SUITE_P(Fencing, CallTrackerTest, testing::Values(false), GetFencingModeName);

// Bug 3520: the first wait ends without a permit, and the thread then gets a counter.
TEST_P(CallTrackerTest, CreateWithoutACounterWaitsForOneAdmission) {
  const TemporaryDirectory directory;
  const BlockedCreator creator(directory.GetPath() / "fifo");
  const NodeIdTable node_ids(MakeName("").directory);
  CallTracker tracker(process_, first_, node_ids, workers_);
  tracker.Attach(counters_, directory.GetPath());
  InterceptFirst([](const LunCommand& /*command*/, CommandPlan& plan) { plan.reply_delay = 1ms; });
  world_.RunFor(kLeasePeriod);

  AddBacklog();
  const auto call =
      world_.Start(process_, tracker.BeginCall(root_, creator.GetThreadId(), FUSE_ROOT_ID));
  const auto has_queued = [] { return GetBranchCount("create.admission_delayed") > 0; };
  RunWorkersUntil([&] { return has_queued() || call->has_value(); });
  ASSERT_TRUE(has_queued());
  counters_.is_exhausted = false;
  world_.RunFor(kLeasePeriod * 11 / 20);

  AddBacklog();
  RunWorkersUntil([&] { return has_queued() || call->has_value(); });
  EXPECT_FALSE(has_queued());
  EXPECT_TRUE(call->has_value() && call->value()->counter != nullptr);
  // The tracker's tasks refer to local variables.
  process_.Crash();
}

}  // namespace
}  // namespace diskbound
