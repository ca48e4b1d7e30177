// The coroutine type of the project.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/call_context.h"

namespace diskbound {
namespace internal {

// The coroutine that resumes when `pending_count` tasks have finished.
struct Join {
  std::coroutine_handle<> continuation;
  size_t pending_count = 0;
  CallContext* context = nullptr;
};

template <typename T>
struct PromiseValue {
  void return_value(T result) { value.emplace(std::move(result)); }
  T TakeValue() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct PromiseValue<void> {
  void return_void() {}
  void TakeValue() {}
};

}  // namespace internal

// A lazy coroutine that starts when it is awaited. The Task owns the frame: destroying a suspended
// Task destroys everything that it is awaiting, which is how the simulator crashes a node.
// Reference parameters and lambda captures must outlive the Task.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::PromiseValue<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        internal::Join& target = *handle.promise().join;
        return --target.pending_count == 0 ? target.continuation : std::noop_coroutine();
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }
    [[nodiscard]] CallContext& GetContext() const { return *join->context; }

    internal::Join* join = nullptr;
  };

  Task(Task&& other) noexcept
      : handle_(std::exchange(other.handle_, nullptr)), join_(other.join_) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    std::swap(join_, other.join_);
    return *this;
  }
  ~Task() {
    if (handle_) {
      handle_.destroy();
    }
  }

  [[nodiscard]] bool await_ready() const noexcept { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> continuation) noexcept {
    join_ = {continuation, 1,
             join_.context != nullptr ? join_.context : &continuation.promise().GetContext()};
    handle_.promise().join = &join_;
    return handle_;
  }
  T await_resume() { return handle_.promise().TakeValue(); }

  // Makes the task run under `context` instead of that of the Task that awaits it.
  Task WithContext(CallContext& context) && {
    join_.context = &context;
    return std::move(*this);
  }

  // Runs the task until it first suspends. For WhenAll.
  void Start(internal::Join& join) {
    ++join.pending_count;
    handle_.promise().join = &join;
    handle_.resume();
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
  internal::Join join_;
};

namespace internal {

// Starts tasks and suspends until all have finished. The initial count of 1 keeps a task that
// finishes at once from resuming a coroutine that has not suspended yet.
struct JoinAwaiter : Join {
  explicit JoinAwaiter(CallContext& parent_context) : Join{{}, 1, &parent_context} {}
  bool await_ready() noexcept { return --pending_count == 0; }
  void await_suspend(std::coroutine_handle<> handle) noexcept { continuation = handle; }
  void await_resume() noexcept {}
};

struct ContextAwaiter : std::suspend_always {
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> handle) noexcept {
    context = &handle.promise().GetContext();
    return false;
  }
  [[nodiscard]] CallContext& await_resume() const noexcept { return *context; }

  CallContext* context = nullptr;
};

}  // namespace internal

// Await the result to get the context of the current Task. It never suspends.
inline internal::ContextAwaiter GetCallContext() { return {}; }

// Runs `tasks` concurrently and returns their results in order.
template <typename T>
Task<std::vector<T>> WhenAll(std::vector<Task<T>> tasks) {
  internal::JoinAwaiter join(co_await GetCallContext());
  for (Task<T>& task : tasks) {
    task.Start(join);
  }
  co_await join;
  std::vector<T> results;
  results.reserve(tasks.size());
  for (Task<T>& task : tasks) {
    results.push_back(task.await_resume());
  }
  co_return results;
}

inline Task<> WhenAll(std::vector<Task<>> tasks) {
  internal::JoinAwaiter join(co_await GetCallContext());
  for (Task<>& task : tasks) {
    task.Start(join);
  }
  co_await join;
}

// Runs two tasks concurrently and returns both results.
template <typename First, typename Second>
Task<std::pair<First, Second>> WhenBoth(Task<First> first, Task<Second> second) {
  internal::JoinAwaiter join(co_await GetCallContext());
  first.Start(join);
  second.Start(join);
  co_await join;
  co_return std::pair<First, Second>(first.await_resume(), second.await_resume());
}

}  // namespace diskbound
