// Makes the kernel repeat a system call, so that a wait for a peer holds no directory lock.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "base/peer_wait.h"
#include "base/runtime.h"
#include "node/api/types.h"

namespace diskbound {

// After ESTALE, the VFS drops its locks and repeats a system call that takes a path, exactly once.
// So a change that is blocked in WaitForPeer answers ESTALE, and the first request of the second
// path walk awaits the end of that wait. journal/calls-wait.md has the alternatives.
class RepeatedCalls {
 public:
  // See CallTracker::MakeCallEndCheck.
  using CallEndCheckFactory = std::function<std::function<bool()>(pid_t)>;

  explicit RepeatedCalls(Runtime& runtime, CallEndCheckFactory make_call_end_check = nullptr)
      : runtime_(runtime), make_call_end_check_(std::move(make_call_end_check)) {}

  // Whether the kernel is known to repeat the thread's system call after ESTALE.
  [[nodiscard]] bool MayRepeat(pid_t thread_id);
  // Records that the thread gets ESTALE for another reason, which uses up the repetition.
  void RecordRepetition(pid_t thread_id);
  // Likewise for an OPEN, which belongs to no rename(2) or rmdir(2).
  void RecordOpenRepetition(pid_t thread_id);
  // Precedes RunChange for rename(2) or rmdir(2), whose subject has `name` in the repetition too.
  // Erases the thread's entry if it is known to belong to an earlier system call.
  void DiscardEarlierCall(pid_t thread_id, std::string_view name);

  // Runs `change`, for a request whose system call the kernel repeats after ESTALE. `subject` is
  // the same for both requests. The current CallContext must have a waiter.
  Task<Status> RunChange(pid_t thread_id, const EntryName& subject,
                         absl::FunctionRef<Task<Status>()> change);
  // Awaits the wait that the thread's last change has deferred, if any.
  Task<> FinishDeferredWait(pid_t thread_id);

 private:
  struct Repetition {
    EntryName subject;
    DeferredWait wait;
    // Has run since the start of the first request.
    std::shared_ptr<const WaitTimer> timer;
    // The result of `wait`, and the time of its end.
    Status wait_status;
    Instant wait_end_time{};
    // Whether a request that any system call can send has got ESTALE.
    bool is_call_unknown = false;
    // May be null.
    std::function<bool()> has_call_ended;
  };

  void AddRepetition(pid_t thread_id, Repetition repetition);
  // Returns null if the thread has no entry, or one whose system call is known to have ended.
  Repetition* FindRepetition(pid_t thread_id);

  Runtime& runtime_;
  const CallEndCheckFactory make_call_end_check_;
  // An entry outlasts its system call if the second path walk fails. Without a call counter, the
  // thread's next change then waits under the kernel's locks, unless DiscardEarlierCall erases it.
  BoundedCache<pid_t, Repetition> repetitions_{kThreadHistorySize};
};

}  // namespace diskbound
