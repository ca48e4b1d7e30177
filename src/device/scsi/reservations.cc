#include "device/scsi/reservations.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace diskbound::scsi {
namespace {

constexpr Duration kRejectedRegistrationDelay = std::chrono::minutes(1);

void ReportUnregisteredPath(Runtime& runtime, Path& path, const Error& error) {
  spdlog::warn("SCSI path {} carries no writes: {}", path.GetInfo().name, error.ToString());
  if (error.kind != ErrorKind::kUnavailable) {
    path.next_registration_time = runtime.Now() + kRejectedRegistrationDelay;
  }
}

}  // namespace

Task<Result<uint8_t>> ReadReservationType(PathSet& paths) {
  CO_ASSIGN_OR_RETURN(
      const Buffer data,
      co_await paths.Query("READ RESERVATION", EncodeReserveIn(ReserveInAction::kReadReservation)));
  co_return LoadBigEndian(data, 4, 4) == 0 ? 0 : LoadBigEndian(data, 21, 1) & 0xF;
}

Task<Status> Reservations::Register(uint64_t key) {
  if (key == 0 || key == kPlaceholderKey) {
    co_return MakeError(EINVAL, "reservation key {:#x} is reserved", key);
  }
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  CO_RETURN_IF_ERROR(paths_.GetTransport().AcquireExclusiveUse());
  // Rejects another program's reservation before anything changes.
  CO_RETURN_IF_ERROR(co_await IsReserved());

  CO_ASSIGN_OR_RETURN(const std::multiset<uint64_t> earlier_keys, co_await ReadKeys());
  const bool is_new_key = key != paths_.GetKey();
  paths_.SetKey(key);
  unusable_key_time_.reset();
  const PathSet::PathList paths = paths_.GetPathsInService();
  if (is_new_key) {
    rotation_state_ = RotationState::kNone;
    unconfirmed_registrations_.clear();
    co_await MeasureScope(paths);
  }
  std::vector<Task<Status>> tasks;
  for (const auto& path : paths) {
    tasks.push_back(ReplaceKey(path, ReserveOutAction::kRegisterAndIgnoreExistingKey, 0, key));
  }
  const std::vector<Status> results = co_await WhenAll(std::move(tasks));
  Status status = MakeError(ErrorKind::kUnavailable, "no path is in service");
  for (size_t index = 0; index < paths.size(); ++index) {
    if (results[index]) {
      AdmitPath(paths[index]);
    }
    if (!status) {
      status = results[index];
    }
  }
  CO_RETURN_IF_ERROR(status);
  for (size_t index = 0; index < paths.size(); ++index) {
    if (!results[index]) {
      ReportUnregisteredPath(paths_.GetRuntime(), *paths[index], results[index].error());
    }
  }
  CO_ASSIGN_OR_RETURN(const std::multiset<uint64_t> keys, co_await ReadKeys());
  std::ranges::copy_if(earlier_keys, std::inserter(ended_keys_, ended_keys_.end()),
                       [&](uint64_t earlier_key) { return !keys.contains(earlier_key); });
  co_return co_await EnsureReserved();
}

Task<Status> Reservations::Unregister(UnregisterMode mode) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  const uint64_t key = paths_.GetKey();
  if (key == 0) {
    co_return {};
  }
  // A host that sees a placeholder relies on the host that left it. That host gives it up only by
  // registering, and then looks later, so the host that looks last always has one to rely on.
  CO_ASSIGN_OR_RETURN(const std::multiset<uint64_t> keys, co_await ReadKeys());
  const bool needs_placeholder = mode == UnregisterMode::kKeepReservation
                                     ? !keys.contains(kPlaceholderKey)
                                     : !keys.empty() && keys.count(key) == keys.size();
  paths_.ClearConfirmedKeys();
  std::vector<Task<Status>> tasks;
  for (const auto& path : paths_.GetPathsInService()) {
    tasks.push_back(ReplaceKey(path, ReserveOutAction::kRegister, key,
                               needs_placeholder ? kPlaceholderKey : 0));
  }
  for (const Status& result : co_await WhenAll(std::move(tasks))) {
    // EACCES: the path does not have the key any more.
    if (!HasErrorKind(result, ErrorKind::kNotRegistered)) {
      CO_RETURN_IF_ERROR(result);
    }
  }
  paths_.SetKey(0);
  co_return {};
}

