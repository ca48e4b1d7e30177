#include <malloc.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "testing/simulator/seed_runner.h"
#include "testing/simulator/simulation.h"

namespace diskbound {
namespace {

struct SimulateOptions {
  SeedRange range;
  int verbosity = 0;
  bool is_json = false;
};

void PrintReport(const SeedReport& report, bool is_json) {
  const std::string digest = fmt::format("{:016x}", report.digest);
  if (is_json) {
    nlohmann::ordered_json failures = nlohmann::ordered_json::array();
    for (const auto& [seed, description] : report.failures) {
      failures.push_back({{"seed", seed}, {"description", description}});
    }
    PrintJson({{"passed_count", report.passed_count},
               {"failures", failures},
               {"digest", digest},
               {"counts", report.branch_counts}});
    return;
  }
  for (const auto& [name, count] : report.branch_counts) {
    fmt::print("{:>12} {}\n", count, name);
  }
  fmt::print("{} passed, {} failed, digest {}\n", report.passed_count, report.failures.size(),
             digest);
}

Status RunSimulate(const SimulateOptions& options) {
  // Nodes warn about the faults, which are expected here.
  spdlog::set_level(options.verbosity == 0   ? spdlog::level::critical
                    : options.verbosity == 1 ? spdlog::level::debug
                                             : spdlog::level::trace);
  spdlog::set_pattern("%v");
  // Each seed would otherwise pay page faults for the memory that the previous one returned.
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_MMAP_THRESHOLD, 1 << 24);
  ASSIGN_OR_RETURN(
      const SeedReport report,
      RunSeeds(options.range, RunSimulation, [](uint64_t seed, const std::string& description) {
        fmt::print(stderr, "seed {} failed: {}\n", seed, description);
      }));
  PrintReport(report, options.is_json);
  if (!report.failures.empty()) {
    return MakeError(EPROTO, "to replay the first failure: diskbound simulate --seed {} --verbose",
                     report.failures.begin()->first);
  }
  return {};
}

void DefineSimulateCommand(CLI::App& application) {
  const auto options = std::make_shared<SimulateOptions>();
  CLI::App& command = *application.add_subcommand(
      "simulate", "Run whole clusters with random faults in virtual time, and check the results");
  command.add_option("--seed", options->range.first_seed, "The first seed")
      ->required()
      ->check(CLI::NonNegativeNumber);
  command.add_option("--count", options->range.seed_count, "The number of consecutive seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_option("--jobs", options->range.job_count, "The number of seeds that run at once")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  command.add_flag("-v,--verbose", options->verbosity,
                   "Log operations and faults; given twice, also every command");
  command.add_flag("--json", options->is_json, "Print the report as JSON");
  SetAction(command, [options] { return RunSimulate(*options); });
}

const CommandRegistration kSimulateRegistration(DefineSimulateCommand);

}  // namespace
}  // namespace diskbound
