#include "node/directory/entry_editor.h"

#include "base/coverage.h"
#include "node/directory/bucket_merge.h"
#include "node/directory/directory_state.h"

namespace diskbound {

Task<Result<EntryEditor::Position>> EntryEditor::Find(InodeId directory, std::string_view name) {
  CO_ASSIGN_OR_RETURN(Leaf leaf,
                      co_await trie_.FindLeaf(directory, name, transaction_.AllowsCachedRecords()));
  CO_ASSIGN_OR_RETURN(leaf.version, co_await runner_.ResolvePendingIntent(leaf.version));
  const RecordAddress address = leaf.version->address;
  leaf.version = transaction_.Add(leaf.version, leaf.is_cached);
  std::optional<LeafBucket> bucket = DecodeBody<LeafBucket>(leaf.version->body);
  if (!bucket) {
    co_return MakeError(ErrorKind::kRestart);
  }
  leaf.bucket = std::move(*bucket);
  const EditedLeaf& edited =
      leaves_.try_emplace(address.sector, EditedLeaf{directory, std::move(leaf)}).first->second;
  // Two allocations of one block: one of the two leaves is out of date.
  if (edited.leaf.version->address != address) {
    co_return MakeError(ErrorKind::kRestart);
  }
  const DirectoryEntry* const entry = edited.leaf.Find(name);
  co_return Position{address.sector, name, entry != nullptr ? std::optional(*entry) : std::nullopt};
}

void EntryEditor::Put(const Position& position, InodeId inode, uint8_t type) {
  EditedLeaf& edited = leaves_.at(position.sector);
  std::vector<DirectoryEntry>& entries = edited.leaf.bucket.entries;
  DirectoryEntry entry = {std::string(position.name), inode, type};
  const auto found = std::ranges::find(entries, position.name, &DirectoryEntry::name);
  edited.is_changed = true;
  if (found == entries.end()) {
    edited.has_new_name = true;
    entries.push_back(std::move(entry));
  } else {
    *found = std::move(entry);
  }
}

void EntryEditor::Remove(const Position& position) {
  EditedLeaf& edited = leaves_.at(position.sector);
  edited.is_changed = true;
  std::erase_if(edited.leaf.bucket.entries,
                [&](const DirectoryEntry& entry) { return entry.name == position.name; });
}

Task<Status> EntryEditor::Finish() {
  transaction_.SetUrgent();
  std::set<InodeId> directories;
  for (const auto& [sector, edited] : leaves_) {
    if (edited.is_changed) {
      UpdateSlowWriterClaim(edited);
      CO_RETURN_IF_ERROR(co_await WriteLeaf(edited));
      if (directories.insert(edited.directory).second) {
        transaction_.RunDuringCommit(TouchDirectory(runner_, edited.directory));
      }
    }
  }
  co_return Status();
}

void EntryEditor::UpdateSlowWriterClaim(const EditedLeaf& edited) {
  constexpr int kClaimRoundTrips = 100;
  ClaimTable& claims = runner_.GetClaims();
  const ClaimKey key = GetSlowWriterKey(edited.directory);
  const bool has_claim = claims.HasOwnClaim(key);
  const bool is_shared = has_claim
                             ? edited.leaf.version->stamp.incarnation != session_.GetIncarnation()
                             : transaction_.GetAttempt() >= 2;
  if (is_shared && claims.IsSlowNode()) {
    claims.SetClaimDuration(key, session_.GetVolume().GetLatency() * kClaimRoundTrips);
  }
}

Task<Status> EntryEditor::WriteLeaf(const EditedLeaf& edited) {
  // Writers that collide are spread over up to 4,096 leaves before those are full. A small
  // directory takes two collisions, since a split makes its listings slower.
  constexpr size_t kMaxContentionDepth = 4;
  constexpr size_t kSmallDirectoryDepth = 2;
  const Leaf& leaf = edited.leaf;
  const size_t depth = leaf.ancestors.size();
  Bytes body = EncodeBody(leaf.bucket);
  const bool is_contended = edited.has_new_name && depth < kMaxContentionDepth &&
                            transaction_.GetAttempt() >= (depth < kSmallDirectoryDepth ? 2 : 1) &&
                            leaf.bucket.entries.size() > 1;
  const bool is_spreading = edited.has_new_name && depth < kSpreadDepth &&
                            runner_.GetClaims().HasPeerClaim(GetSlowWriterKey(edited.directory));
  if (body.size() > LeafBucket::kMaxBodySize || !FitsInRecord(body, leaf.version->body) ||
      is_contended || is_spreading) {
    CO_ASSIGN_OR_RETURN(body, co_await Split(leaf.bucket.entries, depth));
  } else if (leaf.bucket.entries.empty() && depth > 0) {
    transaction_.OnEnd(
        [&runner = runner_, ancestors = leaf.ancestors](Transaction::AttemptResult result) {
          if (result == Transaction::AttemptResult::kCommitted) {
            runner.GetTasks().Spawn(MergeEmptyBuckets(runner, ancestors));
          }
        });
  }
  transaction_.WriteBody(leaf.version->address, std::move(body));
  co_return Status();
}

Task<Result<Bytes>> EntryEditor::Split(const std::vector<DirectoryEntry>& entries, size_t depth) {
  if (depth >= kMaxTrieDepth) {
    co_return MakeError(ENOSPC, "too many names in one directory have the same hash");
  }
  CountBranch("trie.split");
  std::array<LeafBucket, kSectorsPerBlock> children;
  for (const DirectoryEntry& entry : entries) {
    const uint64_t hash = HashName(entry.name, runner_.GetSuperblock().volume_key);
    children.at(GetChildIndex(hash, depth)).entries.push_back(entry);
  }
  std::vector<Bytes> bodies;
  for (const LeafBucket& child : children) {
    Bytes& body = bodies.emplace_back(EncodeBody(child));
    if (body.size() > LeafBucket::kMaxBodySize) {
      CO_ASSIGN_OR_RETURN(body, co_await Split(child.entries, depth + 1));
    }
  }
  CO_ASSIGN_OR_RETURN(const BlockPointer block,
                      co_await session_.GetAllocator().AllocateRecordBlock(
                          transaction_, ReserveAccess::kNodeReserve));
  transaction_.WriteRecords(block, std::move(bodies));
  co_return EncodeBody(InteriorBucket{block});
}

}  // namespace diskbound
