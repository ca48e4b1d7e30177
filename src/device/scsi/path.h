// One path to the LUN: its commands in flight, its health, and the writes that it has lost.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/synchronization.h"
#include "device/scsi/lun_identity.h"
#include "device/scsi/protocol.h"

namespace diskbound::scsi {

// What the paths know about the LUN.
struct SharedLunState {
  // Filled in by the first path that answers. Every path must report it to stay in service.
  LunIdentity identity;
  // Set if writes are durable only because the write cache is disabled.
  bool has_disabled_cache = false;
  uint32_t deferred_error_count = 0;
};

class Path;

// A path's state when it was given a command.
struct SendState {
  Instant time{};
  uint64_t started_check_number = 0;
  std::optional<uint64_t> nexus_error_count;
};

struct LateReply {
  std::weak_ptr<Path> path;
  SendState sent;
  Reply reply;
};

// Shared by the copies of a command that is sent on another path while it is still in flight.
struct CommandCopies {
  explicit CommandCopies(Runtime& runtime) : completed(runtime) {}

  WaitQueue completed;
  // The first answer to an overdue copy that no other copy can contradict.
  std::optional<LateReply> late_reply;
};

// A write is overdue from its timeout until the host returns it. It is lost if the host returns it
// without a status, which the host does only after it has aborted the command or lost the nexus.
// SAM requires a target to end such commands before it confirms the abort or accepts a new login,
// so a later answer on the same path proves that a lost write has ended.
//
// An array can map another LUN to a working path, and announces that with a unit attention. After
// any unit attention the path therefore carries only its checks until it has reported the expected
// LUN identifier again.
class Path : public std::enable_shared_from_this<Path> {
 public:
  // All paths share `lun_state`. `on_change` runs whenever
  // the path may have become able, or unable, to take a command.
  Path(Runtime& runtime, PathInfo info, std::unique_ptr<Channel> channel, SharedLunState& lun_state,
       std::function<void()> on_change);

  // Sends `request` at most once. After `timeout` the reply is kNoAnswer, and the command is
  // overdue. The reply is kAborted if another LUN may have executed the command. A late reply in
  // `copies` ends the wait like the timeout.
  Task<Reply> Send(Request request, Priority priority, Duration timeout,
                   std::shared_ptr<CommandCopies> copies = nullptr);
  [[nodiscard]] SendState GetSendState() const {
    return {runtime_.Now(), started_check_number_, nexus_error_count_};
  }
  // Starts an identity check that can confirm a read which is sent now.
  void StartConcurrentCheck(Duration timeout);
  // Returns `reply`, the answer to `request`, or kAborted unless a later check shows the expected
  // LUN, because Linux's ALUA handler consumes the unit attention of a remapping. For a successful
  // read during which the nexus has had no error, any check since `sent` suffices. A write that
  // relies on a disabled write cache also needs a report of that. Takes up to twice `timeout`.
  Task<Reply> ConfirmReply(const Request& request, Reply reply, SendState sent, Duration timeout);
  // Sends a control command, and again for as long as the outcome is kRetry.
  Task<Reply> SendWithRetry(Request request, Duration timeout);

  // Like CheckIdentity. Success also puts the path in service and drains its lost writes.
  Task<Status> Verify(Duration timeout);
  // Checks that the path answers and leads to the expected LUN. If it leads to another, the path
  // leaves service and the error is EXDEV. It also leaves service while the write cache is unsafe.
  Task<Status> CheckIdentity(Duration timeout);
  // Returns whether a moment came, within `timeout`, at which no write could take effect any more.
  Task<bool> WaitForWrites(Duration timeout);

  [[nodiscard]] const PathInfo& GetInfo() const { return info_; }
  void SetInfo(PathInfo info) { info_ = std::move(info); }

