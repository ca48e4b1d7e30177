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
    // Empty if the caller may hold the mutex of a file.
    std::function<Task<Status>()> commit;
  };
  // Counts a change as pending for as long as it exists.
  using Admission = std::shared_ptr<const void>;

  explicit QuotaGate(Session& session) : session_(session) {}

  // Fails with EDQUOT only after a read of the usage during the call. `uncharged_block_count` must
  // also fit, and takes no allowance.
  Task<Result<Admission>> AdmitChange(ProjectId project, Usage growth, BufferedWrites writes,
                                      int64_t uncharged_block_count = 0);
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
    uint32_t epoch = 0;
    Instant read_time = Instant::min();
  };

  Task<Status> ReadUsage(ProjectId project, View& view);

  Session& session_;
  std::map<ProjectId, std::shared_ptr<View>> views_;
};

}  // namespace diskbound
