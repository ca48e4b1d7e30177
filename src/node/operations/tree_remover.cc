#include "node/operations/tree_remover.h"

#include <dirent.h>
#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/slot_area.h"
#include "format/tree_removal.h"
#include "node/operations/removed_directory_editor.h"
#include "node/operations/tree_expander.h"
#include "node/removal/trie_scan.h"
#include "node/session/garbage_inode.h"

namespace diskbound {
namespace {

using OpenFilesPointer = std::shared_ptr<const absl::flat_hash_set<BlockNumber>>;

// What one transaction passes to a garbage inode. The more files, the more of them share the
// compare-and-write on a group.
constexpr size_t kMaxBatchFileCount = 65536;
constexpr size_t kMaxBatchDirectoryCount = 128;
// The garbage inode of this many files fits in a node's reserve.
constexpr size_t kMinBatchFileCount = 64;
constexpr size_t kMaxStepEntryCount = 4096;
constexpr size_t kStepConcurrency = 32;
constexpr size_t kInodeReadConcurrency = 128;

// An expanded tree whose grace period has ended.
struct ReadyTree : ExpandedTree {
  // Has each of its files with a handle from before its removal.
  OpenFilesPointer open_files;
  // Set while the directory's cursor cannot advance, so that the steps unlink each file instead.
  std::optional<std::vector<uint8_t>> unlink_cursor;
  // `unlink_cursor` has reached the end.
  bool has_unlinked_each_file = false;
};

// The work on some consecutive leaves of one directory.
struct RemovalStep {
  [[nodiscard]] InodeId GetId() const { return tree.tree->id; }

  ReadyTree tree;
  RemovedDirectoryEditor editor;
  // Nothing after the last leaf.
  std::optional<std::vector<uint8_t>> next_cursor;
  // The blocks that the advance of the cursor frees, by birth epoch.
  std::map<uint32_t, std::vector<BlockRun>> runs;
  int64_t file_count = 0;
  // Why one of the leaves keeps an entry.
  std::optional<Error> error;
};

class TreeRemover {
 public:
  TreeRemover(Node& node, Session& session)
      : node_(node),
        session_(session),
        runner_(session.GetRunner()),
        trees_(session.GetRemovedTrees()),
        read_permits_(runner_.GetRuntime(), kInodeReadConcurrency),
        trees_ready_(runner_.GetRuntime()) {}

  Task<> RunExpander() { return RunTreeExpander(node_, session_, expanded_); }

  // Each batch of expanded trees waits until every node has reported the files that it had open.
  Task<> RunGracePeriods() {
    Membership& membership = session_.GetMembership();
    std::vector<ExpandedTree> waiting;
    for (;;) {
      std::ranges::copy(std::exchange(expanded_, {}), std::back_inserter(waiting));
      Result<absl::flat_hash_set<BlockNumber>> files = MakeError(EAGAIN);
      if (!waiting.empty()) {
        files = co_await WaitForOpenFiles(membership);
      }
      if (files) {
        const OpenFilesPointer open_files =
            std::make_shared<const absl::flat_hash_set<BlockNumber>>(std::move(*files));
        for (const ExpandedTree& tree : std::exchange(waiting, {})) {
          ready_.push_back({tree, open_files});
        }
        trees_ready_.NotifyAll();
      }
      if (!co_await membership.WaitForHeartbeat()) {
        trees_ready_.NotifyAll();
        co_return;
      }
      // A tree with a transient error gets another attempt.
      ready_.insert(ready_.end(), postponed_.begin(), postponed_.end());
      postponed_.clear();
      trees_ready_.NotifyAll();
    }
  }

  Task<> RunBatches() {
    while (!session_.IsRevoked()) {
      if (ready_.empty()) {
        co_await trees_ready_.Wait();
      } else {
        co_await RunBatch();
      }
    }
  }

