#include "node/operations/path_walk.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/coverage.h"
#include "format/deferred_intents.h"
#include "node/api/filesystem.h"
#include "node/inode/inode_state.h"
#include "node/inode/permissions.h"

namespace diskbound {
namespace {

// An image never repeats, so a record that shows one version twice was constant in between.
bool IsSameVersion(const RecordVersionPointer& first, const RecordVersionPointer& second) {
  return first && second && first->HasSameValue(*second);
}

// The lookup checks again, and loads an ACL or an unknown `directory`.
bool MaySearch(const Credentials& caller, const std::optional<Inode>& directory) {
  const Status status = directory ? CheckDirectory(caller, *directory, X_OK) : Status();
  return status || HasErrorKind(status, ErrorKind::kAclNotLoaded);
}

// Without a reference, the key stays in the table until the next write of its row.
Task<> StoreKey(Node& node, Session& session, Key key) {
  std::ignore = co_await node.keys.Acquire(session, key);
}

// Like Session::ConfirmJournal, and returns the last deferred intent that peers have aborted.
Task<Result<uint64_t>> ReadAbortHorizon(Session& session) {
  CO_ASSIGN_OR_RETURN(const StoredRecord<Journal> journal,
                      co_await session.GetReader().ReadJournal(session.GetIncarnation()));
  if (journal.value.is_closed || session.IsRevoked()) {
    CO_RETURN_IF_ERROR(co_await session.ConfirmJournal());
  }
  co_return journal.value.deferred_abort_horizon;
}

// An appender's open decides by itself when to store its key.
bool NeedsKeyAtOnce(int open_flags) {
  return (open_flags & (O_PATH | O_DIRECTORY | O_EXCL | O_APPEND)) == 0;
}

}  // namespace

PathWalk::~PathWalk() {
  for (const std::shared_ptr<BackgroundRead>& read : reads_) {
    read->context.Cancel();
  }
}

template <typename Value>
Task<> PathWalk::RunRead(ReadPointer<Value> read, Task<Result<Value>> task) {
  read->context.is_foreground = true;
  read->context.label = "walk";
  read->result = co_await std::move(task).WithContext(read->context);
  read->finished.Set();
}

Task<bool> PathWalk::WaitForRead(BackgroundRead& read) {
  const CallContext& context = co_await GetCallContext();
  while (!read.finished.IsSet() && !context.IsCancelled()) {
    co_await read.finished.WaitFor(std::chrono::seconds(1));
  }
  co_return read.finished.IsSet();
}

template <typename Value>
PathWalk::ReadPointer<Value> PathWalk::StartRead(Session& session, uint64_t issue_time,
                                                 Task<Result<Value>> task) {
  auto read = std::make_shared<PendingRead<Value>>(node_.volume.GetRuntime(), issue_time);
  reads_.push_back(read);
  session.GetChannel().GetTasks().Spawn(RunRead<Value>(read, std::move(task)));
  return read;
}

Task<Result<PathWalk::LookupResult>> PathWalk::ReadEntry(Node& node, Session& session,
                                                         LookupRequest request) {
  const Credentials root;
  LookupResult result;
  InodeId handled_id;
  const auto handle_entry = [&](const DirectoryEntry& target) {
    const bool is_new = std::exchange(handled_id, target.inode) != target.inode;
    if (target.type == DT_REG && request.key_kind) {
      const Key key = {target.inode, *request.key_kind};
      result.key = node.keys.FindStoredKey(session, key);
      if (!result.key && is_new) {
        session.GetChannel().GetTasks().Spawn(StoreKey(node, session, key));
      }
    } else if (target.type == DT_DIR && is_new) {
      const bool was_cached = target.inode == request.cached_id;
      result.entry_time = was_cached ? request.issue_time : node.reader.AdvanceClock();
      if (!was_cached && request.handle_directory) {
        request.handle_directory(target.inode, result.entry_time);
      }
    }
  };
  const Result<Attributes> found =
      co_await LookUpEntry(node, session, root, request.entry, &result.versions, handle_entry);
  if (HasErrorCode(found, ENOENT) && result.versions.leaf) {
    co_return LookupResult{.versions = result.versions};
  }
  CO_ASSIGN_OR_RETURN(result.attributes, found);
  co_return result;
}

PathWalk::LookupRequest PathWalk::MakeRequest(const EntryName& entry, const Leaf& leaf,
                                              uint64_t issue_time, LookupVersions& cached) {
  const DirectoryEntry* const found = leaf.Find(entry.name);
  cached = {leaf.version,
            found != nullptr ? node_.reader.FindCachedRecord(found->inode.GetAddress()) : nullptr};
  return {entry, issue_time, found != nullptr && found->type == DT_DIR ? found->inode : InodeId(),
          entry.name == opened_name_ ? std::optional(open_key_kind_) : std::nullopt};
}

void PathWalk::Prefetch(Session& session, const Credentials& caller,
                        std::span<const PathHint> hints) {
  if (!hints.empty()) {
    start_version_ = node_.reader.FindCachedRecord(hints.front().directory.GetAddress());
  }
  for (const PathHint& hint : hints) {
    PrefetchPath(session, caller, hint);
  }
}

void PathWalk::PrefetchPath(Session& session, const Credentials& caller, const PathHint& hint) {
  if (hint.open_flags && NeedsKeyAtOnce(*hint.open_flags) && !hint.names.empty()) {
    opened_name_ = hint.names.back();
    open_key_kind_ =
        node_.file_keys.NeedsSizeKey(*hint.open_flags) ? KeyKind::kSize : KeyKind::kOpen;
  }
  if (hint.changes_entry && !hint.names.empty()) {
    changed_name_ = hint.names.back();
  }
  const InodeId id = hint.directory;
  std::span<const std::string> names = hint.names;
  if (hint.may_have_prefix) {
    const auto first_known = std::ranges::find_if(names, [&](const std::string& name) {
      return name == "." || name == ".." || FindEntryKey({id, name}) ||
             node_.trie.FindCachedEntry(id, name);
    });
    names = first_known != names.end() ? std::span(first_known, names.end())
                                       : names.first(names.size() == 1 ? 1 : 0);
  }
  PrefetchNames(session, caller, id, names, hint.needs_attributes && !hint.names.empty(),
                min_time_);
}

void PathWalk::PrefetchNames(Session& session, const Credentials& caller, InodeId id,
                             std::span<const std::string> names, bool needs_attributes,
                             uint64_t issue_time) {
  constexpr size_t kMaxLookupCount = 16;
  DirectoryKeyPointer key = node_.directory_keys.FindKey(id);
  for (size_t index = 0; index < names.size(); ++index) {
    const std::string& name = names[index];
    const std::optional<Inode> directory = key ? key->inode : node_.FindCachedInode(id);
    if (directory && (name == "." || name == "..")) {
      id = name == "." ? id : directory->parent;
      key = node_.directory_keys.FindKey(id);
      continue;
    }
    if (!MaySearch(caller, directory) || !CheckName(name) || lookups_.size() == kMaxLookupCount) {
      return;
    }
    const EntryName entry = {id, name};
    key = FindEntryKey(entry);
    if (key) {
      StartConfirmation(session);
      id = key->id;
      continue;
    }
    PrepareChange(session, entry);
    const Leaf leaf = node_.trie.FindCachedLeaf(id, name);
    if (FindCoveredLookup(session, leaf, name)) {
      StartConfirmation(session);
      return;
    }
    PendingLookup lookup = {entry};
    LookupRequest request = MakeRequest(entry, leaf, issue_time, lookup.previous);
    const InodeId cached_id = request.cached_id;
    if (const auto duplicate = FindLookup(entry); duplicate != lookups_.end()) {
      lookup = *duplicate;
    } else {
      if (index + 1 < names.size()) {
        request.handle_directory =
            MakeContinuation(session, caller, id, names.subspan(index + 1), needs_attributes);
      }
      lookup.read = StartRead(session, issue_time, ReadEntry(node_, session, std::move(request)));
    }
    lookups_.push_back(std::move(lookup));
    if (cached_id == InodeId()) {
      return;
    }
    id = cached_id;
  }
  if (key && needs_attributes) {
    target_key_ = key;
    target_attributes_ =
        StartRead(session, issue_time, ReadDirectoryAttributes(node_, session, id));
  }
}

std::function<void(InodeId, uint64_t)> PathWalk::MakeContinuation(
    Session& session, const Credentials& caller, InodeId parent, std::span<const std::string> names,
    bool needs_attributes) {
  // The callbacks of `caller` are valid only during its request.
  return [weak_walk = weak_from_this(), &session, uid = caller.uid, gid = caller.gid, parent,
          names = std::vector(names.begin(), names.end()),
          needs_attributes](InodeId id, uint64_t entry_time) {
    const PathWalkPointer walk = weak_walk.lock();
    const Credentials plain_caller = {.uid = uid, .gid = gid};
    if (walk && !session.IsRevoked() &&
        MaySearch(plain_caller, walk->node_.FindCachedInode(parent))) {
      CountBranch("walk.prefetch_continued");
      walk->PrefetchNames(session, plain_caller, id, names, needs_attributes, entry_time);
    }
  };
}

std::vector<PathWalk::PendingLookup>::iterator PathWalk::FindLookup(const EntryName& entry) {
  return std::ranges::find_if(lookups_, [&](const PendingLookup& lookup) {
    return lookup.entry.directory == entry.directory && lookup.entry.name == entry.name;
  });
}

void PathWalk::PrepareChange(Session& session, const EntryName& entry) {
  if (entry.name != changed_name_) {
    return;
  }
  changed_name_.clear();
  node_.trie.GetStatePrefetcher().StartPrefetch(session.GetRunner(), entry.directory);
  if (node_.rename_predictor.ExpectsRename(entry.name)) {
    node_.directory_keys.RecordExpectedCreate(entry.directory);
  }
}

void PathWalk::StartConfirmation(Session& session) {
  if (!confirmation_ || confirmation_->issue_time < min_time_) {
    confirmation_ = StartRead(session, min_time_, ReadAbortHorizon(session));
  }
}

Task<bool> PathWalk::ConfirmKey(Session& session, DirectoryKeyPointer key) {
  if (!key) {
    co_return false;
  }
  const uint64_t load_time = key->load_time;
  min_time_ = std::max(min_time_, load_time);
  StartConfirmation(session);
  const ReadPointer<uint64_t> confirmation = confirmation_;
  if (!co_await WaitForRead(*confirmation) || !confirmation->result) {
    co_return false;
  }
  const bool is_key_held = node_.directory_keys.FindKey(key->id) == key;
  co_return (is_key_held && key->load_time == load_time);
}

bool PathWalk::IsConfirmed(const DirectoryKeyPointer& key) const {
  return key && key->load_time <= min_time_ && confirmation_ &&
         confirmation_->issue_time >= min_time_ && confirmation_->finished.IsSet() &&
         confirmation_->result.has_value();
}

DirectoryKeyPointer PathWalk::FindConfirmedKey(InodeId id) {
  DirectoryKeyPointer key = node_.directory_keys.FindKey(id);
  return IsConfirmed(key) ? key : nullptr;
}

DirectoryKeyPointer PathWalk::FindConfirmedKey(const Credentials& caller, const EntryName& entry) {
  const DirectoryKeyPointer parent = FindConfirmedKey(entry.directory);
  if (!parent || !CheckPermission(caller, parent->inode, X_OK)) {
    return nullptr;
  }
  DirectoryKeyPointer key = node_.directory_keys.FindKey(entry);
  return IsConfirmed(key) ? key : nullptr;
}

// A lookup on the device makes a parent without a key a candidate for one.
DirectoryKeyPointer PathWalk::FindEntryKey(const EntryName& entry) {
  DirectoryKeys& keys = node_.directory_keys;
  return keys.FindKey(entry.directory) ? keys.FindKey(entry) : nullptr;
}

std::optional<Inode> PathWalk::FindKnownInode(InodeId id) {
  const auto found = inodes_.find(id);
  if (found == inodes_.end()) {
    return std::nullopt;
  }
  const KnownInode& known = found->second;
  return known.version && known.max_time >= min_time_ &&
                 node_.reader.IsLatestVersion(*known.version, known.issue_time)
             ? DecodeBody<Inode>(known.version->body)
             : std::nullopt;
}

std::optional<Inode> PathWalk::FindKeyedInode(const Session& session, Key key) {
  std::optional<Inode> inode = FindKnownInode(key.inode);
  if (!inode || inode->writer != kNoIncarnation || inode->link_count == 0) {
    return std::nullopt;
  }
  const std::optional<StoredKey>& stored = inodes_.at(key.inode).key;
  if (!stored || *stored->reference != key || !node_.keys.IsUnrecalled(session, *stored)) {
    return std::nullopt;
  }
  CountBranch("walk.inode_reused_by_open");
  return inode;
}

Task<Result<Inode>> PathWalk::ReadPermissions(Session& session, InodeId id) {
  if (std::optional<Inode> known = FindKnownInode(id)) {
    CountBranch("walk.inode_reused");
    co_return std::move(*known);
  }
  if (const DirectoryKeyPointer key = node_.directory_keys.FindKey(id);
      co_await ConfirmKey(session, key)) {
    co_return key->inode;
  }
  const uint64_t issue_time = node_.reader.AdvanceClock();
  CO_ASSIGN_OR_RETURN(RecordVersionPointer version, co_await node_.reader.Read(id.GetAddress()));
  Result<Inode> inode =
      version->is_pending ? co_await session.GetRunner().ReadInode(id) : version->Decode<Inode>();
  if (!IsSameVersion(version, start_version_)) {
    min_time_ = node_.reader.AdvanceClock();
  }
  inodes_[id] = {std::move(version), issue_time, min_time_};
  co_return inode;
}

Task<std::optional<PathWalk::PendingLookup>> PathWalk::TakePrefetchedLookup(
    const EntryName& entry) {
  const auto found = FindLookup(entry);
  if (found == lookups_.end()) {
    co_return std::nullopt;
  }
  PendingLookup lookup = std::move(*found);
  lookups_.erase(found);
  const PendingRead<LookupResult>& read = *lookup.read;
  if (!co_await WaitForRead(*lookup.read) || !read.result || read.issue_time < min_time_) {
    co_return std::nullopt;
  }
  if (!IsLatest(*read.result, read.issue_time)) {
    CountBranch("walk.prefetch_superseded");
    co_return std::nullopt;
  }
  co_return lookup;
}

bool PathWalk::IsLatest(const LookupResult& result, uint64_t issue_time) {
  const auto is_latest = [&](const RecordVersionPointer& version) {
    return version && node_.reader.IsLatestVersion(*version, issue_time);
  };
  return is_latest(result.versions.leaf) &&
         (!result.attributes || is_latest(result.versions.inode));
}

std::optional<PathWalk::CoveredLookup> PathWalk::FindCoveredLookup(Session& session,
                                                                   const Leaf& leaf,
                                                                   std::string_view name) {
  const OwnIntents& intents = session.GetRunner().GetOwnIntents();
  const auto covering = std::ranges::find_if(leaf.bucket.entries, [&](const DirectoryEntry& entry) {
    return CoversName(entry, name) && intents.IsUsable(entry.intent.stamp);
  });
  if (covering == leaf.bucket.entries.end()) {
    return std::nullopt;
  }
  CoveredLookup covered = {{.versions = {leaf.version}}, covering->intent.stamp.sequence};
  const DirectoryEntry* const entry = leaf.Find(name);
  if (entry == nullptr) {
    return covered;
  }
  const RecordVersionPointer version = node_.reader.FindCachedRecord(entry->inode.GetAddress());
  const std::optional<Stamp> stamp = version ? version->FindInodeIntent() : std::nullopt;
  if (!stamp || !intents.IsLatestImage(*stamp, version->stamp) ||
      node_.FindWriteBuffer(entry->inode)) {
    return std::nullopt;
  }
  covered.result.attributes = MakeAttributes(entry->inode, version->Decode<Inode>().value());
  covered.result.versions.inode = version;
  covered.sequence = std::min(covered.sequence, stamp->sequence);
  return covered;
}

Task<std::optional<PathWalk::LookupResult>> PathWalk::ConfirmCoveredLookup(Session& session,
                                                                           const EntryName& entry) {
  StartConfirmation(session);
  const ReadPointer<uint64_t> confirmation = confirmation_;
  if (!co_await WaitForRead(*confirmation) || !confirmation->result || session.IsRevoked()) {
    co_return std::nullopt;
  }
  std::optional<CoveredLookup> covered = FindCoveredLookup(
      session, node_.trie.FindCachedLeaf(entry.directory, entry.name), entry.name);
  if (!covered || covered->sequence <= *confirmation->result ||
      !IsLatest(covered->result, confirmation->issue_time)) {
    co_return std::nullopt;
  }
  CountBranch("walk.lookup_under_intent");
  if (covered->result.attributes) {
    node_.files.RecordLookup(covered->result.attributes->id, start_epoch_, entry.directory);
  }
  co_return std::move(covered->result);
}

Result<Attributes> PathWalk::RecordLookup(const LookupVersions& previous,
                                          const LookupResult& result, uint64_t issue_time) {
  // A path ends at a missing name and at a regular file, so these leave `min_time_` unchanged.
  if (!result.attributes) {
    return MakeError(ENOENT);
  }
  const InodeId id = result.attributes->id;
  const LookupVersions& versions = result.versions;
  const bool is_leaf_unchanged = IsSameVersion(previous.leaf, versions.leaf);
  const bool is_initial =
      versions.inode && versions.inode->address == id.GetAddress() && versions.inode->IsInitial();
  if (is_initial) {
    CountBranch("walk.initial_directory");
    min_time_ = std::max(min_time_, result.entry_time);
  } else if (!S_ISREG(result.attributes->mode)) {
    min_time_ = is_leaf_unchanged && IsSameVersion(previous.inode, versions.inode)
                    ? std::max(min_time_, issue_time)
                    : node_.reader.AdvanceClock();
  }
  // An inode that was read beside a changed leaf can be older than its entry.
  const bool is_ordered = is_initial || is_leaf_unchanged || versions.is_inode_read_after_leaf;
  inodes_[id] = {is_ordered ? versions.inode : nullptr, issue_time, std::max(min_time_, issue_time),
                 result.key};
  return *result.attributes;
}

Task<Result<Attributes>> PathWalk::LookUp(Session& session, const Credentials& caller,
                                          const EntryName& entry) {
  CO_RETURN_IF_ERROR(CheckName(entry.name));
  CO_RETURN_IF_ERROR(
      CheckDirectory(caller, co_await ReadPermissions(session, entry.directory), X_OK));
  // A key for a prefetched entry is newer than the walk, and would need another confirmation.
  // Buffered writes change the attributes without a new version.
  if (const std::optional<PendingLookup> lookup = co_await TakePrefetchedLookup(entry);
      lookup && !(lookup->read->result->attributes &&
                  node_.FindWriteBuffer(lookup->read->result->attributes->id))) {
    CountBranch("walk.prefetch_used");
    co_return RecordLookup(lookup->previous, *lookup->read->result, lookup->read->issue_time);
  }
  if (const DirectoryKeyPointer key = FindEntryKey(entry); co_await ConfirmKey(session, key)) {
    CountBranch("walk.lookup_under_key");
    co_return MakeAttributes(key->id, key->inode);
  }
  PrepareChange(session, entry);
  Leaf leaf = node_.trie.FindCachedLeaf(entry.directory, entry.name);
  if (FindCoveredLookup(session, leaf, entry.name)) {
    if (const std::optional<LookupResult> covered = co_await ConfirmCoveredLookup(session, entry)) {
      co_return RecordLookup(covered->versions, *covered, min_time_);
    }
    leaf = node_.trie.FindCachedLeaf(entry.directory, entry.name);
  }
  const uint64_t issue_time = node_.reader.AdvanceClock();
  LookupVersions previous;
  LookupRequest request = MakeRequest(entry, leaf, issue_time, previous);
  CO_ASSIGN_OR_RETURN(const LookupResult result,
                      co_await ReadEntry(node_, session, std::move(request)));
  co_return RecordLookup(previous, result, issue_time);
}

Task<std::optional<Attributes>> PathWalk::FindAttributes(InodeId id) {
  if (const std::optional<Inode> inode = FindKnownInode(id); inode && !S_ISDIR(inode->mode) &&
                                                             inode->writer == kNoIncarnation &&
                                                             CheckNotReclaimed(*inode)) {
    co_return MakeAttributes(id, *inode);
  }
  if (!target_attributes_ || target_key_->id != id) {
    co_return std::nullopt;
  }
  const ReadPointer<Attributes> read = std::exchange(target_attributes_, nullptr);
  if (!co_await WaitForRead(*read)) {
    co_return std::nullopt;
  }
  // The key shows that the mode and owner are still the latest.
  const bool is_usable = read->result && read->issue_time >= min_time_ &&
                         node_.directory_keys.FindKey(id) == target_key_;
  co_return is_usable ? std::optional(*read->result) : std::nullopt;
}

void PathWalk::RecordCreation(InodeId id) {
  inodes_[id] = {node_.reader.FindCachedRecord(id.GetAddress()), node_.reader.AdvanceClock(),
                 min_time_};
}

Task<Result<Attributes>> GetKeyAttributes(DirectoryKeyPointer key) {
  co_return MakeAttributes(key->id, key->inode);
}

PathWalkPointer Filesystem::BeginWalk(const Credentials& caller, std::span<const PathHint> hints) {
  Session* const session = node_->sessions.GetSession();
  if (session == nullptr || session->HasReadLease()) {
    return nullptr;
  }
  auto walk = std::make_shared<PathWalk>(*node_);
  walk->Prefetch(*session, caller, hints);
  return walk;
}

void Filesystem::RecordCreation(PathWalk& walk, InodeId id) { walk.RecordCreation(id); }

}  // namespace diskbound
