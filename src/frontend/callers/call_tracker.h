// Tells whether two requests belong to the same system call, which FUSE does not say.
// docs/internals/path-walks.md describes the evidence.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "frontend/callers/call_counter.h"
#include "frontend/callers/request_prediction.h"
#include "frontend/kernel/kernel.h"
#include "node/api/filesystem.h"

namespace diskbound {

struct TrackedCall {
  SystemCall call;
  // Both are set if later requests of the system call can be recognized.
  std::shared_ptr<CallCounter> counter;
  std::optional<RequestPrediction> prediction;
  // For the calls of Filesystem that serve these requests. May be null.
  PathWalkPointer walk;
};
using TrackedCallPointer = std::shared_ptr<TrackedCall>;

// A request continues its thread's previous system call if the call's paths predict it, and the
// thread's CallCounter has not changed. A method that takes `thread_id` requires that this thread
// waits for the reply to the current request.
class CallTracker {
 public:
  CallTracker(Runtime& runtime, Filesystem& filesystem, const NodeIdTable& node_ids,
              WorkerPool& workers)
      : runtime_(runtime), filesystem_(filesystem), node_ids_(node_ids), workers_(workers) {}

  // Until this call, no request is recognized. `counters` must outlive the workers.
  void Attach(const CallCounterSource& counters, std::string mount_point);

  // Inspects the thread, whose GETATTR of `directory` is the first known request of its call.
  // Waits for Filesystem::AdmitCreate if the call may create a file. Never returns null.
  Task<TrackedCallPointer> BeginCall(const Credentials& caller, pid_t thread_id,
                                     uint64_t directory);
  // These two return the call that the request continues, or end the thread's call and return null.
  TrackedCallPointer ContinueWithAttributeQuery(pid_t thread_id, uint64_t node_id);
  TrackedCallPointer ContinueWithLookup(pid_t thread_id, uint64_t parent, const std::string& name);
  // Likewise, for a GETXATTR of an ACL that directly follows that inode's GETATTR in `call`.
  TrackedCallPointer ContinueWithAclQuery(pid_t thread_id, const TrackedCallPointer& call);
  // For the request that performs the call's operation. Ends the call, and returns its walk or
  // null.
  PathWalkPointer FinishCall(pid_t thread_id);
  // These two precede the replies to CREATE and READLINK.
  void RecordCreation(pid_t thread_id, KernelInode inode);
  void RecordLink(const Credentials& caller, pid_t thread_id, uint64_t node_id,
                  std::string_view target);
  // Records that the thread's call has created a file, or found one that exists.
  void ReleaseCreatePermit(pid_t thread_id);
  // Makes the thread's next request count as the first of a system call.
  void EndCall(pid_t thread_id);

  // Returns a function that is true once the thread is known to have left its current system call.
  // Returns null if the thread has no counter.
  [[nodiscard]] std::function<bool()> MakeCallEndCheck(pid_t thread_id) const;

  // Whether the thread's current GETATTR is for a permission check. `call` must have paths.
  Task<bool> IsInPermissionCheck(pid_t thread_id, const TrackedCall& call);

 private:
  struct Thread {
    std::shared_ptr<CallCounter> counter;
    TrackedCallPointer call;
    // Taken during the last request of `call`.
    CallCounter::Reading reading;
    // Outlasts an open(2) that fails with ENOENT. While the thread creates the missing directories,
    // further threads would only fail too, and queue for the same mkdir(2).
    CreatePermit create_permit;
    bool is_recently_used = true;
  };

  // Returns the thread's call if `is_predicted` accepts the request and the counter agrees.
  TrackedCallPointer ContinueCall(pid_t thread_id,
                                  absl::FunctionRef<bool(RequestPrediction&)> is_predicted);
  // A path that does not name the mount point gets `start_node_id`.
  [[nodiscard]] CallerPath ParsePath(std::string_view text, uint64_t start_node_id) const;
  [[nodiscard]] std::vector<CallerPath> ParsePaths(const SystemCall& call,
                                                   const std::vector<std::string>& texts,
                                                   uint64_t directory) const;
  [[nodiscard]] std::vector<PathHint> MakeHints(const SystemCall& call,
                                                const std::vector<CallerPath>& paths) const;
  // Whether an earlier request of the thread's current system call has been tracked. The kernel may
  // then hold a directory's lock.
  [[nodiscard]] bool HasTrackedRequest(pid_t thread_id, const CallCounter& counter,
                                       CallCounter::Reading reading) const;
  // Waits for a permit unless the thread, which must be in `threads_`, has one.
  Task<> AcquireCreatePermit(pid_t thread_id, const PathHint& hint);
  // Likewise for any thread, which keeps no counter during the wait.
  Task<> AcquireCreatePermitWithoutCounter(pid_t thread_id, const PathHint& hint);
  void AddThread(pid_t thread_id, Thread thread);
  Task<> CloseIdleCounters();

  Runtime& runtime_;
  Filesystem& filesystem_;
  const NodeIdTable& node_ids_;
  WorkerPool& workers_;
  const CallCounterSource* counters_ = nullptr;
  size_t max_thread_count_ = 0;
  std::string mount_point_;
  absl::flat_hash_map<pid_t, Thread> threads_;
  // The running calls of BeginCall.
  size_t beginning_count_ = 0;
  bool is_closing_counters_ = false;
};

}  // namespace diskbound
