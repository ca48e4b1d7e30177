// The fault rules of a disk server, and the commands that they hold.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "testing/disk_server/control_messages.h"
#include "testing/disk_server/request.h"

namespace diskbound::disk_server {

// The longest latency, jitter or duration, which keeps sums of times from overflowing.
inline constexpr Duration kMaxFaultDuration = std::chrono::hours(24 * 365);

struct ActiveRule {
  uint64_t id = 0;
  FaultRule rule;
  std::atomic<Instant> end_time = Instant::max();
  uint64_t match_count = 0;  // Guarded by the injector's mutex.
  ServiceQueue queue;
};

// Whether `predicate` holds for the rule of any of the request's faults.
template <typename Predicate>
bool HasFault(const Request& request, Predicate predicate) {
  return std::ranges::any_of(
      request.faults, [&](const auto& fault) { return std::invoke(predicate, fault->rule); });
}

// Thread-safe. While there is no rule, a command costs one atomic load.
class FaultInjector {
 public:
  // Returns the rule's id, or fails if it has no effect or an invalid field.
  Result<uint64_t> AddRule(const FaultRule& rule);
  // Ends the rules of `initiator` (empty: all rules) with `id` (0: any).
  void ClearRules(const std::string& initiator, uint64_t id);

  // Stores in `request.faults` the rules that affect it.
  void MatchRules(Request& request, Instant now);

  void Hold(std::unique_ptr<Request> request);
  // Removes the held commands of `initiator` (empty: all), and returns them in order of arrival.
  std::vector<std::unique_ptr<Request>> TakeHeld(const std::string& initiator);

  // Returns {"rules": [...], "held": [...]}.
  nlohmann::json Describe();

 private:
  void RemoveEndedRules(Instant now);

  std::atomic<bool> has_rules_ = false;
  std::mutex mutex_;
  uint64_t last_id_ = 0;
  std::vector<std::shared_ptr<ActiveRule>> rules_;
  std::vector<std::unique_ptr<Request>> held_;
};

}  // namespace diskbound::disk_server
