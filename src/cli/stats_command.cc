// diskbound stats: prints one node's requests and LUN commands by kind, with their latencies.
#include <nlohmann/json.hpp>
#include <thread>

#include "base/units.h"
#include "cli/command.h"
#include "cli/diagnostic_attribute.h"
#include "cli/tree_output.h"

namespace diskbound {
namespace {

struct StatsArguments {
  std::string path;
  Duration interval{};
  uint64_t count = 0;
  bool prints_json = false;
};

using StatisticsList = std::vector<KindStatistics>;

StatisticsList SubtractStatistics(StatisticsList kinds, const StatisticsList& earlier_kinds) {
  for (KindStatistics& kind : kinds) {
    for (const KindStatistics& earlier : earlier_kinds) {
      // A lower count is from a new mount.
      if (earlier.is_lun_command == kind.is_lun_command && earlier.name == kind.name &&
          earlier.latencies.GetCount() <= kind.latencies.GetCount()) {
        kind.error_count -= earlier.error_count;
        kind.byte_count -= earlier.byte_count;
        kind.latencies.Subtract(earlier.latencies);
      }
    }
  }
  std::erase_if(kinds, [](const KindStatistics& kind) { return kind.latencies.GetCount() == 0; });
  return kinds;
}

void PrintStatistics(const StatisticsList& kinds, bool prints_json) {
  constexpr std::string_view kRowFormat = "{:<8} {:<18} {:>12} {:>9} {:>10} {:>10} {:>10}\n";
  auto objects = nlohmann::ordered_json::array();
  std::string table =
      fmt::format(kRowFormat, "LAYER", "KIND", "COUNT", "ERRORS", "BYTES", "MEAN ms", "P99 ms <");
  for (const KindStatistics& kind : kinds) {
    const char* layer = kind.is_lun_command ? "lun" : "fuse";
    const uint64_t count = kind.latencies.GetCount();
    const double mean_seconds = kind.latencies.total_nanoseconds / 1e9 / count;
    const double p99_seconds = kind.latencies.GetPercentileLimit(99).count() / 1e9;
    objects.push_back({{"layer", layer},
                       {"kind", kind.name},
                       {"count", count},
                       {"error_count", kind.error_count},
                       {"bytes", kind.byte_count},
                       {"mean_seconds", mean_seconds},
                       {"p99_limit_seconds", p99_seconds}});
    table += fmt::format(kRowFormat, layer, EscapePath(kind.name), count, kind.error_count,
                         kind.is_lun_command ? FormatSize(kind.byte_count) : "-",
                         fmt::format("{:.3f}", mean_seconds * 1e3),
                         fmt::format("{:.3f}", p99_seconds * 1e3));
  }
  if (prints_json) {
    PrintJsonLine(objects);
  } else {
    std::cout << table;
  }
}

Status ShowStatistics(const StatsArguments& arguments) {
  const auto read_kinds = [&] {
    return ReadDiagnosticList<KindStatistics>(arguments.path, kStatisticsAttributeName);
  };
  ASSIGN_OR_RETURN(StatisticsList earlier_kinds, read_kinds());
  if (arguments.interval == Duration()) {
    PrintStatistics(SubtractStatistics(earlier_kinds, {}), arguments.prints_json);
    return {};
  }
  for (uint64_t count = 1; std::cout.flush(); ++count) {
    std::this_thread::sleep_for(arguments.interval);
    ASSIGN_OR_RETURN(const StatisticsList kinds, read_kinds());
    PrintStatistics(SubtractStatistics(kinds, std::exchange(earlier_kinds, kinds)),
                    arguments.prints_json);
    if (count == arguments.count) {
      break;
    }
  }
  return {};
}

void DefineStats(CLI::App& application) {
  const auto arguments = std::make_shared<StatsArguments>();
  CLI::App& command = *application.add_subcommand(
      "stats", "Print this node's requests and LUN commands by kind, with their latencies");
  command.add_option("MOUNTPOINT", arguments->path, "A mount point, or any path below it")
      ->required();
  CLI::Option* interval =
      AddDurationOption(command, "--interval", arguments->interval,
                        "Print the counts of each such interval, instead of those since the mount");
  command.add_option("--count", arguments->count, "Exit after this many intervals")
      ->check(CLI::Range(1U, UINT32_MAX))
      ->needs(interval);
  command.add_flag("--json", arguments->prints_json, "Print JSON, one line per interval");
  SetAction(command, [arguments] { return ShowStatistics(*arguments); });
}

const CommandRegistration kStatsRegistration(DefineStats);

}  // namespace
}  // namespace diskbound
