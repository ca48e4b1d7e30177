#include "testing/simulator/lock_checker.h"

#include <algorithm>

namespace diskbound {
namespace {

using enum OperationType;

// One grant's lock on one byte. A flock lock counts as a lock on byte 0.
struct Hold {
  const Operation* grant;
  uint64_t offset;
  // When its owner started to give it up.
  Tick owner_end = kNever;
  Tick certain_end = kNever;
  Tick possible_end = kNever;
};

bool CoversByte(const Operation& operation, LockKind kind, uint64_t offset) {
  const LockRange& lock = operation.lock;
  return lock.kind == kind && lock.first_offset <= offset && offset <= lock.last_offset;
}

bool HasConflict(const Hold& hold, const Operation& request) {
  const LockRange& held = hold.grant->lock;
  return request.opener != hold.grant->opener && CoversByte(request, held.kind, hold.offset) &&
         request.lock.mode != LockMode::kUnlocked &&
         std::max(request.lock.mode, held.mode) == LockMode::kExclusive;
}

Hold MakeHold(const History& history, const FileOperations& operations, const Operation& grant,
              uint64_t offset) {
  const Tick close_tick = history.GetCloseTick(grant.incarnation);
  Hold hold = {&grant, offset, grant.opener->release_tick, kNever, close_tick};
  for (const Operation* later : operations) {
    if (later->type != kSetLock || later->opener != grant.opener || later->id <= grant.id ||
        !CoversByte(*later, grant.lock.kind, offset)) {
      continue;
    }
    // A refused conversion of a flock lock releases it, unless that times out as well.
    const bool is_refused_flock = (later->error == EAGAIN || later->error == ETIMEDOUT) &&
                                  grant.lock.kind == LockKind::kFlock;
    if (later->HasSucceeded() || later->HasUnknownOutcome() || is_refused_flock) {
      hold.owner_end = std::min(hold.owner_end, later->invocation_tick);
    }
    if (later->HasSucceeded() ||
        (is_refused_flock &&
         !history.HasFaultBetween(later->invocation_time, later->return_time))) {
      hold.possible_end = std::min(hold.possible_end, later->return_tick);
    }
  }
  hold.certain_end = grant.HasSucceeded() ? std::min(hold.owner_end, close_tick) : 0;
  return hold;
}

bool MayHaveBlocked(const History& history, const Hold& hold, const Operation& request) {
  const Operation& opener = *hold.grant->opener;
  // The release of a handle removes its locks in the background.
  const bool is_released =
      opener.release_tick != kNever &&
      opener.release_time + history.lease_period / 4 < request.invocation_time &&
      history.GetFailureTick(hold.grant->incarnation) == kNever;
  return HasConflict(hold, request) && hold.grant->invocation_tick < request.return_tick &&
         hold.possible_end > request.invocation_tick && !is_released;
}

Status CheckRequest(const History& history, const std::vector<Hold>& holds,
                    const Operation& request) {
  if (request.error == EAGAIN || request.has_lock_conflict) {
    const bool is_explained =
        history.HasFaultBetween(request.invocation_time, request.return_time) ||
        std::ranges::any_of(
            holds, [&](const Hold& hold) { return MayHaveBlocked(history, hold, request); });
    return is_explained ? Status() : MakeViolation("no lock explains a conflict", request);
  }
  if (!request.HasSucceeded() || request.lock.mode == LockMode::kUnlocked) {
    return {};
  }
  if (request.type == kSetLock &&
      history.GetCloseTick(request.incarnation) < request.invocation_tick) {
    return MakeViolation("a node granted a lock after its takeover", request);
  }
  for (const Hold& hold : holds) {
    if (HasConflict(hold, request) && hold.grant->return_tick < request.invocation_tick &&
        hold.certain_end > request.return_tick) {
      return MakeViolation("a request missed a conflicting lock", request);
    }
  }
  return {};
}

Status CheckHold(const FileOperations& operations, const std::vector<Hold>& holds,
                 const Hold& hold) {
  const Operation& grant = *hold.grant;
  for (const Hold& other : holds) {
    if (other.offset == hold.offset && HasConflict(other, grant) &&
        std::max(grant.return_tick, other.grant->return_tick) <
            std::min(hold.certain_end, other.certain_end)) {
      return MakeViolation("two conflicting locks were held at once", grant);
    }
  }
  for (const Operation* later : operations) {
    if (grant.HasSucceeded() && later->opener == grant.opener && later->ConfirmsHandle() &&
        later->first_incarnation > grant.incarnation && later->invocation_tick <= hold.owner_end) {
      return MakeViolation("a handle hid the loss of its lock", *later);
    }
  }
  return {};
}

}  // namespace

Status CheckLockHistory(const History& history, const FileOperations& operations) {
  std::vector<Hold> holds;
  for (const Operation* operation : operations) {
    const LockRange& lock = operation->lock;
    if (operation->type == kSetLock && lock.mode != LockMode::kUnlocked &&
        (operation->HasSucceeded() || operation->HasUnknownOutcome())) {
      const uint64_t last_offset = lock.kind == LockKind::kFlock ? 0 : lock.last_offset;
      CHECK(last_offset - lock.first_offset < kLockedByteCount);
      for (uint64_t offset = lock.first_offset; offset <= last_offset; ++offset) {
        holds.push_back(MakeHold(history, operations, *operation, offset));
      }
    }
  }
  for (const Operation* operation : operations) {
    if (operation->type == kSetLock || operation->type == kTestLock) {
      RETURN_IF_ERROR(CheckRequest(history, holds, *operation));
    }
  }
  for (const Hold& hold : holds) {
    RETURN_IF_ERROR(CheckHold(operations, holds, hold));
  }
  return {};
}

}  // namespace diskbound
