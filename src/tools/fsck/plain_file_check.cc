#include "tools/fsck/plain_file_check.h"

#include <sys/stat.h>

#include "base/concurrency.h"
#include "format/usage_records.h"
#include "tools/fsck/file_check.h"
#include "tools/fsck/parent_check.h"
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
  const uint64_t problem_count = analysis.report.problem_count;
  analysis.report.used_block_count += analysis.MarkRecordBlock(file, id.block);
  CheckParent(analysis, file, *inode, plain.directory->id);
  CO_ASSIGN_OR_RETURN(const FileSummary summary,
                      co_await CheckFileContents(analysis, file, *inode, /*is_orphan=*/false));
  analysis.report.used_block_count += summary.block_count;
  analysis.project_usage[GetChargedProject(plain.directory.get(), *inode)] +=
      GetChargedUsage(id, *inode);
  if (analysis.report.problem_count == problem_count) {
    plain.intact_block_count = 1 + summary.block_count;
  }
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
      own_thread_{analysis.volume.runtime, analysis.volume.device, std::identity()},
      worker_options_{.verify_data = analysis.options.verify_data,
                      .max_listed_problem_count = analysis.options.max_listed_problem_count,
                      .report_problem = analysis.options.report_problem} {
  for (const CheckWorker& worker : analysis.options.workers) {
    workers_.push_back(std::make_unique<Worker>(worker, analysis, worker_options_));
  }
  if (workers_.empty() && analysis.verified_files) {
    workers_.push_back(std::make_unique<Worker>(own_thread_, analysis, worker_options_));
  }
}

Task<Status> PlainFileCheck::RecordResult(const PlainFile& file) {
  const InodeId id = file.entry.inode;
  if (file.intact_block_count) {
    analysis_.verified_files->AddFile(id, *file.intact_block_count);
    co_return Status();
  }
  // A second check, whose findings are dropped, tells which blocks the first has marked.
  analysis_.verified_files->AddOtherFile(id);
  Suspects suspects(analysis_.volume);
  const CheckOptions options;
  Analysis analysis(analysis_.volume, options, suspects, /*should_plan_repair=*/true,
                    std::make_shared<BlockSet>(analysis_.volume));
  analysis.verified_files = analysis_.verified_files;
  analysis.reader.SetGroupCount(analysis_.reader.GetGroupCount());
  CO_ASSIGN_OR_RETURN(const RecordValue value,
                      co_await analysis.reader.ReadRecord(id.GetAddress().sector));
  PlainFile copy = {file.directory, file.entry};
  co_return co_await CheckPlainFile(analysis, copy, value);
}

Task<Status> PlainFileCheck::Check(std::vector<PlainFile>& files) {
  if (analysis_.verified_files && !analysis_.verified_files->IsFirstPass()) {
    for (PlainFile& file : files) {
      analysis_.verified_files->AddFile(file.entry.inode, /*block_count=*/0);
      file.state = PlainFile::State::kChecked;
    }
    co_return Status();
  }
  if (workers_.empty() || files.empty()) {
    co_return co_await CheckPlainFiles(analysis_, files);
  }
  Worker& worker = **std::ranges::min_element(workers_, {}, &Worker::batch_count);
  ++worker.batch_count;
  const Status status = co_await worker.thread.run(CheckPlainFiles(worker.analysis, files));
  --worker.batch_count;
  CO_RETURN_IF_ERROR(status);
  for (const PlainFile& file : files) {
    if (analysis_.verified_files && file.state != PlainFile::State::kUnchecked) {
      CO_RETURN_IF_ERROR(co_await RecordResult(file));
    }
  }
  co_return Status();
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
    analysis_.may_free_inode |= worker->analysis.may_free_inode;
    analysis_.reader.MergeFindings(worker->analysis.reader);
  }
}

}  // namespace diskbound
