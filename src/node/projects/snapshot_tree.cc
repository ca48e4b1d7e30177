#include "node/projects/snapshot_tree.h"

#include <dirent.h>

#include <numeric>

#include "base/concurrency.h"
#include "base/repair_protocol.h"
#include "format/name_hash.h"
#include "format/rebuild_marks.h"
#include "node/versions/epoch_reader.h"

namespace diskbound {
namespace {

constexpr size_t kMaxRecordReadCount = 64;

const SnapshotEntry* FindReadableSnapshot(const Catalog& catalog, SnapshotIndex index) {
  const SnapshotEntry* const entry = catalog.FindSnapshot(index);
  return entry != nullptr && entry->state == SnapshotState::kComplete &&
                 catalog.FindProject(entry->project) != nullptr
             ? entry
             : nullptr;
}

template <typename Body>
Result<Body> DecodeVersion(RecordAddress address, const Bytes& body) {
  if (std::optional<Body> value = DecodeBody<Body>(body)) {
    return std::move(*value);
  }
  return MakeDamageError(ErrorKind::kCorruption, address.sector, "invalid record of a snapshot");
}

}  // namespace

Task<Result<SnapshotTree::Pass>> SnapshotTree::BeginPass(InodeId id) {
  CatalogPointer catalog = catalog_.GetLatest();
  if (FindReadableSnapshot(*catalog, GetSnapshotIndex(id)) == nullptr) {
    CO_ASSIGN_OR_RETURN(catalog, co_await catalog_.Read());
  }
  const SnapshotEntry* const entry = FindReadableSnapshot(*catalog, GetSnapshotIndex(id));
  if (entry == nullptr) {
    co_return MakeError(ESTALE);
  }
  Pass pass = {*entry, catalog->FindProject(entry->project)->root};
  // Such an id names no record, which is no damage. After ESTALE, the kernel repeats its lookup.
  if (MayBeOfEarlierSnapshot(id, *entry)) {
    const InodeId live_id = ToggleSnapshot(id, *entry);
    // The earlier snapshot's body has the same key.
    bodies_.Erase(GetKey(pass, live_id.GetAddress()));
    const Result<Bytes> body = co_await ReadBody(pass, live_id.GetAddress());
    CO_RETURN_IF_ERROR(IsDamage(body) ? MakeError(ESTALE) : body);
    IssueId(live_id, pass.snapshot);
  }
  co_return pass;
}

InodeId SnapshotTree::IssueId(InodeId live_id, const SnapshotEntry& snapshot) {
  const InodeId id = ToggleSnapshot(live_id, snapshot);
  IndexUse& use =
      index_uses_.try_emplace(snapshot.index, IndexUse{snapshot.retention}).first->second;
  use.is_reused |= use.first_retention != snapshot.retention;
  if (use.is_reused) {
    issued_ids_.Insert(id, snapshot.retention);
  }
  return id;
}

bool SnapshotTree::MayBeOfEarlierSnapshot(InodeId id, const SnapshotEntry& snapshot) {
  const auto use = index_uses_.find(snapshot.index);
  if (use == index_uses_.end() ||
      (!use->second.is_reused && use->second.first_retention == snapshot.retention)) {
    return false;
  }
  const BlockPointer* const retention = issued_ids_.Find(id);
  return retention == nullptr || *retention != snapshot.retention;
}

template <typename Value>
Task<Result<Value>> SnapshotTree::EndPass(Pass& pass, Result<Value> result) {
  const bool is_missing =
      HasErrorCode(result, ESTALE) || HasErrorKind(result, ErrorKind::kChecksumMismatch);
  if (pass.unconfirmed_bodies.empty() && !pass.has_substituted_times && !is_missing &&
      !IsDamage(result)) {
    co_return result;
  }
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await catalog_.Read());
  const SnapshotEntry* const entry = FindReadableSnapshot(*catalog, pass.snapshot.index);
  if (entry == nullptr || entry->retention != pass.snapshot.retention) {
    co_return MakeError(ESTALE);
  }
  for (auto& [address, body] : pass.unconfirmed_bodies) {
    bodies_.Insert(GetKey(pass, address), std::move(body));
  }
  if (is_missing) {
    co_return ReportDamage(
        SectorNumber(result.error().sector.value_or(0)),
        fmt::format("a record or block of the snapshot {:?} is invalid", pass.snapshot.name));
  }
  co_return result;
}

