// Bounds the time for which the kernel uses the entries that it has received.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/api/path_walk.h"

namespace diskbound {

// When a set of entries expires.
struct EntryExpiry {
  [[nodiscard]] bool IsBefore(Instant limit) const { return unstarted_count == 0 && time < limit; }

  // On the clock of EntryTimeouts::GetTime. It is a bound only while `unstarted_count` is 0.
  Instant time = Instant::min();
  // The entries whose threads may not have started their timeouts.
  size_t unstarted_count = 0;
};

// An invalidation would need the directory's kernel lock, so entries end only by their timeouts.
class EntryTimeouts {
 public:
  using Expiries = std::array<std::shared_ptr<EntryExpiry>, 2>;

  static constexpr Duration kMaxTimeout = std::chrono::milliseconds(200);

  explicit EntryTimeouts(Runtime& runtime) : runtime_(runtime) {}

  void SetHooks(PathHooks& hooks) { hooks_ = &hooks; }
  [[nodiscard]] PathHooks* GetHooks() const { return hooks_; }
  [[nodiscard]] Instant GetTime() const {
    return hooks_ != nullptr ? hooks_->GetTime() : runtime_.Now();
  }

  // Returns the timeout, possibly zero, for an entry that has been unchanged for `age`.
  [[nodiscard]] Duration ChooseTimeout(Duration age) const;
  // Extends `expiries` for an entry that `thread_id` is about to receive.
  void RecordEntry(pid_t thread_id, Duration timeout, Expiries expiries);
  // Records that `thread_id` has started the timeout of its last entry.
  void RecordStart(pid_t thread_id);
  // Calls RecordStart for the threads that have made progress without a request.
  Task<> PollThreads();
  Task<> WaitForExpiry(const EntryExpiry& expiry);

 private:
  struct UnstartedTimeout {
    uint64_t number = 0;
    Duration timeout{};
    Expiries expiries;
    std::optional<uint64_t> user_time;
  };

  Runtime& runtime_;
  PathHooks* hooks_ = nullptr;
  absl::flat_hash_map<pid_t, UnstartedTimeout> unstarted_timeouts_;
  uint64_t timeout_count_ = 0;
};

}  // namespace diskbound