 private:
  Task<> RunBatch() {
    const Superblock& superblock = runner_.GetSuperblock();
    const bool has_space = session_.GetAllocator().ExpectsSpace(
        GetMaxGarbageBlockCount(superblock, kMaxBatchFileCount * (Inode::kMaxExtentCount + 1)));
    entry_budget_ = has_space ? batch_file_count_ : kMinBatchFileCount;
    steps_.clear();
    const size_t worker_count = has_space ? kStepConcurrency : 1;
    std::vector<Task<>> workers;
    workers.reserve(worker_count);
    for (size_t index = 0; index < worker_count; ++index) {
      workers.push_back(PrepareSteps());
    }
    co_await WhenAll(std::move(workers));
    // The files of one transaction have the same snapshots.
    std::map<std::pair<uint16_t, uint32_t>, std::vector<RemovalStep>> batches;
    for (RemovalStep& step : steps_) {
      const Inode& inode = step.editor.GetInode();
      batches[{inode.former_project, inode.former_epoch}].push_back(std::move(step));
    }
    for (const auto& [membership, steps] : batches) {
      co_await CommitSteps(steps);
    }
  }

  Task<> PrepareSteps() {
    while (!ready_.empty() && entry_budget_ > 0 && steps_.size() < kMaxBatchDirectoryCount &&
           !session_.IsRevoked()) {
      const InodeId id = ready_.front().tree->id;
      RemovalStep step = {std::move(ready_.front()), {node_, session_, id}};
      ready_.pop_front();
      const Result<bool> has_work = co_await PrepareStep(step);
      if (!has_work) {
        HandleError(step, has_work.error());
      } else if (*has_work) {
        steps_.push_back(std::move(step));
      } else if (!step.tree.tree->has_ended) {
        ready_.push_back(std::move(step.tree));
      }
    }
  }

  void HandleError(const RemovalStep& step, const Error& error) {
    if (!IsLastingRemovalError(error)) {
      postponed_.push_back(step.tree);
      return;
    }
    spdlog::warn("cannot yet empty the removed directory in block {}: {}", step.GetId().block,
                 error.ToString());
    trees_.RecordFailure(*step.tree.tree);
  }

  // Returns false if `step` does not advance the directory's cursor.
  Task<Result<bool>> PrepareStep(RemovalStep& step) {
    ReadyTree& tree = step.tree;
    CO_ASSIGN_OR_RETURN(const bool is_unfinished, co_await step.editor.ReadInode());
    const Inode& inode = step.editor.GetInode();
    // If it is unfinished and has another parent, the reclaimer adds it again.
    if (!is_unfinished || inode.parent != tree.parent || tree.tree->has_ended) {
      trees_.RecordEnd(*tree.tree);
      co_return false;
    }
    if (!tree.unlink_cursor && !tree.has_unlinked_each_file &&
        step.editor.IsCoveredOnFullVolume()) {
      tree.unlink_cursor = inode.removal.cursor;
    }
    TrieScan scan(runner_.GetReader(), step.GetId(),
                  std::max(tree.unlink_cursor.value_or(inode.removal.cursor), inode.removal.cursor),
                  &runner_);
    for (bool has_more = true; has_more;) {
      std::vector<TreeEntry> entries;
      CO_ASSIGN_OR_RETURN(has_more, co_await ScanEntries(step, scan, entries));
      CO_RETURN_IF_ERROR(co_await HandleEntries(step, entries));
    }
    if (tree.unlink_cursor) {
      tree.unlink_cursor = scan.GetCursor();
      tree.has_unlinked_each_file = !tree.unlink_cursor;
      co_return false;
    }
    if (step.error && tree.has_unlinked_each_file) {
      co_return tl::unexpected(*step.error);
    }
    if (step.error) {
      tree.unlink_cursor = inode.removal.cursor;
      co_return false;
    }
    step.next_cursor = scan.GetCursor();
    for (const BlockNumber block : scan.GetPassedBlocks()) {
      step.runs[inode.birth_epoch].push_back({block, 1});
    }
    co_return true;
  }

