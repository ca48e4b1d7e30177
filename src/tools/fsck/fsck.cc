#include "tools/fsck/fsck.h"

#include <algorithm>

#include "tools/admin/maintenance.h"
#include "tools/admin/text.h"
#include "tools/fsck/analysis.h"

namespace diskbound {
namespace {

constexpr auto kProblemTypeNames = std::to_array<std::string_view>(
    {"bad_superblock",  "bad_record",         "bad_checksum",     "missing_journal",
     "bad_window",      "cross_linked_block", "leaked_block",     "unallocated_block",
     "leaked_inode",    "dangling_entry",     "wrong_entry_type", "misplaced_entry",
     "duplicate_name",  "bad_name",           "wrong_link_count", "wrong_parent",
     "directory_cycle", "bad_inode",          "bad_extent",       "wrong_block_count",
     "bad_orphan",      "wrong_usage",        "lost_write"});
static_assert(kProblemTypeNames.size() == static_cast<size_t>(ProblemType::kLostWrite) + 1);

}  // namespace

std::string_view GetProblemTypeName(ProblemType type) {
  return kProblemTypeNames[static_cast<size_t>(type)];
}

std::string Problem::ToString() const {
  return fmt::format("{}: {}{}", GetProblemTypeName(type),
                     path.empty() ? "" : QuoteText(path) + ": ", description);
}

bool CheckReport::SuggestsLostWrite() const {
  const auto is_leak = [](const Problem& problem) {
    return problem.type == ProblemType::kLeakedBlock || problem.type == ProblemType::kLeakedInode;
  };
  const auto is_accounting_error = [&](const Problem& problem) {
    return is_leak(problem) || problem.type == ProblemType::kUnallocatedBlock ||
           problem.type == ProblemType::kWrongUsage;
  };
  return std::ranges::any_of(problems, is_leak) &&
         std::ranges::all_of(problems, is_accounting_error);
}

Task<Result<CheckReport>> CheckVolume(Runtime& runtime, BlockDevice& device, CheckOptions options) {
  CO_ASSIGN_OR_RETURN(const AdminVolume volume,
                      co_await AdminVolume::OpenWithFallback(runtime, device));
  ActivityMonitor monitor(volume);
  if (options.detect_activity) {
    CO_RETURN_IF_ERROR(co_await monitor.StartAndWatchBriefly());
  }
  Suspects suspects(volume);
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Analysis> analysis,
                      co_await AnalyzeVolume(volume, options, suspects, /*plans_repair=*/false));
  if (options.detect_activity) {
    // A node whose heartbeats are delayed must not cause a report of damage.
    CO_RETURN_IF_ERROR(co_await monitor.Watch(
        analysis->report.IsClean() ? Duration() : volume.superblock.lease_period));
  }
  co_return std::move(analysis->report);
}

}  // namespace diskbound
