#include "testing/load_generator/operation_log.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace diskbound::bench {
namespace {

// Nearest-rank percentiles.
Json SummarizeLatencies(std::vector<Duration> latencies) {
  Json summary = Json::object();
  if (latencies.empty()) {
    return summary;
  }
  for (const auto& [name, percent] : {std::pair{"p50", 50}, {"p99", 99}, {"max", 100}}) {
    const auto element = latencies.begin() + (latencies.size() * percent + 99) / 100 - 1;
    std::ranges::nth_element(latencies, element);
    summary[name] = ToMilliseconds(*element);
  }
  return summary;
}

}  // namespace

void OperationLog::Record(size_t node_index, Instant start, Instant end, uint64_t bytes) {
  NodeLog& node = nodes_[node_index];
  const std::lock_guard lock(node.mutex);
  node.samples.push_back({start, end});
  node.bytes += bytes;
}

OperationLog::Totals OperationLog::GetTotals() const {
  Totals totals;
  for (const NodeLog& node : nodes_) {
    const std::lock_guard lock(node.mutex);
    totals.count += node.samples.size();
    totals.bytes += node.bytes;
  }
  return totals;
}

template <typename Visitor>
void OperationLog::VisitSamples(const std::vector<FaultRecord>& faults, Visitor visit) const {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    for (const Sample& sample : nodes_[index].samples) {
      visit(sample, std::ranges::any_of(faults, [&](const FaultRecord& fault) {
              return fault.Impairs(index, sample.start, sample.end);
            }));
    }
  }
}

Json OperationLog::Summarize(Instant phase_start, size_t node_count, Duration interval,
                             const std::vector<FaultRecord>& faults) const {
  // A victim that is resumed after the others have finished must not stretch the elapsed time.
  Instant end = phase_start;
  std::vector<Duration> latencies;
  VisitSamples(faults, [&](const Sample& sample, bool is_impaired) {
    latencies.push_back(sample.end - sample.start);
    end = is_impaired ? end : std::max(end, sample.end);
  });
  const Totals totals = GetTotals();
  Json summary = {{"count", totals.count},
                  {"seconds", ToSeconds(end - phase_start)},
                  {"per_second", ComputeRate(totals.count, end - phase_start)}};
  if (totals.bytes > 0) {
    summary["bytes"] = totals.bytes;
    summary["bytes_per_second"] = std::llround(ComputeRate(totals.bytes, end - phase_start));
  }
  summary["latency_ms"] = SummarizeLatencies(std::move(latencies));
  if (node_count > 0) {
    std::vector<double> rates;
    for (size_t index = 0; index < node_count; ++index) {
      const std::deque<Sample>& samples = nodes_[index].samples;
      rates.push_back(
          samples.empty() ? 0 : ComputeRate(samples.size(), samples.back().end - phase_start));
    }
    summary["node_per_second"] = {{"slowest", std::ranges::min(rates)},
                                  {"fastest", std::ranges::max(rates)}};
  }
  if (!faults.empty()) {
    summary["survivors"] = SummarizeSurvivors(phase_start, end, faults);
  }
  if (interval > Duration::zero() && end - phase_start >= 2 * interval) {
    summary["intervals"] = SummarizeIntervals(phase_start, end, interval, faults);
  }
  return summary;
}

Json OperationLog::SummarizeIntervals(Instant phase_start, Instant end, Duration interval,
                                      const std::vector<FaultRecord>& faults) const {
  // The last interval absorbs the remainder, which may be too short to give a meaningful rate.
  const size_t interval_count = (end - phase_start + interval / 2) / interval;
  std::vector<uint64_t> counts(interval_count);
  std::vector<std::vector<Duration>> latencies(interval_count);
  VisitSamples(faults, [&](const Sample& sample, bool is_impaired) {
    const size_t index =
        std::min<size_t>((sample.end - phase_start) / interval, interval_count - 1);
    ++counts[index];
    if (!is_impaired) {
      latencies[index].push_back(sample.end - sample.start);
    }
  });
  Json intervals = Json::array();
  for (size_t index = 0; index < interval_count; ++index) {
    const Duration offset = index * interval;
    const Duration length = index + 1 < interval_count ? interval : end - phase_start - offset;
    intervals.push_back({{"start", ToSeconds(offset)},
                         {"per_second", ComputeRate(counts[index], length)},
                         {"latency_ms", SummarizeLatencies(std::move(latencies[index]))}});
  }
  return intervals;
}

Json OperationLog::SummarizeSurvivors(Instant phase_start, Instant end,
                                      const std::vector<FaultRecord>& faults) const {
  std::vector<Duration> latencies;
  std::vector<std::vector<Duration>> fault_latencies(faults.size());
  std::vector<uint64_t> fault_counts(faults.size());
  VisitSamples(faults, [&](const Sample& sample, bool is_impaired) {
    if (is_impaired) {
      return;
    }
    latencies.push_back(sample.end - sample.start);
    for (size_t index = 0; index < faults.size(); ++index) {
      if (sample.start <= faults[index].end && sample.end >= faults[index].start) {
        fault_latencies[index].push_back(latencies.back());
        fault_counts[index] += sample.end <= faults[index].end ? 1 : 0;
      }
    }
  });
  Json periods = Json::array();
  for (size_t index = 0; index < faults.size(); ++index) {
    const FaultRecord& fault = faults[index];
    periods.push_back(
        {{"fault", fault.description},
         {"start", ToSeconds(fault.start - phase_start)},
         {"end", ToSeconds(fault.end - phase_start)},
         {"per_second", ComputeRate(fault_counts[index], std::min(fault.end, end) - fault.start)},
         {"latency_ms", SummarizeLatencies(std::move(fault_latencies[index]))}});
  }
  return {{"latency_ms", SummarizeLatencies(std::move(latencies))}, {"during_faults", periods}};
}

}  // namespace diskbound::bench
