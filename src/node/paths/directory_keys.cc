#include "node/paths/directory_keys.h"

#include <sys/stat.h>

#include "base/coverage.h"

namespace diskbound {
namespace {

// Leaves room for the keys of files, before the row becomes a Bloom filter.
constexpr size_t kMaxDirectoryKeysPerRow = 80;

}  // namespace

DirectoryKeys::DirectoryKeys(Volume& volume, KeyHolder& holder)
    : runtime_(volume.GetRuntime()),
      heartbeat_interval_(volume.GetSuperblock().GetHeartbeatInterval()),
      holder_(holder) {
  holder_.SetHandler(KeyKind::kDirectory, [this](Session& /*session*/, Key key) -> Task<Status> {
    RecallKey(key.inode);
    co_return Status();
  });
}

void DirectoryKeys::StartSession(Session& session) {
  DiscardKeys();
  session_ = &session;
  session.GetChannel().GetTasks().Spawn(RunMaintenance(session));
}

void DirectoryKeys::DiscardKeys() {
  session_ = nullptr;
  for (Row& row : rows_) {
    for (const auto& [id, key] : std::exchange(row, {})) {
      StopUsing(*key);
      key->reference.reset();
    }
  }
}

DirectoryKeyPointer DirectoryKeys::FindKey(InodeId id) {
  const Row& row = GetRow(id);
  const auto found = row.find(id);
  if (found == row.end() || found->second->state != DirectoryKey::State::kValid ||
      session_->IsRevoked()) {
    return nullptr;
  }
  found->second->use_time = runtime_.Now();
  return found->second;
}

DirectoryKeyPointer DirectoryKeys::FindKey(const EntryName& entry) {
  const auto found = named_keys_.find({entry.directory, entry.name});
  return found != named_keys_.end() ? FindKey(found->second->id) : nullptr;
}

void DirectoryKeys::RecordLookup(const EntryName& entry, InodeId id, Instant start_time) {
  if (session_ == nullptr || session_->IsRevoked()) {
    return;
  }
  const DirectoryKeyPointer key = FindKey(id);
  if (key && key->name.empty() && key->acquisition_time < start_time &&
      key->inode.parent == entry.directory && !FindKey(entry)) {
    key->name = entry.name;
    key->load_time = session_->GetReader().AdvanceClock();
    named_keys_[{entry.directory, key->name}] = key;
  }
  RecordMiss(key ? entry.directory : id);
}

bool DirectoryKeys::MayAcquire(InodeId id) {
  const Instant* const recall_time = recall_times_.Find(id);
  return !HasKey(id) &&
         (recall_time == nullptr || runtime_.Now() - *recall_time >= heartbeat_interval_) &&
         !session_->GetRunner().GetClaims().HasOwnClaim(GetDirectoryClaimKey(id)) &&
         !session_->GetRunner().GetClaims().HasPeerClaim(GetDirectoryClaimKey(id));
}

void DirectoryKeys::RecordMiss(InodeId id) {
  if (HasKey(id)) {
    return;
  }
  if (recall_times_.Find(id) != nullptr) {
    // A node that runs no transactions would not read the claims.
    session_->GetRunner().GetClaims().RecordAttempt();
  }
  if (!MayAcquire(id)) {
    return;
  }
  const Instant now = runtime_.Now();
  // Nodes with many calls keep even a saturated queue short, because their commits wait instead.
  const Volume& volume = session_->GetVolume();
  const int call_count = 1 + static_cast<int>(volume.GetMetadataCommandCount());
  candidates_.RecordMiss(id, now, volume.GetCawQueueingDelay() * call_count);
  StartAcquisitions(candidates_.TakeBatch(now));
}

void DirectoryKeys::RecordCreate(InodeId directory) {
  if (session_ == nullptr || session_->IsRevoked() || !MayAcquire(directory)) {
    return;
  }
  if (!session_->GetVolume().IsCongested()) {
    StartAcquisitions(candidates_.TakeBatchForCreate(directory, runtime_.Now()));
  }
}

void DirectoryKeys::RecordExpectedCreate(InodeId directory) {
  if (session_ != nullptr && !session_->IsRevoked()) {
    RecordMiss(directory);
    RecordCreate(directory);
  }
}

void DirectoryKeys::StartAcquisitions(const std::vector<InodeId>& batch) {
  if (batch.empty()) {
    return;
  }
  const Instant now = runtime_.Now();
  // These changes precede the first acquisition, whose write then includes them all.
  Row& row = GetRow(batch.front());
  ReleaseIdleKeys(row);
  std::vector<DirectoryKeyPointer> keys;
  for (const InodeId candidate : batch) {
    if (row.size() < kMaxDirectoryKeysPerRow && MayAcquire(candidate)) {
      row[candidate] = keys.emplace_back(std::make_shared<DirectoryKey>(
          DirectoryKey{candidate, holder_.AddKey({candidate, KeyKind::kDirectory}), now}));
    }
  }
  for (DirectoryKeyPointer& key : keys) {
    session_->GetChannel().GetTasks().Spawn(AcquireKey(*session_, std::move(key)));
  }
}

// Every change that a key covers has an intent on the inode before it looks for holders. So either
// that change finds the key, or this read finds its intent or its result.
Task<> DirectoryKeys::AcquireKey(Session& session, DirectoryKeyPointer key) {
  const Key table_key = {key->id, KeyKind::kDirectory};
  RecordVersionPointer version;
  if (co_await holder_.Acquire(session, table_key)) {
    version = (co_await session.GetReader().Read(key->id.GetAddress())).value_or(nullptr);
  }
  std::optional<Inode> inode =
      version && !version->is_pending ? DecodeBody<Inode>(version->body) : std::nullopt;
  if (key->state != DirectoryKey::State::kAcquiring || !inode || !S_ISDIR(inode->mode) ||
      inode->link_count == 0) {
    CountBranch("directory_key.abandoned");
    ReleaseKey(*key);
    co_return;
  }
  CountBranch("directory_key.acquired");
  key->state = DirectoryKey::State::kValid;
  key->acquisition_time = runtime_.Now();
  key->load_time = session.GetReader().AdvanceClock();
  key->version = std::move(version);
  key->inode = std::move(*inode);
}

void DirectoryKeys::StopUsing(DirectoryKey& key) {
  if (std::exchange(key.state, DirectoryKey::State::kReleasing) == DirectoryKey::State::kValid) {
    named_keys_.erase({key.inode.parent, key.name});
  }
}

void DirectoryKeys::ReleaseKey(DirectoryKey& key) {
  StopUsing(key);
  if (std::exchange(key.reference, nullptr)) {
    GetRow(key.id).erase(key.id);
  }
}

void DirectoryKeys::ReleaseIfIdle(DirectoryKey& key, Duration idle_timeout) {
  if (runtime_.Now() - key.use_time >= idle_timeout) {
    ReleaseKey(key);
  }
}

void DirectoryKeys::ReleaseIdleKeys(const Row& row) {
  constexpr Duration kFullRowIdleTimeout = std::chrono::seconds(10);
  const Duration idle_timeout =
      row.size() < kMaxDirectoryKeysPerRow ? KeyCandidates::kIdleTimeout : kFullRowIdleTimeout;
  for (const auto& [id, key] : Row(row)) {
    ReleaseIfIdle(*key, idle_timeout);
  }
}

void DirectoryKeys::ReleaseIdleKeysBelow(InodeId ancestor) {
  constexpr Duration kIdleTimeout = std::chrono::milliseconds(200);
  std::multimap<InodeId, DirectoryKeyPointer> keys_by_parent;
  for (const Row& row : rows_) {
    for (const auto& [id, key] : row) {
      keys_by_parent.emplace(key->inode.parent, key);
    }
  }
  for (std::vector<InodeId> parents = {ancestor}; !parents.empty();) {
    if (const auto child = keys_by_parent.extract(parents.back())) {
      parents.push_back(child.mapped()->id);
      ReleaseIfIdle(*child.mapped(), kIdleTimeout);
    } else {
      parents.pop_back();
    }
  }
}

void DirectoryKeys::RecallKey(InodeId id) {
  const Instant now = runtime_.Now();
  recall_times_.Insert(id, now);
  candidates_.RemoveCandidate(id);
  if (!HasKey(id)) {
    return;
  }
  CountBranch("directory_key.recalled");
  const DirectoryKeyPointer key = GetRow(id).at(id);
  if (const InodeId parent = key->inode.parent; parent != InodeId()) {
    // A second recall in one directory suggests `rm -r` or `chmod -R`.
    if (const Instant* const previous_time = child_recall_times_.Find(parent);
        previous_time != nullptr && now - *previous_time < heartbeat_interval_) {
      ReleaseIdleKeysBelow(parent);
    }
    child_recall_times_.Insert(parent, now);
  }
  ReleaseKey(*key);
}

Task<> DirectoryKeys::RunMaintenance(Session& session) {
  // Each iteration may cost a compare-and-write.
  constexpr Duration kInterval = KeyCandidates::kIdleTimeout / kKeyRowCount;
  for (size_t count = 0; co_await session.GetChannel().Sleep(kInterval); ++count) {
    ReleaseIdleKeys(rows_[count % kKeyRowCount]);
  }
  if (session_ == &session) {
    DiscardKeys();
  }
}

}  // namespace diskbound
