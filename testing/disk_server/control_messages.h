// The values that the disk server's control interface exchanges as JSON.
#pragma once

#include <cstdint>
#include <limits>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace diskbound::disk_server {

// 0 means no delay or no limit.
struct Profile {
  uint64_t latency_ns = 0;
  uint64_t bandwidth = 0;
  uint64_t caw_rate = 0;
  uint64_t command_rate = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Profile, latency_ns, bandwidth, caw_rate,
                                                command_rate)

// A selection of commands and what happens to them. The effects of all matching rules add up.
struct FaultRule {
  std::string initiator;           // Empty: all.
  std::vector<std::string> kinds;  // Results of Request::GetKindName, except "drain"; empty: all.
  // Selects the commands that touch this range.
  uint64_t first_sector = 0;
  uint64_t last_sector = std::numeric_limits<uint64_t>::max();
  uint64_t skip_count = 0;   // The first matches, which are not affected.
  uint64_t count = 0;        // The matches after those, which are affected; 0: all.
  uint64_t duration_ns = 0;  // 0: until the rule is cleared.

  uint64_t latency_ns = 0;
  uint64_t jitter_ns = 0;
  // Limits of a queue that the selected commands share.
  uint64_t bandwidth = 0;
  uint64_t caw_rate = 0;
  uint64_t command_rate = 0;
  bool stall = false;  // The commands wait until the rule ends.
  bool hold = false;   // The commands wait for a release, also after the rule has ended.
  bool drop_reply = false;
  bool fail = false;
  bool no_space = false;  // Writes and CAWs fail as on a full thin pool.
  std::string crash;      // "before", "middle", "after" or empty.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FaultRule, initiator, kinds, first_sector,
                                                last_sector, skip_count, count, duration_ns,
                                                latency_ns, jitter_ns, bandwidth, caw_rate,
                                                command_rate, stall, hold, drop_reply, fail,
                                                no_space, crash)

// Totals since the server started.
struct Counters {
  bool operator==(const Counters&) const = default;
  Counters& operator+=(const Counters& other);

  uint64_t reads = 0;
  uint64_t writes = 0;
  uint64_t caws = 0;  // Including the miscompares.
  uint64_t miscompares = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;  // By plain writes.
  // Commands that had no effect, and that the counters above leave out.
  uint64_t reservation_conflicts = 0;
  uint64_t aborts = 0;
  uint64_t failures = 0;
  // The time for which the commands occupied the LUN's bandwidth and its CAW rate.
  uint64_t transfer_busy_ns = 0;
  uint64_t caw_busy_ns = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counters, reads, writes, caws, miscompares, read_bytes,
                                   written_bytes, reservation_conflicts, aborts, failures,
                                   transfer_busy_ns, caw_busy_ns)

struct CounterReport {
  uint64_t uptime_ns = 0;
  Counters total;
  std::map<std::string, Counters> initiators;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CounterReport, uptime_ns, total, initiators)

// Serializes `value` on one line. Bytes that are not UTF-8 become U+FFFD.
template <typename Json>
std::string SerializeJson(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace diskbound::disk_server
