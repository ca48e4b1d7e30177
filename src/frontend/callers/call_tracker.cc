#include "frontend/callers/call_tracker.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/fuse.h>

#include "frontend/callers/capabilities.h"

namespace diskbound {
namespace {

// Recognizes no call.
class AbsentCounter final : public CallCounter {
 public:
  [[nodiscard]] std::optional<Reading> ReadCount() const override { return std::nullopt; }
  [[nodiscard]] std::string ReadCallLine() const override { return {}; }
  bool IsSleeping() override { return false; }
  std::string ReadKernelStack() override { return {}; }
};

struct CallInspection {
  [[nodiscard]] bool HasKnownPath() const {
    return !std::ranges::all_of(paths, &std::string::empty);
  }
  [[nodiscard]] bool IsCreate() const {
    return HasKnownPath() && call.GetOpenFlags() && RequestPrediction::ChangesEntry(call);
  }

  SystemCall call;
  // One for each of call.GetPathArguments(). Another thread can overwrite them in the caller.
  std::vector<std::string> paths;
  // Null unless the call walks a known path.
  std::shared_ptr<CallCounter> counter;
};

// `counter` is null, or the last one that was opened for `thread_id`. Runs on a worker.
CallInspection InspectPathCall(const CallCounterSource* counters, pid_t thread_id,
                               std::shared_ptr<CallCounter> counter, bool counts_create) {
  const std::string line = counter ? counter->ReadCallLine() : "";
  CallInspection result = {InspectThread(thread_id, line)};
  // Each of these calls is one operation, unlike io_uring_enter(2).
  for (const PathArgument& argument :
       result.call.GetPathArguments().value_or(std::vector<PathArgument>())) {
    result.paths.push_back(ReadPathArgument(thread_id, argument.address).value_or(""));
  }
  if (result.HasKnownPath() && (counts_create || !result.IsCreate())) {
    result.counter = line.empty() ? counters->OpenCounter(thread_id) : std::move(counter);
  }
  return result;
}

}  // namespace

void CallTracker::Attach(const CallCounterSource& counters, std::string mount_point) {
  counters_ = &counters;
  max_thread_count_ = counters.GetMaxCounterCount();
  mount_point_ = std::move(mount_point);
}

CallerPath CallTracker::ParsePath(std::string_view text, uint64_t start_node_id) const {
  const bool names_mount_point =
      text.starts_with(mount_point_) &&
      (text.size() == mount_point_.size() || text[mount_point_.size()] == '/');
  text.remove_prefix(names_mount_point ? mount_point_.size() : 0);
  return {.start_node_id = names_mount_point ? FUSE_ROOT_ID : start_node_id,
          .names = absl::StrSplit(std::string(text), '/', absl::SkipEmpty()),
          .has_known_start = names_mount_point,
          .may_have_prefix = !names_mount_point};
}

std::vector<CallerPath> CallTracker::ParsePaths(const SystemCall& call,
                                                const std::vector<std::string>& texts,
                                                uint64_t directory) const {
  const std::vector<PathArgument> arguments = call.GetPathArguments().value();
  std::vector<CallerPath> paths;
  for (size_t index = 0; index < texts.size(); ++index) {
    CallerPath& path = paths.emplace_back(ParsePath(texts[index], directory));
    if (index == 0 && path.start_node_id != directory) {
      // The earlier requests of this call were not recognized.
      path.start_node_id = directory;
      path.may_have_prefix = true;
    }
    const bool is_absolute = texts[index].starts_with('/');
    path.has_known_start |= is_absolute == texts[0].starts_with('/') &&
                            (is_absolute || arguments[index].descriptor == arguments[0].descriptor);
  }
  return paths;
}

std::vector<PathHint> CallTracker::MakeHints(const SystemCall& call,
                                             const std::vector<CallerPath>& paths) const {
  std::vector<PathHint> hints;
  for (const CallerPath& path : paths) {
    if (path.has_known_start) {
      hints.push_back(
          {.directory = node_ids_.GetInode(path.start_node_id),
           .names = path.names,
           .needs_attributes = !call.ChecksOnlyPermissions(),
           .open_flags = call.GetOpenFlags(),
           .changes_entry = &path == &paths.back() && RequestPrediction::ChangesEntry(call),
           .may_have_prefix = path.may_have_prefix});
    }
  }
  return hints;
}

bool CallTracker::HasTrackedRequest(pid_t thread_id, const CallCounter& counter,
                                    CallCounter::Reading reading) const {
  const auto found = threads_.find(thread_id);
  return found != threads_.end() && found->second.counter.get() == &counter &&
         found->second.reading.event_count == reading.event_count;
}

Task<> CallTracker::AcquireCreatePermit(pid_t thread_id, const PathHint& hint) {
  Thread thread = threads_.at(thread_id);
  if (thread.create_permit) {
    co_return;
  }
  const auto has_call_ended = [this, thread_id] {
    const auto found = threads_.find(thread_id);
    const auto reading =
        found != threads_.end() ? found->second.counter->ReadCount() : std::nullopt;
    return reading && reading->event_count != found->second.reading.event_count;
  };
  thread.create_permit = co_await filesystem_.AdmitCreate(hint, has_call_ended);
  // CloseIdleCounters may have removed the thread meanwhile.
  AddThread(thread_id, std::move(thread));
}

Task<> CallTracker::AcquireCreatePermitWithoutCounter(pid_t thread_id, const PathHint& hint) {
  if (const auto found = threads_.find(thread_id); found != threads_.end()) {
    const Thread& thread = found->second;
    const std::optional<CallCounter::Reading> reading = thread.counter->ReadCount();
    if (thread.create_permit ||
        (reading && HasTrackedRequest(thread_id, *thread.counter, *reading))) {
      co_return;
    }
  }
  AddThread(thread_id, {std::make_shared<AbsentCounter>()});
  co_await AcquireCreatePermit(thread_id, hint);
}

void CallTracker::ReleaseCreatePermit(pid_t thread_id) {
  if (const auto found = threads_.find(thread_id); found != threads_.end()) {
    found->second.create_permit.reset();
  }
}

Task<TrackedCallPointer> CallTracker::BeginCall(const Credentials& caller, pid_t thread_id,
                                                uint64_t directory) {
  if (thread_id == 0 || max_thread_count_ == 0) {
    co_return std::make_shared<TrackedCall>(co_await ReadSystemCall(workers_, thread_id));
  }
  ++beginning_count_;
  const absl::Cleanup decrement_count = [this] { --beginning_count_; };
  const auto inspect = [&](bool counts_create) -> Task<CallInspection> {
    const auto found = threads_.find(thread_id);
    const auto function =
        std::bind_front(InspectPathCall, counters_, thread_id,
                        found != threads_.end() ? found->second.counter : nullptr, counts_create);
    co_return (co_await workers_.RunFunction(function)).value_or(CallInspection());
  };
  // A backlog of creates must leave counters for the admitted ones, and none may bypass it.
  CallInspection inspection = co_await inspect(beginning_count_ <= max_thread_count_ / 2);
  const bool awaits_counter = inspection.IsCreate() && !inspection.counter;
  if (awaits_counter) {
    const std::vector<PathHint> hints =
        MakeHints(inspection.call, ParsePaths(inspection.call, inspection.paths, directory));
    if (hints.size() == 1) {
      co_await AcquireCreatePermitWithoutCounter(thread_id, hints[0]);
    }
    inspection = co_await inspect(/*counts_create=*/true);
  }
  const auto tracked = std::make_shared<TrackedCall>(inspection.call);
  if (const auto reading = inspection.counter ? inspection.counter->ReadCount() : std::nullopt) {
    std::vector<CallerPath> paths = ParsePaths(tracked->call, inspection.paths, directory);
    const std::vector<PathHint> hints = MakeHints(tracked->call, paths);
    const bool needs_permit = hints.size() == 1 && inspection.IsCreate() && !awaits_counter &&
                              !HasTrackedRequest(thread_id, *inspection.counter, *reading);
    tracked->counter = inspection.counter;
    tracked->prediction.emplace(node_ids_, tracked->call, std::move(paths));
    AddThread(thread_id, {inspection.counter, tracked, *reading});
    if (needs_permit) {
      co_await AcquireCreatePermit(thread_id, hints[0]);
    }
    tracked->walk = filesystem_.BeginWalk(caller, hints);
  }
  co_return tracked;
}

void CallTracker::AddThread(pid_t thread_id, Thread thread) {
  if (threads_.size() >= max_thread_count_ && !threads_.contains(thread_id)) {
    // A thread that lost its permit would wait for another while it holds a directory's lock.
    const auto victim =
        std::find_if(std::next(threads_.begin(), runtime_.GenerateRandom() % threads_.size()),
                     threads_.end(), [](const auto& entry) { return !entry.second.create_permit; });
    if (victim != threads_.end()) {
      threads_.erase(victim);
    }
  }
  Thread& stored = threads_[thread_id];
  if (!thread.create_permit) {
    thread.create_permit = std::move(stored.create_permit);
  }
  stored = std::move(thread);
  if (!std::exchange(is_closing_counters_, true)) {
    runtime_.Spawn(CloseIdleCounters());
  }
}

TrackedCallPointer CallTracker::ContinueCall(
    pid_t thread_id, absl::FunctionRef<bool(RequestPrediction&)> is_predicted) {
  const auto found = threads_.find(thread_id);
  if (found == threads_.end() || !found->second.call) {
    return nullptr;
  }
  Thread& thread = found->second;
  if (!is_predicted(thread.call->prediction.value())) {
    return thread.call = nullptr;
  }
  const std::optional<CallCounter::Reading> reading = thread.counter->ReadCount();
  // The kernel detaches the events at an exit and at a set-user-ID execve(2), which stops their
  // time.
  if (!reading || reading->run_nanoseconds <= thread.reading.run_nanoseconds) {
    threads_.erase(found);
    return nullptr;
  }
  if (reading->event_count != thread.reading.event_count) {
    thread.call = nullptr;
  }
  thread.reading = *reading;
  thread.is_recently_used = true;
  return thread.call;
}

TrackedCallPointer CallTracker::ContinueWithAttributeQuery(pid_t thread_id, uint64_t node_id) {
  return ContinueCall(thread_id, [&](RequestPrediction& prediction) {
    return prediction.ConsumeAttributeQuery(node_id);
  });
}

TrackedCallPointer CallTracker::ContinueWithLookup(pid_t thread_id, uint64_t parent,
                                                   const std::string& name) {
  return ContinueCall(thread_id, [&](RequestPrediction& prediction) {
    return prediction.ConsumeLookup(parent, name);
  });
}

TrackedCallPointer CallTracker::ContinueWithAclQuery(pid_t thread_id,
                                                     const TrackedCallPointer& call) {
  return ContinueCall(thread_id, [&](RequestPrediction& prediction) {
    return call && call->prediction && &prediction == &*call->prediction;
  });
}

// The operation of a later call would have followed a GETATTR, which ends the earlier call.
PathWalkPointer CallTracker::FinishCall(pid_t thread_id) {
  const TrackedCallPointer tracked =
      ContinueCall(thread_id, [](RequestPrediction&) { return true; });
  EndCall(thread_id);
  return tracked ? tracked->walk : nullptr;
}

void CallTracker::RecordCreation(pid_t thread_id, KernelInode inode) {
  ReleaseCreatePermit(thread_id);
  const TrackedCallPointer tracked = ContinueCall(thread_id, [&](RequestPrediction& prediction) {
    prediction.RecordCreation(inode.node_id);
    return true;
  });
  if (tracked && tracked->walk) {
    Filesystem::RecordCreation(*tracked->walk, inode.id);
  }
}

void CallTracker::RecordLink(const Credentials& caller, pid_t thread_id, uint64_t node_id,
                             std::string_view target) {
  CallerPath path = ParsePath(target, 0);
  // Any other absolute target may leave the mount.
  const bool has_known_start = path.has_known_start || !target.starts_with('/');
  path.has_known_start = true;
  path.may_have_prefix = false;
  std::optional<std::vector<CallerPath>> paths;
  const TrackedCallPointer tracked = ContinueCall(thread_id, [&](RequestPrediction& prediction) {
    paths = has_known_start ? prediction.FollowLink(node_id, path) : std::nullopt;
    return paths.has_value();
  });
  if (tracked) {
    tracked->walk = filesystem_.BeginWalk(caller, MakeHints(tracked->call, paths.value()));
  }
}

void CallTracker::EndCall(pid_t thread_id) {
  if (const auto found = threads_.find(thread_id); found != threads_.end()) {
    found->second.call = nullptr;
    found->second.create_permit.reset();
  }
}

std::function<bool()> CallTracker::MakeCallEndCheck(pid_t thread_id) const {
  const auto found = threads_.find(thread_id);
  const auto start = found != threads_.end() ? found->second.counter->ReadCount() : std::nullopt;
  if (!start) {
    return nullptr;
  }
  return [weak_counter = std::weak_ptr(found->second.counter), start_count = start->event_count] {
    const std::shared_ptr<CallCounter> counter = weak_counter.lock();
    const auto reading = counter ? counter->ReadCount() : std::nullopt;
    return reading && reading->event_count != start_count;
  };
}

Task<bool> CallTracker::IsInPermissionCheck(pid_t thread_id, const TrackedCall& call) {
  std::string stack;
  if (call.counter && call.counter->IsSleeping()) {
    stack = call.counter->ReadKernelStack();
  } else {
    stack =
        (co_await workers_.RunFunction(std::bind_front(ReadKernelStack, thread_id))).value_or("");
  }
  if (absl::StrContains(stack, " fuse_permission+")) {
    co_return true;
  }
  // A tail call can omit vfs_getattr. Only root can read the stack; without it, the call decides.
  co_return !absl::StrContains(stack, " vfs_getattr") && !IsOverlayStack(stack) &&
      call.call.ChecksOnlyPermissions();
}

Task<> CallTracker::CloseIdleCounters() {
  while (!threads_.empty()) {
    co_await runtime_.Sleep(std::chrono::seconds(5));
    std::vector<std::shared_ptr<CallCounter>> counters;
    absl::erase_if(threads_, [&](auto& entry) {
      const bool is_idle = !std::exchange(entry.second.is_recently_used, false);
      if (is_idle) {
        counters.push_back(entry.second.counter);
      }
      return is_idle;
    });
    // Each close waits for a mutex that all tracepoints of the host share.
    if (!counters.empty()) {
      auto close_counters = [owned = std::make_shared<decltype(counters)>(std::move(counters))] {
        owned->clear();
        return true;
      };
      co_await workers_.RunFunction(std::move(close_counters));
    }
  }
  is_closing_counters_ = false;
}

}  // namespace diskbound
