#include "node/operations/tree_remover.h"

#include <dirent.h>
#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/lost_and_found.h"
#include "format/slot_area.h"
#include "format/tree_removal.h"
#include "node/directory/bucket_merge.h"
#include "node/operations/create.h"
#include "node/paths/directory_change.h"
#include "node/removal/removal_policy.h"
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
constexpr size_t kStepConcurrency = 8;
constexpr size_t kInodeReadConcurrency = 128;
// Each may add an orphan and a copy to the allocation log.
constexpr size_t kMaxUnlinkCount = Journal::kMaxOrphanCount / 2;

// A removed directory whose grace period has ended.
struct ReadyTree {
  InodeId id;
  // Has each of its files with a handle from before its removal.
  OpenFilesPointer open_files;
};

struct TreeEntry {
  RecordAddress leaf;
  DirectoryEntry entry;
};

// The work on some consecutive leaves of one directory.
struct RemovalStep {
  ReadyTree tree;
  // The step is valid while the directory's `removal` equals that of this value.
  Inode inode;
  // Nothing after the last leaf.
  std::optional<std::vector<uint8_t>> next_cursor;
  // The blocks that the advance of the cursor frees, by birth epoch.
  std::map<uint32_t, std::vector<BlockRun>> runs;
  int64_t file_count = 0;
  // The volume has no block for a garbage inode that a snapshot would retain, so the step unlinks
  // each file. It takes all remaining leaves, since the cursor may be unable to advance.
  bool unlinks_each_file = false;
};

const Credentials& GetRemoverCredentials() {
  static const Credentials credentials = {.ignores_default_acl = true};
  return credentials;
}

// Returns the leaf `version` once none of its deferred intents can commit.
Task<Result<LeafBucket>> ReadFinalLeaf(TransactionRunner& runner, RecordVersionPointer version) {
  RecordReader& reader = runner.GetReader();
  for (Backoff backoff(runner.GetVolume());;) {
    bool is_final = true;
    for (const Stamp stamp : version->deferred_intents) {
      // A later use of this node's own intent fails its check of the directory.
      if (reader.IsUnused(stamp)) {
        continue;
      }
      CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await reader.ReadDeferredOutcome(stamp));
      is_final &= outcome == Outcome::kAborted;
      if (outcome == Outcome::kPending) {
        CO_RETURN_IF_ERROR(co_await runner.TryDecideDeferredIntent(stamp, backoff));
      }
    }
    if (is_final) {
      co_return version->Decode<LeafBucket>();
    }
    CO_ASSIGN_OR_RETURN(version, co_await runner.ReadResolvedRecord(version->address));
  }
}

// Makes the commit depend on the directory of `step`, and returns its next value. Fails with EAGAIN
// if another node has worked on it.
Task<Result<Inode>> AdvanceStepCount(Transaction& transaction, const RemovalStep& step) {
  const Result<Inode> current = co_await transaction.Read<Inode>(step.tree.id.GetAddress());
  if (HasErrorCode(current, ESTALE) || (current && current->removal != step.inode.removal)) {
    co_return MakeError(EAGAIN);
  }
  CO_ASSIGN_OR_RETURN(Inode inode, current);
  ++inode.removal.step_count;
  co_return inode;
}

// Snapshots go on reading the leaf, so the entry stays in it. Returns false if the intent is full.
Task<Result<bool>> RemoveTreeEntry(Transaction& transaction, InodeId directory,
                                   const TreeEntry& removed) {
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                      co_await transaction.Load(removed.leaf, /*allows_cached=*/false));
  CO_ASSIGN_OR_RETURN(LeafBucket leaf, version->Decode<LeafBucket>());
  const auto entry = std::ranges::find(leaf.entries, removed.entry.name, &DirectoryEntry::name);
  if (entry == leaf.entries.end() || entry->inode != removed.entry.inode) {
    co_return MakeError(EAGAIN);
  }
  leaf.RemoveInPlace(entry - leaf.entries.begin(), transaction.GetEpoch());
  const RecordVersionPointer original = transaction.GetOriginal(removed.leaf);
  if (version != original &&
      !FitsInRecord(EncodeBody(leaf), original->body, original->tag, original->tag)) {
    co_return false;
  }
  transaction.Write(removed.leaf, leaf);
  transaction.SetDirectory(removed.leaf, directory);
  co_return true;
}

