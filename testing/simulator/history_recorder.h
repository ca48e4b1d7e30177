// Builds a History from the calls of a cluster's clients and the commands that its LUN executes.
#pragma once

#include "testing/simulator/history.h"
#include "testing/simulator/write_checker.h"

namespace diskbound {

class HistoryRecorder {
 public:
  // `history` holds the cluster's parameters and no events. `view` shows the current LUN.
  HistoryRecorder(History history, const World& world, const VolumeView& view,
                  const WriteChecker& write_checker)
      : history_(std::move(history)), world_(world), view_(view), write_checker_(write_checker) {}

  [[nodiscard]] const History& GetHistory() const { return history_; }
  [[nodiscard]] std::vector<const Operation*> GetRunningOperations(
      const SimulatedProcess* process) const;

  // Returns the copy of `request` in the history.
  Operation& RecordInvocation(const SimulatedProcess& process, Operation request);
  void RecordReturn(const SimulatedProcess& process, Operation& operation, const Status& status);
  void RecordRelease(Operation& opener);
  void RecordProjectRoot(InodeId root) { history_.project_roots.insert(root); }

  // Returns the index of the fault in History::faults.
  size_t RecordFault(Instant end, std::optional<size_t> node_index);
  // Does nothing if the fault has ended.
  void EndFault(size_t fault_index);
  // `incarnation` has crashed, failed to unmount or been taken over.
  void RecordFailure(Incarnation incarnation);
  // The running operations of `process` never return.
  void RecordCrash(const SimulatedProcess& process);

  // Must see every command when it is submitted.
  void RecordSubmission(const LunCommand& command);
  void RecordRefusal(const LunCommand& command, const CommandPlan& plan);
  // `image` is the record that a compare-and-write of `process` stores.
  void RecordIntent(const SimulatedProcess& process, const RecordImage& image);
  // `after` shows the LUN with a journal write applied. RecordCommit fails if that write commits an
  // operation of `process` twice, or by a transaction that started after the operation returned.
  Status RecordCommit(const SimulatedProcess& process, const VolumeView& after);
  void RecordJournalClose(Incarnation incarnation, const VolumeView& after);

 private:
  History history_;
  const World& world_;
  const VolumeView& view_;
  const WriteChecker& write_checker_;
  Tick tick_ = 0;
  // Running operations, and those that failed with ETIMEDOUT or EIO, whose tasks may still run.
  std::map<const SimulatedProcess*, std::vector<Operation*>> unfinished_operations_;
  // The latest transaction of each process that has stored an intent.
  std::map<const SimulatedProcess*, TransactionId> last_transactions_;
  // When each incarnation sent its last heartbeat.
  std::map<Incarnation, Tick> heartbeat_ticks_;
};

}  // namespace diskbound
