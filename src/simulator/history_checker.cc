#include "simulator/history_checker.h"

#include <algorithm>

#include "simulator/file_checker.h"
#include "simulator/lock_checker.h"
#include "simulator/loss_rules.h"
#include "simulator/namespace_model.h"
#include "simulator/permission_checker.h"

namespace diskbound {
namespace {

using enum OperationType;

struct IndexedHistory {
  const History& history;
  CommitTimeline timeline;
  // A committed rename counts as an operation on the files that it moved.
  std::map<InodeId, FileOperations> files;
};

// Returns the inodes that a rename or a link published, or may have been about to publish.
std::vector<InodeId> GetPublishedInodes(const CommitTimeline& timeline,
                                        const Operation& operation) {
  if (operation.type != kRename) {
    return operation.type == kLink ? std::vector{operation.inode} : std::vector<InodeId>();
  }
  std::vector<InodeId> inodes = timeline.GetEntryInodes(operation.entry, operation);
  if (operation.rename_mode == RenameMode::kExchange) {
    std::ranges::copy(timeline.GetEntryInodes(operation.target, operation),
                      std::back_inserter(inodes));
  }
  return inodes;
}

// A node refuses to publish a file whose writes it has lost.
bool HasLostWrites(const IndexedHistory& index, const Operation& operation) {
  return operation.commit_tick == kNever &&
         std::ranges::any_of(GetPublishedInodes(index.timeline, operation), [&](InodeId inode) {
           const auto file = index.files.find(inode);
           return file != index.files.end() &&
                  MayRefusePublication(index.history, file->second, operation);
         });
}

// Whether the node may have lost writes since the operation, or its handle, began.
bool MayHaveFailed(const History& history, const Operation& operation) {
  const Operation& first = operation.opener != nullptr ? *operation.opener : operation;
  return history.GetFailureTick(first.first_incarnation) < operation.return_tick ||
         (operation.inode != InodeId() &&
          history.MayHaveLostBlocks(first.invocation_time, operation.return_time));
}

// A file without links may be reclaimed under a silent node, which then loses its writes. Only that
// can explain such an error, and CheckNamespace confirms that the file had no links.
bool IsReclamationError(const IndexedHistory& index, const Operation& operation) {
  if (operation.type == kLink && operation.error == EIO) {
    return !MayHaveFailed(index.history, operation) && !HasLostWrites(index, operation);
  }
  return operation.opener != nullptr &&
         (operation.error == ESTALE ||
          (operation.error == EIO && !MayHaveFailed(index.history, operation)));
}

bool IsErrorExplained(const IndexedHistory& index, const Operation& operation) {
  const History& history = index.history;
  if (IsReclamationError(index, operation)) {
    return history.HasFaultBetween(
        operation.opener != nullptr ? operation.opener->invocation_time : Instant(),
        operation.return_time);
  }
  switch (operation.error) {
    case EAGAIN:
      // CheckLockHistory decides about a refused lock.
      return operation.type == kSetLock ||
             history.HasFaultBetween(operation.invocation_time, operation.return_time);
    case EIO:
      return MayHaveFailed(history, operation) || HasLostWrites(index, operation);
    case ENOSPC:
    case ENOLCK:
      return operation.was_volume_full;
    default:
      return true;
  }
}

Status CheckNamespace(const IndexedHistory& index) {
  const History& history = index.history;
  std::vector<std::pair<Tick, const Operation*>> events;
  for (const Operation& operation : history.operations) {
    const bool is_checked_elsewhere = operation.error == EAGAIN || operation.error == ENOSPC ||
                                      operation.error == ENOLCK || IsPermissionError(operation);
    if (operation.commit_tick != kNever) {
      if (!operation.HasUnknownOutcome() &&
          (operation.error != 0 || operation.commit_tick > operation.return_tick)) {
        return MakeViolation("an operation took effect after it failed or returned", operation);
      }
      events.emplace_back(operation.commit_tick, &operation);
    } else if ((!operation.HasUnknownOutcome() && !is_checked_elsewhere) ||
               IsReclamationError(index, operation)) {
      events.emplace_back(operation.invocation_tick, &operation);
      events.emplace_back(operation.return_tick, &operation);
    }
  }
  std::ranges::sort(events);

  NamespaceModel model(history.root);
  std::vector<const Operation*> unmatched;
  for (const auto& [tick, operation] : events) {
    if (tick == operation->commit_tick) {
      if (tick < operation->invocation_tick || !model.ApplyChange(*operation)) {
        return MakeViolation("the model rejects a committed change", *operation);
      }
      std::erase_if(unmatched, [&](const Operation* other) { return model.AllowsResult(*other); });
    } else if (tick == operation->invocation_tick) {
      if (!model.AllowsResult(*operation)) {
        unmatched.push_back(operation);
      }
    } else if (std::ranges::count(unmatched, operation) > 0) {
      return MakeViolation("no state during an operation explains its result", *operation);
    }
  }
  return {};
}

}  // namespace

Status CheckHistory(const History& history) {
  IndexedHistory index = {history, CommitTimeline(history)};
  for (const Operation& operation : history.operations) {
    if (operation.type != kRename) {
      index.files[operation.inode].push_back(&operation);
    } else if (operation.commit_tick != kNever) {
      for (const InodeId inode : GetPublishedInodes(index.timeline, operation)) {
        index.files[inode].push_back(&operation);
      }
    }
  }
  for (const Operation& operation : history.operations) {
    if (!IsErrorExplained(index, operation)) {
      return MakeViolation("no fault explains an error", operation);
    }
  }
  RETURN_IF_ERROR(CheckNamespace(index));
  for (const Operation& operation : history.operations) {
    RETURN_IF_ERROR(CheckPermissions(index.timeline, operation));
  }
  for (const auto& [inode, operations] : index.files) {
    RETURN_IF_ERROR(CheckFileHistory(history, operations));
    RETURN_IF_ERROR(CheckLockHistory(history, operations));
  }
  return {};
}

}  // namespace diskbound
