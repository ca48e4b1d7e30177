// The holder's side of contents keys. docs/internals/contents-keys.md describes the protocol.
#pragma once

#include "node/contents/contents_policy.h"
#include "node/contents/directory_entries.h"
#include "node/contents/walk_order.h"
#include "node/keys/key_holder.h"

namespace diskbound {

// What a node caches under the contents key of one directory.
struct DirectoryContents {
  enum class State : uint8_t { kAcquiring, kValid, kDropped };

  // The state of ContentsPrefetcher.
  struct Prefetch {
    // Nothing is loaded ahead of scattered lookups.
    [[nodiscard]] bool IsEnabled() const { return is_listed || has_dense_lookups; }

    bool is_listed = false;
    bool has_dense_lookups = false;
    // The files before `next_index` in `listing` have been requested.
    std::shared_ptr<const Listing> listing;
    size_t next_index = 0;
    size_t lookup_count = 0;
    // When each file's inode was last requested.
    absl::flat_hash_map<InodeId, Instant> request_times;
    std::optional<WalkOrder> order;
    InodeId last_opened_file;
    size_t open_count = 0;
  };

  std::shared_ptr<const Listing> GetListing() { return entries.GetListing(inode.parent); }

  const InodeId id;
  KeyReference key;
  // Session::GetReadLeaseStart when the acquisition began.
  const Instant lease_start;
  Instant use_time{};
  State state = State::kAcquiring;
  // Advances when a change by this node begins, and so voids the reads that overlap it.
  uint64_t generation = 0;
  Inode inode;
  DirectoryEntries entries;
  std::optional<DirectoryState> times;
  Prefetch prefetch;
};
using ContentsPointer = std::shared_ptr<DirectoryContents>;

// A key is valid only while the read lease under which it was acquired has had no gap. So a changer
// waits for a silent holder only until that lease has ended.
class ContentsKeys {
 public:
  using DropReason = ContentsPolicy::DropReason;

  struct Callbacks {
    std::function<Task<>(Session&, ContentsPointer)> on_acquired;
    std::function<void(InodeId directory)> on_dropped;
  };

  ContentsKeys(Volume& volume, KeyHolder& holder, Callbacks callbacks);

  // Drops the keys of the previous session.
  void StartSession(Session& session);

  // These return null unless the result is current now. An inode is valid until the next
  // suspension, and its `file_locks` may be out of date.
  ContentsPointer FindContents(InodeId directory);
  const Inode* FindInode(InodeId id);
  // Like FindContents, but sets `times` first, which may take commands.
  Task<ContentsPointer> LoadTimes(Session& session, InodeId directory);
  // Caches the inodes of those of `entries` that `contents` still has, as far as possible.
  Task<> LoadFiles(Session& session, ContentsPointer contents, std::vector<DirectoryEntry> entries);

  // These record a query that needed commands, and wait briefly for an acquisition that it starts.
  Task<> RecordLookup(Session& session, InodeId directory);
  Task<> RecordListing(Session& session, InodeId directory, size_t entry_count);
  void RecordEntryChange(InodeId directory) { policy_.RecordOwnChange(directory); }

  // These enclose this node's change of a marked record of `directory`, during which nothing of it
  // is served or cached. BeginChange returns the contents, if they are valid.
  ContentsPointer BeginChange(InodeId directory);
  void EndChange(InodeId directory);
  void ReplaceLeaf(DirectoryContents& contents, const RecordVersion& original,
                   const RecordVersion& changed);
  void DropFile(InodeId id) { files_.erase(id); }
  void DropTimes(InodeId directory);
  void DropKey(InodeId directory, DropReason reason);

 private:
  Task<> RunPlan(Session& session, InodeId directory, ContentsPolicy::Plan plan);
  Task<> AcquireKey(Session& session, ContentsPointer contents, ContentsPolicy::Plan plan);
  Task<Status> StoreKeyAndMark(Session& session, DirectoryContents& contents,
                               const ContentsPolicy::Plan& plan);
  [[nodiscard]] bool IsValid(const DirectoryContents& contents) const;
  // Whether no recall and no change by this node has happened since `generation` was read.
  bool IsUnchanged(const ContentsPointer& contents, uint64_t generation);
  // Drops the least recently used keys until the limits hold.
  void EnforceLimits();
  void DropAllKeys();
  Task<> DropUnusedKeys(Session& session);

  Volume& volume_;
  KeyHolder& holder_;
  const Callbacks callbacks_;
  ContentsPolicy policy_{volume_};
  Session* session_ = nullptr;
  std::map<InodeId, ContentsPointer> directories_;
  // The sum of DirectoryEntries::GetSize over the valid ones.
  size_t entry_count_ = 0;
  // Each has an entry in the valid directory that its `parent` names.
  absl::flat_hash_map<InodeId, std::unique_ptr<const Inode>> files_;
  absl::flat_hash_map<InodeId, size_t> running_change_counts_;
};

// Runs `task` in the background, and returns when it has ended or after a few dozen round trips.
Task<> RunAndWaitBriefly(Session& session, Task<> task);

}  // namespace diskbound
