// What group commit costs and saves, as seen by the callers of JournalWriter and by the device.
#include <gtest/gtest.h>

#include "node/transaction/journal_writer.h"
#include "support/memory_device.h"
#include "support/virtual_runtime.h"

namespace diskbound {
namespace {

constexpr Duration kCommandLatency = std::chrono::milliseconds(1);

class ConstantLatencyDevice : public MemoryDevice {
 public:
  explicit ConstantLatencyDevice(Runtime& runtime) : MemoryDevice(1 << 30), runtime_(runtime) {}

  Task<IoStatus> Execute(Command command) override {
    caw_count += command.kind == Command::Kind::kCompareAndWrite ? 1 : 0;
    co_await runtime_.Sleep(latency);
    co_return Apply(command);
  }

  Duration latency = kCommandLatency;
  size_t caw_count = 0;

 private:
  Runtime& runtime_;
};

class BatchPolicyTest : public testing::Test {
 protected:
  // The times are in round trips.
  struct TransactionPlan {
    double start_time = 0;
    double preparation_time = 0;
    bool is_urgent = false;
    bool is_serial = false;
  };

  BatchPolicyTest() {
    device.sectors[address.sector] = journal.image;
    // The volume measures the latency.
    for (int count = 0; count < 200; ++count) {
      CHECK(runtime.Run(volume.ReadPlainRecord<Journal>(address)).has_value());
    }
  }
  ~BatchPolicyTest() override { runtime.DestroyTasks(); }