Task<Status> Reservations::PreemptAndAbort(uint64_t victim_key) {
  // With key 0, the command would remove every other registration.
  if (victim_key == 0 || victim_key == kPlaceholderKey || victim_key == paths_.GetKey()) {
    co_return MakeError(EINVAL, "victim_key {:#x} is reserved or is this host's key", victim_key);
  }
  if (rotation_state_ == RotationState::kRegistering) {
    co_return MakeError(ErrorKind::kUnavailable, "this host is replacing its reservation key");
  }
  ++running_preemption_count_;
  const absl::Cleanup finish_preemption = [this] { --running_preemption_count_; };
  CO_RETURN_IF_ERROR(co_await EnsureReserved());
  // A conflict has two causes: the victim's key has just gone, or the path is not registered.
  for (size_t attempt = 0; attempt <= paths_.GetPaths().size(); ++attempt) {
    CO_ASSIGN_OR_RETURN(const std::multiset<uint64_t> keys, co_await ReadKeys());
    CO_RETURN_IF_ERROR(CheckRegistered(keys));
    if (!keys.contains(victim_key)) {
      co_return CheckCommandsEnded(victim_key);
    }
    const std::shared_ptr<Path> path = paths_.SelectWritePath();
    if (!path) {
      break;
    }
    const Reply reply = co_await path->SendWithRetry(
        EncodeReserveOut(ReserveOutAction::kPreemptAndAbort, paths_.GetKey(), victim_key),
        paths_.GetCommandTimeout());
    if (reply.outcome == Outcome::kGood) {
      preempted_keys_.push_back(victim_key);
      co_return {};
    }
    if (reply.outcome == Outcome::kNoAnswer) {
      unanswered_preemptions_[victim_key] = path;
    }
    if (reply.outcome != Outcome::kReservationConflict) {
      co_return MakeCommandError("PREEMPT AND ABORT", reply);
    }
    co_await ConfirmRegistration(*path);
  }
  co_return MakeError(ErrorKind::kUnavailable, "no registered path is in service");
}

// A target removes the key first and aborts the commands second, so only GOOD proves their end. An
// unanswered command proves nothing even once it has ended: a peer may have removed the key.
Status Reservations::CheckCommandsEnded(uint64_t absent_key) {
  if (std::ranges::count(preempted_keys_, absent_key) > 0) {
    return {};
  }
  std::erase_if(unanswered_preemptions_,
                [](const auto& pair) { return !pair.second->IsStalled(); });
  if (const auto found = unanswered_preemptions_.find(absent_key);
      found != unanswered_preemptions_.end()) {
    return MakeError(ErrorKind::kUnavailable, "a PREEMPT AND ABORT on path {} may still be running",
                     found->second->GetInfo().name);
  }
  return MakeError(ErrorKind::kKeyAlreadyRemoved);
}

Task<Status> Reservations::ResetLun(uint64_t absent_key, std::span<const uint64_t> other_keys) {
  const Semaphore::Permit permit = co_await reset_mutex_.Acquire();
  if (!MayBePreempting(absent_key)) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const std::multiset<uint64_t> keys, co_await ReadKeys());
  const std::shared_ptr<Path> path = paths_.SelectWritePath();
  if (!path) {
    co_return MakeError(ErrorKind::kUnavailable, "no registered path is in service");
  }
  const Reply reply = co_await path->SendWithRetry(EncodeLunReset(), paths_.GetCommandTimeout());
  if (reply.outcome != Outcome::kGood) {
    co_return MakeCommandError("LOGICAL UNIT RESET", reply);
  }
  ended_keys_.insert(absent_key);
  std::ranges::copy_if(other_keys, std::inserter(ended_keys_, ended_keys_.end()),
                       [&](uint64_t other_key) { return !keys.contains(other_key); });
  co_return {};
}

Task<> Reservations::Maintain() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (paths_.GetKey() == 0) {
    co_return;
  }
  const bool is_key_known = rotation_state_ != RotationState::kRegistering;
  if (is_key_known) {
    co_await AdmitRegisteredPaths();
  }
  co_await AbandonUnusableKey();
  if (!is_key_known || !paths_.SelectWritePath()) {
    co_return;
  }
  // Polling is needed because the kernel's ALUA handler consumes the unit attention of a reset.
  if (const Status status = co_await EnsureReserved(); !status) {
    spdlog::warn("cannot verify the persistent reservation: {}", status.error().ToString());
    co_return;
  }
  for (const auto& path : paths_.GetPathsInService()) {
    if (path->confirmed_key != paths_.GetKey() && !path->IsStalled() &&
        paths_.GetRuntime().Now() >= path->next_registration_time) {
      co_await RegisterReturningPath(path);
    }
  }
}

void Reservations::AdmitPath(const std::shared_ptr<Path>& path) {
  path->confirmed_key = paths_.GetKey();
  path->write_key = paths_.GetKey();
  unconfirmed_registrations_.erase(path);
}

