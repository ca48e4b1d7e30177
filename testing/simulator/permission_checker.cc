#include "testing/simulator/permission_checker.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace diskbound {
namespace {

using enum OperationType;
using Ownership = CommitTimeline::Ownership;

// What a condition can have evaluated to during an operation.
struct Evaluation {
  // Holds if either holds.
  friend Evaluation operator|(Evaluation left, Evaluation right) {
    return {left.may_hold || right.may_hold, left.may_fail && right.may_fail};
  }

  bool may_hold = false;
  bool may_fail = false;
};

// The conditions of one operation of a caller other than root.
class Requirements {
 public:
  Requirements(const CommitTimeline& timeline, const Operation& operation)
      : timeline_(timeline), operation_(operation) {
    for (const EntryName* entry : {&operation.entry, &operation.target}) {
      if (!entry->name.empty()) {
        RequireAccess(entry->directory, X_OK);
      }
    }
    AddForType();
  }

  [[nodiscard]] bool MayAllHold() const {
    return std::ranges::all_of(evaluations_, [](const auto& pair) { return pair.second.may_hold; });
  }
  [[nodiscard]] bool MayFailWith(int error) const {
    return std::ranges::any_of(evaluations_, [&](const auto& pair) {
      return pair.first == error && pair.second.may_fail;
    });
  }
  [[nodiscard]] Evaluation EvaluateAccess(InodeId inode, int mask) const {
    return Evaluate(inode, [&](const Ownership& ownership) {
      const uint32_t caller = operation_.caller;
      const int shift = ownership.uid == caller ? 6 : ownership.gid == caller ? 3 : 0;
      return (ownership.mode >> shift & mask) == static_cast<uint32_t>(mask);
    });
  }

 private:
  [[nodiscard]] Evaluation Evaluate(InodeId inode, const auto& condition) const {
    const std::vector<Ownership> ownerships = timeline_.GetOwnerships(inode, operation_);
    return {std::ranges::any_of(ownerships, condition),
            !std::ranges::all_of(ownerships, condition)};
  }
  [[nodiscard]] Evaluation EvaluateOwner(InodeId inode) const {
    return Evaluate(inode,
                    [&](const Ownership& ownership) { return ownership.uid == operation_.caller; });
  }
  [[nodiscard]] Evaluation EvaluateFile(InodeId inode) const {
    return Evaluate(inode, [](const Ownership& ownership) { return !S_ISDIR(ownership.mode); });
  }
  // Holds unless `inode` has the sticky bit and belongs to somebody else.
  [[nodiscard]] Evaluation EvaluateStickyBit(InodeId inode) const {
    return Evaluate(inode, [&](const Ownership& ownership) {
      return (ownership.mode & S_ISVTX) == 0 || ownership.uid == operation_.caller;
    });
  }

  void Require(int error, Evaluation evaluation) { evaluations_.emplace_back(error, evaluation); }
  void RequireAccess(InodeId inode, int mask) { Require(EACCES, EvaluateAccess(inode, mask)); }

  void RequireRemoval(const EntryName& entry, bool moves_inode) {
    RequireAccess(entry.directory, W_OK);
    for (const InodeId inode : timeline_.GetEntryInodes(entry, operation_)) {
      Require(EPERM, EvaluateStickyBit(entry.directory) | EvaluateOwner(inode));
      if (moves_inode) {
        Require(EACCES, EvaluateFile(inode) | EvaluateAccess(inode, W_OK));
      }
    }
  }

  [[nodiscard]] int GetOpenMask() const {
    return (operation_.flags & O_ACCMODE) == O_RDONLY ? R_OK : R_OK | W_OK;
  }

  void AddForType() {
    const EntryName& entry = operation_.entry;
    const InodeId inode = operation_.inode;
    // A create that opened an existing file, or a rename of a file onto itself.
    const bool left_entries = operation_.HasSucceeded() && operation_.commit_tick == kNever;
    switch (operation_.type) {
      case kList:
      case kGetExtendedAttribute:
        return RequireAccess(inode, R_OK);
      case kChangeOwner:
        return Require(EPERM, {.may_fail = true});
      case kChangeMode:
        return Require(EPERM, EvaluateOwner(inode));
      case kCheckAccess:
        return RequireAccess(inode, operation_.flags);
      case kSetExtendedAttribute:
      case kRemoveExtendedAttribute:
        Require(EPERM, EvaluateFile(inode) | EvaluateStickyBit(inode));
        [[fallthrough]];
      case kTruncate:
        return RequireAccess(inode, W_OK);
      case kOpen:
        return RequireAccess(inode, GetOpenMask());
      case kCreate:
        if (left_entries) {
          return RequireAccess(inode, GetOpenMask());
        }
        for (const InodeId existing : timeline_.GetEntryInodes(entry, operation_)) {
          RequireAccess(existing, GetOpenMask());
        }
        [[fallthrough]];
      case kMakeDirectory:
      case kMakeSymlink:
        return RequireAccess(entry.directory, W_OK);
      case kLink:
        Require(EPERM, EvaluateFile(inode));
        Require(EPERM, EvaluateOwner(inode) | EvaluateAccess(inode, R_OK | W_OK));
        return RequireAccess(entry.directory, W_OK);
      case kPublish:
      case kUnlink:
      case kRemoveDirectory:
        return RequireRemoval(entry, /*moves_inode=*/false);
      case kRename:
        if (!left_entries) {
          const bool changes_parent = entry.directory != operation_.target.directory;
          RequireRemoval(entry, changes_parent);
          RequireRemoval(operation_.target,
                         changes_parent && operation_.rename_mode == RenameMode::kExchange);
        }
        return;
      default:
        return;
    }
  }

  const CommitTimeline& timeline_;
  const Operation& operation_;
  // With the error for a condition that fails.
  std::vector<std::pair<int, Evaluation>> evaluations_;
};

}  // namespace

bool IsPermissionError(const Operation& operation) {
  // For a link by root, EPERM means a directory.
  return operation.error == EACCES ||
         (operation.error == EPERM && (operation.type != kLink || operation.caller != 0));
}

Status CheckPermissions(const CommitTimeline& timeline, const Operation& operation) {
  if (operation.caller == 0) {
    return IsPermissionError(operation) ? MakeViolation("root was denied", operation) : Status();
  }
  const Requirements requirements(timeline, operation);
  if (IsPermissionError(operation) && !requirements.MayFailWith(operation.error)) {
    return MakeViolation("a caller with permission was denied", operation);
  }
  const InodeId directory = operation.entry.directory;
  const bool reveals_name = (operation.error == EEXIST && directory != InodeId()) ||
                            (operation.error == ENOENT && operation.type == kLookup &&
                             !timeline.IsRemoved(directory, operation));
  const bool has_effect = operation.HasSucceeded() || operation.commit_tick != kNever;
  if ((has_effect && !requirements.MayAllHold()) ||
      (reveals_name && !requirements.EvaluateAccess(directory, X_OK).may_hold)) {
    return MakeViolation("a caller without permission was not denied", operation);
  }
  return {};
}

}  // namespace diskbound
