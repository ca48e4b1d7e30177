// Simulated nodes that tests call directly, without the cost of a checked history.
#pragma once

#include <sys/stat.h>

#include <deque>

#include "support/scenario_support.h"

namespace diskbound {

// A round trip takes about 1 ms. After the test, the volume must pass fsck.
class ContentionFixture : public testing::Test {
 protected:
  // The results of one task that repeats a step.
  struct LoopResult {
    size_t success_count = 0;
    size_t error_count = 0;
    Duration max_step_time{};
    bool is_finished = false;
  };
  using Step = std::function<Task<Status>(Filesystem&, std::string unique_name)>;

  static constexpr Duration kSlowLatency = std::chrono::milliseconds(100);

  ContentionFixture() { spdlog::set_level(spdlog::level::critical); }
  ~ContentionFixture() override { spdlog::set_level(log_level_); }

  void StartNodes(size_t node_count, bool uses_read_leases = false, bool has_reservations = false) {
    SimulatedClusterOptions options = {.node_count = node_count,
                                       .lun = {.min_latency = std::chrono::microseconds(400),
                                               .max_latency = std::chrono::microseconds(600)}};
    options.format = {.slot_count = static_cast<uint32_t>(node_count + 1),
                      .journal_capacity = 1024,
                      .group_count = 512};
    options.uses_read_leases = uses_read_leases;
    options.lun.has_reservations = has_reservations;
    cluster.emplace(1, options);
    ASSERT_OK(cluster->MountAll());
    root = cluster->GetRoot();
  }
  void TearDown() override {
    ASSERT_OK(cluster->GetStatus());
    ASSERT_OK(cluster->CheckVolumeCopy());
  }

  World& GetWorld() { return cluster->GetWorld(); }
  Filesystem& GetFilesystem(size_t index) { return *cluster->GetNode(index).filesystem; }
  template <typename Body>
  std::optional<Body> ReadRecord(RecordAddress address) {
    return VolumeView(cluster->GetLun().GetStore(), cluster->GetSuperblock())
        .ReadRecord<Body>(address);
  }
  template <typename Value>
  Value RunTask(size_t index, Task<Value> task) {
    return GetWorld().Run(*cluster->GetNode(index).process, std::move(task));
  }
  Result<Attributes> MakeNode(size_t index, const EntryName& entry, uint32_t type = S_IFREG) {
    return RunTask(index, GetFilesystem(index).MakeNode(caller, entry, type | ACCESSPERMS));
  }
  // Returns a file of node 0 with `record` as its unsynced contents.
  OpenedFile CreateDirtyFile(const std::string& name) {
    const OpenedFile file =
        RunTask(0, GetFilesystem(0).Create(caller, {root, name}, 0644, O_RDWR)).value();
    CHECK(RunTask(0, GetFilesystem(0).Write(caller, file.handle, 0, record)));
    return file;
  }

  // Adds `latency` to the commands of node 0, and then passes them to `interceptor`.
  void InterceptFirstNode(Duration latency, const SimulatedLun::Interceptor& interceptor = {}) {
    cluster->GetHooks().intercept_command = [=, this](const LunCommand& command,
                                                      CommandPlan& plan) {
      if (cluster->GetNodeIndex(*command.process) == 0) {
        plan.request_delay += latency / 2;
        plan.reply_delay += latency / 2;
        if (interceptor) {
          interceptor(command, plan);
        }
      }
    };
  }
  // Gives node 0 kSlowLatency, and waits until its peers have read that from its slot.
  void SlowDownFirstNode() {
    InterceptFirstNode(kSlowLatency);
    GetWorld().RunFor(std::chrono::seconds(4));
  }
  // Whether `command` is a compare-and-write of a record of type `Body`.
  template <typename Body>
  [[nodiscard]] bool WritesRecord(const LunCommand& command) const {
    return command.kind == Command::Kind::kCompareAndWrite &&
           command.data[kSectorSize - kRecordCapacity] == static_cast<uint8_t>(Body::kType);
  }

  // Repeats `step` on a node until StopLoops.
  const LoopResult& StartLoop(size_t index, Step step) {
    LoopResult& result = loops.emplace_back();
    GetWorld().Start(*cluster->GetNode(index).process, RunLoop(index, std::move(step), result));
    return result;
  }
  void StopLoopsAfter(Duration duration) {
    GetWorld().RunFor(duration);
    is_stopping_ = true;
    ASSERT_OK(
        cluster->WaitUntil([&] { return std::ranges::all_of(loops, &LoopResult::is_finished); },
                           std::chrono::minutes(2), "the end of the loops"));
    is_stopping_ = false;
  }

  const Credentials caller;
  const Bytes record = Bytes(100, 'x');
  InodeId root;
  std::deque<LoopResult> loops;
  std::optional<SimulatedCluster> cluster;

 private:
  Task<> RunLoop(size_t index, Step step, LoopResult& result) {
    while (!is_stopping_) {
      const Instant start = GetWorld().Now();
      const Status status =
          co_await step(GetFilesystem(index), fmt::format("file-{}", ++name_count_));
      ++(status ? result.success_count : result.error_count);
      result.max_step_time = std::max(result.max_step_time, GetWorld().Now() - start);
    }
    result.is_finished = true;
  }

  spdlog::level::level_enum log_level_ = spdlog::get_level();
  bool is_stopping_ = false;
  size_t name_count_ = 0;
};

}  // namespace diskbound