// Returns the position of the first name that starts with `prefix` and has no entry. `name` must
// outlive `editor`.
Task<Result<EntryEditor::Position>> FindUnusedName(Node& node, EntryEditor& editor,
                                                   std::string prefix, EntryName& name) {
  for (int index = 0;; ++index) {
    name.name = index == 0 ? prefix : fmt::format("{}.{}", prefix, index);
    CO_ASSIGN_OR_RETURN(const LocatedEntry located,
                        co_await LocateEntry(node, editor, GetRemoverCredentials(), name));
    if (!located.position.entry) {
      co_return located.position;
    }
  }
}

// Like OpenLostAndFound, which a task of the session must not call.
Task<Result<InodeId>> FindOrCreateLostAndFound(Node& node, Session& session) {
  for (int index = 0;; ++index) {
    const EntryName name = {node.volume.GetSuperblock().GetRootInode(),
                            index == 0 ? std::string(kLostAndFoundName)
                                       : fmt::format("{}.{}", kLostAndFoundName, index)};
    std::optional<InodeId> id;
    CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
      EntryEditor editor(session, node.trie, transaction);
      CO_ASSIGN_OR_RETURN(const LocatedEntry located,
                          co_await LocateEntry(node, editor, GetRemoverCredentials(), name));
      if (const std::optional<DirectoryEntry>& entry = located.position.entry) {
        CO_ASSIGN_OR_RETURN(const Inode inode, co_await ReadEntryInode(transaction, entry->inode));
        id = IsPrivateDirectory(inode.mode, inode.uid) ? std::optional(entry->inode) : std::nullopt;
        co_return Status();
      }
      Inode inode = {.mode = S_IFDIR | S_IRWXU};
      CO_ASSIGN_OR_RETURN(const Attributes created,
                          co_await WriteNewInode(session, transaction, GetRemoverCredentials(),
                                                 name, located.parent, inode));
      id = created.id;
      editor.Put(located.position, created.id, DT_DIR);
      co_return co_await editor.Finish();
    }));
    if (id) {
      co_return *id;
    }
  }
}

class TreeRemover {
 public:
  TreeRemover(Node& node, Session& session)
      : node_(node),
        session_(session),
        runner_(session.GetRunner()),
        trees_(session.GetRemovedTrees()),
        max_tree_count_(std::max<size_t>(
            OrphanQueue::kCapacity / 4,
            runner_.GetSuperblock().orphan_record_count * OrphanQueue::kCapacity / 4)),
        read_permits_(runner_.GetRuntime(), kInodeReadConcurrency),
        trees_ready_(runner_.GetRuntime()) {}

  // Each batch of new trees waits until every node has reported the files that it had open.
  Task<> RunGracePeriods() {
    Membership& membership = session_.GetMembership();
    std::vector<InodeId> waiting;
    for (;;) {
      std::ranges::copy(trees_.TakeNewTrees(), std::back_inserter(waiting));
      Result<absl::flat_hash_set<BlockNumber>> files = MakeError(EAGAIN);
      if (!waiting.empty()) {
        files = co_await WaitForOpenFiles(membership);
      }
      if (files) {
        const OpenFilesPointer open_files =
            std::make_shared<const absl::flat_hash_set<BlockNumber>>(std::move(*files));
        for (const InodeId id : std::exchange(waiting, {})) {
          ready_.push_back({id, open_files});
        }
        trees_ready_.NotifyAll();
      }
      if (!co_await membership.WaitForHeartbeat()) {
        trees_ready_.NotifyAll();
        co_return;
      }
      // A postponed tree, or one with a transient error, gets another attempt.
      ready_.insert(ready_.begin(), postponed_.begin(), postponed_.end());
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
      batches[{step.inode.former_project, step.inode.former_epoch}].push_back(std::move(step));
    }
    for (const auto& [membership, steps] : batches) {
      co_await CommitSteps(steps);
    }
  }

