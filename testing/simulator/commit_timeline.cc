#include "testing/simulator/commit_timeline.h"

#include <sys/stat.h>

namespace diskbound {
namespace {

using enum OperationType;

Tick GetLastTick(const Operation& operation) {
  return std::min(operation.commit_tick - 1, operation.return_tick);
}

// Returns the values that `key` had from `first_tick` to `last_tick`.
template <typename Key, typename Value>
std::vector<Value> GetValues(const std::map<Key, std::map<Tick, Value>>& timelines, const Key& key,
                             Tick first_tick, Tick last_tick) {
  std::vector<Value> values;
  if (const auto timeline = timelines.find(key); timeline != timelines.end()) {
    const std::map<Tick, Value>& changes = timeline->second;
    auto change = changes.upper_bound(first_tick);
    if (change != changes.begin()) {
      --change;
    }
    for (; change != changes.end() && change->first <= last_tick; ++change) {
      values.push_back(change->second);
    }
  }
  return values;
}

}  // namespace

CommitTimeline::CommitTimeline(const History& history) {
  ownerships_[history.root][0] = {.mode = S_IFDIR | kRootMode};
  std::map<Tick, const Operation*> commits;
  for (const Operation& operation : history.operations) {
    if (operation.commit_tick != kNever) {
      commits[operation.commit_tick] = &operation;
    }
  }
  for (const auto& [tick, operation] : commits) {
    AddCommit(*operation);
  }
}

void CommitTimeline::AddCommit(const Operation& operation) {
  const Tick tick = operation.commit_tick;
  const CommittedValues& values = operation.committed_values;
  if (operation.type == kChangeOwner || operation.type == kChangeMode) {
    for (Ownership ownership : GetValues(ownerships_, operation.inode, tick, tick)) {
      if (operation.type == kChangeOwner) {
        ownership.uid = values.uid;
      } else {
        ownership.mode = (ownership.mode & S_IFMT) | values.mode;
      }
      ownerships_[operation.inode][tick] = ownership;
    }
  } else if (operation.type >= kCreate && operation.type <= kMakeSymlink) {
    ownerships_[values.entry][tick] = {
        operation.caller, operation.caller,
        operation.mode | (operation.type == kMakeDirectory ? uint32_t{S_IFDIR} : 0)};
  } else if (operation.type == kRemoveDirectory ||
             (operation.type == kRename && operation.rename_mode == RenameMode::kReplace)) {
    const EntryName& entry = operation.type == kRename ? operation.target : operation.entry;
    for (const InodeId inode : GetEntryInodes(entry, operation)) {
      removal_ticks_[inode] = tick;
    }
  }
  entries_[{operation.entry.directory, operation.entry.name}][tick] = values.entry;
  entries_[{operation.target.directory, operation.target.name}][tick] = values.target;
}

std::vector<InodeId> CommitTimeline::GetEntryInodes(const EntryName& entry,
                                                    const Operation& operation) const {
  const Tick last_tick = GetLastTick(operation);
  std::vector<InodeId> inodes =
      GetValues(entries_, {entry.directory, entry.name},
                operation.commit_tick != kNever ? last_tick : operation.GetFirstTick(), last_tick);
  std::erase(inodes, InodeId());
  return inodes;
}

std::vector<InodeId> CommitTimeline::GetParents(InodeId inode, const Operation& operation) const {
  std::vector<InodeId> parents;
  for (const auto& [entry, changes] : entries_) {
    if (std::ranges::count(GetEntryInodes({entry.first, entry.second}, operation), inode) > 0) {
      parents.push_back(entry.first);
    }
  }
  return parents;
}

std::vector<CommitTimeline::Ownership> CommitTimeline::GetOwnerships(
    InodeId inode, const Operation& operation) const {
  return GetValues(ownerships_, inode, operation.GetFirstTick(), GetLastTick(operation));
}

bool CommitTimeline::IsRemoved(InodeId directory, const Operation& operation) const {
  const auto removal = removal_ticks_.find(directory);
  return removal != removal_ticks_.end() && removal->second <= GetLastTick(operation);
}

}  // namespace diskbound
