#include "node/projects/change_hints.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/catalog_records.h"
#include "format/entry_fields.h"
#include "node/projects/fingerprint.h"
#include "node/versions/epoch_reader.h"

namespace diskbound {
namespace {

constexpr size_t kMaxHintReadCount = 64;

}  // namespace

Result<ChangeHintFinder::DirectoryHints*> ChangeHintFinder::GetHints(InodeId directory) {
  if (directory == InodeId() || directories_.size() > kMaxDirectoryCount) {
    return MakeError(E2BIG, "a changed directory is unknown, or over {} have changed",
                     kMaxDirectoryCount);
  }
  return &directories_[directory];
}

void ChangeHintFinder::AddName(DirectoryHints& hints, std::string name) {
  // For the node of the set.
  constexpr size_t kNameOverhead = 16;
  const size_t size = name.size() + kNameOverhead;
  hints.has_all_names |= name_bytes_ + size > kMaxNameBytes && !hints.names.empty();
  if (hints.has_all_names) {
    for (const std::string& erased : std::exchange(hints.names, {})) {
      name_bytes_ -= erased.size() + kNameOverhead;
    }
  } else if (hints.names.insert(std::move(name)).second) {
    name_bytes_ += size;
  }
}

Task<Result<std::optional<Inode>>> ChangeHintFinder::ReadOldDirectory(InodeId id) {
  const Result<Inode> inode = co_await ReadInodeAtEpoch(reader_, id, old_epoch_);
  const Result<Inode> any_version =
      HasErrorCode(inode, ESTALE) ? co_await reader_.ReadValue<Inode>(id.GetAddress()) : inode;
  if (any_version && any_version->birth_epoch > old_epoch_) {
    co_return std::nullopt;
  }
  co_return inode;
}

Task<Status> ChangeHintFinder::ReadEntriesBelow(RecordAddress address, uint32_t epoch, size_t depth,
                                                const Inode* file,
                                                std::vector<DirectoryEntry>& entries) {
  CO_ASSIGN_OR_RETURN(const Bytes body, co_await ReadBodyAtEpoch(reader_, address, epoch));
  if (std::optional<LeafBucket> leaf = DecodeBody<LeafBucket>(body)) {
    std::ranges::move(leaf->entries, std::back_inserter(entries));
    co_return Status();
  }
  const std::optional<InteriorBucket> interior = DecodeBody<InteriorBucket>(body);
  if (!interior || depth == kMaxTrieDepth) {
    co_return MakeError(ESTALE, "sector {} has no bucket in epoch {}", address.sector, epoch);
  }
  std::vector<RecordAddress> children;
  const std::optional<RecordAddress> only_child =
      file != nullptr ? FindChildOfEntry(*interior, depth, *file) : std::nullopt;
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    if (!only_child || only_child == interior->children.GetAddress(index)) {
      children.push_back(interior->children.GetAddress(index));
    }
  }
  // Bounds the reads of a large directory to 512 at a time.
  co_return co_await ForEachConcurrently(
      children, depth < 3 ? kSectorsPerBlock : 1, [&](const RecordAddress& child) {
        return ReadEntriesBelow(child, epoch, depth + 1, file, entries);
      });
}

// A split or a merge moves entries between a bucket and those below it, but not between siblings.
Task<Status> ChangeHintFinder::AddBucketCopy(const RecordCopy& copy) {
  CO_ASSIGN_OR_RETURN(DirectoryHints* const hints, GetHints(copy.directory));
  if (hints->has_all_names) {
    co_return Status();
  }
  const std::optional<LeafBucket> old_leaf = DecodeBody<LeafBucket>(copy.body);
  std::vector<DirectoryEntry> entries;
  // A merge has removed the bucket or its children, or the directory is gone.
  if (!old_leaf || !co_await ReadEntriesBelow(copy.source, new_epoch_, 0, nullptr, entries)) {
    CountBranch("change_hints.whole_directory");
    hints->has_all_names = true;
    co_return Status();
  }
  std::set<std::pair<std::string, InodeId>> differences;
  for (const DirectoryEntry& entry : old_leaf->entries) {
    differences.emplace(entry.name, entry.inode);
  }
  for (DirectoryEntry& entry : entries) {
    if (differences.erase({entry.name, entry.inode}) == 0) {
      AddName(*hints, std::move(entry.name));
    }
  }
  for (const auto& [name, id] : differences) {
    AddName(*hints, name);
  }
  co_return Status();
}

// The leaves show a change of its links, and its removal.
Task<Status> ChangeHintFinder::CheckFileUnchanged(InodeId id, const Inode& inode) {
  const Result<Inode> current = co_await ReadInodeAtEpoch(reader_, id, new_epoch_);
  const uint64_t key = reader_.GetVolume().GetSuperblock().volume_key;
  const bool is_unchanged =
      current && ComputeFingerprint(*current, key) == ComputeFingerprint(inode, key);
  co_return is_unchanged || HasErrorCode(current, ESTALE)
      ? Status()
      : MakeError(ENOENT,
                  "inode {} has changed, and has several links, is from before format 3 or has "
                  "been moved by a repair",
                  id.block);
}

