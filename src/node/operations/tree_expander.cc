#include "node/operations/tree_expander.h"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>

#include "base/concurrency.h"
#include "node/operations/removed_directory_editor.h"
#include "node/operations/tree_spill.h"
#include "node/removal/trie_scan.h"

namespace diskbound {
namespace {

struct TreeExpansion {
  RemovedTreePointer tree;
  // Unset until the first step, and after a transient error.
  std::unique_ptr<RemovedDirectoryEditor> editor;
  std::unique_ptr<TrieScan> scan;
  // Of the leaves that `scan` has passed.
  std::vector<TreeEntry> subdirectories;
};

class TreeExpander {
 public:
  TreeExpander(Node& node, Session& session, std::vector<ExpandedTree>& expanded)
      : node_(node), session_(session), trees_(session.GetRemovedTrees()), expanded_(expanded) {}

  Task<> RunWorker() {
    while (!session_.IsRevoked()) {
      for (RemovedTreePointer& tree : trees_.TakeNewTrees()) {
        PushExpansion({std::move(tree)});
      }
      if (stack_.empty() || trees_.GetFreeCount() == 0) {
        co_await trees_.WaitForChange();
        continue;
      }
      TreeExpansion expansion = std::move(stack_.extract(std::prev(stack_.end())).mapped());
      if (expansion.tree->start_time > session_.GetRunner().GetRuntime().Now()) {
        postponed_.push_back(expansion.tree);
      } else if (!expansion.tree->has_ended) {
        const Result<bool> is_complete = co_await RunStep(expansion);
        HandleStepResult(std::move(expansion), is_complete);
      }
      if (trees_.HasBacklog() || trees_.IsQueueNearlyFull()) {
        // This shortens the grace periods, for which the expanded trees wait.
        session_.GetMembership().SignalPressure();
      }
      // The reclaimer is the bottleneck, and unlinks need the remaining entries.
      if (trees_.IsQueueNearlyFull()) {
        co_await session_.GetMembership().WaitForHeartbeat();
      }
    }
  }

  Task<> RunSpills() {
    while (!session_.IsRevoked()) {
      if (!trees_.NeedsSpill()) {
        co_await trees_.WaitForChange();
        continue;
      }
      session_.GetMembership().SignalPressure();
      // After a mount, the reclaimer may not yet have found all trees of a full queue.
      for (size_t count = 0; trees_.IsQueueNearlyFull() && count < trees_.GetQueuedCount();) {
        count = trees_.GetQueuedCount();
        co_await session_.GetChannel().Sleep(
            session_.GetRunner().GetSuperblock().GetHeartbeatInterval());
      }
      const bool has_spilled =
          (co_await SpillTrees(session_, trees_.SelectSpilledTrees())).value_or(0) > 0;
      std::erase_if(stack_, [](const auto& pair) { return pair.second.tree->has_ended; });
      if (!has_spilled) {
        co_await session_.GetMembership().WaitForHeartbeat();
      }
    }
  }

  // Also wakes the other loops after the revocation.
  Task<> RunRetries() {
    for (bool is_live = true; is_live;) {
      is_live = co_await session_.GetMembership().WaitForHeartbeat();
      for (RemovedTreePointer& tree : std::exchange(postponed_, {})) {
        PushExpansion({std::move(tree)});
      }
      trees_.NotifyWaiters();
    }
  }

 private:
  void PushExpansion(TreeExpansion expansion) {
    const int64_t priority = expansion.tree->priority;
    stack_[priority] = std::move(expansion);
  }

  void HandleStepResult(TreeExpansion expansion, const Result<bool>& is_complete) {
    if (expansion.tree->has_ended) {
      return;
    }
    if (!is_complete && !IsLastingRemovalError(is_complete.error())) {
      postponed_.push_back(expansion.tree);
    } else if (is_complete.value_or(true)) {
      // The next phase meets a lasting error or a skipped subdirectory again, and reports it.
      trees_.RecordExpansion(*expansion.tree);
      expanded_.push_back({expansion.tree, expansion.editor->GetInode().parent});
    } else {
      PushExpansion(std::move(expansion));
      trees_.NotifyWaiters();
    }
  }

