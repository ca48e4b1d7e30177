// Counts every transaction's effect on the usage of projects, and enforces their limits.
#pragma once

#include "node/quota/quota_gate.h"
#include "node/quota/usage_ledger.h"

namespace diskbound {

// Returns the project that the entries of `directory` are charged to, or nothing if that is unknown
// or the directory is in a removed tree. Sends no command on a volume without projects.
Task<Result<std::optional<ProjectId>>> FindChargedProject(Session& session, InodeId directory);
// Likewise for a linked `inode`.
Task<Result<std::optional<ProjectId>>> FindChargedProject(Session& session, const Inode& inode);

// Whether the catalog of this node's epoch has a limit for `project`, or without one for any.
bool HasQuota(Session& session, std::optional<ProjectId> project = std::nullopt);

// Whether that catalog has a project whose usage is kept.
bool HasCountedProject(Session& session);

class Quotas {
 public:
  // The function returns QuotaGate::BufferedWrites::count_blocks for a project.
  Quotas(RecountRequests& requests, std::function<int64_t(ProjectId)> count_buffered_blocks)
      : requests_(requests), count_buffered_blocks_(std::move(count_buffered_blocks)) {}

  // The last commit hook. Fails with EDQUOT if an inode enters a project that has no room for it.
  // The growth of a file has been admitted by its write. Requests a recount of each project whose
  // usage the transaction may leave inexact.
  Task<Status> PrepareCommit(Session& session, Transaction& transaction);

  // For a transaction whose commit brings `growth` into `project`. The result must exist until the
  // attempt has ended.
  Task<Result<QuotaGate::Admission>> AdmitEntry(Session& session, ProjectId project, Usage growth);
  // Makes the admission of this attempt of `transaction` allow for `usage`, which leaves `project`
  // directly after the commit.
  void AddLeavingUsage(Transaction& transaction, ProjectId project, Usage usage);
  // For a write that adds `block_count` blocks. `commit_writes` is BufferedWrites::commit.
  Task<Result<QuotaGate::Admission>> AdmitWrite(Session& session, ProjectId project,
                                                int64_t block_count,
                                                std::optional<int64_t> uncharged_block_count,
                                                std::function<Task<Result<bool>>()> commit_writes);
  bool IsNearLimit(Session& session, ProjectId project, int64_t block_count) {
    return GetState(session).gate.IsNearLimit(project, block_count);
  }

  // Both must follow an AdmitWrite with `uncharged_block_count`. This one returns once peers can
  // read that count, less at most an allowance. A task then lowers the report as the count falls.
  Task<> ReportUnchargedBlocks(Session& session, ProjectId project,
                               std::function<int64_t()> count_blocks,
                               std::function<Task<>()> refresh_count);
  // Whether the last admission has found blocks in a peer's report.
  bool HasPeerReports(Session& session, ProjectId project) {
    return GetState(session).gate.GetPeerBlockCount(project) > 0;
  }

  // `session` must have no task left.
  void EraseState(const Session& session) { states_.erase(&session); }

 private:
  struct UnchargedReport {
    explicit UnchargedReport(Runtime& runtime) : mutex(runtime, 1) {}

    // Held while the count is stored.
    Semaphore mutex;
    int64_t block_count = 0;
    bool has_task = false;
  };
  struct SessionState {
    SessionState(Session& session, RecountRequests& requests)
        : ledger(session, requests), gate(session) {}

    UsageLedger ledger;
    QuotaGate gate;
    std::map<ProjectId, UnchargedReport> reports;
  };

  SessionState& GetState(Session& session);
  // Runs until the report of `project` is 0.
  Task<> LowerReport(Session& session, ProjectId project, std::function<int64_t()> count_blocks,
                     std::function<Task<>()> refresh_count);

  RecountRequests& requests_;
  const std::function<int64_t(ProjectId)> count_buffered_blocks_;
  std::map<std::pair<const Transaction*, ProjectId>, Usage> leaving_usages_;
  // The tasks of a revoked session can still run beside those of its successor.
  std::map<const Session*, SessionState> states_;
};

}  // namespace diskbound