Task<Result<Bytes>> SnapshotTree::ReadBody(Pass& pass, RecordAddress address,
                                           bool searches_copies) {
  if (const Bytes* const cached = bodies_.Find(GetKey(pass, address))) {
    co_return *cached;
  }
  Result<Bytes> body = co_await ReadBodyAtEpoch(reader_, address, pass.snapshot.epoch);
  if (searches_copies && (IsDamage(body) || HasErrorCode(body, ESTALE))) {
    CO_ASSIGN_OR_RETURN(std::optional<Bytes> copied,
                        co_await lost_versions_.FindBody(pass.snapshot, address));
    if (copied) {
      body = std::move(*copied);
    }
  }
  if (body && pass.unconfirmed_bodies.size() < kBodyCacheSize) {
    pass.unconfirmed_bodies.emplace(address, *body);
  }
  co_return body;
}

Result<LeafBucket> SnapshotTree::DecodeLeaf(const Pass& pass, RecordAddress address,
                                            const Bytes& body) {
  if (!IsSeal(body)) {
    return DecodeVersion<LeafBucket>(address, body);
  }
  if (pass.is_directory_replaced) {
    return LeafBucket();
  }
  return MakeDamageError(ErrorKind::kCorruption, address.sector,
                         "the snapshot was taken during a repair of this directory");
}

Task<Result<Inode>> SnapshotTree::ReadVersion(Pass& pass, InodeId id, bool reads_times) {
  const RecordAddress state_address = id.GetAddress(kDirectoryStateIndex);
  CO_ASSIGN_OR_RETURN(Bytes body, co_await ReadBody(pass, id.GetAddress()));
  CO_ASSIGN_OR_RETURN(Inode inode, DecodeVersion<Inode>(id.GetAddress(), body));
  // The state of a nested project's root belongs to that project.
  if (!reads_times || !S_ISDIR(inode.mode) || (IsProjectRoot(inode) && id != pass.root)) {
    co_return inode;
  }
  const Result<Bytes> state_body =
      co_await ReadBody(pass, state_address, /*searches_copies=*/false);
  if (!IsDamage(state_body) && !HasErrorCode(state_body, ESTALE)) {
    CO_RETURN_IF_ERROR(state_body);
  }
  // As in the live tree, the entries do not depend on the times.
  const std::optional<DirectoryState> stored =
      DecodeBody<DirectoryState>(state_body.value_or(Bytes()));
  pass.has_substituted_times |= !stored;
  const int64_t substitute = state_body || IsReplacedDirectory(inode)
                                 ? repair_protocol::kLostModificationTime
                                 : repair_protocol::kUnreadableModificationTime;
  const DirectoryState state = stored.value_or(DirectoryState{.modification_time = substitute});
  inode.modification_time = state.modification_time;
  inode.change_time = std::max(inode.change_time, state.change_time);
  co_return inode;
}

Task<Status> SnapshotTree::CheckContainsEntries(Pass& pass, InodeId directory) {
  CO_ASSIGN_OR_RETURN(const Inode inode,
                      co_await ReadVersion(pass, directory, /*reads_times=*/false));
  if (!S_ISDIR(inode.mode)) {
    co_return MakeError(ENOTDIR);
  }
  pass.is_directory_replaced = IsReplacedDirectory(inode);
  co_return IsProjectRoot(inode) && directory != pass.root ? MakeError(EXDEV) : Status();
}

Task<Result<InodeId>> SnapshotTree::SearchTrie(Pass& pass, InodeId directory,
                                               std::string_view name) {
  CO_RETURN_IF_ERROR(co_await CheckContainsEntries(pass, directory));
  const NameHash hash(name, volume_.GetSuperblock().volume_key);
  RecordAddress address = directory.GetAddress(kRootBucketIndex);
  CO_ASSIGN_OR_RETURN(Bytes body, co_await ReadBody(pass, address));
  for (size_t depth = 0; depth < kMaxTrieDepth && HasType<InteriorBucket>(body); ++depth) {
    CO_ASSIGN_OR_RETURN(const InteriorBucket bucket, DecodeVersion<InteriorBucket>(address, body));
    address = hash.GetChildAddress(bucket, depth);
    CO_ASSIGN_OR_RETURN(body, co_await ReadBody(pass, address));
  }
  CO_ASSIGN_OR_RETURN(const LeafBucket leaf, DecodeLeaf(pass, address, body));
  const auto entry = std::ranges::find(leaf.entries, name, &DirectoryEntry::name);
  if (entry == leaf.entries.end()) {
    co_return MakeError(ENOENT);
  }
  // The caller reads the inode next, so one confirmation serves both. A cached leaf suggests a
  // tree walk, which also needs the leaf's other inodes.
  const bool is_tree_walk = bodies_.Find(GetKey(pass, address)) != nullptr &&
                            bodies_.Find(GetKey(pass, entry->inode.GetAddress())) == nullptr;
  const std::span loaded = is_tree_walk ? std::span(leaf.entries) : std::span(entry, 1);
  std::ignore = co_await ForEachConcurrently(
      loaded, kMaxRecordReadCount, [&](const DirectoryEntry& sibling) -> Task<Status> {
        std::ignore = co_await ReadVersion(pass, sibling.inode, /*reads_times=*/true);
        co_return Status();
      });
  co_return entry->inode;
}

