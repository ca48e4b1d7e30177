#include "frontend/callers/repeated_calls.h"

namespace diskbound {

void RepeatedCalls::AddRepetition(pid_t thread_id, Repetition repetition) {
  repetition.has_call_ended = make_call_end_check_ ? make_call_end_check_(thread_id) : nullptr;
  repetitions_.Insert(thread_id, std::move(repetition));
}

RepeatedCalls::Repetition* RepeatedCalls::FindRepetition(pid_t thread_id) {
  Repetition* const repetition = repetitions_.Find(thread_id);
  if (repetition == nullptr || !make_call_end_check_) {
    return repetition;
  }
  if (repetition->has_call_ended && repetition->has_call_ended()) {
    repetitions_.Erase(thread_id);
    return nullptr;
  }
  // A long wait outlasts the thread's counter, which the second path walk then replaces.
  repetition->has_call_ended = make_call_end_check_(thread_id);
  return repetition;
}

bool RepeatedCalls::MayRepeat(pid_t thread_id) { return FindRepetition(thread_id) == nullptr; }

void RepeatedCalls::RecordRepetition(pid_t thread_id) {
  RecordOpenRepetition(thread_id);
  if (Repetition* const repetition = repetitions_.Find(thread_id)) {
    repetition->is_call_unknown = true;
  }
}

void RepeatedCalls::RecordOpenRepetition(pid_t thread_id) {
  if (MayRepeat(thread_id)) {
    AddRepetition(thread_id, {});
  }
}

void RepeatedCalls::DiscardEarlierCall(pid_t thread_id, std::string_view name) {
  if (const Repetition* const repetition = repetitions_.Find(thread_id);
      repetition != nullptr && !repetition->is_call_unknown && repetition->subject.name != name) {
    repetitions_.Erase(thread_id);
  }
}

Task<Status> RepeatedCalls::RunChange(pid_t thread_id, const EntryName& subject,
                                      absl::FunctionRef<Task<Status>()> change) {
  // An older result may belong to an earlier system call.
  constexpr Duration kMaxWaitStatusAge = std::chrono::seconds(1);
  const bool may_repeat = MayRepeat(thread_id);
  Status wait_status;
  std::shared_ptr<const WaitTimer> timer;
  if (const Repetition* const repetition = repetitions_.Find(thread_id)) {
    if (repetition->subject.directory == subject.directory &&
        repetition->subject.name == subject.name &&
        runtime_.Now() - repetition->wait_end_time < kMaxWaitStatusAge) {
      wait_status = repetition->wait_status;
      timer = repetition->timer;
    }
    repetitions_.Erase(thread_id);
  }
  CallContext& request = co_await GetCallContext();
  CallWaiter& waiter = *request.waiter;
  // If the change blocks again after a failed wait, it returns that failure instead of waiting.
  waiter.may_defer = may_repeat || !wait_status;
  const WaitTimer* const previous_timer = std::exchange(request.request_timer, timer.get());
  const Status status = co_await change();
  request.request_timer = previous_timer;
  waiter.may_defer = false;
  DeferredWait wait = std::exchange(waiter.deferred_wait, nullptr);
  timer = std::exchange(waiter.deferred_timer, nullptr);
  const bool is_deferred = HasErrorKind(status, ErrorKind::kDeferred);
  if (may_repeat && HasErrorCode(status, ESTALE)) {
    AddRepetition(thread_id,
                  {.subject = subject, .wait = std::move(wait), .timer = std::move(timer)});
  } else if (is_deferred) {
    CHECK(!wait_status);
    co_return wait_status;
  }
  co_return status;
}

Task<> RepeatedCalls::FinishDeferredWait(pid_t thread_id) {
  Repetition* const found = FindRepetition(thread_id);
  if (found == nullptr || !found->wait) {
    co_return;
  }
  const DeferredWait wait = std::exchange(found->wait, nullptr);
  Repetition repetition = *found;
  const Status status = co_await wait();
  // These two say nothing about the repeated call, which has another file or another session.
  if (!HasErrorCode(status, ESTALE) && !HasErrorKind(status, ErrorKind::kRevoked)) {
    repetition.wait_status = status;
  }
  repetition.wait_end_time = runtime_.Now();
  repetitions_.Insert(thread_id, std::move(repetition));
}

}  // namespace diskbound
