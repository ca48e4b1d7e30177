#include "device/scsi/reservations.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace diskbound::scsi {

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
  CO_RETURN_IF_ERROR(paths_.GetTransport().ClaimExclusiveUse());
  // Rejects another program's reservation before anything changes.
  CO_RETURN_IF_ERROR(co_await IsReserved());

  paths_.SetKey(key);
  const PathSet::PathList paths = paths_.GetPathsInService();
  std::vector<Task<Status>> tasks;
  for (const auto& path : paths) {
    tasks.push_back(ReplaceKey(path, ReserveOutAction::kRegisterAndIgnoreExistingKey, 0, key));
  }
  const std::vector<Status> results = co_await WhenAll(std::move(tasks));
  Status status = MakeError(ErrorKind::kUnavailable, "no path is in service");
  for (size_t index = 0; index < paths.size(); ++index) {
    if (results[index]) {
      paths[index]->confirmed_key = key;
    }
    if (!status) {
      status = results[index];
    }
  }
  CO_RETURN_IF_ERROR(status);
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
  CO_ASSIGN_OR_RETURN(const std::set<uint64_t> keys, co_await ReadKeys());
  const bool needs_placeholder = mode == UnregisterMode::kKeepReservation
                                     ? !keys.contains(kPlaceholderKey)
                                     : keys == std::set{key};
  std::vector<Task<Status>> tasks;
  for (const auto& path : paths_.GetPathsInService()) {
    path->confirmed_key = 0;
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
  CO_RETURN_IF_ERROR(co_await EnsureReserved());
  // A conflict has two causes: the victim's key has just gone, or the path is not registered.
  for (size_t attempt = 0; attempt <= paths_.GetPaths().size(); ++attempt) {
    CO_ASSIGN_OR_RETURN(const std::set<uint64_t> keys, co_await ReadKeys());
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
      preempted_keys_.insert(victim_key);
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
  if (preempted_keys_.contains(absent_key)) {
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

Task<> Reservations::Maintain() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (paths_.GetKey() == 0 || !paths_.SelectWritePath()) {
    co_return;
  }
  // Polling is needed because the kernel's ALUA handler consumes the unit attention of a reset.
  if (const Status status = co_await EnsureReserved(); !status) {
    spdlog::warn("cannot verify the persistent reservation: {}", status.error().ToString());
    co_return;
  }
  for (const auto& path : paths_.GetPathsInService()) {
    if (path->confirmed_key != paths_.GetKey() && !path->IsStalled()) {
      co_await RegisterReturningPath(path);
    }
  }
}

Task<Result<std::set<uint64_t>>> Reservations::ReadKeys() {
  CO_ASSIGN_OR_RETURN(
      const Buffer data,
      co_await paths_.Query("READ KEYS", EncodeReserveIn(ReserveInAction::kReadKeys)));
  const size_t size = 8 + LoadBigEndian(data, 4, 4);
  if (size > data.size()) {
    co_return MakeError(EIO, "READ KEYS returned {} of {} bytes", data.size(), size);
  }
  std::set<uint64_t> keys;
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
  CO_ASSIGN_OR_RETURN(const std::set<uint64_t> keys, co_await ReadKeys());
  CO_RETURN_IF_ERROR(CheckRegistered(keys));
  const Reply reply = co_await paths_.Send(
      EncodeReserveOut(ReserveOutAction::kReserve, paths_.GetKey(), 0), Priority::kMetadata);
  if (reply.outcome != Outcome::kGood) {
    co_return MakeCommandError("RESERVE", reply);
  }
  co_return {};
}

Status Reservations::CheckRegistered(const std::set<uint64_t>& keys) {
  const uint64_t key = paths_.GetKey();
  bool has_confirmed_path = false;
  for (const auto& path : paths_.GetPaths()) {
    if (!keys.contains(key)) {
      path->confirmed_key = 0;
    }
    has_confirmed_path |= key != 0 && path->confirmed_key == key;
  }
  if (!has_confirmed_path) {
    return MakeError(ErrorKind::kNotRegistered,
                     "this host's reservation key {:#x} is not registered", key);
  }
  return {};
}

Task<Status> Reservations::ReplaceKey(std::shared_ptr<Path> path, ReserveOutAction action,
                                      uint64_t old_key, uint64_t new_key) {
  const std::string name = fmt::format("REGISTER on {}", path->GetInfo().name);
  if (!co_await path->WaitForWrites(paths_.GetFailoverTimeout())) {
    co_return MakeError(ErrorKind::kUnavailable, "{} must wait for an earlier write", name);
  }
  const Reply reply = co_await path->SendWithRetry(EncodeReserveOut(action, old_key, new_key),
                                                   paths_.GetCommandTimeout());
  if (reply.outcome == Outcome::kReservationConflict) {
    co_return MakeError(ErrorKind::kNotRegistered, "{} failed: {}", name, reply.description);
  }
  if (reply.outcome != Outcome::kGood) {
    co_return MakeCommandError(name, reply);
  }
  co_return {};
}

Task<bool> Reservations::ConfirmRegistration(Path& path) {
  // Replacing a key with itself succeeds only where it is registered, and changes nothing.
  const uint64_t key = paths_.GetKey();
  const Reply reply = co_await path.SendWithRetry(
      EncodeReserveOut(ReserveOutAction::kRegister, key, key), paths_.GetFailoverTimeout());
  if (reply.outcome == Outcome::kReservationConflict && path.confirmed_key == key) {
    path.confirmed_key = 0;
  }
  co_return reply.outcome == Outcome::kGood;
}

// Registering a path could undo a preemption. So the path carries no write until a witness, a path
// that had the key before, proves that it still has it afterwards. Any preemption then comes later,
// and removes both.
Task<> Reservations::RegisterReturningPath(std::shared_ptr<Path> path) {
  const uint64_t key = paths_.GetKey();
  const std::shared_ptr<Path> witness = paths_.SelectWritePath();
  if (!witness || !co_await ConfirmRegistration(*witness)) {
    co_return;
  }
  const Status status =
      co_await ReplaceKey(path, ReserveOutAction::kRegisterAndIgnoreExistingKey, 0, key);
  if (!status) {
    spdlog::warn("{}", status.error().ToString());
  } else if (co_await ConfirmRegistration(*witness)) {
    path->confirmed_key = key;
    spdlog::info("SCSI path {} is registered", path->GetInfo().name);
  } else if (witness->confirmed_key != key) {
    // If this fails too, the registration stays behind unused.
    co_await ReplaceKey(path, ReserveOutAction::kRegister, key, 0);
  }
}

}  // namespace diskbound::scsi