  // A path starts out of service, and leaves service at each transport error or wrong identifier.
  [[nodiscard]] bool IsInService() const { return is_in_service_; }
  // False from a unit attention or a wrong identifier until CheckIdentity succeeds.
  [[nodiscard]] bool IsIdentityConfirmed() const { return confirmed_epoch_ == identity_epoch_; }
  [[nodiscard]] Instant GetIdentityCheckTime() const { return identity_check_time_; }
  // When a command last succeeded, even after its timeout.
  [[nodiscard]] Instant GetSuccessTime() const { return success_time_; }
  [[nodiscard]] bool IsStalled() const { return overdue_count_ > 0; }
  // Whether the port answered NOT READY within the last second.
  [[nodiscard]] bool IsNotReady() const { return runtime_.Now() < not_ready_until_; }
  // Whether every write that had no answer has ended.
  [[nodiscard]] bool IsDrained() const { return overdue_write_count_ == 0 && !has_lost_write_; }
  // Whether a write that had no answer can take effect while the path's registration stays as it
  // is.
  [[nodiscard]] bool HasStrayWrite() const { return !IsDrained() && write_key.has_value(); }
  [[nodiscard]] size_t GetInFlightCount() const;
  // Data and metadata each get under half of the kernel's queue, so that neither starves the other
  // and a heartbeat never waits for a slot.
  [[nodiscard]] bool HasCapacity(Priority priority) const { return GetFreeSlotCount(priority) > 0; }

  // The reservation key under which this path may carry writes, or 0.
  uint64_t confirmed_key = 0;
  // The key whose removal ends the path's writes, or 0 if it has had none. Unset after that
  // removal.
  std::optional<uint64_t> write_key = 0;
  // Delays the next attempt after the target has rejected a registration.
  Instant next_registration_time{};
  bool is_being_checked = false;

 private:
  struct Exchange;
  // Send, whatever LUN the path leads to.
  Task<Reply> Transmit(Request request, Priority priority, Duration timeout,
                       std::shared_ptr<CommandCopies> copies);
  // Like CheckIdentity, but shares any check that follows the one with `earlier_number`.
  // Starts none after `deadline`. The shared checks up to `earlier_number` must pass too.
  Task<Status> ShareIdentityCheck(uint64_t earlier_number, Instant deadline, Duration timeout);
  [[nodiscard]] size_t GetFreeSlotCount(Priority priority) const;
  // When the next shared check may start, or nothing if a running one must end first.
  [[nodiscard]] std::optional<Instant> GetNextCheckTime(Instant now) const;
  Task<Status> RunSharedCheck(Duration timeout);
  static Task<> RunConcurrentCheck(std::shared_ptr<Path> path, uint64_t earlier_number,
                                   Duration timeout);
  // Fails with ENOTSUP if `reply`, the answer to MODE SENSE, reports an enabled write cache.
  Task<Status> CheckCacheIsDisabled(const Reply& reply, uint64_t check_number, Duration timeout);
  void Complete(Exchange& exchange, Response response);
  void LeaveService(std::string_view reason);

  Runtime& runtime_;
  PathInfo info_;
  std::unique_ptr<Channel> channel_;
  SharedLunState& lun_state_;
  std::function<void()> on_change_;

  std::array<size_t, 3> in_flight_counts_{};  // By priority. Includes overdue commands.
  size_t in_flight_write_count_ = 0;
  size_t overdue_count_ = 0;
  size_t overdue_write_count_ = 0;
  uint64_t failure_count_ = 0;
  // Advances at each sign of a remapping. An INQUIRY confirms the epoch in which it was sent.
  uint64_t identity_epoch_ = 0;
  uint64_t confirmed_epoch_ = 0;
  Instant identity_check_time_{};
  // Checks are numbered from 1 as they start.
  uint64_t started_check_number_ = 0;
  uint64_t passed_check_number_ = 0;
  // The last check to which the path has reported a disabled write cache.
  uint64_t cache_check_number_ = 0;
  std::optional<Instant> unit_attention_time_;
  // The start times of the running shared checks, by check number.
  std::map<uint64_t, Instant> shared_checks_;
  // Of the last shared check that has ended.
  Duration shared_check_duration_{};
  uint64_t failed_check_count_ = 0;
  WaitQueue shared_check_finished_{runtime_};
  // When a check last found another LUN.
  std::optional<Instant> remapping_time_;
  std::optional<uint64_t> nexus_error_count_;  // From the last answer.
  Instant success_time_{};
  bool has_lost_write_ = false;
  bool is_in_service_ = false;
  Instant not_ready_until_{};
};

// The first pause before a command that was not executed is sent again.
inline constexpr Duration kRetryDelay = std::chrono::milliseconds(10);

inline Duration GetNextRetryDelay(Duration delay) { return std::min(2 * delay, 16 * kRetryDelay); }

}  // namespace diskbound::scsi