Task<Status> SnapshotTree::SearchSubtrie(Pass& pass, RecordAddress address, size_t depth,
                                         std::span<const std::string> names,
                                         std::vector<size_t> indexes, std::span<NamedInode> found) {
  CO_ASSIGN_OR_RETURN(const Bytes body, co_await ReadBody(pass, address));
  if (const auto interior = DecodeBody<InteriorBucket>(body); interior && depth < kMaxTrieDepth) {
    std::map<RecordAddress, std::vector<size_t>> children;
    for (const size_t index : indexes) {
      const NameHash hash(names[index], volume_.GetSuperblock().volume_key);
      children[hash.GetChildAddress(*interior, depth)].push_back(index);
    }
    co_return co_await ForEachConcurrently(children, children.size(), [&](auto& child) {
      return SearchSubtrie(pass, child.first, depth + 1, names, std::move(child.second), found);
    });
  }
  CO_ASSIGN_OR_RETURN(const LeafBucket leaf, DecodeLeaf(pass, address, body));
  for (const size_t index : indexes) {
    const auto entry = std::ranges::find(leaf.entries, names[index], &DirectoryEntry::name);
    if (entry != leaf.entries.end()) {
      found[index].live_id = entry->inode;
      found[index].inode.mode = DTTOIF(entry->type);
    }
  }
  co_return Status();
}

Task<Result<std::vector<DirectoryEntry>>> SnapshotTree::ReadTrie(Pass& pass, InodeId directory) {
  CO_RETURN_IF_ERROR(co_await CheckContainsEntries(pass, directory));
  std::vector<DirectoryEntry> entries;
  std::vector<RecordAddress> level = {directory.GetAddress(kRootBucketIndex)};
  for (size_t depth = 0; !level.empty(); ++depth) {
    // By index, so that every listing has the same order.
    std::vector<Bytes> bodies(level.size());
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        level, kMaxRecordReadCount, [&](const RecordAddress& address) -> Task<Status> {
          CO_ASSIGN_OR_RETURN(bodies[&address - level.data()], co_await ReadBody(pass, address));
          co_return Status();
        }));
    std::vector<RecordAddress> children;
    for (size_t index = 0; index < level.size(); ++index) {
      if (const auto interior = DecodeBody<InteriorBucket>(bodies[index]);
          interior && depth < kMaxTrieDepth) {
        for (size_t child = 0; child < kSectorsPerBlock; ++child) {
          children.push_back(interior->children.GetAddress(child));
        }
        continue;
      }
      CO_ASSIGN_OR_RETURN(LeafBucket leaf, DecodeLeaf(pass, level[index], bodies[index]));
      std::ranges::move(leaf.entries, std::back_inserter(entries));
    }
    level = std::move(children);
  }
  co_return entries;
}

Task<Result<InodeId>> SnapshotTree::FindSnapshotDirectory(InodeId directory) {
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await catalog_.Read());
  if (catalog->FindProject(directory) == nullptr) {
    co_return MakeError(ENOENT);
  }
  co_return ToggleSnapshotDirectory(directory);
}

Inode SnapshotTree::MakeSnapshotDirectoryInode(InodeId id) const {
  const InodeId root = ToggleSnapshotDirectory(id);
  const CatalogPointer catalog = catalog_.GetLatest();
  Inode inode = {.mode = S_IFDIR | 0555, .link_count = 1, .parent = root};
  const ProjectEntry* const project = catalog->FindProject(root);
  for (const SnapshotEntry& snapshot : catalog->GetSnapshots()) {
    if (project != nullptr && snapshot.project == project->id && snapshot.IsVisible()) {
      inode.access_time = inode.modification_time = inode.change_time = snapshot.creation_time;
    }
  }
  return inode;
}