  // Returns the number of round trips that each transaction spent in Commit.
  std::vector<double> RunTransactions(const std::vector<TransactionPlan>& plans) {
    std::vector<double> commit_times(plans.size(), INFINITY);
    for (size_t index = 0; index < plans.size(); ++index) {
      runtime.Spawn(RunTransaction(plans[index], commit_times[index]));
    }
    runtime.Run(runtime.Sleep(10'000 * kCommandLatency));
    return commit_times;
  }

  Task<> RunTransaction(TransactionPlan plan, double& commit_time) {
    co_await runtime.Sleep(std::chrono::duration_cast<Duration>(plan.start_time * kCommandLatency));
    JournalWriter::Ticket ticket = (co_await writer.Begin(plan.is_urgent)).value();
    ticket.is_serial = plan.is_serial;
    co_await runtime.Sleep(
        std::chrono::duration_cast<Duration>(plan.preparation_time * kCommandLatency));
    const Instant start = runtime.Now();
    const Result<bool> is_committed = co_await writer.Commit(ticket, {}, /*is_visible=*/false);
    EXPECT_TRUE(is_committed.value_or(false));
    commit_time = 1.0 * (runtime.Now() - start) / kCommandLatency;
  }

  // Urgent transactions with gaps between them, as the kernel issues the changes of one directory,
  // and another transaction that starts during each of them and becomes ready in the next gap.
  static std::vector<TransactionPlan> PlanBusyDirectory(int change_count) {
    std::vector<TransactionPlan> plans;
    for (int index = 0; index < change_count; ++index) {
      plans.push_back({.start_time = 3.0 * index, .preparation_time = 1, .is_urgent = true});
      plans.push_back({.start_time = 3.0 * index + 1.5, .preparation_time = 1});
    }
    return plans;
  }

  // Doubles the latency, and lets the volume measure the difference as queueing delay.
  void CongestDevice() {
    double commit_time = 0;
    for (int count = 0; count < 200; ++count) {
      runtime.Run(RunTransaction({}, commit_time));
      device.latency = 2 * kCommandLatency;
    }
  }

  Task<> ReadRepeatedly(int read_count, bool is_foreground = true) {
    (co_await GetCallContext()).is_foreground = is_foreground;
    for (int count = 0; count < read_count; ++count) {
      EXPECT_TRUE(co_await volume.ReadPlainRecord<Journal>(address));
    }
  }

  VirtualRuntime runtime;
  ConstantLatencyDevice device{runtime};
  Superblock superblock{.journal_capacity = 64};
  RecordAddress address = superblock.GetJournalAddress(Incarnation(1));
  Volume volume{runtime, device, superblock};
  StoredRecord<Journal> journal{volume.MakePlainImage(address, EncodeBody(Journal())), {}};
  WriteChannel channel{volume};
  RecordReader reader{volume};
  JournalWriter writer{channel, reader, Incarnation(1), journal};
};

TEST_F(BatchPolicyTest, SerialTransactionsCommitInOneRoundTrip) {
  EXPECT_EQ(RunTransactions({{0, 1}, {3, 1, true}, {6, 1}}), std::vector(3, 1.0));
}

TEST_F(BatchPolicyTest, TransactionsThatBecomeReadyDuringACommitShareTheNext) {
  RunTransactions({{0, 1}, {0, 1.1}, {0, 1.5}, {0, 1.9}});
  EXPECT_EQ(device.caw_count, 2);
}

TEST_F(BatchPolicyTest, UrgentTransactionDoesNotWaitForOrdinaryOnes) {
  EXPECT_EQ(RunTransactions({{0, 1, true}, {0, 1.5}, {0, 100}, {0, 100}, {0, 100}})[0], 1);
}

TEST_F(BatchPolicyTest, OrdinaryCommitDoesNotOccupyTheJournalAheadOfAnUrgentOne) {
  EXPECT_EQ(RunTransactions({{0, 1, true}, {0, 0.5}})[0], 1);
  EXPECT_EQ(device.caw_count, 1);
}

TEST_F(BatchPolicyTest, StalledTransactionsDelayOthersOnlyBriefly) {
  // A delay of at most 4 round trips, and the commit itself.
  EXPECT_LE(RunTransactions({{0, 1}, {0, 1000, true}, {0, 1000}})[0], 4 + 1);
  // Without a stalled urgent transaction, there is no delay.
  EXPECT_EQ(RunTransactions({{0, 1}, {0, 1000}, {0, 1000}})[0], 1);
}

TEST_F(BatchPolicyTest, BusyDirectoryNeedsAboutOneCommitPerChange) {
  RunTransactions(PlanBusyDirectory(200));
  EXPECT_LT(device.caw_count, 220);
}

TEST_F(BatchPolicyTest, CommitsOfAnActiveNodeShareACawOnACongestedDevice) {
  CongestDevice();
  device.caw_count = 0;
  runtime.Spawn(ReadRepeatedly(100));
  // Four times the queueing delay, and the commit itself.
  EXPECT_LE(RunTransactions({{0, 1, true}, {0, 1, true}, {3, 1, true}})[0], 4 + 2);
  EXPECT_EQ(device.caw_count, 1);
}

TEST_F(BatchPolicyTest, SerialTransactionEndsTheWaitOnACongestedDevice) {
  CongestDevice();
  device.caw_count = 0;
  runtime.Spawn(ReadRepeatedly(100));
  // Less than a round trip, and the commit itself.
  EXPECT_LT(RunTransactions({{0, 1, true}, {0, 2, true, true}})[1], 1 + 2);
  EXPECT_EQ(device.caw_count, 1);
}

TEST_F(BatchPolicyTest, CommitDoesNotWaitWithoutBothCongestionAndOtherCommands) {
  runtime.Spawn(ReadRepeatedly(100));
  EXPECT_EQ(RunTransactions({{0, 50}, {5, 1}})[1], 1);
  CongestDevice();
  EXPECT_EQ(RunTransactions({{0, 50}, {5, 1}})[1], 2);
}

TEST_F(BatchPolicyTest, SingleWriterDoesNotWaitForBackgroundCommands) {
  CongestDevice();
  runtime.Spawn(ReadRepeatedly(100, /*is_foreground=*/false));
  EXPECT_EQ(RunTransactions({{0, 1}})[0], 2);
}

TEST_F(BatchPolicyTest, OccasionalOverlapsDoNotDelayCommits) {
  std::vector<TransactionPlan> plans;
  for (int index = 0; index < 10; ++index) {
    plans.insert(plans.end(), 2,
                 {.start_time = 20.0 * index, .preparation_time = 1, .is_urgent = true});
    plans.push_back({.start_time = 20.0 * index + 5, .preparation_time = 1});
  }
  EXPECT_EQ(RunTransactions(plans).back(), 1);
}

TEST_F(BatchPolicyTest, DelaysEndWhenTheDirectoryBecomesIdle) {
  RunTransactions(PlanBusyDirectory(200));
  EXPECT_EQ(RunTransactions({{0, 1}})[0], 1);
}

}  // namespace
}  // namespace diskbound
