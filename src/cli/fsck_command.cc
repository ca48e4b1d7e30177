// diskbound fsck: checks or repairs a volume that no node is using.
#include <mutex>
#include <set>

#include "base/leaving_node.h"
#include "base/units.h"
#include "cli/check_command.h"
#include "cli/device_command.h"
#include "cli/tool_process.h"
#include "device/open_device.h"
#include "tools/admin/text.h"
#include "tools/fsck/repair.h"
#include "tools/fsck/worker_thread.h"

namespace diskbound {
namespace {

struct FsckArguments : DeviceArguments {
  CheckOptions options;
  bool repairs = false;
  bool were_hosts_reset = false;
  size_t thread_count = std::min(8U, std::thread::hardware_concurrency());
};

void PrintProgress(const CheckProgress& progress) {
  fmt::print(std::cerr, "checking {}: {} of {} inodes done\n", progress.phase, progress.inode_count,
             progress.expected_inode_count);
}

uint64_t CountBlocks(const std::vector<BlockRun>& runs) {
  uint64_t count = 0;
  for (const BlockRun& run : runs) {
    count += run.count;
  }
  return count;
}

nlohmann::ordered_json ConvertDifferencesToJson(const CheckReport& report) {
  auto objects = nlohmann::ordered_json::array();
  for (const UsageDifference& project : report.usage_differences) {
    objects.push_back({{"path", project.path},
                       {"counted_block_count", project.counted.block_count},
                       {"counted_inode_count", project.counted.inode_count},
                       {"found_block_count", project.found.block_count},
                       {"found_inode_count", project.found.inode_count}});
  }
  return objects;
}

nlohmann::ordered_json ConvertToJson(const CheckReport& report) {
  auto quarantines = nlohmann::ordered_json::array();
  for (const auto& [incarnation, runs] : report.quarantined_runs) {
    quarantines.push_back({{"incarnation", incarnation}, {"block_count", CountBlocks(runs)}});
  }
  return {{"is_clean", report.IsClean()},
          {"problem_count", report.problem_count},
          {"problems", ConvertToJson(report.problems)},
          {"suggests_lost_write", report.SuggestsLostWrite()},
          {"block_size", kBlockSize},
          {"capacity_block_count", report.capacity_block_count},
          {"used_block_count", report.used_block_count},
          {"free_block_count", report.free_block_count},
          {"window_block_count", report.pool_block_count},
          {"quarantined_block_count", report.quarantined_block_count},
          {"orphan_block_count", report.orphan_block_count},
          {"used_inode_count", report.used_inode_count},
          {"directory_count", report.directory_count},
          {"orphan_inode_count", report.orphan_inode_count},
          {"quarantines", quarantines},
          {"usage_differences", ConvertDifferencesToJson(report)},
          {"missing_labels", report.missing_labels},
          {"is_in_maintenance", report.is_in_maintenance}};
}

void PrintLikelyCause(const CheckReport& report) {
  if (report.SuggestsLostWrite()) {
    fmt::print(
        std::cout,
        "no crash leaks space, so the likely cause is a lost write: the array has reverted a "
        "sector that it had confirmed, and a file may lack synced changes; check the array's "
        "logs, and compare recent files with their sources\n");
  }
}

void PrintReport(const CheckReport& report) {
  const auto format_blocks = [](uint64_t count) { return FormatSize(count * kBlockSize); };
  PrintProblems(report.problems, report.problem_count);
  fmt::print(std::cout, "{} files, {} directories, {} deleted files awaiting reclamation\n",
             report.used_inode_count - report.directory_count, report.directory_count,
             report.orphan_inode_count);
  fmt::print(
      std::cout, "{}: {} used, {} free, {} in windows, {} in quarantine, {} awaiting reclamation\n",
      format_blocks(report.capacity_block_count), format_blocks(report.used_block_count),
      format_blocks(report.free_block_count), format_blocks(report.pool_block_count),
      format_blocks(report.quarantined_block_count), format_blocks(report.orphan_block_count));
  for (const auto& [incarnation, runs] : report.quarantined_runs) {
    fmt::print(std::cout, "incarnation {} has {} in quarantine\n", incarnation,
               format_blocks(CountBlocks(runs)));
  }
  for (const UsageDifference& project : report.usage_differences) {
    fmt::print(std::cout,
               "the project {} has {} in {} files, but its quota counts {} in {}; run `diskbound "
               "project recount`\n",
               QuoteText(project.path), format_blocks(project.found.block_count),
               project.found.inode_count,
               format_blocks(std::max<int64_t>(project.counted.block_count, 0)),
               project.counted.inode_count);
  }
  for (const std::string& label : report.missing_labels) {
    fmt::print(std::cout, "the volume lacks {}; `diskbound fsck --repair` adds it\n", label);
  }
  if (report.is_in_maintenance) {
    fmt::print(std::cout,
               "an offline tool was interrupted; run `diskbound fsck --repair`, or the interrupted "
               "`diskbound upgrade`, before mounting\n");
  }
  PrintLikelyCause(report);
  if (!report.IsClean()) {
    fmt::print(std::cout, "the volume has {} problems\n", report.problem_count);
  }
  if (!report.NeedsRepair()) {
    fmt::print(std::cout, "the volume is clean\n");
  }
}

Task<Status> CheckDevice(Runtime& runtime, BlockDevice& device, const FsckArguments& arguments,
                         CheckExitCode& code) {
  CO_ASSIGN_OR_RETURN(const CheckReport report,
                      co_await CheckVolume(runtime, device, arguments.options));
  if (arguments.prints_json) {
    PrintJson(ConvertToJson(report));
  } else {
    PrintReport(report);
  }
  code = report.NeedsRepair() ? CheckExitCode::kUncorrected : CheckExitCode::kClean;
  co_return Status();
}

Task<Status> RepairDevice(Runtime& runtime, BlockDevice& device, const FsckArguments& arguments,
                          CheckExitCode& code) {
  CO_ASSIGN_OR_RETURN(
      const RepairReport report,
      co_await RepairVolume(runtime, device, arguments.options, arguments.were_hosts_reset,
                            DescribeToolProcess(arguments, device)));
  const bool was_clean = !report.before.NeedsRepair();
  if (arguments.prints_json) {
    nlohmann::ordered_json json = ConvertToJson(report.after);
    json["repair"] = {{"problem_count", report.before.problem_count},
                      {"problems", ConvertToJson(report.before.problems)},
                      {"suggests_lost_write", report.before.SuggestsLostWrite()},
                      {"written_sector_count", report.written_sector_count},
                      {"salvaged_inode_count", report.salvaged_inode_count},
                      {"salvaged_paths", report.salvaged_paths}};
    PrintJson(json);
  } else {
    PrintProblems(report.before.problems, report.before.problem_count);
    PrintLikelyCause(report.before);
    for (const std::string& path : report.salvaged_paths) {
      fmt::print(std::cout, "salvaged {}\n", QuoteText(path));
    }
    if (!was_clean || report.written_sector_count > 0) {
      fmt::print(std::cout, "wrote {} sectors and salvaged {} inodes; after the repair:\n",
                 report.written_sector_count, report.salvaged_inode_count);
    }
    PrintReport(report.after);
  }
  if (!report.after.IsClean()) {
    code = CheckExitCode::kUncorrected;
  } else {
    code = was_clean ? CheckExitCode::kClean : CheckExitCode::kCorrected;
  }
  co_return Status();
}

Task<Status> RunFsck(EventLoop& loop, BlockDevice& device, FsckArguments arguments,
                     CheckExitCode& code) {
  std::mutex mutex;
  std::set<std::string> printed_lines;
  arguments.options.report_problem = [&](const Problem& problem) {
    const std::scoped_lock lock(mutex);
    if (const auto [line, is_new] = printed_lines.insert(problem.ToString()); is_new) {
      fmt::print(std::cerr, "preliminary: {}\n", *line);
    }
  };
  std::vector<std::unique_ptr<WorkerThread>> threads(arguments.thread_count);
  for (std::unique_ptr<WorkerThread>& thread : threads) {
    // The disk server executes the commands of one initiator one at a time.
    const DeviceOptions options = {
        .location = arguments.location,
        .initiator_name = fmt::format("fsck-reader-{}", arguments.options.workers.size()),
        .is_read_only = true};
    CO_ASSIGN_OR_RETURN(thread, WorkerThread::Start(loop, [&](EventLoop& thread_loop) {
                          return OpenDevice(thread_loop, options);
                        }));
    arguments.options.workers.push_back(thread->GetCheckWorker());
  }
  co_return co_await RetryWhileNodeLeaves(loop, [&] {
    return (arguments.repairs ? RepairDevice : CheckDevice)(loop, device, arguments, code);
  });
}

void DefineFsck(CLI::App& application) {
  const auto arguments = std::make_shared<FsckArguments>();
  arguments->options.report_progress = PrintProgress;
  CLI::App& command =
      AddDeviceCommand(application, "fsck", "Check a volume that no node is using", *arguments);
  command.add_flag("--verify-data", arguments->options.verify_data,
                   "Also read all file data and compare it with its checksums");
  CLI::Option* repair = command.add_flag(
      "--repair", arguments->repairs, "Repair the damage, and move detached files to /lost+found");
  AddHostsWereResetFlag(command, arguments->were_hosts_reset)->needs(repair);
  command.add_option("--threads", arguments->thread_count, "Further threads that check files")
      ->check(CLI::Range(0, 32))
      ->capture_default_str();
  AddJsonFlag(command, *arguments);
  SetCheckAction(command, [arguments](CheckExitCode& code) {
    return RunOnDevice(*arguments,
                       arguments->repairs ? DeviceAccess::kExclusive : DeviceAccess::kRead,
                       [&](EventLoop& loop, BlockDevice& device) {
                         return RunFsck(loop, device, *arguments, code);
                       });
  });
}

const CommandRegistration kFsckRegistration(DefineFsck);

}  // namespace
}  // namespace diskbound
