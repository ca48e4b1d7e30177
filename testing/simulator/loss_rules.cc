#include "testing/simulator/loss_rules.h"

#include <algorithm>

namespace diskbound {
namespace {

using enum OperationType;

// After a loss, the handle must fail. So a later success on it promises that there was none.
bool IsConfirmedByHandle(const Operation& write, const FileOperations& operations) {
  return std::ranges::any_of(operations, [&](const Operation* later) {
    return later->opener == write.opener && later->HasSucceeded() &&
           later->invocation_tick > write.return_tick &&
           (later->type == kSync || later->type == kFlush ||
            later->first_incarnation > write.incarnation);
  });
}

bool IsEmptiedBy(const Operation& truncation, const Operation& write) {
  return truncation.IsTruncation() && truncation.size == 0 && truncation.HasSucceeded() &&
         truncation.process_id == write.process_id;
}

// After a loss, the node must refuse to rename or link the file until it has emptied it.
bool IsConfirmedByPublication(const Operation& write, const FileOperations& operations) {
  return std::ranges::any_of(operations, [&](const Operation* later) {
    return (later->type == kRename || later->type == kLink) && later->commit_tick != kNever &&
           later->process_id == write.process_id && later->invocation_tick > write.return_tick &&
           std::ranges::none_of(operations, [&](const Operation* other) {
             return IsEmptiedBy(*other, write) && other->return_tick > write.invocation_tick &&
                    other->invocation_tick < later->commit_tick;
           });
  });
}

bool HasPassedBarrier(const Operation& operation) {
  return operation.IsDurabilityBarrier() &&
         (operation.type == kSync ? operation.HasSucceeded() : operation.commit_tick != kNever);
}

bool MayClearLoss(const Operation& operation) {
  if (operation.IsDurabilityBarrier()) {
    return operation.HasUnknownOutcome() && operation.commit_tick == kNever;
  }
  return operation.IsTruncation() && operation.size == 0 &&
         (operation.HasSucceeded() || operation.HasUnknownOutcome());
}

// After a loss, the first barrier on any node must fail, unless the file has been emptied.
bool IsConfirmedByFirstBarrier(const History& history, const Operation& write,
                               const FileOperations& operations) {
  // A node may accept writes after its takeover. The report of that takeover covers them.
  const Tick start = std::min(write.invocation_tick, history.GetCloseTick(write.incarnation));
  Tick first_clearing_tick = kNever;
  for (const Operation* other : operations) {
    if (MayClearLoss(*other) && other->return_tick > start) {
      first_clearing_tick = std::min(first_clearing_tick, other->invocation_tick);
    }
  }
  return std::ranges::any_of(operations, [&](const Operation* later) {
    return HasPassedBarrier(*later) && later->invocation_tick > write.return_tick &&
           std::min(later->commit_tick, later->return_tick) < first_clearing_tick;
  });
}

// The holder may know that it had no writes, so its own barriers prove nothing about the LUN.
bool IsClearedBefore(const History::VoidLock& lock, const FileOperations& operations, Tick tick) {
  return std::ranges::any_of(operations, [&](const Operation* other) {
    return other->invocation_tick > lock.close_tick && other->return_tick < tick &&
           ((other->IsTruncation() && other->size == 0 && other->HasSucceeded()) ||
            (HasPassedBarrier(*other) && other->process_id != lock.process_id));
  });
}

}  // namespace

Tick GetLossTick(const History& history, const FileOperations& operations,
                 const Operation& operation) {
  const Instant time = operation.invocation_time;
  const Tick failure_tick = history.HasFaultBetween(time, time + history.lease_period) &&
                                    history.MayHaveDiscardedWrites(operation, time, Instant::max())
                                ? operation.return_tick
                                : history.GetFailureTick(operation.incarnation);
  const bool may_be_lost = operation.type == kWrite && failure_tick != kNever &&
                           !operation.IsSynchronousWrite() &&
                           !IsConfirmedByFirstBarrier(history, operation, operations) &&
                           !IsConfirmedByHandle(operation, operations) &&
                           !IsConfirmedByPublication(operation, operations);
  return may_be_lost ? failure_tick : kNever;
}

bool MayRefusePublication(const History& history, const FileOperations& operations,
                          const Operation& publication) {
  const auto has_failed_handle = [&](const Operation& loser) {
    return std::ranges::any_of(operations, [&](const Operation* opener) {
      return opener->process_id == loser.process_id &&
             (opener->type == kOpen || opener->type == kCreate) &&
             opener->first_incarnation <= loser.incarnation &&
             (opener->handle != 0 ? opener->release_tick : opener->return_tick) >
                 publication.invocation_tick;
    });
  };
  const auto is_emptied = [&](const Operation& write) {
    return std::ranges::any_of(operations, [&](const Operation* other) {
      return IsEmptiedBy(*other, write) && other->first_incarnation > write.incarnation &&
             other->return_tick < publication.invocation_tick;
    });
  };
  return std::ranges::any_of(operations, [&](const Operation* other) {
    if (other->process_id != publication.process_id ||
        other->invocation_tick > publication.return_tick) {
      return false;
    }
    // An O_SYNC write may report its loss after the node has rejoined.
    const bool has_failed =
        history.GetFailureTick(other->incarnation) < publication.return_tick ||
        (other->IsSynchronousWrite() && other->error == EIO &&
         history.GetFailureTick(other->first_incarnation) < publication.return_tick);
    if (other->type == kSetLock) {
      return has_failed && has_failed_handle(*other);
    }
    return other->type == kWrite && !IsConfirmedByHandle(*other, operations) &&
           (has_failed || history.MayHaveDiscardedWrites(*other, other->invocation_time,
                                                         publication.return_time)) &&
           (!is_emptied(*other) || has_failed_handle(*other));
  });
}

bool MayReportLoss(const History& history, InodeId inode, const FileOperations& operations,
                   const Operation& barrier) {
  const auto is_unreported = [&](const History::VoidLock& lock) {
    return lock.inode == inode && lock.close_tick < barrier.return_tick &&
           !IsClearedBefore(lock, operations, barrier.invocation_tick);
  };
  const auto may_have_failed = [&](const Operation* write) {
    return write->type == kWrite && write->invocation_tick < barrier.return_tick &&
           history.MayHaveDiscardedWrites(*write, write->invocation_time, barrier.return_time) &&
           !IsConfirmedByHandle(*write, operations);
  };
  return std::ranges::any_of(history.void_locks, is_unreported) ||
         std::ranges::any_of(operations, may_have_failed);
}

}  // namespace diskbound