Task<Status> ChangeHintFinder::AddFileCopy(InodeId id, const Inode& inode,
                                           bool has_confirmed_parent) {
  if (!inode.identifies_entry || inode.link_count != 1) {
    co_return co_await CheckFileUnchanged(id, inode);
  }
  // An open file without a name has changed. The leaves show its removal, or its first link.
  if (inode.parent == InodeId()) {
    co_return Status();
  }
  // Only the newer snapshot has the entry of a file that has moved into the project.
  for (const uint32_t epoch : {old_epoch_, new_epoch_}) {
    std::vector<DirectoryEntry> entries;
    // ESTALE: no snapshot of `epoch` has the bucket.
    const Status status = co_await ReadEntriesBelow(inode.parent.GetAddress(kRootBucketIndex),
                                                    epoch, 0, &inode, entries);
    has_confirmed_parent &= status || (HasErrorCode(status, ESTALE) && !status.error().sector);
    if (const auto entry = std::ranges::find(entries, id, &DirectoryEntry::inode);
        entry != entries.end()) {
      CO_ASSIGN_OR_RETURN(DirectoryHints* const hints, GetHints(inode.parent));
      AddName(*hints, entry->name);
      co_return Status();
    }
  }
  // The file is in another project, or the leaves show its moves.
  if (has_confirmed_parent) {
    co_return Status();
  }
  const Result<std::optional<Inode>> parent = co_await ReadOldDirectory(inode.parent);
  if (parent && !*parent) {
    co_return Status();
  }
  // A repair may have moved the entry without a change of its inode.
  co_return co_await CheckFileUnchanged(id, inode);
}

Task<Status> ChangeHintFinder::AddCopy(const RecordCopy& copy) {
  if (const std::optional<Inode> inode = DecodeBody<Inode>(copy.body)) {
    const InodeId id = {GetContainingBlock(copy.source.sector), copy.source.allocation_id};
    co_return S_ISDIR(inode->mode) ? GetHints(id).map([](DirectoryHints* /*hints*/) {})
                                   : co_await AddFileCopy(id, *inode, copy.directory != InodeId());
  }
  co_return HasType<DirectoryState>(copy.body)
      ? GetHints(copy.directory).map([](DirectoryHints* /*hints*/) {})
      : co_await AddBucketCopy(copy);
}

Task<Result<std::map<InodeId, std::set<InodeId>>>> ChangeHintFinder::ReadParents() {
  std::map<InodeId, std::set<InodeId>> children_by_parent;
  const auto read_parent = [&](InodeId id) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const std::optional<Inode> inode, co_await ReadOldDirectory(id));
    // The parent of a nested project's root has its attributes.
    if (inode && id != root_ && inode->parent != id) {
      CO_RETURN_IF_ERROR(GetHints(inode->parent));
      children_by_parent[inode->parent].insert(id);
      directories_.at(id).parent = IsProjectRoot(*inode) ? InodeId() : inode->parent;
    }
    co_return Status();
  };
  while (true) {
    std::vector<InodeId> level;
    for (auto& [id, hints] : directories_) {
      if (!std::exchange(hints.is_routed, true)) {
        level.push_back(id);
      }
    }
    if (level.empty()) {
      co_return children_by_parent;
    }
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(level, kMaxHintReadCount, read_parent));
  }
}

Task<Status> ChangeHintFinder::AddSubdirectoryNames(InodeId parent,
                                                    const std::set<InodeId>& children) {
  DirectoryHints& hints = directories_.at(parent);
  if (hints.has_all_names || !IsInProject(parent)) {
    co_return Status();
  }
  std::vector<DirectoryEntry> entries;
  CO_RETURN_IF_ERROR(co_await ReadEntriesBelow(parent.GetAddress(kRootBucketIndex), old_epoch_, 0,
                                               nullptr, entries));
  for (DirectoryEntry& entry : entries) {
    if (children.contains(entry.inode)) {
      AddName(hints, std::move(entry.name));
    }
  }
  co_return Status();
}

bool ChangeHintFinder::IsInProject(InodeId directory) const {
  // Damage can form a cycle.
  for (size_t count = 0;
       count < directories_.size() && directory != root_ && directory != InodeId(); ++count) {
    directory = directories_.at(directory).parent;
  }
  return directory != InodeId();
}

Task<Result<std::vector<backup_protocol::ChangeHint>>> ChangeHintFinder::Finish() {
  CO_ASSIGN_OR_RETURN(const auto children_by_parent, co_await ReadParents());
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      children_by_parent, kMaxHintReadCount / kSectorsPerBlock,
      [this](const auto& pair) { return AddSubdirectoryNames(pair.first, pair.second); }));
  std::vector<backup_protocol::ChangeHint> result;
  for (const auto& [id, hints] : directories_) {
    if (!IsInProject(id)) {
      continue;
    }
    if (hints.has_all_names) {
      result.push_back({id, ""});
      continue;
    }
    for (const std::string& name : hints.names) {
      result.push_back({id, name});
    }
  }
  co_return result;
}

}  // namespace diskbound
