#include "testing/simulator/commit_detection.h"

#include <sys/stat.h>

namespace diskbound {
namespace {

// Returns nothing if the inode that `operation` changes has been reclaimed.
std::optional<CommittedValues> ReadCommittedValues(const VolumeView& view,
                                                   const Operation& operation) {
  if (!operation.MayChangeInode()) {
    return CommittedValues{view.FindEntry(operation.entry), view.FindEntry(operation.target)};
  }
  const std::optional<Inode> inode = view.ReadRecord<Inode>(operation.inode.GetAddress());
  if (!inode) {
    return std::nullopt;
  }
  switch (operation.type) {
    case OperationType::kChangeOwner:
      return CommittedValues{.uid = inode->uid};
    case OperationType::kChangeMode:
      return CommittedValues{.mode = inode->mode & ALLPERMS};
    default:
      return CommittedValues{.extended_attribute =
                                 view.FindExtendedAttribute(*inode, operation.attribute_name)};
  }
}

bool IsSameInodeField(const Operation& first, const Operation& second) {
  return first.MayChangeInode() && first.inode == second.inode &&
         first.attribute_name == second.attribute_name &&
         (first.type == second.type || !first.attribute_name.empty());
}

bool IsSameEntry(const EntryName& first, const EntryName& second) {
  return !first.name.empty() && first.directory == second.directory && first.name == second.name;
}

}  // namespace

std::optional<CommittedValues> DetectChange(const Operation& operation, const VolumeView& before,
                                            const VolumeView& after) {
  if (!operation.MayChangeNamespace()) {
    return std::nullopt;
  }
  std::optional<CommittedValues> values = ReadCommittedValues(after, operation);
  if (!values || values == ReadCommittedValues(before, operation) ||
      (operation.MayChangeInode() && values != operation.GetRequestedValues())) {
    return std::nullopt;
  }
  return values;
}

std::optional<CommittedValues> DetectCommit(const Operation& operation, const VolumeView& after) {
  return DetectChange(operation, after.LimitCommits(operation.preceding_transaction),
                      after.LimitCommits(operation.last_transaction));
}

bool HasCommonEntry(const Operation& first, const Operation& second) {
  return IsSameEntry(first.entry, second.entry) || IsSameEntry(first.entry, second.target) ||
         IsSameEntry(first.target, second.entry) || IsSameEntry(first.target, second.target);
}

bool MayChangeSameValue(const Operation& first, const Operation& second) {
  return first.MayChangeNamespace() && second.MayChangeNamespace() &&
         (HasCommonEntry(first, second) || IsSameInodeField(first, second));
}

}  // namespace diskbound
