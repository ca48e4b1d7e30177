// The holder's side of directory keys. docs/internals/directory-keys.md describes the protocol.
#pragma once

#include "node/api/types.h"
#include "node/keys/key_holder.h"
#include "node/paths/key_candidates.h"

namespace diskbound {

// While the key is valid and its incarnation's journal is open, nobody changes the directory's
// name, parent or Permissions, or removes it.
struct DirectoryKey {
  enum class State : uint8_t { kAcquiring, kValid, kReleasing };

  InodeId id;
  KeyReference reference;
  Instant use_time{};
  State state = State::kAcquiring;
  // These three are set when the key becomes valid. `inode` is the value of `version`.
  Instant acquisition_time{};
  RecordVersionPointer version;
  Inode inode;
  // The directory's name in `inode.parent`. Empty until a lookup has found it under this key.
  std::string name;
  // RecordReader's logical clock when `inode` or `name` was last set.
  uint64_t load_time = 0;
};
using DirectoryKeyPointer = std::shared_ptr<DirectoryKey>;

// Peers acquire no key for `directory` while a node claims this.
inline ClaimKey GetDirectoryClaimKey(InodeId directory) {
  return {ClaimType::kWriteLock, directory.GetAddress().sector};
}

// Acquires and releases keys in the background.
class DirectoryKeys {
 public:
  DirectoryKeys(Volume& volume, KeyHolder& holder);

  // Discards the keys of the previous session.
  void StartSession(Session& session);

  // Requires a valid key.
  [[nodiscard]] Session& GetSession() const { return *session_; }
  // These return null unless the key is valid and the current session has not been revoked.
  DirectoryKeyPointer FindKey(InodeId id);
  DirectoryKeyPointer FindKey(const EntryName& entry);
  // Whether the node may rely on a key for `id`, now or after a running acquisition.
  [[nodiscard]] bool HasKey(InodeId id) const { return rows_[Key{id}.GetRow()].contains(id); }

  // Records that commands issued since `start_time` have found the directory `id` at `entry`.
  void RecordLookup(const EntryName& entry, InodeId id, Instant start_time);
  // Records the start of a create in `directory` that a rename is expected to follow.
  void RecordCreate(InodeId directory);
  // Like RecordCreate, one round trip earlier, when the lookup of `directory` may be unfinished.
  // The key then also saves the create's second read of the permissions.
  void RecordExpectedCreate(InodeId directory);
  // Releases the key for `id`, if any, and delays its next acquisition.
  void RecallKey(InodeId id);

 private:
  using Row = std::map<InodeId, DirectoryKeyPointer>;

  Row& GetRow(InodeId id) { return rows_[Key{id}.GetRow()]; }
  void DiscardKeys();
  [[nodiscard]] bool MayAcquire(InodeId id);
  void RecordMiss(InodeId id);
  // `batch` is empty, or has directories of one row.
  void StartAcquisitions(const std::vector<InodeId>& batch);
  Task<> AcquireKey(Session& session, DirectoryKeyPointer key);
  void StopUsing(DirectoryKey& key);
  void ReleaseKey(DirectoryKey& key);
  void ReleaseIfIdle(DirectoryKey& key, Duration idle_timeout);
  void ReleaseIdleKeys(const Row& row);
  void ReleaseIdleKeysBelow(InodeId ancestor);
  Task<> RunMaintenance(Session& session);

  Runtime& runtime_;
  const Duration heartbeat_interval_;
  KeyHolder& holder_;
  Session* session_ = nullptr;
  std::array<Row, kKeyRowCount> rows_;
  // The valid keys that have a name, by parent and name.
  absl::flat_hash_map<std::pair<InodeId, std::string_view>, DirectoryKeyPointer> named_keys_;
  KeyCandidates candidates_;
  // By the recalled directory, and by its parent.
  BoundedCache<InodeId, Instant> recall_times_{1024};
  BoundedCache<InodeId, Instant> child_recall_times_{1024};
};

}  // namespace diskbound
