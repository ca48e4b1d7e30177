#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/command.h"
#include "testing/load_generator/workloads.h"

namespace diskbound::bench {
namespace {

constexpr size_t kMaxThreadsPerNode = 1024;
constexpr uint64_t kMaxRequestSize = 1 << 30;

template <typename Options>
using WorkloadFunction = Status (*)(Benchmark&, Options, Json&);

Status RunWorkload(const std::string& name, const BenchmarkOptions& options, bool is_json,
                   const std::function<Status(Benchmark&, Json&)>& run) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Benchmark> benchmark, Benchmark::Create(options));
  Json report = {{"workload", name},
                 {"nodes", benchmark->GetNodeCount()},
                 {"threads_per_node", options.threads_per_node},
                 {"seed", benchmark->GetOptions().seed},
                 {"directory", benchmark->GetOptions().directory_name}};
  if (Status status = run(*benchmark, report); !status) {
    std::ignore = benchmark->GetMount(0).RemoveDirectory("");
    return status;
  }
  benchmark->AppendVerificationResult(report);
  if (is_json) {
    PrintJson(report);
  } else {
    fmt::print("{}", FormatReport(report));
  }
  if (!report["passed"].get<bool>()) {
    return MakeError(EIO, "{} failures; the first: {}", report["failure_count"].get<uint64_t>(),
                     report["failures"][0].get<std::string>());
  }
  return {};
}

// A workload's subcommand, with the options that all workloads have.
template <typename Options>
struct Subcommand {
  CLI::App& command;
  Options& options;
  BenchmarkOptions& common;
};

template <typename Options>
Subcommand<Options> AddWorkload(CLI::App& parent, const std::string& name,
                                const std::string& description, WorkloadFunction<Options> run,
                                size_t threads_per_node) {
  struct State {
    BenchmarkOptions common;
    Options options;
    bool is_json = false;
  };
  const auto state = std::make_shared<State>();
  BenchmarkOptions& common = state->common;
  common.threads_per_node = threads_per_node;
  CLI::App& command = *parent.add_subcommand(name, description);
  command.option_defaults()->always_capture_default();
  command.add_option("mounts", common.mount_points, "The same directory on each node")
      ->default_str("");
  command.add_option("--cluster", common.cluster_directory,
                     "Use the mounts and the device of this cluster directory");
  command.add_option("--device", common.device, "Count the commands on this disk server");
  command.add_option("--name", common.directory_name, "Directory to create (default: a new name)");
  command.add_option("--threads", common.threads_per_node, "Threads per node")
      ->check(CLI::Range(size_t{1}, kMaxThreadsPerNode));
  command.add_option("--seed", common.seed, "Seed of sizes and contents; 0 is random");
  AddDurationOption(command, "--interval", common.interval, "Length of the reported intervals")
      ->default_str("10s");
  command.add_option("--uid", common.uid,
                     "Access the mounts with this user and group id (needs root)");
  command.add_flag("--quiet", common.is_quiet, "Print no progress");
  command.add_flag("--json", state->is_json, "Print the report as JSON");
  SetAction(command, [state, name, run] {
    return RunWorkload(
        name, state->common, state->is_json,
        [&](Benchmark& benchmark, Json& report) { return run(benchmark, state->options, report); });
  });
  return {command, state->options, common};
}

void AddBoundedSizeOption(CLI::App& command, const std::string& name, uint64_t& bytes,
                          const std::string& description, uint64_t minimum = 1,
                          uint64_t maximum = kUnlimited) {
  AddSizeOption(command, name, bytes, description)
      ->default_str(bytes == kUnlimited ? "unlimited" : std::to_string(bytes))
      ->check([minimum, maximum](const std::string& text) -> std::string {
        const uint64_t value = ParseSize(text).value_or(minimum);
        return value < minimum   ? fmt::format("must be at least {} bytes", minimum)
               : value > maximum ? fmt::format("must be at most {} bytes", maximum)
                                 : "";
      });
}

void AddCountOption(CLI::App& command, uint64_t& count, const std::string& description) {
  command.add_option("--count", count, description)
      ->check(CLI::Range(uint64_t{1}, kUnlimited).description(""))
      ->default_str(count == kUnlimited ? "" : std::to_string(count));
}

void AddRateOption(CLI::App& command, const std::string& name, double& rate,
                   const std::string& description) {
  command.add_option(name, rate, description)->check(CLI::Range(0.0, 1e9).description(""));
}

template <typename Value>
void AddChoiceOption(CLI::App& command, const std::string& name, Value& value,
                     const std::map<std::string, Value>& choices, const std::string& description) {
  const auto default_choice =
      std::ranges::find(choices, value, &std::pair<const std::string, Value>::second);
  command
      .add_option_function<std::string>(
          name, [&value, choices](const std::string& text) { value = choices.at(text); },
          description)
      ->check(CLI::IsMember(choices))
      ->default_str(default_choice->first);
}

