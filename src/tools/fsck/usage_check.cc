#include "tools/fsck/usage_check.h"

#include "format/usage_records.h"

namespace diskbound {
namespace {

Task<Status> AddUsageBlock(Analysis& analysis, const UsageBlockEntry& entry,
                           std::map<ProjectId, Usage>& sums) {
  const BlockNumber block = entry.block.block;
  if (!analysis.reader.IsAllocatable(block) || !analysis.MarkBlocks(block)) {
    analysis.Report(ProblemType::kCrossLinkedBlock, block,
                    fmt::format("the usage block {} is out of bounds or has another owner", block));
    co_return Status();
  }
  ++analysis.report.used_block_count;
  CO_ASSIGN_OR_RETURN(
      const std::vector<RecordValue> values,
      co_await analysis.reader.ReadRecords(GetFirstSector(block), kSectorsPerBlock));
  std::vector<UsageRecord> records;
  for (const RecordValue& value : values) {
    const RecordAddress address = entry.block.GetAddress(records.size());
    const std::optional<UsageRecord> record = value.Decode<UsageRecord>(address.allocation_id);
    if (!record) {
      analysis.ReportBadRecord("usage record", address);
      analysis.AddFix(ReplaceRecord(RepairStage::kAccounting, address, UsageRecord()));
    }
    records.push_back(record.value_or(UsageRecord()));
  }
  for (const auto& [root, project] : analysis.projects) {
    UsageRecord& record = records[GetIndexInBlock(GetUsageAddress(entry.block, project.id).sector)];
    if (const UsageCounter& counter = record.GetCounter(project.id);
        HasCounterOf(entry, project.id) && counter.owner != kNoIncarnation) {
      CO_ASSIGN_OR_RETURN(const Journal journal,
                          co_await analysis.reader.ReadJournal(counter.owner));
      sums[project.id] += counter.total + GetUsageDelta(journal, project.id);
    }
  }
  co_return Status();
}

}  // namespace

ProjectId GetChargedProject(const PathNode* directory, const Inode& inode) {
  return HasStoredProject(inode) ? inode.project
         : directory != nullptr  ? directory->project
                                 : kVolumeProject;
}

Task<Status> CheckProjectUsage(Analysis& analysis) {
  std::map<ProjectId, Usage> sums;
  for (const UsageBlockEntry& entry : analysis.usage_blocks) {
    CO_RETURN_IF_ERROR(co_await AddUsageBlock(analysis, entry, sums));
  }
  // The passes of a repair skip the files that an earlier one has verified.
  for (const auto& [root, project] : analysis.projects) {
    const Usage counted = project.base_usage + sums[project.id];
    if (const Usage found = analysis.project_usage[project.id];
        project.count_epoch != 0 && !project.NeedsRecount() && !analysis.plans_repair &&
        counted != found && analysis.project_paths.contains(root)) {
      analysis.report.usage_differences.push_back({analysis.project_paths[root], counted, found});
    }
  }
  co_return Status();
}

}  // namespace diskbound
