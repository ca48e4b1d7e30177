// Answers lookups from directory keys, and validates the walks that have used those answers.
#pragma once

#include "node/paths/directory_keys.h"
#include "node/paths/journal_confirmer.h"
#include "node/paths/stale_walks.h"

namespace diskbound {

// A node does not notice its takeover at once, so an answer from memory is provisional. The walk's
// last request confirms all of its steps, by a commit or a read of the journal.
class PathCache {
 public:
  // Reads the device, and returns the inode that an entry names.
  using EntryReader = std::function<Task<Result<Attributes>>(Session&, const EntryName&)>;

  PathCache(Volume& volume, DirectoryKeys& keys, EntryTimeouts& timeouts, EntryReader read_entry);

  // Makes the unconfirmed entries of the previous session suspect.
  void StartSession();

  // As Filesystem::FindCachedEntry.
  std::optional<CachedEntry> FindEntry(const Credentials& caller, const EntryName& entry,
                                       PathWalk& walk, bool allows_timeout);

  // Sets the state of `walk` to kValid or kUnconfirmed, as of the current session. Returns false if
  // that takes CheckWalk.
  [[nodiscard]] bool TryCheckWalk(PathWalk& walk);
  // Fails with ESTALE if `walk` may have used an entry that was out of date.
  Task<Status> CheckWalk(Session& session, PathWalk& walk);
  // Makes `walk`, which was checked under `session`, valid.
  Task<Status> ConfirmWalk(Session& session, PathWalk& walk);

 private:
  // An entry that FindEntry has returned.
  struct ServedEntry {
    DirectoryKeyPointer key;
    DirectoryKeyPointer parent_key;
  };

  // Whether the journal was still open after the entry's last possible use.
  [[nodiscard]] bool IsConfirmed(const ServedEntry& entry) const {
    return entry.key->entry_expiry.IsBefore(confirmer_.GetConfirmedEntryTime());
  }
  [[nodiscard]] bool HasUnconfirmedEntry(InodeId directory) const;
  void ClassifyWalk(PathWalk& walk) const;
  // Returns false if that would replace an unconfirmed entry under other keys.
  bool TryRecordEntry(const DirectoryKeyPointer& key, const DirectoryKeyPointer& parent_key);
  // Whether the device has the entry's name and its parent's permissions.
  Task<Result<bool>> IsUnchanged(Session& session, const ServedEntry& entry);
  // Passes the suspect entries that have changed to `stale_walks_`, and forgets the others.
  Task<Status> ResolveSuspectEntries(Session& session);

  Runtime& runtime_;
  const Duration max_confirmation_age_;
  DirectoryKeys& keys_;
  EntryTimeouts& timeouts_;
  const EntryReader read_entry_;
  JournalConfirmer confirmer_;
  StaleWalks stale_walks_;
  // Of the current session, by the directory that the entry names.
  absl::flat_hash_map<InodeId, ServedEntry> served_entries_;
  // The size of `served_entries_` at which the confirmed ones are removed.
  size_t prune_size_ = 0;
  // The unconfirmed entries of earlier sessions.
  std::vector<ServedEntry> suspect_entries_;
  Semaphore resolution_mutex_;
};

}  // namespace diskbound
