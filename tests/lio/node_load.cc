// One guest's part of a load on a shared filesystem. `diskbound bench` needs every mount in one
// process, so it cannot span guests. Here a file's path and contents follow from its owner, thread
// and number, which lets any guest read or unlink another's files.
// Starts at a line on standard input, and prints one line of JSON. SIGTERM ends it early.
#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "testing/load_generator/mount.h"
#include "testing/load_generator/report.h"

namespace diskbound::bench {
namespace {

constexpr uint64_t kTileSize = 32 << 10;
constexpr size_t kDirectoryCount = 16;

struct Options {
  std::string operation;
  std::string directory;
  uint64_t owner = 0;
  std::vector<uint64_t> counts;
  double duration_s = 0;
  bool logs_acknowledgements = false;
};

struct ThreadResult {
  std::vector<int64_t> latencies_us;
  Status status;
};

std::atomic<bool> is_stopping = false;

// Returns a directory from a Zipf distribution with exponent 1.
size_t SelectDirectory(uint64_t key) {
  double total_weight = 0;
  for (size_t rank = 1; rank <= kDirectoryCount; ++rank) {
    total_weight += 1.0 / rank;
  }
  double weight = total_weight * (MixBits(key) >> 11) * 0x1p-53;
  size_t rank = 1;
  while ((weight -= 1.0 / rank) > 0 && rank < kDirectoryCount) {
    ++rank;
  }
  return rank - 1;
}

Status RunOperation(Mount& mount, const Options& options, uint64_t thread, uint64_t number) {
  const FileContent content{.key = options.owner << 48 | thread << 40 | number, .size = kTileSize};
  const std::string name = fmt::format("{}-{}-{}", options.owner, thread, number);
  if (options.operation == "create") {
    return mount.WriteFile("hot/" + name, {}, {.is_synchronized = false});
  }
  const std::string path = fmt::format("tiles{}/{}", SelectDirectory(content.key), name);
  if (options.operation == "read") {
    return mount.VerifyFile(path, content).map([](uint64_t) {});
  }
  if (options.operation == "unlink") {
    return mount.Unlink(path);
  }
  const std::string temporary_path = options.operation == "publish"
                                         ? path + ".tmp"
                                         : fmt::format("staging{}/{}", options.owner, name);
  RETURN_IF_ERROR(mount.WriteFile(temporary_path, content));
  return mount.Rename(temporary_path, path);
}

// Stops at the first error, so the files numbered below the count are the acknowledged ones.
void RunThread(Mount& mount, const Options& options, size_t thread, Instant start,
               ThreadResult& result) {
  for (uint64_t number = 0; number < options.counts[thread] && !is_stopping; ++number) {
    const Instant operation_start = GetTime();
    if (ToSeconds(operation_start - start) >= options.duration_s) {
      return;
    }
    result.status = RunOperation(mount, options, thread, number);
    if (!result.status) {
      return;
    }
    result.latencies_us.push_back((GetTime() - operation_start) / std::chrono::microseconds(1));
    if (options.logs_acknowledgements) {
      fmt::print(stderr, "<ack {} {} {}>\n", options.owner, thread, number + 1);
    }
  }
}

nlohmann::json RunLoad(const Options& options) {
  const auto mount = Mount::Open(options.directory, ".");
  std::signal(SIGTERM, [](int) { is_stopping = true; });
  std::getchar();
  if (!mount) {
    return {{"counts", {0}}, {"errors", {mount.error().ToString()}}};
  }
  std::vector<ThreadResult> results(options.counts.size());
  const Instant start = GetTime();
  {
    std::vector<std::jthread> threads;
    threads.reserve(results.size());
    for (size_t thread = 0; thread < results.size(); ++thread) {
      threads.emplace_back(
          [&, thread] { RunThread(**mount, options, thread, start, results[thread]); });
    }
  }
  nlohmann::json report = {{"elapsed_s", ToSeconds(GetTime() - start)},
                           {"errors", nlohmann::json::array()}};
  for (const ThreadResult& result : results) {
    report["counts"].push_back(result.latencies_us.size());
    report["latencies_us"].push_back(result.latencies_us);
    if (!result.status) {
      report["errors"].push_back(result.status.error().ToString());
    }
  }
  return report;
}

}  // namespace
}  // namespace diskbound::bench

// NOLINTNEXTLINE(bugprone-exception-escape): an exception must end the process and fail the run.
int main(int argument_count, char** arguments) {
  diskbound::bench::Options options;
  CLI::App application;
  application.add_option("operation", options.operation)
      ->required()
      ->check(CLI::IsMember({"publish", "publish-staged", "create", "read", "unlink"}));
  application.add_option("directory", options.directory)->required();
  application.add_option("--owner", options.owner, "Whose files")->required();
  application.add_option("--counts", options.counts, "The limit of each thread")->required();
  application.add_option("--seconds", options.duration_s, "The time limit")->required();
  application.add_flag("--log", options.logs_acknowledgements,
                       "Log each success on standard error");
  CLI11_PARSE(application, argument_count, arguments);
  fmt::print("{}\n", diskbound::bench::RunLoad(options).dump());
}