  // Finds enough subdirectories for one transaction. Returns whether the scan is at its end.
  Task<Result<bool>> FindSubdirectories(TreeExpansion& expansion) {
    // A huge directory must not occupy a worker for minutes.
    constexpr size_t kMaxLeafCount = 1024;
    const auto is_directory = [](const DirectoryEntry& entry) { return entry.type == DT_DIR; };
    for (size_t count = 0;; ++count) {
      CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                          co_await expansion.scan->PeekIntactLeaf());
      if (!version || count == kMaxLeafCount ||
          expansion.subdirectories.size() >= RemovedDirectoryEditor::kMaxUnlinkCount) {
        co_return version == nullptr;
      }
      CO_ASSIGN_OR_RETURN(LeafBucket leaf, co_await ReadFinalLeaf(session_.GetRunner(), version));
      expansion.scan->PopLeaf();
      for (DirectoryEntry& entry : leaf.entries) {
        if (is_directory(entry)) {
          expansion.subdirectories.push_back({version->address, std::move(entry)});
        }
      }
    }
  }

  // Runs at most one transaction. Returns whether the expansion is complete.
  Task<Result<bool>> RunStep(TreeExpansion& expansion) {
    const InodeId id = expansion.tree->id;
    if (!expansion.editor) {
      expansion.editor = std::make_unique<RemovedDirectoryEditor>(node_, session_, id);
      CO_ASSIGN_OR_RETURN(const bool is_unfinished, co_await expansion.editor->ReadInode());
      if (!is_unfinished) {
        trees_.RecordEnd(*expansion.tree);
        co_return true;
      }
      expansion.scan = std::make_unique<TrieScan>(session_.GetReader(), id,
                                                  expansion.editor->GetInode().removal.cursor,
                                                  &session_.GetRunner());
    }
    // Its subdirectories could stall too, until they fill the queue.
    if (trees_.HasManyStalledTrees() && expansion.editor->IsCoveredOnFullVolume()) {
      co_return MakeError(ENOSPC);
    }
    const Result<bool> is_at_end = co_await FindSubdirectories(expansion);
    std::vector<TreeEntry>& entries = expansion.subdirectories;
    if (entries.empty()) {
      co_return is_at_end;
    }
    const size_t reserved_count =
        std::min({entries.size(), RemovedDirectoryEditor::kMaxUnlinkCount, trees_.GetFreeCount()});
    if (reserved_count > 0) {
      trees_.AddReservations(reserved_count);
      const absl::Cleanup remove_reservations = [&] { trees_.RemoveReservations(reserved_count); };
      CO_ASSIGN_OR_RETURN(const size_t count, co_await expansion.editor->RemoveEntries(
                                                  std::span(entries).first(reserved_count)));
      entries.erase(entries.begin(), entries.begin() + count);
    }
    co_return entries.empty() && is_at_end.value_or(false);
  }

  Node& node_;
  Session& session_;
  RemovedTrees& trees_;
  std::vector<ExpandedTree>& expanded_;
  // By RemovedTree::priority.
  std::map<int64_t, TreeExpansion> stack_;
  // Until the next heartbeat: after a transient error, or before RemovedTree::start_time.
  std::vector<RemovedTreePointer> postponed_;
};

}  // namespace

Task<> RunTreeExpander(Node& node, Session& session, std::vector<ExpandedTree>& expanded) {
  constexpr size_t kWorkerCount = 16;
  TreeExpander expander(node, session, expanded);
  std::vector<Task<>> loops;
  loops.push_back(expander.RunSpills());
  loops.push_back(expander.RunRetries());
  for (size_t index = 0; index < kWorkerCount; ++index) {
    loops.push_back(expander.RunWorker());
  }
  co_await WhenAll(std::move(loops));
}

}  // namespace diskbound