  // Takes the newest trees first, which keeps their number low.
  Task<> PrepareSteps() {
    while (!ready_.empty() && entry_budget_ > 0 && steps_.size() < kMaxBatchDirectoryCount &&
           !session_.IsRevoked()) {
      RemovalStep step = {std::move(ready_.back())};
      ready_.pop_back();
      const Result<bool> has_work = co_await PrepareStep(step);
      if (!has_work) {
        HandleError(step.tree, has_work.error());
      } else if (*has_work) {
        steps_.push_back(std::move(step));
      }
    }
  }

  void HandleError(const ReadyTree& tree, const Error& error) {
    const Status status = tl::unexpected(error);
    if (!IsDamage(status) && error.code != ENOSPC && error.code != EDQUOT) {
      postponed_.push_back(tree);
      return;
    }
    spdlog::warn("cannot yet empty the removed directory in block {}: {}", tree.id.block,
                 error.ToString());
    trees_.RecordFailure(tree.id);
  }

  // A wait for blocks would time out, since it waits for the running removals too.
  Status CheckVolumeNotFull() {
    return session_.GetAllocator().ExpectsSpace(kSectorsPerBlock) ? Status() : MakeError(ENOSPC);
  }

  // Each unfinished tree occupies the orphan queue. Beyond the limit, one leaf per heartbeat may
  // add further ones.
  bool MayAddTrees() {
    const Instant now = runner_.GetRuntime().Now();
    if (trees_.GetCount() < max_tree_count_) {
      return true;
    }
    if (ready_.size() + postponed_.size() + steps_.size() + kStepConcurrency < trees_.GetCount() ||
        now < next_excess_time_) {
      return false;
    }
    next_excess_time_ = now + runner_.GetSuperblock().GetHeartbeatInterval();
    return true;
  }

