// Decides whether a project has room for a change.
#pragma once

#include <map>

#include "node/session/session.h"

namespace diskbound {

// After reading a project's usage, a node admits at most an allowance before it commits its writes
// and reads again. The allowances of all nodes add up to 1% of the limit, which bounds the
// overshoot. A single change may exceed the allowance.
class QuotaGate {
 public:
  // The node's accepted writes to the files of one project.
  struct BufferedWrites {
    // Returns an upper bound of the blocks that they add.
    std::function<int64_t()> count_blocks;
    // Returns whether it has committed all writes that were buffered at its start. Empty if the
    // caller may hold the mutex of a file.
    std::function<Task<Result<bool>>()> commit;
  };
  // Counts a change as pending for as long as it exists.
  using Admission = std::shared_ptr<const void>;

  explicit QuotaGate(Session& session) : session_(session) {}

  // Fails with EDQUOT only after a read of the usage during the call. For a file that no project is
  // charged for, `uncharged_block_count` and the peers' reports of such files must also fit.
  Task<Result<Admission>> AdmitChange(ProjectId project, Usage growth, BufferedWrites writes,
                                      std::optional<int64_t> uncharged_block_count = std::nullopt);
  // These three must follow an AdmitChange of `project` with `uncharged_block_count`.
  [[nodiscard]] int64_t GetBlockAllowance(ProjectId project) const;
  [[nodiscard]] int64_t GetPeerBlockCount(ProjectId project) const {
    return views_.at(project)->peer_block_count.value_or(0);
  }
  // Makes the next such call read the usage and the reports again.
  void ExpireReports(ProjectId project) { views_.at(project)->peer_block_count.reset(); }
  // Whether the last read of the usage has left fewer than `block_count` blocks of the limit.
  [[nodiscard]] bool IsNearLimit(ProjectId project, int64_t block_count) const;
  // For each committed change, whether or not it was admitted.
  void RecordCommit(ProjectId project, Usage change);

 private:
  struct View {
    explicit View(Runtime& runtime) : mutex(runtime, 1) {}

    // Held while the usage is read.
    Semaphore mutex;
    ProjectEntry entry;
    Usage used;
    // What this node has added since that read began, and what it has admitted but not committed.
    Usage growth;
    Usage pending;
    // The sum over all admissions that have ended.
    int64_t admitted_block_count = 0;
    // SumUnchargedBlocks, if that read has included it.
    std::optional<int64_t> peer_block_count;
    uint32_t epoch = 0;
    Instant read_time = Instant::min();
  };

  Task<Status> ReadUsage(ProjectId project, View& view, bool includes_reports);
  [[nodiscard]] int64_t GetAllowanceDivisor() const;

  Session& session_;
  std::map<ProjectId, std::shared_ptr<View>> views_;
};

}  // namespace diskbound