void AddTileOptions(CLI::App& command, FileSetOptions& files) {
  AddChoiceOption(command, "--layout", files.layout,
                  {{"zxy", Layout::kPyramid}, {"flat", Layout::kFlat}}, "Shape of the tree");
  command.add_option("--directories", files.pyramid_directory_count, "Number of Z/X directories")
      ->check(CLI::Range(1, 1 << 24));
  command.add_option("--depth", files.pyramid_depth, "Directories in the path of a Z/X/Y file")
      ->check(CLI::Range(kMinPyramidDepth, size_t{64}));
  AddBoundedSizeOption(command, "--size", files.mean_size, "Mean file size");
  command.add_flag("--fixed-size", files.is_size_fixed, "Give every file the mean size");
}

void AddRequestSizeOption(CLI::App& command, FileSetOptions& files) {
  AddBoundedSizeOption(command, "--request-size", files.request_size, "Bytes per read() or write()",
                       1, kMaxRequestSize);
}

void AddLoadOptions(CLI::App& command, FileSetOptions& files, WriteLoad& load) {
  AddDurationOption(command, "--duration", load.duration, "Stop writing after this time");
  AddCountOption(command, load.file_count, "Stop writing after this many files");
  AddRateOption(command, "--rate", load.rate, "Files per second, open loop; 0 is a closed loop");
  command.add_option("--writers", load.node_count, "Write on the first N nodes only; 0 is all");
  AddBoundedSizeOption(command, "--retain", files.retained_bytes,
                       "Verify and delete the oldest files beyond this size", 0);
  AddRequestSizeOption(command, files);
}

void AddSceneSampleOption(CLI::App& command, FileSetOptions& scenes) {
  command
      .add_option("--scene-sample", scenes.sample_percent,
                  "Percentage of a scene that is verified before it is deleted")
      ->check(CLI::Range(0.0, 100.0));
}

void DefinePublish(CLI::App& parent) {
  const auto [command, options, common] = AddWorkload(
      parent, "publish", "Write, fsync and rename tiles (by default for 10s)", RunPublish, 4);
  AddTileOptions(command, options.tiles);
  AddLoadOptions(command, options.tiles, options.load);
  AddChoiceOption(command, "--interface", options.tiles.interface,
                  {{"rename", Interface::kNamedFile},
                   {"tmpfile", Interface::kUnnamedFile},
                   {"library", Interface::kLibrary}},
                  "A temporary name, O_TMPFILE and linkat, or the client library");
  command.add_option("--batch", options.tiles.batch_size, "Tiles per call of the client library")
      ->check(CLI::Range(1, DISKBOUND_MAX_FILE_COUNT));
  AddChoiceOption(command, "--temporary-name", options.tiles.publication,
                  {{"target", Publication::kRename},
                   {"random", Publication::kRandomNameRename},
                   {"staging", Publication::kStagedRename}},
                  "NAME.tmp, an unrelated name beside it, or one in a directory of the thread");
  command.add_flag("--replace", options.load.replaces_files, "Replace a tile after each new one");
  command
      .add_option("--delete-sample", options.tiles.verified_deletion_percent,
                  "Percentage of the tiles that are verified before they are deleted")
      ->check(CLI::Range(0.0, 100.0));
  command
      .add_option("--listers", options.lister_count, "Threads that list ten directories a second")
      ->check(CLI::Range(size_t{0}, kMaxThreadsPerNode));
  AddChoiceOption(command, "--read-back", options.tiles.has_concurrent_read_back,
                  {{"after", false}, {"concurrent", true}},
                  "Read tiles after the timed phase, or also during it");
  AddBoundedSizeOption(command, "--ingest-rate", options.ingest_rate,
                       "Also write this many bytes of scenes per second", 0);
  AddBoundedSizeOption(command, "--scene-size", options.scenes.mean_size, "Size of a scene");
  AddBoundedSizeOption(command, "--scene-retain", options.scenes.retained_bytes,
                       "Verify and delete the oldest scenes beyond this size", 0);
  AddSceneSampleOption(command, options.scenes);
  command
      .add_option("--scene-readers", options.scene_reader_count,
                  "Threads that verify and delete scenes; 0 is one per writer")
      ->check(CLI::Range(0, 1024));
  AddRateOption(command, "--scratch-rate", options.scratch_rate,
                "Also write this many scratch files per second, which other nodes delete");
  AddBoundedSizeOption(command, "--scratch-size", options.scratch.mean_size,
                       "Mean size of a scratch file");
  command.add_flag("--tolerate-faults", common.tolerates_faults,
                   "Expect other programs to kill or pause nodes");
  const auto add_faults = [&faults = options.faults](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const Result<ScheduledFault> fault = ParseFault(text);
      if (!fault) {
        throw CLI::ValidationError("--fault", fault.error().ToString());
      }
      faults.push_back(*fault);
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--fault", add_faults,
          "Inject kill-node, pause-node, kill-disk-server or pause-disk-server; may be repeated")
      ->type_name("KIND@START[+DURATION][:NODE]")
      ->allow_extra_args(false);
  AddDurationOption(command, "--fault-period", options.fault_period,
                    "Repeat the faults this often");
}

