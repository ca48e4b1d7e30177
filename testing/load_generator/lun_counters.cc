#include "testing/load_generator/lun_counters.h"

#include <cmath>

namespace diskbound::bench {

using disk_server::Counters;

Json SummarizeLunCounters(const disk_server::CounterReport& before,
                          const disk_server::CounterReport& after, uint64_t operation_count) {
  const Duration duration(after.uptime_ns - before.uptime_ns);
  const auto get_increase = [&](uint64_t Counters::* counter) {
    return after.total.*counter - before.total.*counter;
  };
  const auto divide = [&](uint64_t Counters::* counter, double divisor) {
    return divisor > 0 ? RoundFigure(get_increase(counter) / divisor) : 0;
  };
  const auto divide_commands = [&](double divisor) {
    return Json{{"reads", divide(&Counters::reads, divisor)},
                {"writes", divide(&Counters::writes, divisor)},
                {"caws", divide(&Counters::caws, divisor)}};
  };
  const uint64_t bytes =
      get_increase(&Counters::read_bytes) + get_increase(&Counters::written_bytes);
  return {
      {"per_operation", divide_commands(operation_count)},
      {"per_second", divide_commands(duration.count() / 1e9)},
      {"bytes_per_second", std::llround(ComputeRate(bytes, duration))},
      {"miscompare_percent", divide(&Counters::miscompares, get_increase(&Counters::caws) / 100.0)},
      {"bandwidth_busy_percent", divide(&Counters::transfer_busy_ns, duration.count() / 100.0)},
      {"caw_busy_percent", divide(&Counters::caw_busy_ns, duration.count() / 100.0)}};
}

}  // namespace diskbound::bench