  // Adds the entries of at least one leaf. Returns whether the step may have more.
  Task<Result<bool>> ScanEntries(RemovalStep& step, TrieScan& scan,
                                 std::vector<TreeEntry>& entries) {
    while (entries.size() < kMaxStepEntryCount) {
      const Result<RecordVersionPointer> peeked =
          co_await (step.tree.unlink_cursor ? scan.PeekIntactLeaf() : scan.PeekLeaf());
      if (IsDamage(peeked) && !step.tree.unlink_cursor) {
        step.error = peeked.error();
        co_return false;
      }
      CO_ASSIGN_OR_RETURN(const RecordVersionPointer version, peeked);
      if (!version) {
        co_return false;
      }
      CO_ASSIGN_OR_RETURN(LeafBucket leaf, co_await ReadFinalLeaf(runner_, version));
      scan.PopLeaf();
      entry_budget_ -= std::min(entry_budget_, leaf.entries.size() + 1);
      for (DirectoryEntry& entry : leaf.entries) {
        entries.push_back({version->address, std::move(entry)});
      }
      if (entry_budget_ == 0) {
        co_return false;
      }
    }
    co_return true;
  }

  // Returns false if the file needs a transaction on its inode.
  Task<bool> TryAddFile(RemovalStep& step, const DirectoryEntry& entry) {
    const absl::flat_hash_set<BlockNumber>& open_files = *step.tree.open_files;
    if (step.tree.unlink_cursor || open_files.contains(entry.inode.block) ||
        open_files.contains(kPinningMarker.block)) {
      co_return false;
    }
    const Semaphore::Permit permit = co_await read_permits_.Acquire();
    const auto version = co_await runner_.GetReader().Read(entry.inode.GetAddress());
    const std::optional<Inode> inode =
        version && !(*version)->is_pending ? DecodeBody<Inode>((*version)->body) : std::nullopt;
    const bool is_added = inode && MayBeFreedWithParent(*inode) && inode->parent == step.GetId() &&
                          step.editor.IsRemovable(*inode) &&
                          !session_.GetCoverage().MayCoverOrphan(*inode) &&
                          AppendFileRuns(runner_.GetSuperblock(), entry.inode.block, *inode,
                                         step.runs[inode->birth_epoch]);
    step.file_count += is_added ? 1 : 0;
    co_return is_added;
  }

  Task<Status> HandleEntries(RemovalStep& step, const std::vector<TreeEntry>& entries) {
    std::vector<TreeEntry> others;
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        entries, kInodeReadConcurrency, [&](const TreeEntry& entry) -> Task<Status> {
          if (entry.entry.type == DT_DIR) {
            step.error = MakeError(ErrorKind::kCorruption,
                                   "its subdirectory in block {} is damaged or needs free space",
                                   entry.entry.inode.block)
                             .value();
          } else if (!co_await TryAddFile(step, entry.entry)) {
            others.push_back(entry);
          }
          co_return session_.IsRevoked() ? MakeError(ErrorKind::kRevoked) : Status();
        }));
    std::ranges::sort(others, {}, &TreeEntry::leaf);
    for (std::span<const TreeEntry> rest = others; !rest.empty();) {
      CO_ASSIGN_OR_RETURN(const size_t count, co_await step.editor.RemoveEntries(rest));
      rest = rest.subspan(count);
    }
    if (step.editor.GetSkippedEntryError()) {
      step.error = step.editor.GetSkippedEntryError();
    }
    co_return Status();
  }