  // Returns false if the tree is finished.
  Task<Result<bool>> PrepareStep(RemovalStep& step) {
    const InodeId id = step.tree.id;
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                        co_await runner_.ReadResolvedRecord(id.GetAddress()));
    step.inode = DecodeBody<Inode>(version->body).value_or(Inode());
    if (!IsUnfinishedTree(step.inode)) {
      trees_.RecordEnd(id);
      co_return false;
    }
    step.unlinks_each_file =
        session_.GetCoverage().MayCoverOrphan(step.inode) && !CheckVolumeNotFull();
    TrieScan scan(runner_.GetReader(), id, step.inode.removal.cursor, &runner_);
    step.next_cursor = step.inode.removal.cursor;
    for (bool has_more = true; has_more;) {
      std::vector<TreeEntry> entries;
      CO_ASSIGN_OR_RETURN(has_more, co_await ScanEntries(step, scan, entries));
      CO_RETURN_IF_ERROR(co_await HandleEntries(step, entries));
    }
    step.next_cursor = scan.GetCursor();
    if (step.next_cursor == step.inode.removal.cursor) {
      co_return MakeError(EAGAIN);
    }
    for (const BlockNumber block : scan.GetPassedBlocks()) {
      step.runs[step.inode.birth_epoch].push_back({block, 1});
    }
    co_return true;
  }

  // Adds the entries of at least one leaf, unless its subdirectories must wait. Returns whether the
  // step may have more.
  Task<Result<bool>> ScanEntries(const RemovalStep& step, TrieScan& scan,
                                 std::vector<TreeEntry>& entries) {
    const auto is_directory = [](const DirectoryEntry& entry) { return entry.type == DT_DIR; };
    for (bool has_directory = false; entries.size() < kMaxStepEntryCount && !has_directory;) {
      CO_ASSIGN_OR_RETURN(const RecordVersionPointer version, co_await scan.PeekLeaf());
      if (!version) {
        co_return false;
      }
      CO_ASSIGN_OR_RETURN(LeafBucket leaf, co_await ReadFinalLeaf(runner_, version));
      has_directory = std::ranges::any_of(leaf.entries, is_directory);
      if (has_directory && !MayAddTrees()) {
        co_return false;
      }
      scan.PopLeaf();
      entry_budget_ -= std::min(entry_budget_, leaf.entries.size() + 1);
      for (DirectoryEntry& entry : leaf.entries) {
        entries.push_back({version->address, std::move(entry)});
      }
      if (entry_budget_ == 0 && !step.unlinks_each_file) {
        co_return false;
      }
    }
    co_return true;
  }

  [[nodiscard]] bool IsRemovable(const RemovalStep& step, const Inode& inode) const {
    return MayEmptyDirectory(step.inode.removal, step.inode, runner_.GetSuperblock().volume_key) &&
           MayRemoveInode(step.inode.removal, step.inode, inode);
  }

  // Returns false if the file needs a transaction on its inode.
  Task<bool> TryAddFile(RemovalStep& step, const DirectoryEntry& entry) {
    const absl::flat_hash_set<BlockNumber>& open_files = *step.tree.open_files;
    if (entry.type == DT_DIR || step.unlinks_each_file || open_files.contains(entry.inode.block) ||
        open_files.contains(kPinningMarker.block)) {
      co_return false;
    }
    const Semaphore::Permit permit = co_await read_permits_.Acquire();
    const auto version = co_await runner_.GetReader().Read(entry.inode.GetAddress());
    const std::optional<Inode> inode =
        version && !(*version)->is_pending ? DecodeBody<Inode>((*version)->body) : std::nullopt;
    const bool is_added = inode && MayBeFreedWithParent(*inode) && inode->parent == step.tree.id &&
                          IsRemovable(step, *inode) &&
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
          if (!co_await TryAddFile(step, entry.entry)) {
            others.push_back(entry);
          }
          co_return session_.IsRevoked() ? MakeError(ErrorKind::kRevoked) : Status();
        }));
    std::ranges::sort(others, {}, &TreeEntry::leaf);
    for (std::span<const TreeEntry> rest = others; !rest.empty();) {
      CO_ASSIGN_OR_RETURN(size_t count, co_await UnlinkEntries(step, rest));
      if (count == 0) {
        CO_RETURN_IF_ERROR(co_await MoveToLostAndFound(step, rest.front()));
        ++count;
      }
      rest = rest.subspan(count);
    }
    co_return Status();
  }

  // Runs a transaction that changes entries of the directory of `step`, unless `body` returns 0.
  Task<Result<size_t>> ChangeEntries(
      RemovalStep& step,
      absl::FunctionRef<Task<Result<size_t>>(Transaction&, DirectoryChange&)> body) {
    DirectoryChange change(node_.directory_keys, session_);
    size_t count = 0;
    CO_RETURN_IF_ERROR(co_await change.Run([&](Transaction& transaction) -> Task<Status> {
      transaction.SetRemovedTree(step.tree.id);
      CO_ASSIGN_OR_RETURN(const Inode directory, co_await AdvanceStepCount(transaction, step));
      CO_ASSIGN_OR_RETURN(count, co_await body(transaction, change));
      if (count > 0) {
        transaction.Write(step.tree.id.GetAddress(), directory);
      }
      co_return Status();
    }));
    step.inode.removal.step_count += count > 0 ? 1 : 0;
    co_return count;
  }

  // Returns false if `entry` must move to lost+found, or be the first of its transaction.
  Task<Result<bool>> UnlinkEntry(const RemovalStep& step, Transaction& transaction,
                                 DirectoryChange& change, const TreeEntry& entry,
                                 std::vector<InodeId>& detached) {
    const InodeId id = entry.entry.inode;
    const EntryName name = {step.tree.id, entry.entry.name};
    const Result<Inode> read = co_await ReadEntryInode(transaction, id);
    if (IsDamage(read) || (read && !IsRemovable(step, *read))) {
      co_return false;
    }
    CO_ASSIGN_OR_RETURN(Inode inode, read);
    const bool is_directory = S_ISDIR(inode.mode);
    bool is_detached = false;
    if (is_directory) {
      CO_ASSIGN_OR_RETURN(
          const RecordVersionPointer root,
          co_await transaction.Load(id.GetAddress(kRootBucketIndex), /*allows_cached=*/false));
      is_detached = !IsEmptyLeaf(*root);
    }
    // Only a chain of thousands of directories exceeds the limit this far.
    if (is_detached &&
        (!MayEmptyDirectory(step.inode.removal, inode, runner_.GetSuperblock().volume_key) ||
         trees_.GetCount() >= 3 * max_tree_count_)) {
      co_return false;
    }
    CO_ASSIGN_OR_RETURN(const bool has_room,
                        co_await RemoveTreeEntry(transaction, step.tree.id, entry));
    if (!has_room) {
      co_return false;
    }
    CountBranch("tree_removal.entry_unlinked");
    if (is_detached) {
      detached.push_back(id);
      CO_RETURN_IF_ERROR(co_await DetachTree(session_, transaction, name, id, std::move(inode),
                                             step.inode.removal));
    } else {
      CO_RETURN_IF_ERROR(co_await DropLink(session_, transaction, name, id, std::move(inode)));
    }
    if (is_directory) {
      change.AddDirectory(transaction, id);
    }
    co_return true;
  }

  // Returns how many of `entries`, from the first, one transaction has unlinked.
  Task<Result<size_t>> UnlinkEntries(RemovalStep& step, std::span<const TreeEntry> entries) {
    std::vector<InodeId> detached;
    entries = entries.first(std::min(entries.size(), kMaxUnlinkCount));
    const auto unlink = [&](Transaction& transaction,
                            DirectoryChange& change) -> Task<Result<size_t>> {
      detached.clear();
      std::ignore = co_await ForEachConcurrently(
          entries, entries.size(), [&](const TreeEntry& entry) -> Task<Status> {
            const size_t record_count = entry.entry.type == DT_DIR ? kRootBucketIndex + 1 : 1;
            for (size_t index = 0; index < record_count; index += kRootBucketIndex) {
              std::ignore = co_await transaction.Load(entry.entry.inode.GetAddress(index),
                                                      /*allows_cached=*/false);
            }
            co_return Status();
          });
      size_t count = 0;
      for (bool is_unlinked = true; is_unlinked && count < entries.size();) {
        CO_ASSIGN_OR_RETURN(
            is_unlinked, co_await UnlinkEntry(step, transaction, change, entries[count], detached));
        count += is_unlinked ? 1 : 0;
      }
      co_return count;
    };
    CO_ASSIGN_OR_RETURN(const size_t count, co_await ChangeEntries(step, unlink));
    for (const InodeId id : detached) {
      std::ignore = trees_.AddTree(id);
    }
    co_return count;
  }

  Task<Status> MoveToLostAndFound(RemovalStep& step, const TreeEntry& entry) {
    const InodeId id = entry.entry.inode;
    CO_RETURN_IF_ERROR(CheckVolumeNotFull());
    CO_ASSIGN_OR_RETURN(const InodeId directory,
                        co_await FindOrCreateLostAndFound(node_, session_));
    EntryName target = {directory};
    const auto move = [&](Transaction& transaction,
                          DirectoryChange& change) -> Task<Result<size_t>> {
      Result<Inode> inode = co_await ReadEntryInode(transaction, id);
      // A directory cannot move without a change of its parent, so the removal waits for it.
      if (!IsDamage(inode) || entry.entry.type == DT_DIR) {
        CO_RETURN_IF_ERROR(inode);
      }
      EntryEditor editor(session_, node_.trie, transaction);
      const std::string prefix =
          fmt::format("{}{}", inode ? kUnremovedNamePrefix : kIsolatedNamePrefix, id.block);
      CO_ASSIGN_OR_RETURN(const EntryEditor::Position position,
                          co_await FindUnusedName(node_, editor, prefix, target));
      CO_RETURN_IF_ERROR(co_await RemoveTreeEntry(transaction, step.tree.id, entry));
      if (inode) {
        const EntryName source = {step.tree.id, entry.entry.name};
        CO_RETURN_IF_ERROR(co_await RecordMovedEntry(session_, id, source, target, *inode));
        transaction.Write(id.GetAddress(), *inode);
        if (S_ISDIR(inode->mode)) {
          change.AddDirectory(transaction, id);
        }
      }
      editor.Put(position, id, entry.entry.type);
      CO_RETURN_IF_ERROR(co_await editor.Finish());
      co_return 1;
    };
    CO_RETURN_IF_ERROR(co_await ChangeEntries(step, move));
    CountBranch("tree_removal.entry_kept");
    spdlog::warn("user {} cannot remove {:?} of a removed tree, so it is now {:?} in lost+found",
                 GetRemoverUid(step.inode.removal), entry.entry.name, target.name);
    co_return Status();
  }

  Task<Status> WriteSteps(Transaction& transaction, std::span<const RemovalStep> steps) {
    transaction.SetVersioning(Transaction::Versioning::kNone);
    transaction.SetPaced();
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        steps, steps.size(), [&](const RemovalStep& step) -> Task<Status> {
          CO_ASSIGN_OR_RETURN(Inode inode, co_await AdvanceStepCount(transaction, step));
          if (step.next_cursor) {
            inode.removal.cursor = *step.next_cursor;
          } else {
            inode.removal = {.is_finished = true};
          }
          transaction.Write(step.tree.id.GetAddress(), inode);
          co_return Status();
        }));
    Coverage& coverage = session_.GetCoverage();
    const ProjectMembership membership = GetFormerMembership(steps.front().inode);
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
    CO_RETURN_IF_ERROR(covered_runs.empty() ? Status() : CheckVolumeNotFull());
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
      if (!status && steps.size() > 1 && IsDamage(status)) {
        co_await CommitSteps(std::span(&step, 1));
      } else if (!status && IsOutOfBlocks(status) &&
                 std::cmp_greater(step.file_count, 2 * kMinBatchFileCount)) {
        postponed_.push_back(step.tree);
      } else if (!status) {
        HandleError(step.tree, status.error());
      } else if (step.next_cursor) {
        ready_.push_back(step.tree);
      } else {
        trees_.RecordEnd(step.tree.id);
      }
    }
  }

  Node& node_;
  Session& session_;
  TransactionRunner& runner_;
  RemovedTrees& trees_;
  const size_t max_tree_count_;
  Semaphore read_permits_;
  WaitQueue trees_ready_;
  // Newest last.
  std::vector<ReadyTree> ready_;
  std::vector<ReadyTree> postponed_;
  // Of the batch that is being prepared.
  std::vector<RemovalStep> steps_;
  size_t entry_budget_ = 0;
  size_t batch_file_count_ = kMaxBatchFileCount;
  Instant next_excess_time_{};
};

}  // namespace

Task<Status> DetachTree(Session& session, Transaction& transaction, const EntryName& entry,
                        InodeId id, Inode inode, TreeRemoval removal) {
  CO_RETURN_IF_ERROR(co_await RecordRemovedEntry(session, id, entry, inode));
  inode.link_count = 0;
  inode.is_removed_tree = true;
  inode.removal = {.uid = removal.uid, .approved_hashes = std::move(removal.approved_hashes)};
  transaction.GetAllocationLog().orphans.push_back({id.block});
  transaction.Write(id.GetAddress(), inode);
  co_return Status();
}

Task<> RunTreeRemover(Node& node, Session& session) {
  (co_await GetCallContext()).label = "reclamation";
  TreeRemover remover(node, session);
  std::vector<Task<>> loops;
  loops.push_back(remover.RunGracePeriods());
  loops.push_back(remover.RunBatches());
  co_await WhenAll(std::move(loops));
}

}  // namespace diskbound