Task<Result<std::vector<DirectoryEntry>>> SnapshotTree::ListSnapshots(InodeId id) {
  CO_ASSIGN_OR_RETURN(const CatalogPointer catalog, co_await catalog_.Read());
  const ProjectEntry* const project = catalog->FindProject(ToggleSnapshotDirectory(id));
  if (project == nullptr) {
    co_return MakeError(ENOENT);
  }
  std::vector<DirectoryEntry> entries;
  for (const SnapshotEntry& snapshot : catalog->GetSnapshots()) {
    if (snapshot.project == project->id && snapshot.IsVisible()) {
      entries.push_back({snapshot.name, IssueId(project->root, snapshot), DT_DIR});
    }
  }
  co_return entries;
}

Task<Result<Inode>> SnapshotTree::ReadInode(InodeId id) {
  if (GetSnapshotIndex(id) == kSnapshotDirectoryIndex) {
    co_return MakeSnapshotDirectoryInode(id);
  }
  CO_ASSIGN_OR_RETURN(Pass pass, co_await BeginPass(id));
  const InodeId live_id = ToggleSnapshot(id, pass.snapshot);
  CO_ASSIGN_OR_RETURN(
      Inode inode,
      co_await EndPass(pass, co_await ReadVersion(pass, live_id, /*reads_times=*/true)));
  inode.parent = live_id == pass.root ? ToggleSnapshotDirectory(pass.root)
                                      : ToggleSnapshot(inode.parent, pass.snapshot);
  co_return inode;
}

Task<Result<InodeId>> SnapshotTree::FindEntry(InodeId directory, std::string name) {
  if (GetSnapshotIndex(directory) == kSnapshotDirectoryIndex) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await ListSnapshots(directory));
    const auto entry = std::ranges::find(entries, name, &DirectoryEntry::name);
    co_return entry != entries.end() ? Result<InodeId>(entry->inode) : MakeError(ENOENT);
  }
  CO_ASSIGN_OR_RETURN(Pass pass, co_await BeginPass(directory));
  const InodeId live_id = ToggleSnapshot(directory, pass.snapshot);
  CO_ASSIGN_OR_RETURN(const InodeId id,
                      co_await EndPass(pass, co_await SearchTrie(pass, live_id, name)));
  co_return IssueId(id, pass.snapshot);
}

Task<Result<std::vector<DirectoryEntry>>> SnapshotTree::ReadEntries(InodeId directory) {
  if (GetSnapshotIndex(directory) == kSnapshotDirectoryIndex) {
    co_return co_await ListSnapshots(directory);
  }
  CO_ASSIGN_OR_RETURN(Pass pass, co_await BeginPass(directory));
  const InodeId live_id = ToggleSnapshot(directory, pass.snapshot);
  CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                      co_await EndPass(pass, co_await ReadTrie(pass, live_id)));
  for (DirectoryEntry& entry : entries) {
    entry.inode = IssueId(entry.inode, pass.snapshot);
  }
  co_return entries;
}

Task<Result<std::vector<SnapshotTree::NamedInode>>> SnapshotTree::FindEntries(
    InodeId directory, std::span<const std::string> names, bool reads_inodes) {
  CO_ASSIGN_OR_RETURN(Pass pass, co_await BeginPass(directory));
  const InodeId live_id = ToggleSnapshot(directory, pass.snapshot);
  std::vector<NamedInode> found(names.size());
  const auto read_inode = [&](NamedInode& named) -> Task<Status> {
    named.live_id = names[&named - found.data()] == "." ? live_id : named.live_id;
    if (reads_inodes && named.live_id != InodeId()) {
      CO_ASSIGN_OR_RETURN(named.inode,
                          co_await ReadVersion(pass, named.live_id, /*reads_times=*/true));
      named.is_nested_project = IsProjectRoot(named.inode) && named.live_id != pass.root;
    }
    co_return Status();
  };
  const auto search = [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await CheckContainsEntries(pass, live_id));
    std::vector<size_t> indexes(names.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    CO_RETURN_IF_ERROR(co_await SearchSubtrie(pass, live_id.GetAddress(kRootBucketIndex), 0, names,
                                              std::move(indexes), found));
    co_return co_await ForEachConcurrently(found, 2 * kMaxRecordReadCount, read_inode);
  };
  CO_RETURN_IF_ERROR(co_await EndPass(pass, co_await search()));
  co_return found;
}

Task<Error> SnapshotTree::ClassifyBlockError(InodeId id, Error error) {
  Result<Pass> pass = co_await BeginPass(id);
  if (!pass) {
    co_return pass.error();
  }
  co_return (co_await EndPass(*pass, Status(tl::unexpected(std::move(error))))).error();
}

}  // namespace diskbound
