#include "testing/simulator/history_recorder.h"

#include "base/coverage.h"
#include "testing/simulator/commit_detection.h"
#include "testing/simulator/refusal_rules.h"
#include "testing/simulator/trace.h"

namespace diskbound {

std::vector<const Operation*> HistoryRecorder::GetRunningOperations(
    const SimulatedProcess* process) const {
  std::vector<const Operation*> running;
  if (const auto entry = unfinished_operations_.find(process);
      entry != unfinished_operations_.end()) {
    std::ranges::copy_if(entry->second, std::back_inserter(running),
                         [](const Operation* other) { return other->return_tick == kNever; });
  }
  return running;
}

Operation& HistoryRecorder::RecordInvocation(const SimulatedProcess& process, Operation request) {
  Operation& operation = history_.operations.emplace_back(std::move(request));
  operation.id = history_.operations.size();
  operation.process_id = process.GetIdentity().process_id;
  operation.inode = operation.opener != nullptr ? operation.opener->inode : operation.inode;
  operation.incarnation = operation.first_incarnation = write_checker_.GetIncarnation(&process);
  operation.invocation_tick = ++tick_;
  operation.invocation_time = world_.Now();
  operation.preceding_transaction = last_transactions_[&process];
  unfinished_operations_[&process].push_back(&operation);
  Trace(world_, [&] { return "invokes " + operation.ToString(); });
  return operation;
}

void HistoryRecorder::RecordReturn(const SimulatedProcess& process, Operation& operation,
                                   const Status& status) {
  CHECK(operation.return_tick == kNever);
  operation.error = status ? 0 : status.error().code;
  // A loss that fsync or close reports as ENOSPC must pass the checks of any other loss.
  if (HasErrorKind(status, ErrorKind::kDataLoss) && operation.error == ENOSPC &&
      (operation.type == OperationType::kSync || operation.type == OperationType::kFlush)) {
    operation.error = EIO;
  }
  operation.error_kind = status ? ErrorKind::kPosix : status.error().kind;
  operation.incarnation = write_checker_.GetIncarnation(&process);
  // A node that has left a damaged slot rejoins before any peer can take that slot over.
  const Operation& first = operation.opener != nullptr ? *operation.opener : operation;
  if (first.first_incarnation != operation.incarnation) {
    RecordFailure(first.first_incarnation);
  }
  operation.return_tick = ++tick_;
  operation.return_time = world_.Now();
  operation.last_transaction = last_transactions_[&process];
  if (operation.error != ETIMEDOUT && operation.error != EIO) {
    std::erase(unfinished_operations_[&process], &operation);
  }
  Trace(world_, [&] {
    return fmt::format("returns {} {}", operation.ToString(), status ? "" : status.error().message);
  });
}

void HistoryRecorder::RecordRelease(Operation& opener) {
  opener.release_tick = ++tick_;
  opener.release_time = world_.Now();
}

size_t HistoryRecorder::RecordFault(Instant end, std::optional<size_t> node_index) {
  history_.faults.push_back({world_.Now(), end, node_index});
  return history_.faults.size() - 1;
}

void HistoryRecorder::EndFault(size_t fault_index) {
  Instant& end = history_.faults.at(fault_index).end;
  end = std::min(end, world_.Now());
}

// A node can end its own incarnation long before the takeover. It then stops heartbeating.
void HistoryRecorder::RecordFailure(Incarnation incarnation) {
  history_.failure_ticks.emplace(incarnation, heartbeat_ticks_[incarnation]);
}

void HistoryRecorder::RecordCrash(const SimulatedProcess& process) {
  for (Operation* operation : unfinished_operations_[&process]) {
    if (operation->return_tick == kNever) {
      operation->incarnation = write_checker_.GetIncarnation(&process);
    }
  }
}

void HistoryRecorder::RecordSubmission(const LunCommand& command) {
  if (command.priority == Priority::kHeartbeat && command.kind == Command::Kind::kCompareAndWrite) {
    heartbeat_ticks_[write_checker_.GetIncarnation(command.process)] = ++tick_;
  }
}

void HistoryRecorder::RecordIntent(const SimulatedProcess& process, const RecordImage& image) {
  TransactionId& last = last_transactions_[&process];
  last = std::max(last, TransactionId(image.stamp.incarnation, image.stamp.sequence));
}

void HistoryRecorder::RecordRefusal(const LunCommand& command, const CommandPlan& plan) {
  // In the order of SectorUse.
  constexpr std::array kCounterNames = {
      "refusal.membership", "refusal.keys",       "refusal.journal",
      "refusal.directory",  "refusal.file_inode", "refusal.usage",
      "refusal.bitmap",     "refusal.allocation", "refusal.contents"};
  const SectorNumber sector = command.sector + plan.refused_sector_offset;
  const History::Refusal refusal = {
      .process_id = command.process->GetIdentity().process_id,
      .use = command.kind == Command::Kind::kWrite ? SectorUse::kAllocation
                                                   : GetSectorUse(view_, sector),
      .block = GetContainingBlock(sector),
      .error = plan.refusal_status == IoStatus::kNoSpace ? ENOSPC : EIO};
  CountBranch(kCounterNames.at(static_cast<size_t>(refusal.use)));
  history_.refusals.try_emplace(refusal, History::Interval{.start = world_.Now()})
      .first->second.end = world_.Now();
  if (command.kind == Command::Kind::kRead && refusal.error == EIO) {
    if (const auto entry = MakeHolderRefusal(view_, sector, refusal.process_id, world_.Now())) {
      history_.holder_refusals.push_back(*entry);
    }
  }
}

Status HistoryRecorder::RecordCommit(const SimulatedProcess& process, const VolumeView& after) {
  std::vector<const Operation*> committed;
  std::vector<const Operation*> affected;
  for (Operation* const unfinished : unfinished_operations_[&process]) {
    Operation& operation = *unfinished;
    if (!DetectChange(operation, view_, after)) {
      continue;
    }
    const std::optional<CommittedValues> values = DetectCommit(operation, after);
    (values ? committed : affected).push_back(&operation);
    if (!values) {
      continue;
    }
    if (operation.commit_tick != kNever) {
      return MakeViolation("an operation changed the namespace twice", operation);
    }
    operation.commit_tick = ++tick_;
    operation.committed_values = *values;
    Trace(world_, [&] { return fmt::format("commits #{}", operation.id); });
  }
  for (const Operation* operation : affected) {
    if (std::ranges::none_of(committed, [&](const Operation* other) {
          return MayChangeSameValue(*operation, *other);
        })) {
      return MakeViolation("a transaction started after its operation had returned", *operation);
    }
  }
  return {};
}

void HistoryRecorder::RecordJournalClose(Incarnation incarnation, const VolumeView& after) {
  history_.journal_close_ticks[incarnation] = ++tick_;
  std::set<InodeId> inodes;
  for (const Operation& operation : history_.operations) {
    inodes.insert({operation.inode, operation.committed_values.entry});
  }
  for (const InodeId id : inodes) {
    if (const std::optional<Inode> inode = after.ReadRecord<Inode>(id.GetAddress());
        inode && inode->writer == incarnation) {
      history_.void_locks.push_back(
          {id, write_checker_.FindProcess(incarnation)->GetIdentity().process_id, tick_});
    }
  }
}

}  // namespace diskbound