void DefineIngestAndStream(CLI::App& parent) {
  const auto ingest = AddWorkload(
      parent, "ingest", "Write scenes on all nodes (by default one per thread), then read them",
      RunTransfer, 1);
  ingest.options.files = {.name = "scenes", .mean_size = 64'000'000, .is_size_fixed = true};
  AddBoundedSizeOption(ingest.command, "--size", ingest.options.files.mean_size, "Size of a scene");
  AddLoadOptions(ingest.command, ingest.options.files, ingest.options.load);
  AddSceneSampleOption(ingest.command, ingest.options.files);

  const auto stream = AddWorkload(
      parent, "stream", "Write one file on one node, then read it on another", RunTransfer, 1);
  stream.options = {.files = {.name = "scenes", .mean_size = 1'000'000'000, .is_size_fixed = true},
                    .load = {.file_count = 1, .node_count = 1}};
  AddBoundedSizeOption(stream.command, "--size", stream.options.files.mean_size,
                       "Size of the file");
  AddRequestSizeOption(stream.command, stream.options.files);
}

void DefineTreeWorkload(CLI::App& parent, const std::string& name, const std::string& description,
                        WorkloadFunction<TransferWorkloadOptions> run) {
  const auto [command, options, common] = AddWorkload(parent, name, description, run, 4);
  options = {.files = {.name = "tiles",
                       .layout = Layout::kPyramid,
                       .publication = Publication::kClose,
                       .mean_size = 1000},
             .load = {.file_count = 100'000}};
  AddCountOption(command, options.load.file_count, "Number of files");
  AddTileOptions(command, options.files);
}

void DefineContentionWorkloads(CLI::App& parent) {
  const auto hot = AddWorkload(parent, "hot-directory",
                               "Create files in one directory, then unlink them from other nodes",
                               RunHotDirectory, 1);
  AddCountOption(hot.command, hot.options.file_count, "Number of files");
  AddBoundedSizeOption(hot.command, "--size", hot.options.file_size, "File size", 0);
  hot.command
      .add_option("--listers", hot.options.lister_count, "Nodes that list it in a loop instead")
      ->check(CLI::Range(size_t{0}, kMaxThreadsPerNode));

  const auto race =
      AddWorkload(parent, "name-race", "Race to create and unlink one name", RunNameRace, 1);
  AddDurationOption(race.command, "--duration", race.options.duration, "Length of the race")
      ->default_str("10s");
}

void AddSettleTimeOption(CLI::App& command, Duration& settle_time) {
  AddDurationOption(command, "--settle-time", settle_time,
                    "Trust statfs once it has not changed for this long")
      ->default_str("2s");
}

void DefineSpaceWorkloads(CLI::App& parent) {
  const auto [command, options, common] = AddWorkload(
      parent, "churn", "Fill the volume, then keep replacing other nodes' files", RunChurn, 2);
  command.add_option("--percent", options.used_percent, "How full, according to statfs")
      ->check(CLI::Range(1.0, 99.0));
  AddRateOption(command, "--turnovers", options.turnover_count,
                "Bytes to write after the fill, as a multiple of the free space");
  AddBoundedSizeOption(command, "--size", options.tile_size, "Mean size of a tile");
  AddBoundedSizeOption(command, "--scene-size", options.scene_size, "Size of a scene");
  command.add_option("--scene-percent", options.scene_percent, "The scenes' share of the bytes")
      ->check(CLI::Range(0.0, 100.0));
  command.add_flag(
      "--sparse", options.is_sparse,
      "Write zeros except for 16 bytes in each 4 KiB, so that a large LUN fits in memory");
  AddSettleTimeOption(command, options.settle_time);

  const auto exhaust = AddWorkload(
      parent, "exhaust", "Write on one node until ENOSPC, and compare with statfs", RunExhaust, 4);
  AddBoundedSizeOption(exhaust.command, "--size", exhaust.options.file_size, "Initial file size",
                       4096);
  exhaust.command.add_flag("--sparse", exhaust.options.is_sparse, "As in churn");
  exhaust.command.add_flag("--keep", exhaust.options.keeps_files, "Leave the volume full");
  AddSettleTimeOption(exhaust.command, exhaust.options.settle_time);
}

void DefineLatency(CLI::App& parent) {
  const auto [command, options, common] =
      AddWorkload(parent, "latency", "Time single operations, one at a time", RunLatency, 1);
  AddCountOption(command, options.operation_count, "Repetitions of each operation");
  AddBoundedSizeOption(command, "--size", options.file_size, "File size", 0);
}

void DefineBench(CLI::App& application) {
  CLI::App& command = *application.add_subcommand(
      "bench", "Run a verified benchmark through POSIX calls, on any filesystem");
  command.require_subcommand(1);
  DefinePublish(command);
  DefineIngestAndStream(command);
  DefineContentionWorkloads(command);
  DefineSpaceWorkloads(command);
  DefineTreeWorkload(command, "populate", "Create many small files, without fsync or rename",
                     RunTransfer);
  DefineTreeWorkload(command, "walk", "Populate a tree, then list, stat and remove it",
                     RunTreeWalk);
  DefineLatency(command);
}

const CommandRegistration kBenchRegistration(DefineBench);

}  // namespace
}  // namespace diskbound::bench
