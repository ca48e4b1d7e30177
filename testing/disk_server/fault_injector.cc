#include "testing/disk_server/fault_injector.h"

#include <set>

#include "device/block_device.h"
#include "testing/disk_server/lun.h"

namespace diskbound::disk_server {
namespace {

constexpr size_t kMaxRuleCount = 1024;

Status ValidateRule(const FaultRule& rule) {
  const std::set<std::string> kinds = {"read", "write", "caw", "unmap", "register", "preempt"};
  for (const std::string& kind : rule.kinds) {
    if (!kinds.contains(kind)) {
      return MakeError(
          EINVAL, "invalid kind '{}': expected read, write, caw, unmap, register or preempt", kind);
    }
    if (rule.no_space && kind != "write" && kind != "caw") {
      return MakeError(EINVAL, "invalid kind '{}' for --no-space: expected write or caw", kind);
    }
  }
  if (!std::set<std::string>{"", "before", "middle", "after"}.contains(rule.crash)) {
    return MakeError(EINVAL, "invalid crash point '{}': expected before, middle or after",
                     rule.crash);
  }
  if (rule.first_sector > rule.last_sector) {
    return MakeError(EINVAL, "first_sector {} is greater than last_sector {}", rule.first_sector,
                     rule.last_sector);
  }
  if (std::cmp_greater(std::max({rule.latency_ns, rule.jitter_ns, rule.duration_ns}),
                       kMaxFaultDuration.count())) {
    return MakeError(EINVAL, "latency, jitter and duration are limited to 365 days");
  }
  if (std::max({rule.latency_ns, rule.jitter_ns, rule.bandwidth, rule.caw_rate,
                rule.command_rate}) == 0 &&
      !rule.stall && !rule.hold && !rule.drop_reply && !rule.fail && !rule.no_space &&
      rule.crash.empty()) {
    return MakeError(EINVAL, "the rule has no effect: give one, such as --latency or --stall");
  }
  return {};
}

bool IsSelected(const FaultRule& rule, const Request& request) {
  if (!rule.initiator.empty() && rule.initiator != request.session->initiator->name) {
    return false;
  }
  if (!rule.kinds.empty() &&
      std::ranges::find(rule.kinds, request.GetKindName()) == rule.kinds.end()) {
    return false;
  }
  const wire::Opcode opcode = request.command.opcode;
  if (rule.no_space && opcode != wire::Opcode::kWrite && opcode != wire::Opcode::kCompareAndWrite) {
    return false;
  }
  const uint64_t sector_count = request.GetLength() / kSectorSize;
  if (sector_count == 0) {
    return rule.first_sector == 0 && rule.last_sector == FaultRule().last_sector;
  }
  return request.command.argument <= rule.last_sector &&
         rule.first_sector < request.command.argument + sector_count;
}

}  // namespace

Result<uint64_t> FaultInjector::AddRule(const FaultRule& rule) {
  RETURN_IF_ERROR(ValidateRule(rule));
  const Instant now = GetMonotonicTime();
  const std::lock_guard lock(mutex_);
  RemoveEndedRules(now);
  if (rules_.size() >= kMaxRuleCount) {
    return MakeError(ENOSPC, "the server already has {} rules", kMaxRuleCount);
  }
  ActiveRule& active = *rules_.emplace_back(std::make_shared<ActiveRule>());
  active.id = ++last_id_;
  active.rule = rule;
  active.queue.SetLimits(rule.bandwidth, rule.caw_rate, rule.command_rate);
  if (rule.duration_ns != 0) {
    active.end_time = now + Duration(rule.duration_ns);
  }
  has_rules_ = true;
  return active.id;
}

void FaultInjector::ClearRules(const std::string& initiator, uint64_t id) {
  const std::lock_guard lock(mutex_);
  for (const auto& active : rules_) {
    if ((initiator.empty() || active->rule.initiator == initiator) &&
        (id == 0 || active->id == id)) {
      active->end_time = Instant::zero();
    }
  }
  RemoveEndedRules(GetMonotonicTime());
}

void FaultInjector::MatchRules(Request& request, Instant now) {
  if (!has_rules_) {
    return;
  }
  const std::lock_guard lock(mutex_);
  RemoveEndedRules(now);
  for (const auto& active : rules_) {
    const FaultRule& rule = active->rule;
    if (!IsSelected(rule, request)) {
      continue;
    }
    const uint64_t index = active->match_count++;
    if (index >= rule.skip_count && (rule.count == 0 || index - rule.skip_count < rule.count)) {
      request.faults.push_back(active);
    }
  }
}

void FaultInjector::Hold(std::unique_ptr<Request> request) {
  const std::lock_guard lock(mutex_);
  held_.push_back(std::move(request));
}

std::vector<std::unique_ptr<Request>> FaultInjector::TakeHeld(const std::string& initiator) {
  const std::lock_guard lock(mutex_);
  std::vector<std::unique_ptr<Request>> taken;
  for (std::unique_ptr<Request>& request : held_) {
    if (initiator.empty() || request->session->initiator->name == initiator) {
      taken.push_back(std::move(request));
    }
  }
  std::erase(held_, nullptr);
  return taken;
}

nlohmann::json FaultInjector::Describe() {
  const std::lock_guard lock(mutex_);
  RemoveEndedRules(GetMonotonicTime());
  nlohmann::json state = {{"rules", nlohmann::json::array()}, {"held", nlohmann::json::array()}};
  for (const auto& active : rules_) {
    nlohmann::json& rule = state["rules"].emplace_back(active->rule);
    rule["id"] = active->id;
    rule["match_count"] = active->match_count;
  }
  for (const auto& request : held_) {
    state["held"].emplace_back(DescribeRequest(*request));
  }
  return state;
}

void FaultInjector::RemoveEndedRules(Instant now) {
  std::erase_if(rules_, [now](const auto& active) { return active->end_time.load() <= now; });
  if (rules_.empty()) {
    has_rules_ = false;
  }
}

}  // namespace diskbound::disk_server