// A preemption removes the key from all paths. So a path that has it needs no witness, unless a
// registration of this host may have restored it.
Task<> Reservations::AdmitRegisteredPaths() {
  if (paths_.HasWritePath() || !unconfirmed_registrations_.empty()) {
    co_return;
  }
  const uint64_t key = paths_.GetKey();
  const auto admit_path = [&](std::shared_ptr<Path> path) -> Task<> {
    const std::optional<bool> has_key =
        co_await QueryRegistration(*path, key, paths_.GetCommandTimeout());
    if (has_key.value_or(false) && paths_.MayWrite(key)) {
      AdmitPath(path);
      spdlog::info("SCSI path {} is still registered", path->GetInfo().name);
    }
  };
  std::vector<Task<>> tasks;
  for (const auto& path : paths_.GetPathsInService()) {
    if (!path->IsStalled()) {
      tasks.push_back(admit_path(path));
    }
  }
  co_await WhenAll(std::move(tasks));
}

Task<> Reservations::AbandonUnusableKey() {
  const uint64_t key = paths_.GetKey();
  const Instant start = std::exchange(unusable_key_time_, {}).value_or(paths_.GetRuntime().Now());
  const bool has_unregistered_path = std::ranges::any_of(
      paths_.GetPathsInService(),
      [&](const auto& path) { return path->confirmed_key != key && !path->IsStalled(); });
  if (!has_unregistered_path || !paths_.MayWrite(key)) {
    co_return;
  }
  const std::shared_ptr<Path> write_path = paths_.SelectWritePath();
  if (write_path && (!write_path->IsStalled() || co_await ConfirmRegistration(*write_path))) {
    co_return;
  }
  const Result<std::multiset<uint64_t>> keys = co_await ReadKeys();
  if (!keys || !CheckRegistered(*keys)) {
    co_return;
  }
  if (paths_.GetRuntime().Now() - start < paths_.GetCommandTimeout()) {
    unusable_key_time_ = start;
    co_return;
  }
  if (write_path && write_path->GetSuccessTime() > start) {
    co_return;
  }
  spdlog::warn("no SCSI path with reservation key {:#x} answers; the others need a new key", key);
  paths_.ClearConfirmedKeys();
}

Task<Result<std::multiset<uint64_t>>> Reservations::ReadKeys() {
  CO_ASSIGN_OR_RETURN(
      const Buffer data,
      co_await paths_.Query("READ KEYS", EncodeReserveIn(ReserveInAction::kReadKeys)));
  const size_t size = 8 + LoadBigEndian(data, 4, 4);
  if (size > data.size()) {
    co_return MakeError(EIO, "READ KEYS returned {} of {} bytes", data.size(), size);
  }
  std::multiset<uint64_t> keys;
  for (size_t offset = 8; offset < size; offset += 8) {
    keys.insert(LoadBigEndian(data, offset, 8));
  }
  co_return keys;
}

Task<Result<bool>> Reservations::IsReserved() {
  CO_ASSIGN_OR_RETURN(const uint8_t type, co_await ReadReservationType(paths_));
  if (type != 0 && type != kWriteExclusiveAllRegistrants) {
    co_return MakeError(EBUSY, "another program holds a reservation of type {} on the LUN", type);
  }
  co_return type != 0;
}

Task<Status> Reservations::EnsureReserved() {
  CO_ASSIGN_OR_RETURN(const bool is_reserved, co_await IsReserved());
  if (is_reserved) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const std::multiset<uint64_t> keys, co_await ReadKeys());
  CO_RETURN_IF_ERROR(CheckRegistered(keys));
  const Reply reply = co_await paths_.Send(
      EncodeReserveOut(ReserveOutAction::kReserve, paths_.GetKey(), 0), Priority::kMetadata);
  if (reply.outcome != Outcome::kGood) {
    co_return MakeCommandError("RESERVE", reply);
  }
  co_return {};
}

Status Reservations::CheckRegistered(const std::multiset<uint64_t>& keys) {
  const uint64_t key = paths_.GetKey();
  if (!keys.contains(key)) {
    paths_.ClearConfirmedKeys();
  }
  if (key == 0 || !paths_.MayWrite(key)) {
    return MakeError(ErrorKind::kNotRegistered,
                     "this host's reservation key {:#x} is not registered", key);
  }
  return {};
}

Task<> Reservations::MeasureScope(const PathSet::PathList& paths) {
  // An earlier process may have left the caller's key on other paths.
  const uint64_t key = paths_.GetRuntime().GenerateRandom() | 1;
  for (auto first = paths.begin(); first != paths.end(); ++first) {
    const PathInfo& info = (*first)->GetInfo();
    PathSet::PathList others(first + 1, paths.end());
    std::erase_if(others, [&](const auto& path) { return scope_.IsKnown(info, path->GetInfo()); });
    if (others.empty() ||
        !co_await ReplaceKey(*first, ReserveOutAction::kRegisterAndIgnoreExistingKey, 0, key)) {
      continue;
    }
    for (const auto& other : others) {
      if (const std::optional<bool> has_key = co_await QueryRegistration(*other, key)) {
        scope_.RecordObservation(info, other->GetInfo(), /*is_shared=*/*has_key);
      }
    }
    co_return;
  }
}

