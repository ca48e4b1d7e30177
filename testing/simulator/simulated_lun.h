// A LUN in virtual time with every fault that the contract in block_device.h allows.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/synchronization.h"
#include "testing/disk_server/reservation_table.h"
#include "testing/simulator/sector_store.h"
#include "testing/simulator/world.h"

namespace diskbound {

// Probabilities per command. By default commands are only reordered and not atomic.
struct LunFaults {
  double delay_probability = 0;
  Duration max_delay = std::chrono::seconds(60);
  // The sender gets kUnknown at once, and the command executes up to `max_delay` later.
  double late_execution_probability = 0;
  double lost_request_probability = 0;
  double lost_reply_probability = 0;
  // Of multi-sector commands: a write that changes only some sectors and reports kUnknown.
  double torn_write_probability = 0;
  // Of multi-sector commands: the sectors execute at different instants, in any order.
  double split_probability = 0.2;
};

struct LunOptions {
  bool has_reservations = false;
  // If not set, Drain() fails with ENOTSUP.
  bool supports_drain = true;
  // Bounds of the time that a request or a reply travels.
  Duration min_latency = std::chrono::microseconds(50);
  Duration max_latency = std::chrono::microseconds(500);
  Duration command_timeout = std::chrono::seconds(10);
  // If positive, PreemptAndAbort() works as on a SCSI target. It removes the key first, and ends
  // the commands that were admitted before up to this much later. Other callers get ENOENT.
  Duration max_abort_duration{};
  LunFaults faults;
};

// What happens to one command. Whatever the plan, the sender gets kUnknown after the timeout.
struct CommandPlan {
  Duration request_delay{};
  Duration reply_delay{};
  // Executes only after ReleaseHeldCommands(), unless a drain, a preempt or a crash ends it first.
  bool is_held = false;
  bool is_request_lost = false;
  // The sender gets kUnknown `reply_delay` after the execution.
  bool is_reply_lost = false;
  // The sender gets kUnknown `reply_delay` after the submission.
  bool is_abandoned_early = false;
  bool is_split = false;
  bool is_torn = false;
  // The sender gets `refusal_status` and no sector changes.
  bool is_refused = false;
  IoStatus refusal_status = IoStatus::kFailed;
  // Which of the command's sectors causes the refusal.
  uint64_t refused_sector_offset = 0;
  // The registration is checked at the submission instead of the execution.
  bool is_admitted_early = false;
};

// A read, write or compare-and-write. It owns its bytes, so it outlives its sender safely.
struct LunCommand {
  // Counts submissions from 1.
  uint64_t id = 0;
  SimulatedProcess* process = nullptr;
  std::string initiator;
  Command::Kind kind = Command::Kind::kRead;
  Priority priority = Priority::kMetadata;
  SectorNumber sector;
  // What is written, or what has been read so far.
  Bytes data;
  Bytes expected;
  // An unmap is a kWrite of zeros, so every rule for plain writes is checked on it.
  bool is_unmap = false;
};

class SimulatedLun {
 public:
  // Sees each command as it is submitted, inside the sender's task, and may change its plan.
  using Interceptor = std::function<void(const LunCommand& command, CommandPlan& plan)>;
  // Called just before `command` stores `bytes` at `sector`: once, or per part if it is split.
  using WriteObserver = std::function<void(const LunCommand& command, SectorNumber sector,
                                           std::span<const uint8_t> bytes)>;
  // Called when the sender of `command` learns that it was refused.
  using RefusalObserver = std::function<void(const LunCommand& command, const CommandPlan& plan)>;

  SimulatedLun(World& world, SectorStore store, const LunOptions& options)
      : world_(world), store_(std::move(store)), options_(options) {}
  SimulatedLun(const SimulatedLun&) = delete;
  SimulatedLun& operator=(const SimulatedLun&) = delete;

  SectorStore& GetStore() { return store_; }
  // Changes apply to later commands.
  LunOptions& GetOptions() { return options_; }
  [[nodiscard]] const ReservationTable& GetReservations() const { return reservations_; }
  // The number of reads, writes and compare-and-writes submitted so far.
  [[nodiscard]] uint64_t GetCommandCount() const { return command_count_; }
  // Whether `key` has been removed, but its commands have not been ended yet.
  [[nodiscard]] bool IsAbortPending(uint64_t key) const { return pending_aborts_.contains(key); }
  void SetInterceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }
  void SetWriteObserver(WriteObserver observer) { write_observer_ = std::move(observer); }
  void SetRefusalObserver(RefusalObserver observer) { refusal_observer_ = std::move(observer); }

  // Executes nothing for `duration`, and then the queued commands in any order.
  void Stall(Duration duration);
  // Like Stall(), for the commands of `initiator`.
  void StallInitiator(const std::string& initiator, Duration duration);
  // Ends every command, executed, torn or not, with kUnknown, and is unreachable for `downtime`.
  void Crash(Duration downtime);
  // For `duration`, new requests of `initiator` are lost.
  void Disconnect(const std::string& initiator, Duration duration);
  void ReleaseHeldCommands();
  // Ends stalls, outages and random faults, and lets every delayed or held command execute now.
  void Heal();

 private:
  friend class SimulatedDevice;

  // A command, or with `control` a drain or a reservation change, until it can have no more effect.
  struct Request : LunCommand {
    uint64_t order = 0;
    CommandPlan plan;
    std::function<Status()> control;
    Status control_status;
    // Sector offsets and counts of the parts that have not executed.
    std::vector<std::pair<size_t, size_t>> parts;
    bool has_started = false;
    // Null once the sender has its answer or has crashed.
    WaitQueue* sender = nullptr;
    IoStatus status = IoStatus::kUnknown;
  };
  using RequestPointer = std::shared_ptr<Request>;

  Duration GenerateLatency();
  CommandPlan GeneratePlan(const Request& request);
  void SplitIntoParts(Request& request);
  Task<IoStatus> Submit(RequestPointer request);
  void ScheduleExecution(const RequestPointer& request, Duration delay);
  void ExecuteNextPart(const RequestPointer& request);
  IoStatus ApplyNextPart(Request& request);
  void SendReply(const RequestPointer& request, IoStatus status);
  // Ends the requests for which `is_selected` holds. Each may execute first, wholly or in part.
  void AbortRequests(const std::function<bool(const Request&)>& is_selected);
  // The two steps of a PREEMPT AND ABORT. Preempt returns whether it found `victim_key`.
  Result<bool> Preempt(const std::string& initiator, uint64_t victim_key);
  void FinishAbort(uint64_t victim_key);

  World& world_;
  SectorStore store_;
  LunOptions options_;
  ReservationTable reservations_;
  Interceptor interceptor_;
  WriteObserver write_observer_;
  RefusalObserver refusal_observer_;
  uint64_t command_count_ = 0;
  uint64_t request_count_ = 0;
  std::map<uint64_t, RequestPointer> requests_;
  // The orders of the requests that each removed key had on the LUN.
  std::map<uint64_t, std::set<uint64_t>> pending_aborts_;
  Instant stall_end_{};
  std::map<std::string, Instant> initiator_stall_ends_;
  Instant outage_end_{};
  std::map<std::string, Instant> disconnection_ends_;
};

}  // namespace diskbound
