#include "device/scsi/path_set.h"

#include <algorithm>
#include <tuple>

namespace diskbound::scsi {
namespace {

// Lower is better.
auto GetRank(const Path& path) {
  return std::tuple(!path.IsIdentityConfirmed(), path.IsNotReady(), path.IsStalled(),
                    !path.GetInfo().is_optimized);
}

// Whether `reply` counts only if the path leads to the expected LUN. A successful heartbeat must
// not spend the lease on a second round trip, and only a current copy of the LUN accepts it. A
// medium error is slow already, and a remapping alone causes none.
bool NeedsIdentityCheck(const Request& request, Priority priority, const Reply& reply) {
  if (reply.outcome == Outcome::kGood) {
    return !IsInquiry(request) && !(priority == Priority::kHeartbeat && IsCompareAndWrite(request));
  }
  return reply.outcome == Outcome::kMiscompare || reply.outcome == Outcome::kReservationConflict ||
         (reply.outcome == Outcome::kRejected && reply.sense_key != SenseKey::kMediumError);
}

}  // namespace

PathSet::PathSet(Runtime& runtime, std::unique_ptr<Transport> transport, Duration command_timeout)
    : runtime_(runtime),
      transport_(std::move(transport)),
      command_timeout_(command_timeout),
      admission_queues_{WaitQueue(runtime), WaitQueue(runtime), WaitQueue(runtime)} {}

Task<Status> PathSet::Connect() {
  for (const PathInfo& info : transport_->ListPaths()) {
    max_transfer_size_ = std::min(max_transfer_size_, info.max_transfer_size);
  }
  UpdatePathList();
  if (paths_.empty()) {
    co_return MakeError(ENODEV, "the device has no SCSI path");
  }
  std::vector<Task<Status>> tasks;
  for (const auto& path : paths_) {
    tasks.push_back(path->Verify(command_timeout_));
  }
  const std::vector<Status> results = co_await WhenAll(std::move(tasks));
  for (const Status& result : results) {
    if (HasErrorCode(result, EXDEV) || GetPathsInService().empty()) {
      CO_RETURN_IF_ERROR(result);
    }
  }
  co_return {};
}

void PathSet::Refresh() {
  UpdatePathList();
  for (const auto& path : paths_) {
    // An INQUIRY on a stalled path would only block one more thread.
    if (!path->IsStalled() && !std::exchange(path->is_being_checked, true)) {
      runtime_.Spawn(CheckPath(path));
    }
  }
  for (WaitQueue& queue : admission_queues_) {
    queue.NotifyAll();
  }
}

void PathSet::UpdatePathList() {
  const std::vector<PathInfo> listed = transport_->ListPaths();
  // A path that is no longer listed stays until it fails, so a map that is being reloaded costs
  // nothing.
  std::erase_if(paths_, [&](const std::shared_ptr<Path>& path) {
    const bool is_gone =
        !path->IsInService() && path->GetInFlightCount() == 0 &&
        std::ranges::find(listed, path->GetInfo().name, &PathInfo::name) == listed.end();
    if (is_gone && !path->IsDrained()) {
      if (path->write_key) {
        orphaned_write_keys_.insert(*path->write_key);
      }
      undrained_paths_.push_back({path->GetInfo(), path->confirmed_key, path->write_key});
    }
    if (is_gone && path->confirmed_key == key_) {
      removed_path_key_ = key_;
    }
    return is_gone;
  });
  for (const PathInfo& info : listed) {
    const auto known = std::ranges::find_if(
        paths_, [&](const auto& path) { return path->GetInfo().name == info.name; });
    if (known != paths_.end()) {
      (*known)->SetInfo(info);
    } else if (info.max_transfer_size >= max_transfer_size_) {
      paths_.push_back(std::make_shared<Path>(runtime_, info, transport_->OpenChannel(info.name),
                                              lun_state_, [this] { NotifyQueuedCommands(); }));
    }
  }
}

void PathSet::NotifyQueuedCommands() {
  for (WaitQueue& queue : admission_queues_) {
    queue.NotifyOne();
  }
}

Task<> PathSet::CheckPath(std::shared_ptr<Path> path) {
  if (!path->IsInService()) {
    if (co_await path->Verify(command_timeout_)) {
      std::erase_if(undrained_paths_, [&](const UndrainedPath& removed) {
        return removed.info.address == path->GetInfo().address;
      });
    }
  } else if (!path->IsIdentityConfirmed()) {
    std::ignore = co_await path->CheckIdentity(command_timeout_);
  } else if (runtime_.Now() - path->GetIdentityCheckTime() >= GetPathTimeout()) {
    // Polling is needed because the kernel and multipathd can consume a unit attention.
    std::ignore = co_await path->CheckIdentity(GetPathTimeout());
  }
  path->is_being_checked = false;
}

Task<Reply> PathSet::Send(Request request, Priority priority) {
  const Instant deadline = runtime_.Now() + command_timeout_;
  const bool is_write = request.IsWrite();
  const uint64_t key_epoch = key_epoch_;
  Reply reply{.description = "no path could take the command before its timeout"};
  Duration retry_delay = kRetryDelay;
  // A heartbeat must not spend the lease on an unresponsive path.
  const bool is_repeatable =
      !is_write || (priority == Priority::kHeartbeat && IsCompareAndWrite(request));
  const auto copies = std::make_shared<CommandCopies>(runtime_);
  // An earlier copy may still take effect, so a refusal of a later one proves nothing.
  bool has_stray_write = false;
  bool has_failed_check = false;
  // A tool has no key, and relies on a mount's registrations, which only some paths may have.
  PathList unregistered_paths;
  while (runtime_.Now() < deadline || copies->late_reply) {
    if (std::optional<LateReply> late = std::exchange(copies->late_reply, {})) {
      if (!NeedsIdentityCheck(request, priority, late->reply)) {
        co_return std::move(late->reply);
      }
      if (const std::shared_ptr<Path> path = late->path.lock()) {
        reply = co_await path->ConfirmReply(request, std::move(late->reply), late->sent,
                                            command_timeout_);
        if (reply.outcome != Outcome::kAborted) {
          co_return reply;
        }
      }
      continue;
    }
    if (is_write && (key_epoch != key_epoch_ || !MayWrite(key_))) {
      co_return Reply{
          .outcome = has_stray_write ? Outcome::kNoAnswer : Outcome::kReservationConflict,
          .description = "no path is registered"};
    }
    const Duration remaining_time = deadline - runtime_.Now();
    const bool needs_write_path = is_write || (request.prefers_registered_path && HasWritePath());
    const PathList candidates = ListCandidates(needs_write_path, unregistered_paths);
    if (!unregistered_paths.empty() && (candidates.empty() || candidates.front()->IsNotReady() ||
                                        candidates.front()->IsStalled())) {
      co_return Reply{
          .outcome = has_stray_write ? Outcome::kNoAnswer : Outcome::kReservationConflict,
          .description = "RESERVATION CONFLICT"};
    }
    const auto selected = std::ranges::find_if(
        candidates, [&](const auto& candidate) { return candidate->HasCapacity(priority); });
    if (selected == candidates.end()) {
      co_await admission_queues_[static_cast<size_t>(priority)].WaitFor(remaining_time);
      continue;
    }
    Path& path = **selected;
    const bool can_fail_over = is_repeatable && HasAlternative(path, needs_write_path);
    const Duration timeout =
        can_fail_over ? std::min(remaining_time, GetPathTimeout()) : remaining_time;
    const uint64_t path_key = path.confirmed_key;
    // Only the first check fails over, because INQUIRY may be slow on all paths.
    const Duration check_timeout =
        can_fail_over && !has_failed_check ? GetPathTimeout() : command_timeout_;
    const SendState sent = path.GetSendState();
    if (IsRead(request)) {
      path.StartConcurrentCheck(check_timeout);
    }
    reply = co_await path.Send(request, priority, timeout, is_repeatable ? copies : nullptr);
    if (NeedsIdentityCheck(request, priority, reply)) {
      reply = co_await path.ConfirmReply(request, std::move(reply), sent, check_timeout);
      has_failed_check |= reply.outcome == Outcome::kAborted;
    }

    switch (reply.outcome) {
      case Outcome::kGood:
      case Outcome::kMiscompare:
        co_return reply;
      case Outcome::kRejected:
        if (has_stray_write) {
          co_return Reply{.outcome = Outcome::kNoAnswer, .description = reply.description};
        }
        co_return reply;
      case Outcome::kReservationConflict:
        // A conflict of PERSISTENT RESERVE OUT is about the keys that it names.
        if (!needs_write_path ||
            (path_key == 0 && is_write && !IsPlainWrite(request) && !IsCompareAndWrite(request))) {
          co_return reply;
        }
        if (path_key == 0) {
          unregistered_paths.push_back(*selected);
        }
        // Either the key was preempted, or only this path has lost its registration.
        if (path.confirmed_key == path_key) {
          path.confirmed_key = 0;
        }
        continue;
      case Outcome::kAborted:
      case Outcome::kNoAnswer:
        if (is_write && !can_fail_over && !copies->late_reply) {
          co_return reply;
        }
        has_stray_write = is_write;
        break;
      case Outcome::kRetry:
      case Outcome::kNotReady:
      case Outcome::kPathUnavailable:
        break;
    }
    co_await runtime_.Sleep(std::min(retry_delay, deadline - runtime_.Now()));
    retry_delay = GetNextRetryDelay(retry_delay);
  }
  co_return Reply{.outcome = Outcome::kNoAnswer, .description = std::move(reply.description)};
}

Task<Result<Buffer>> PathSet::Query(std::string command_name, Request request) {
  Reply reply = co_await Send(std::move(request), Priority::kMetadata);
  if (reply.outcome != Outcome::kGood) {
    co_return MakeCommandError(command_name, reply);
  }
  co_return std::move(reply.data);
}

Task<Status> PathSet::VerifyAllPaths() {
  CO_RETURN_IF_ERROR(co_await Query("INQUIRY", EncodeInquiry()));
  for (const auto& path : PathList(paths_)) {
    if (const Status status = co_await path->Verify(command_timeout_); !status) {
      co_return MakeError(ErrorKind::kCannotDrain, "{}", status.error().ToString());
    }
  }
  co_return {};
}

Task<Status> PathSet::WaitUntilDrained() {
  CO_RETURN_IF_ERROR(co_await Query("INQUIRY", EncodeInquiry()));
  const Instant deadline = runtime_.Now() + GetPathTimeout();
  for (const auto& path : PathList(paths_)) {
    while (path->HasStrayWrite() && runtime_.Now() < deadline) {
      co_await runtime_.Sleep(kRetryDelay);
    }
    if (path->HasStrayWrite()) {
      co_return MakeError(ErrorKind::kCannotDrain,
                          "a write on path {} has no answer and may still take effect",
                          path->GetInfo().name);
    }
  }
  if (!orphaned_write_keys_.empty()) {
    co_return MakeError(ErrorKind::kCannotDrain, "a write on a removed path had no answer");
  }
  co_return {};
}

bool PathSet::HasStrayWrite(uint64_t key) const {
  return orphaned_write_keys_.contains(key) || std::ranges::any_of(paths_, [&](const auto& path) {
           return path->write_key == key && path->HasStrayWrite();
         });
}

void PathSet::MarkFenced(uint64_t key) {
  orphaned_write_keys_.erase(key);
  for (const auto& path : paths_) {
    if (path->write_key == key) {
      path->write_key.reset();
    }
  }
  for (UndrainedPath& path : undrained_paths_) {
    if (path.write_key == key) {
      path.write_key.reset();
    }
  }
}

std::shared_ptr<Path> PathSet::SelectWritePath() {
  const PathList candidates = ListCandidates(/*is_write=*/true);
  return candidates.empty() ? nullptr : candidates.front();
}

PathSet::PathList PathSet::GetPathsInService() const {
  PathList paths = paths_;
  std::erase_if(paths, [](const auto& path) { return !path->IsInService(); });
  return paths;
}

PathSet::PathList PathSet::ListCandidates(bool is_write, const PathList& excluded_paths) {
  // Equally loaded paths take turns, so that heartbeats alone find a path that has failed.
  ++rotation_;
  PathList candidates;
  for (size_t index = 0; index < paths_.size(); ++index) {
    const auto& path = paths_[(rotation_ + index) % paths_.size()];
    if (!IsEligible(*path, is_write) || std::ranges::count(excluded_paths, path) > 0) {
      continue;
    }
    if (candidates.empty() || GetRank(*path) < GetRank(*candidates.front())) {
      candidates = {path};
    } else if (GetRank(*path) == GetRank(*candidates.front())) {
      candidates.insert(std::ranges::upper_bound(candidates, path->GetInFlightCount(), {},
                                                 &Path::GetInFlightCount),
                        path);
    }
  }
  return candidates;
}

bool PathSet::IsEligible(const Path& path, bool is_write) const {
  return path.IsInService() && (!is_write || key_ == 0 || path.confirmed_key == key_);
}

bool PathSet::HasAlternative(const Path& path, bool is_write) const {
  return std::ranges::any_of(paths_, [&](const auto& other) {
    return other.get() != &path && IsEligible(*other, is_write) && !other->IsStalled();
  });
}

bool PathSet::HasWritePath() const {
  return std::ranges::any_of(
      paths_, [&](const auto& path) { return IsEligible(*path, /*is_write=*/true); });
}

void PathSet::ClearConfirmedKeys() {
  removed_path_key_ = 0;
  for (const auto& path : paths_) {
    path->confirmed_key = 0;
  }
}

bool PathSet::MayWrite(uint64_t key) const {
  return key == key_ && (key == 0 || key == removed_path_key_ ||
                         std::ranges::any_of(
                             paths_, [&](const auto& path) { return path->confirmed_key == key; }));
}

}  // namespace diskbound::scsi
