#include "tools/fsck/orphan_check.h"

#include "base/concurrency.h"
#include "format/tree_removal.h"
#include "format/version_records.h"
#include "tools/fsck/file_check.h"
#include "tools/fsck/snapshot_reader.h"
#include "tools/fsck/validity.h"

namespace diskbound {
namespace {

Task<Status> CheckOrphan(Analysis& analysis, const OrphanListing& listing) {
  std::vector<RecordValue> values(kDirectoryRecordCount);
  if (analysis.reader.IsAllocatable(listing.block)) {
    CO_ASSIGN_OR_RETURN(values, co_await analysis.reader.ReadRecords(GetFirstSector(listing.block),
                                                                     kDirectoryRecordCount));
  }
  const PathNode file(nullptr, "", {listing.block, values[0].allocation_id});
  const std::optional<Inode> inode = values[0].Decode<Inode>(file.id.allocation_id);
  std::string_view reason;
  if (!inode) {
    reason = "is free or damaged";
  } else if (inode->link_count != 0) {
    reason = "has links";
  } else if (inode->mode != 0 && !HasFileType(*inode)) {
    reason = "has an invalid mode";
  } else if (S_ISDIR(inode->mode) && !inode->is_removed_tree &&
             !values[kRootBucketIndex].Decode<Tombstone>(file.id.allocation_id)) {
    reason = "is a directory whose root bucket is no tombstone";
  } else if (!analysis.owned_blocks.MarkVisited(listing.block)) {
    reason = "is listed twice or has an entry";
  }
  if (reason.empty() && inode->is_copy) {
    CO_ASSIGN_OR_RETURN(
        const std::optional<RecordCopy> copy,
        co_await ReadRecordCopy(analysis.superblock, analysis.reader, listing.block));
    if (copy && analysis.plans_repair) {
      analysis.copy_blocks.Insert(listing.block);
    } else if (!copy) {
      reason = "is a damaged copy of a record, so reads of that record in snapshots fail";
      analysis.suspects.relisted_orphans.insert(file.id);
    }
  }
  if (!reason.empty()) {
    analysis.Report(ProblemType::kBadOrphan, file,
                    fmt::format("it is listed as an orphan, but {}", reason));
    analysis.AddFix(listing.removal);
    co_return Status();
  }
  if (IsUnfinishedTree(*inode)) {
    analysis.removed_trees.emplace_back(file.id, inode->removal.cursor);
  }
  CheckReport& report = analysis.report;
  ++report.orphan_inode_count;
  report.orphan_block_count += analysis.MarkRecordBlock(file, listing.block);
  CO_ASSIGN_OR_RETURN(const FileSummary summary,
                      co_await CheckFileContents(analysis, file, *inode, /*is_orphan=*/true));
  report.orphan_block_count += summary.block_count;
  if (summary.has_damaged_tree) {
    analysis.AddFix(listing.removal);
  }
  co_return Status();
}

}  // namespace

Task<Status> CheckOrphans(Analysis& analysis) {
  const std::vector<OrphanListing> listings = std::exchange(analysis.orphans, {});
  co_return co_await ForEachConcurrently(
      listings, kInodeConcurrency,
      [&analysis](const OrphanListing& listing) { return CheckOrphan(analysis, listing); });
}

}  // namespace diskbound
