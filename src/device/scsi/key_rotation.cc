// The methods of Reservations that end the writes of a lost path by preempting this host's own key.
// See journal/key-rotation.md.
#include <algorithm>

#include "device/scsi/reservations.h"

namespace diskbound::scsi {

bool Reservations::CanRotateKey() const {
  const uint64_t key = paths_.GetKey();
  return rotation_state_ == RotationState::kNone && key != 0 && paths_.MayWrite(key) &&
         paths_.HasStrayWrite(key) && !ListRotatablePaths().empty();
}

PathSet::PathList Reservations::ListRotatablePaths() const {
  std::vector<PathInfo> undrained_paths;
  for (const auto& path : paths_.GetPaths()) {
    if (!path->IsDrained()) {
      undrained_paths.push_back(path->GetInfo());
    }
  }
  for (const PathSet::UndrainedPath& path : paths_.GetUndrainedPaths()) {
    undrained_paths.push_back(path.info);
  }
  PathSet::PathList paths = paths_.GetPathsInService();
  std::erase_if(paths, [&](const auto& path) {
    const bool may_share = std::ranges::any_of(undrained_paths, [&](const PathInfo& other) {
      return scope_.MayShare(path->GetInfo(), other);
    });
    // See AdmitRegisteredPaths.
    const bool needs_witness =
        path->confirmed_key != paths_.GetKey() && !unconfirmed_registrations_.empty();
    return path->IsStalled() || may_share || needs_witness;
  });
  return paths;
}

Task<Result<uint64_t>> Reservations::RotateKey(uint64_t old_key, uint64_t new_key) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (paths_.GetKey() != (rotation_state_ < RotationState::kRegistered ? old_key : new_key)) {
    co_return MakeError(ErrorKind::kNotRegistered, "old_key {:#x} has been replaced", old_key);
  }
  if (rotation_state_ == RotationState::kNone) {
    // Finds failed paths by a command that, unlike a registration, needs no drain.
    std::vector<Task<Status>> checks;
    const PathSet::PathList paths = ListRotatablePaths();
    for (const auto& path : paths) {
      checks.push_back(path->CheckIdentity(paths_.GetPathTimeout()));
    }
    co_await WhenAll(std::move(checks));
    if (!CanRotateKey() || running_preemption_count_ > 0) {
      co_return old_key;
    }
    rotation_state_ = RotationState::kRegistering;
  }
  if (rotation_state_ == RotationState::kRegistering) {
    CO_RETURN_IF_ERROR(co_await RegisterRotatedKey(new_key));
    rotation_state_ = RotationState::kRegistered;
  }
  CO_RETURN_IF_ERROR(co_await RemoveOldKey(old_key));
  rotation_state_ = RotationState::kNone;
  co_return new_key;
}

Task<Status> Reservations::RegisterRotatedKey(uint64_t new_key) {
  const PathSet::PathList paths = ListRotatablePaths();
  std::vector<Task<bool>> tasks;
  for (const auto& path : paths) {
    for (const auto& other : paths_.GetPaths()) {
      if (other == path || scope_.MayShare(path->GetInfo(), other->GetInfo())) {
        other->write_key = new_key;
      }
    }
    tasks.push_back(RotatePath(path, new_key));
  }
  const std::vector<bool> results = co_await WhenAll(std::move(tasks));
  if (std::ranges::count(results, true) == 0 || !paths_.MayWrite(paths_.GetKey())) {
    co_return MakeError(ErrorKind::kUnavailable, "no path has confirmed new_key {:#x}", new_key);
  }
  paths_.SetRotatedKey(new_key);
  for (size_t index = 0; index < paths.size(); ++index) {
    if (results[index]) {
      AdmitPath(paths[index]);
    }
  }
  co_return {};
}

Task<bool> Reservations::RotatePath(std::shared_ptr<Path> path, uint64_t new_key) {
  // REGISTER requires the old key, so it cannot undo a preemption.
  const Reply reply = co_await path->SendWithRetry(
      EncodeReserveOut(ReserveOutAction::kRegister, paths_.GetKey(), new_key),
      paths_.GetCommandTimeout());
  if (reply.outcome != Outcome::kReservationConflict) {
    co_return reply.outcome == Outcome::kGood;
  }
  // An earlier attempt, or a path that shares the registration, may have replaced the key.
  co_return (co_await QueryRegistration(*path, new_key, paths_.GetCommandTimeout()))
      .value_or(false);
}

Task<Status> Reservations::RemoveOldKey(uint64_t old_key) {
  if (rotation_state_ == RotationState::kRegistered) {
    CO_ASSIGN_OR_RETURN(const std::multiset<uint64_t> keys, co_await ReadKeys());
    if (!keys.contains(old_key)) {
      co_return {};
    }
    rotation_state_ = RotationState::kPreempting;
  }
  const Status status = co_await PreemptAndAbort(old_key);
  // After a preemption without an answer, only the paths themselves can show that their writes
  // ended.
  const bool have_paths_returned =
      paths_.GetUndrainedPaths().empty() &&
      std::ranges::all_of(paths_.GetPaths(), [&](const auto& path) {
        return path->IsDrained() &&
               (path->confirmed_key == paths_.GetKey() || path->GetInFlightCount() == 0);
      });
  co_return HasErrorKind(status, ErrorKind::kKeyAlreadyRemoved) && have_paths_returned ? Status()
                                                                                       : status;
}

}  // namespace diskbound::scsi