Task<Status> Reservations::ReplaceKey(std::shared_ptr<Path> path, ReserveOutAction action,
                                      uint64_t old_key, uint64_t new_key) {
  const std::string name = fmt::format("REGISTER on {}", path->GetInfo().name);
  for (const auto& other : PathSet::PathList(paths_.GetPaths())) {
    // A path that has confirmed `new_key` has no write under an earlier key.
    const bool is_affected = other == path || (scope_.MayShare(path->GetInfo(), other->GetInfo()) &&
                                               (new_key == 0 || other->confirmed_key != new_key));
    if (is_affected && !co_await other->WaitForWrites(paths_.GetPathTimeout())) {
      co_return MakeError(ErrorKind::kUnavailable, "{} must wait for an earlier write on {}", name,
                          other->GetInfo().name);
    }
  }
  for (const PathSet::UndrainedPath& other : paths_.GetUndrainedPaths()) {
    // A host with one path cannot measure the scope, and its path can return at another address.
    // After a key rotation, however, the blocks of the write are in use again.
    if ((scope_.IsKnown(path->GetInfo(), other.info) || !other.write_key) &&
        scope_.MayShare(path->GetInfo(), other.info) && other.confirmed_key != new_key) {
      co_return MakeError(ErrorKind::kUnavailable,
                          "{} must wait for an earlier write on the deleted path {}", name,
                          other.info.name);
    }
  }
  const Reply reply = co_await path->SendWithRetry(EncodeReserveOut(action, old_key, new_key),
                                                   paths_.GetCommandTimeout());
  if (new_key == paths_.GetKey() && (reply.outcome == Outcome::kGood || HasUnknownOutcome(reply))) {
    unconfirmed_registrations_.insert(path);
  }
  if (reply.outcome == Outcome::kReservationConflict) {
    co_return MakeError(ErrorKind::kNotRegistered, "{} failed: {}", name, reply.description);
  }
  if (reply.outcome != Outcome::kGood) {
    co_return MakeCommandError(name, reply);
  }
  co_return {};
}

Task<std::optional<bool>> Reservations::QueryRegistration(Path& path, uint64_t key,
                                                          std::optional<Duration> timeout) {
  // Replacing a key with itself succeeds only where it is registered, and changes nothing.
  const Reply reply =
      co_await path.SendWithRetry(EncodeReserveOut(ReserveOutAction::kRegister, key, key),
                                  timeout.value_or(paths_.GetPathTimeout()));
  if (reply.outcome != Outcome::kReservationConflict) {
    co_return reply.outcome == Outcome::kGood ? std::optional(true) : std::nullopt;
  }
  if (path.confirmed_key == key) {
    path.confirmed_key = 0;
  }
  co_return false;
}

Task<bool> Reservations::ConfirmRegistration(Path& path) {
  co_return (co_await QueryRegistration(path, paths_.GetKey())).value_or(false);
}

// Registering a path could undo a preemption. So the path carries no write until a witness, a path
// that had the key before, proves that it still has it afterwards. Any preemption then comes later,
// and removes both.
Task<> Reservations::RegisterReturningPath(std::shared_ptr<Path> path) {
  const uint64_t key = paths_.GetKey();
  const std::shared_ptr<Path> witness = paths_.SelectWritePath();
  if (!witness) {
    co_return;
  }
  const std::optional<bool> has_key = co_await QueryRegistration(*path, key);
  if (!has_key.has_value()) {
    co_return;
  }
  if (!*has_key) {
    // This also proves that the witness has a separate registration, which stays as it is.
    if (!co_await ConfirmRegistration(*witness)) {
      co_return;
    }
    scope_.RecordObservation(path->GetInfo(), witness->GetInfo(), /*is_shared=*/false);
    for (const auto& other : paths_.GetPaths()) {
      if (other != witness && scope_.MayShare(path->GetInfo(), other->GetInfo())) {
        other->confirmed_key = 0;
      }
    }
    const Status status =
        co_await ReplaceKey(path, ReserveOutAction::kRegisterAndIgnoreExistingKey, 0, key);
    if (!status) {
      ReportUnregisteredPath(paths_.GetRuntime(), *path, status.error());
      co_return;
    }
  }
  if (co_await ConfirmRegistration(*witness)) {
    AdmitPath(path);
    spdlog::info("SCSI path {} is registered", path->GetInfo().name);
  } else if (witness->confirmed_key != key) {
    // If this fails too, the registration stays behind unused.
    co_await ReplaceKey(path, ReserveOutAction::kRegister, key, 0);
  }
}

}  // namespace diskbound::scsi