  Task<Status> WriteSteps(Transaction& transaction, std::span<const RemovalStep> steps) {
    transaction.SetVersioning(Transaction::Versioning::kNone);
    transaction.SetPaced();
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        steps, steps.size(), [&](const RemovalStep& step) -> Task<Status> {
          CO_ASSIGN_OR_RETURN(Inode inode, co_await step.editor.AdvanceStepCount(transaction));
          if (step.next_cursor) {
            inode.removal.cursor = *step.next_cursor;
          } else {
            inode.removal = {.is_finished = true};
          }
          transaction.Write(step.GetId().GetAddress(), inode);
          co_return Status();
        }));
    Coverage& coverage = session_.GetCoverage();
    const ProjectMembership membership = GetFormerMembership(steps.front().editor.GetInode());
    std::vector<BlockRun> free_runs;
    std::vector<BlockRun> covered_runs;
    uint32_t min_birth_epoch = UINT32_MAX;
    for (const RemovalStep& step : steps) {
      transaction.GetAllocationLog().usage.inode_count -= step.file_count;
      for (const auto& [birth_epoch, runs] : step.runs) {
        const bool is_covered =
            coverage.FindNewestEpoch(membership, birth_epoch, transaction.GetEpoch()).has_value();
        std::ranges::copy(runs, std::back_inserter(is_covered ? covered_runs : free_runs));
        min_birth_epoch = is_covered ? std::min(min_birth_epoch, birth_epoch) : min_birth_epoch;
      }
    }
    CO_RETURN_IF_ERROR(covered_runs.empty() ? Status() : CheckVolumeNotFull(session_));
    if (!free_runs.empty()) {
      CountBranch("tree_removal.files_freed");
      CO_RETURN_IF_ERROR(co_await AddGarbageRuns(session_, transaction, std::move(free_runs), {},
                                                 ReserveAccess::kVolumeReserve));
    }
    if (!covered_runs.empty()) {
      CountBranch("tree_removal.files_retained");
      CO_RETURN_IF_ERROR(
          co_await AddGarbageRuns(session_, transaction, std::move(covered_runs),
                                  coverage.MakeRetainedGarbage(membership, min_birth_epoch)));
    }
    co_return Status();
  }

  Task<> CommitSteps(std::span<const RemovalStep> steps) {
    const Status status = co_await session_.Run(
        [&](Transaction& transaction) { return WriteSteps(transaction, steps); },
        Visibility::kInternal);
    batch_file_count_ = std::clamp(status ? batch_file_count_ * 2 : batch_file_count_ / 4,
                                   kMinBatchFileCount, kMaxBatchFileCount);
    for (const RemovalStep& step : steps) {
      // One step's damage or need for a block must not stall the others.
      if (!status && steps.size() > 1 && IsLastingRemovalError(status.error())) {
        co_await CommitSteps(std::span(&step, 1));
      } else if (!status && IsOutOfBlocks(status) &&
                 std::cmp_greater(step.file_count, 2 * kMinBatchFileCount)) {
        postponed_.push_back(step.tree);
      } else if (!status) {
        HandleError(step, status.error());
      } else if (step.next_cursor) {
        ready_.push_back(step.tree);
      } else {
        trees_.RecordEnd(*step.tree.tree);
      }
    }
  }

  Node& node_;
  Session& session_;
  TransactionRunner& runner_;
  RemovedTrees& trees_;
  Semaphore read_permits_;
  WaitQueue trees_ready_;
  std::vector<ExpandedTree> expanded_;
  std::deque<ReadyTree> ready_;
  std::vector<ReadyTree> postponed_;
  // Of the batch that is being prepared.
  std::vector<RemovalStep> steps_;
  size_t entry_budget_ = 0;
  size_t batch_file_count_ = kMaxBatchFileCount;
};

}  // namespace

Task<> RunTreeRemover(Node& node, Session& session) {
  (co_await GetCallContext()).label = "reclamation";
  TreeRemover remover(node, session);
  std::vector<Task<>> loops;
  loops.push_back(remover.RunExpander());
  loops.push_back(remover.RunGracePeriods());
  loops.push_back(remover.RunBatches());
  co_await WhenAll(std::move(loops));
}

}  // namespace diskbound
