// The coroutine scheduler of one node, with its injected clock and randomness.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <chrono>
#include <coroutine>
#include <cstdint>
#include <optional>
#include <random>

#include "base/task.h"

namespace diskbound {

using Duration = std::chrono::nanoseconds;
// Monotonic time since an arbitrary origin. Never compared between nodes.
using Instant = std::chrono::nanoseconds;

namespace internal {
using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using ListHook = boost::intrusive::list_base_hook<AutoUnlink>;
template <typename T>
using List = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;
using DistantTimerHook =
    boost::intrusive::list_base_hook<AutoUnlink, boost::intrusive::tag<struct DistantTimerTag>>;
}  // namespace internal

// A suspended coroutine. It lives in that coroutine's frame and unlinks itself when destroyed.
struct Waiter : internal::ListHook,
                internal::DistantTimerHook,
                boost::intrusive::set_base_hook<internal::AutoUnlink> {
  friend bool operator<(const Waiter& left, const Waiter& right) {
    return left.deadline < right.deadline;
  }

  std::coroutine_handle<> handle;
  Instant deadline{};
  bool timed_out = false;
};

// The transaction `sequence` of `incarnation` sets out to commit a deferred intent.
struct DeferredCommit {
  uint32_t incarnation = 0;
  uint64_t deferred_sequence = 0;
  uint64_t sequence = 0;
};

// Single-threaded. A driver (EventLoop, or the simulator) supplies the clocks, calls RunReady()
// after each external event, and calls it again at GetNextDeadline().
class Runtime {
 public:
  explicit Runtime(uint64_t seed) : random_(seed) {}
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  virtual ~Runtime() { DestroyTasks(); }

  [[nodiscard]] virtual Instant Now() const = 0;
  // Nanoseconds since the Unix epoch. Only for timestamps that users see; it may step.
  [[nodiscard]] virtual int64_t GetWallTime() const = 0;
  // For the simulator's checkers, since no command shows when such a transaction has started.
  virtual void ObserveDeferredCommit(const DeferredCommit& /*commit*/) {}

  uint64_t GenerateRandom() { return random_(); }
  // Returns a value in [0, bound). `bound` must be positive.
  uint64_t GenerateRandom(uint64_t bound) { return random_() % bound; }

  // Queues `task` to run detached. The runtime owns it until it finishes.
  void Spawn(Task<> task);
  Task<> Sleep(Duration duration);

  // Destroys every detached task where it is suspended. Call it before destroying the objects that
  // the tasks refer to, and never from a task.
  void DestroyTasks();

  // Resumes every coroutine that is ready or whose deadline precedes the call, until none is left.
  // Later deadlines wait for the next call, so that timers cannot starve the driver's I/O.
  void RunReady();
  // No deadline precedes the result. It may be that of a wait that has already ended.
  [[nodiscard]] std::optional<Instant> GetNextDeadline() const;

  // For synchronization primitives: queues `waiter` to resume, and cancels its deadline.
  void Wake(Waiter& waiter);
  // For synchronization primitives: wakes `waiter`, with `timed_out` set, after `timeout`.
  void SetTimeout(Waiter& waiter, Duration timeout);

 private:
  struct Root;
  struct RootLink : internal::ListHook {
    Waiter start;
  };
  static Root RunDetached(Runtime& runtime, Task<> task);

  std::mt19937_64 random_;
  internal::List<Waiter> ready_;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> timers_;
  // Nearly every wait with a long timeout ends early, so these are sorted into `timers_` only at
  // `min_distant_deadline_`, which none of their deadlines precedes.
  boost::intrusive::list<Waiter, boost::intrusive::base_hook<internal::DistantTimerHook>,
                         boost::intrusive::constant_time_size<false>>
      distant_timers_;
  Instant min_distant_deadline_{};
  internal::List<RootLink> roots_;
};

}  // namespace diskbound
