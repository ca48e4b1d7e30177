#include "device/scsi/path.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

namespace diskbound::scsi {

namespace {

// A command would otherwise wait for the running check, and then for the next. A check starts at
// most this often per round trip, so concurrent commands still share one.
constexpr int kMaxSharedCheckCount = 4;
// INQUIRY and MODE SENSE.
constexpr size_t kMaxCommandsPerCheck = 2;

}  // namespace

// Shared by a sender, which can time out or be destroyed, and the channel's callback.
struct Path::Exchange {
  std::shared_ptr<CommandCopies> copies;
  Priority priority;
  bool is_write;
  SendState sent;
  bool is_overdue = false;
  std::optional<Reply> reply;
};

Path::Path(Runtime& runtime, PathInfo info, std::unique_ptr<Channel> channel,
           SharedLunState& lun_state, std::function<void()> on_change)
    : runtime_(runtime),
      info_(std::move(info)),
      channel_(std::move(channel)),
      lun_state_(lun_state),
      on_change_(std::move(on_change)) {}

Task<Reply> Path::Send(Request request, Priority priority, Duration timeout,
                       std::shared_ptr<CommandCopies> copies) {
  if (!copies) {
    copies = std::make_shared<CommandCopies>(runtime_);
  }
  if (IsInquiry(request) || IsCacheCommand(request)) {
    co_return co_await Transmit(std::move(request), priority, timeout, std::move(copies));
  }
  // Waiting here would hide a write from WaitForWrites.
  if (!IsIdentityConfirmed()) {
    co_return Reply{.outcome = is_in_service_ ? Outcome::kRetry : Outcome::kPathUnavailable,
                    .description = "the path may lead to another LUN"};
  }
  const Instant deadline = runtime_.Now() + timeout;
  Reply reply = co_await Transmit(std::move(request), priority, timeout, std::move(copies));
  if (IsIdentityConfirmed() || reply.outcome == Outcome::kNoAnswer ||
      reply.outcome == Outcome::kPathUnavailable) {
    co_return reply;
  }
  const Status identity = co_await CheckIdentity(deadline - runtime_.Now());
  if (!identity && reply.outcome != Outcome::kRetry) {
    co_return Reply{.outcome = Outcome::kAborted, .description = identity.error().ToString()};
  }
  co_return reply;
}

void Path::StartConcurrentCheck(Duration timeout) {
  if (nexus_error_count_ && IsIdentityConfirmed() && !IsStalled()) {
    runtime_.Spawn(RunConcurrentCheck(shared_from_this(), started_check_number_, timeout));
  }
}

Task<> Path::RunConcurrentCheck(std::shared_ptr<Path> path, uint64_t earlier_number,
                                Duration timeout) {
  std::ignore =
      co_await path->ShareIdentityCheck(earlier_number, path->runtime_.Now() + timeout, timeout);
}

Task<Reply> Path::ConfirmReply(const Request& request, Reply reply, SendState sent,
                               Duration timeout) {
  const bool is_undisturbed_read = IsRead(request) && reply.outcome == Outcome::kGood &&
                                   sent.nexus_error_count &&
                                   reply.nexus_error_count == sent.nexus_error_count;
  const uint64_t earlier_number =
      is_undisturbed_read ? sent.started_check_number : started_check_number_;
  // If the concurrent check has no answer, a second one would only delay the failover.
  const Instant deadline =
      (is_undisturbed_read && !IsStalled() ? sent.time : runtime_.Now()) + timeout;
  if (const Status identity = co_await ShareIdentityCheck(earlier_number, deadline, timeout);
      !identity) {
    co_return Reply{.outcome = Outcome::kAborted, .description = identity.error().ToString()};
  }
  if (remapping_time_ >= sent.time) {
    co_return Reply{.outcome = Outcome::kAborted, .description = "the path has led to another LUN"};
  }
  // A reset empties a cache that had been enabled, and can disable it again.
  if (lun_state_.has_disabled_cache && reply.outcome == Outcome::kGood &&
      (IsPlainWrite(request) || IsCompareAndWrite(request)) &&
      (cache_check_number_ <= earlier_number || unit_attention_time_ > sent.time)) {
    co_return Reply{.outcome = Outcome::kAborted,
                    .description = "the write cache may have been enabled"};
  }
  co_return reply;
}

Task<Status> Path::ShareIdentityCheck(uint64_t earlier_number, Instant deadline, Duration timeout) {
  const uint64_t initial_failed_check_count = failed_check_count_;
  while (failed_check_count_ == initial_failed_check_count) {
    const bool has_passed = passed_check_number_ > earlier_number;
    // An earlier check may yet report a remapping that has ended before the later one.
    if (has_passed && (shared_checks_.empty() || shared_checks_.begin()->first > earlier_number)) {
      co_return {};
    }
    const Instant now = runtime_.Now();
    if (now >= deadline || (!is_in_service_ && shared_checks_.empty())) {
      break;
    }
    const bool needs_check = !has_passed && is_in_service_ &&
                             shared_checks_.upper_bound(earlier_number) == shared_checks_.end();
    const std::optional<Instant> start_time = needs_check ? GetNextCheckTime(now) : std::nullopt;
    if (start_time && *start_time <= now) {
      CO_RETURN_IF_ERROR(co_await RunSharedCheck(timeout));
    } else {
      co_await shared_check_finished_.WaitFor(start_time ? *start_time - now : timeout);
    }
  }
  co_return MakeError(ErrorKind::kUnavailable, "path {} has not confirmed its LUN", info_.name);
}

std::optional<Instant> Path::GetNextCheckTime(Instant now) const {
  if (shared_checks_.empty()) {
    return now;
  }
  if (std::ssize(shared_checks_) >= kMaxSharedCheckCount || IsStalled() ||
      GetFreeSlotCount(Priority::kMetadata) < kMaxCommandsPerCheck) {
    return std::nullopt;
  }
  return shared_checks_.rbegin()->second + shared_check_duration_ / kMaxSharedCheckCount;
}

Task<Status> Path::RunSharedCheck(Duration timeout) {
  // CheckIdentity takes that number before it suspends.
  const auto check = shared_checks_.emplace(started_check_number_ + 1, runtime_.Now()).first;
  const absl::Cleanup finish_check = [&] {
    shared_check_duration_ = runtime_.Now() - check->second;
    shared_checks_.erase(check);
    shared_check_finished_.NotifyAll();
  };
  co_return co_await CheckIdentity(timeout);
}

Task<Reply> Path::Transmit(Request request, Priority priority, Duration timeout,
                           std::shared_ptr<CommandCopies> copies) {
  const std::shared_ptr<Exchange> exchange(new Exchange{.copies = copies,
                                                        .priority = priority,
                                                        .is_write = request.IsWrite(),
                                                        .sent = GetSendState()});
  ++in_flight_counts_[static_cast<size_t>(priority)];
  in_flight_write_count_ += exchange->is_write;
  channel_->Submit(std::move(request), [this, exchange](Response response) {
    Complete(*exchange, std::move(response));
  });
  co_await copies->completed.WaitFor(timeout);
  if (exchange->reply) {
    co_return std::move(*exchange->reply);
  }
  const std::string description =
      fmt::format("no answer within {} ms", timeout / std::chrono::milliseconds(1));
  if (is_in_service_ && !IsStalled() && !copies->late_reply) {
    spdlog::warn("SCSI path {} is stalled: {}", info_.name, description);
  }
  exchange->is_overdue = true;
  ++overdue_count_;
  overdue_write_count_ += exchange->is_write;
  on_change_();
  co_return Reply{.outcome = Outcome::kNoAnswer, .description = description};
}

void Path::Complete(Exchange& exchange, Response response) {
  Reply reply = ClassifyResponse(std::move(response));
  --in_flight_counts_[static_cast<size_t>(exchange.priority)];
  in_flight_write_count_ -= exchange.is_write;
  overdue_count_ -= exchange.is_overdue;
  overdue_write_count_ -= exchange.is_overdue && exchange.is_write;

  nexus_error_count_ = reply.nexus_error_count;
  const Outcome outcome = reply.outcome;
  if (outcome == Outcome::kNoAnswer || outcome == Outcome::kPathUnavailable) {
    LeaveService(reply.description);
    has_lost_write_ |= exchange.is_write && outcome == Outcome::kNoAnswer;
  } else if (outcome == Outcome::kNotReady) {
    not_ready_until_ = runtime_.Now() + std::chrono::seconds(1);
  } else if (reply.sense_key == SenseKey::kUnitAttention) {
    unit_attention_time_ = runtime_.Now();
    ++identity_epoch_;
  } else if (outcome == Outcome::kGood) {
    success_time_ = runtime_.Now();
  } else if (reply.is_deferred_error) {
    ++lun_state_.deferred_error_count;
    spdlog::error(
        "the array has lost a write that it had acknowledged: SCSI path {} reports a {}; "
        "unmount all nodes, and run `diskbound fsck --repair --verify-data`",
        info_.name, reply.description);
  }
  // A queued command must resume before this sender can take the free slot for its next command.
  on_change_();
  // Images never repeat, so after either answer to a compare-and-write its other copies miscompare.
  const bool is_final = outcome == Outcome::kGood || outcome == Outcome::kMiscompare ||
                        (outcome == Outcome::kRejected && !exchange.is_write);
  CommandCopies& copies = *exchange.copies;
  if (!exchange.is_overdue) {
    exchange.reply = std::move(reply);
    copies.completed.NotifyAll();
  } else if (is_final && IsIdentityConfirmed() && !copies.late_reply) {
    // The path has been stalled, so a concurrent check may have been omitted or have timed out.
    reply.nexus_error_count.reset();
    copies.late_reply = {weak_from_this(), exchange.sent, std::move(reply)};
    copies.completed.NotifyAll();
  }
}

void Path::LeaveService(std::string_view reason) {
  if (std::exchange(is_in_service_, false)) {
    spdlog::warn("SCSI path {} failed: {}", info_.name, reason);
  }
  ++failure_count_;
}

Task<Reply> Path::SendWithRetry(Request request, Duration timeout) {
  const Instant deadline = runtime_.Now() + timeout;
  for (Duration delay = kRetryDelay;; delay = GetNextRetryDelay(delay)) {
    Reply reply = co_await Send(request, Priority::kHeartbeat, deadline - runtime_.Now());
    if (reply.outcome != Outcome::kRetry || runtime_.Now() + delay >= deadline) {
      co_return reply;
    }
    co_await runtime_.Sleep(delay);
  }
}

Task<Status> Path::CheckIdentity(Duration timeout) {
  const uint64_t epoch = identity_epoch_;
  const uint64_t check_number = ++started_check_number_;
  // Unlike TEST UNIT READY, INQUIRY also works on a standby port, which needs a registration too.
  std::vector<Task<Reply>> queries;
  queries.push_back(SendWithRetry(EncodeInquiry(VpdPage::kDeviceIdentification), timeout));
  if (lun_state_.has_disabled_cache) {
    queries.push_back(SendWithRetry(EncodeCachingModeSense(), timeout));
  }
  const std::vector<Reply> replies = co_await WhenAll(std::move(queries));
  const Reply& reply = replies.front();
  if (reply.outcome != Outcome::kGood) {
    co_return MakeCommandError(fmt::format("INQUIRY on {}", info_.name), reply);
  }
  const LunIdentity identity = ParseLunIdentity(reply.data);
  if (lun_state_.identity.designators.empty()) {
    lun_state_.identity = identity;
  }
  Status status;
  if (identity.designators.empty()) {
    status = MakeError(ENODEV, "path {} reports no LUN identifier", info_.name);
  } else if (!identity.IsSameLun(lun_state_.identity)) {
    remapping_time_ = runtime_.Now();
    status = MakeError(EXDEV, "path {} leads to another LUN: identifier {}, expected {}",
                       info_.name, identity.ToString(), lun_state_.identity.ToString());
  } else if (replies.size() > 1) {
    status = co_await CheckCacheIsDisabled(replies.back(), check_number, timeout);
  }
  if (status) {
    confirmed_epoch_ = std::max(confirmed_epoch_, epoch);
    passed_check_number_ = std::max(passed_check_number_, check_number);
    identity_check_time_ = runtime_.Now();
  } else {
    ++identity_epoch_;
    ++failed_check_count_;
    LeaveService(status.error().message);
  }
  on_change_();
  co_return status;
}

Task<Status> Path::CheckCacheIsDisabled(const Reply& reply, uint64_t check_number,
                                        Duration timeout) {
  // A standby port or a reservation can refuse the command. Such a path stays in service.
  if (reply.outcome != Outcome::kGood) {
    co_return {};
  }
  if (!MayHaveWriteCache(reply.data)) {
    cache_check_number_ = std::max(cache_check_number_, check_number);
    co_return {};
  }
  // For the writes since the last check.
  co_await SendWithRetry(EncodeSynchronizeCache(), timeout);
  co_return MakeError(ENOTSUP, "the LUN lacks FUA, and its write cache has been enabled");
}

Task<Status> Path::Verify(Duration timeout) {
  const uint64_t initial_failure_count = failure_count_;
  CO_RETURN_IF_ERROR(co_await CheckIdentity(timeout));
  // Clears the unit attentions of a new login, which must not reach a COMPARE AND WRITE on LIO.
  co_await SendWithRetry(EncodeTestUnitReady(), timeout);
  // The answer says nothing about a command that was lost after the INQUIRY was sent.
  if (failure_count_ != initial_failure_count) {
    co_return MakeError(ErrorKind::kUnavailable, "path {} failed again", info_.name);
  }
  if (!std::exchange(is_in_service_, true) && failure_count_ > 0) {
    spdlog::info("SCSI path {} is back in service", info_.name);
  }
  has_lost_write_ = false;
  on_change_();
  co_return {};
}

Task<bool> Path::WaitForWrites(Duration timeout) {
  const Instant deadline = runtime_.Now() + timeout;
  while (in_flight_write_count_ > 0 || has_lost_write_) {
    if (runtime_.Now() >= deadline) {
      co_return false;
    }
    co_await runtime_.Sleep(kRetryDelay);
  }
  co_return true;
}

size_t Path::GetInFlightCount() const {
  return std::reduce(in_flight_counts_.begin(), in_flight_counts_.end());
}

size_t Path::GetFreeSlotCount(Priority priority) const {
  constexpr size_t kMaxCountPerPriority = 32;
  const size_t limit =
      priority == Priority::kHeartbeat
          ? kMaxCountPerPriority
          : std::clamp<size_t>(info_.queue_depth / 2, 2, kMaxCountPerPriority + 1) - 1;
  size_t count = in_flight_counts_[static_cast<size_t>(priority)];
  // The checks beyond the first must not take a heartbeat's slot.
  if (priority == Priority::kMetadata && !shared_checks_.empty()) {
    count += (shared_checks_.size() - 1) * kMaxCommandsPerCheck;
  }
  return limit - std::min(count, limit);
}

}  // namespace diskbound::scsi
