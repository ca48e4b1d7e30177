#include "tools/fsck/plain_file_check.h"

#include <sys/stat.h>

#include "base/concurrency.h"
#include "format/usage_records.h"
#include "tools/fsck/file_check.h"
#include "tools/fsck/usage_check.h"

namespace diskbound {
namespace {

Task<Status> CheckPlainFile(Analysis& analysis, PlainFile& plain, const RecordValue& value) {
  const InodeId id = plain.entry.inode;
  const std::optional<Inode> inode = value.Decode<Inode>(id.allocation_id);
  if (!inode || (inode->mode & ~ALLPERMS) != S_IFREG || inode->link_count != 1 ||
      !analysis.owned_blocks.MarkVisited(id.block)) {
    co_return Status();
  }
  const PathNode file(plain.directory, plain.entry.name, id);
  analysis.report.used_block_count += analysis.MarkRecordBlock(file, id.block);
  CO_ASSIGN_OR_RETURN(const FileSummary summary,
                      co_await CheckFileContents(analysis, file, *inode, /*is_orphan=*/false));
  analysis.report.used_block_count += summary.block_count;
  analysis.project_usage[GetChargedProject(plain.directory.get(), *inode)] +=
      GetChargedUsage(id, *inode);
  plain.state =
      summary.has_damaged_tree ? PlainFile::State::kDamagedTree : PlainFile::State::kChecked;
  co_return Status();
}

// Reading all inodes first lets most files be checked one after the other without a suspension, in
// coroutine frames that stay in the processor's cache.
Task<Status> CheckPlainFiles(Analysis& analysis, std::vector<PlainFile>& files) {
  std::vector<SectorNumber> sectors(files.size());
  std::ranges::transform(files, sectors.begin(), [](const PlainFile& file) {
    return file.entry.inode.GetAddress().sector;
  });
  CO_ASSIGN_OR_RETURN(const std::vector<RecordValue> values,
                      co_await analysis.reader.ReadBatch(sectors));
  constexpr size_t kConcurrency = 8;
  co_return co_await ForEachConcurrently(files, kConcurrency, [&](PlainFile& file) {
    return CheckPlainFile(analysis, file, values[&file - files.data()]);
  });
}

}  // namespace

PlainFileCheck::Worker::Worker(const CheckWorker& check_worker, const Analysis& parent,
                               const CheckOptions& options)
    : thread(check_worker),
      volume{thread.runtime, thread.device, parent.superblock},
      analysis(volume, options, parent.suspects, parent.plans_repair, parent.shared_owned_blocks) {
  analysis.reader.SetGroupCount(parent.reader.GetGroupCount());
}

PlainFileCheck::PlainFileCheck(Analysis& analysis)
    : analysis_(analysis),
      worker_options_{.verify_data = analysis.options.verify_data,
                      .max_listed_problem_count = analysis.options.max_listed_problem_count,
                      .report_problem = analysis.options.report_problem} {
  for (const CheckWorker& worker : analysis.options.workers) {
    workers_.push_back(std::make_unique<Worker>(worker, analysis, worker_options_));
  }
}

Task<Status> PlainFileCheck::Check(std::vector<PlainFile>& files) {
  if (workers_.empty() || files.empty()) {
    co_return co_await CheckPlainFiles(analysis_, files);
  }
  Worker& worker = **std::ranges::min_element(workers_, {}, &Worker::batch_count);
  ++worker.batch_count;
  const Status status = co_await worker.thread.run(CheckPlainFiles(worker.analysis, files));
  --worker.batch_count;
  co_return status;
}

void PlainFileCheck::CollectFindings() {
  CheckReport& report = analysis_.report;
  for (const std::unique_ptr<Worker>& worker : workers_) {
    CheckReport found = std::exchange(worker->analysis.report, {});
    report.used_block_count += found.used_block_count;
    report.problem_count += found.problem_count;
    std::ranges::move(found.problems, std::back_inserter(report.problems));
    report.problems.resize(
        std::min(report.problems.size(), worker_options_.max_listed_problem_count));
    for (RecordFix& fix : std::exchange(worker->analysis.fixes, {})) {
      analysis_.AddFix(std::move(fix));
    }
    analysis_.has_new_conflict = analysis_.has_new_conflict || worker->analysis.has_new_conflict;
    for (const auto& [project, usage] : std::exchange(worker->analysis.project_usage, {})) {
      analysis_.project_usage[project] += usage;
    }
    analysis_.reader.MergeFindings(worker->analysis.reader);
  }
}

}  // namespace diskbound
