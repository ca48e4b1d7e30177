// Answers the requests of one system call from commands that were issued during that call.
#pragma once

#include "node/operations/path_operations.h"

namespace diskbound {

// All times are values of RecordReader's logical clock. Three rules decide every answer:
//   W1  It rests on a command that was issued at or after `min_time_`: a read of its record, or a
//       read that has found this node's journal open, if a directory key covers it or a deferred
//       intent that no peer has aborted there.
//   W2  `min_time_` starts within the system call, and advances to a time at which the node had
//       each directory or symbolic link that it has reported. So no answer is older than a
//       previous component's. A directory whose inode is the initial one has neither changed nor
//       moved, so the node has had it since it first saw its entry.
//   W3  It is the latest version that this node has seen, because the kernel applies it to the
//       dentries and inodes that other threads use.
// spec/path_walk.pml is the model. The methods must not run concurrently.
class PathWalk : public std::enable_shared_from_this<PathWalk> {
 public:
  explicit PathWalk(Node& node)
      : node_(node), start_epoch_(node.files.GetEpoch()), min_time_(node.reader.AdvanceClock()) {}
  PathWalk(const PathWalk&) = delete;
  PathWalk& operator=(const PathWalk&) = delete;
  ~PathWalk();

  // Issues the commands that a walk of `hints` would need.
  void Prefetch(Session& session, const Credentials& caller, std::span<const PathHint> hints);

  // As LookUpEntry.
  Task<Result<Attributes>> LookUp(Session& session, const Credentials& caller,
                                  const EntryName& entry);
  // As ReadDirectoryInode.
  Task<Result<Inode>> ReadPermissions(Session& session, InodeId id);
  // Returns the result of Filesystem::GetAttributes, if that takes no further command.
  Task<std::optional<Attributes>> FindAttributes(InodeId id);
  // Returns the unlocked, linked inode of `key` if the walk has read it after the key was stored,
  // and no recall has followed. It is then as current as a read that follows KeyHolder::Acquire.
  std::optional<Inode> FindKeyedInode(const Session& session, Key key);
  // These two return the key that answers a lookup of `entry`, or a permission check of `id`, if
  // that takes no wait. Most requests of a walk are answered so, without the cost of RunCall.
  DirectoryKeyPointer FindConfirmedKey(const Credentials& caller, const EntryName& entry);
  DirectoryKeyPointer FindConfirmedKey(InodeId id);
  // Records that the system call has created the file `id`.
  void RecordCreation(InodeId id);

 private:
  // A background task that starts at or after `issue_time`.
  struct BackgroundRead {
    BackgroundRead(Runtime& runtime, uint64_t time) : issue_time(time), finished(runtime) {}

    uint64_t issue_time;
    CallContext context;
    Event finished;
  };
  template <typename Value>
  struct PendingRead : BackgroundRead {
    using BackgroundRead::BackgroundRead;

    Result<Value> result;
  };
  template <typename Value>
  using ReadPointer = std::shared_ptr<PendingRead<Value>>;

  struct LookupResult {
    // Empty for ENOENT.
    std::optional<Attributes> attributes;
    LookupVersions versions;
    // The key for the file's open, if it was stored before the inode's read.
    std::optional<StoredKey> key;
    // A time at which the node had seen the entry, before it read the inode.
    uint64_t entry_time = 0;
  };
  struct LookupRequest {
    EntryName entry;
    uint64_t issue_time = 0;
    // The directory that the cached entry named at `issue_time`, or zero.
    InodeId cached_id;
    // The key to store if the target is a regular file.
    std::optional<KeyKind> key_kind;
    // If the target is another directory than `cached_id`, this gets it and the `entry_time`.
    std::function<void(InodeId, uint64_t)> handle_directory{};
  };
  struct PendingLookup {
    EntryName entry;
    // The cached versions at the read's `issue_time`, or null.
    LookupVersions previous;
    ReadPointer<LookupResult> read;
  };
  // A result from the cache, which no peer changes before it has aborted the intent `sequence`.
  struct CoveredLookup {
    LookupResult result;
    uint64_t sequence = 0;
  };
  struct KnownInode {
    RecordVersionPointer version;
    uint64_t issue_time = 0;
    // The highest `min_time_` for which rule W1 allows `version`.
    uint64_t max_time = 0;
    // As in LookupResult.
    std::optional<StoredKey> key{};
  };

  template <typename Value>
  ReadPointer<Value> StartRead(Session& session, uint64_t issue_time, Task<Result<Value>> task);
  template <typename Value>
  static Task<> RunRead(ReadPointer<Value> read, Task<Result<Value>> task);
  // Returns false if the current call is cancelled first.
  static Task<bool> WaitForRead(BackgroundRead& read);
  // Checks no permission.
  static Task<Result<LookupResult>> ReadEntry(Node& node, Session& session, LookupRequest request);
  // `leaf` is the cached one of `entry`. Sets `cached` to the versions that the cache has.
  LookupRequest MakeRequest(const EntryName& entry, const Leaf& leaf, uint64_t issue_time,
                            LookupVersions& cached);
  void PrefetchPath(Session& session, const Credentials& caller, const PathHint& hint);
  // Follows `names` from the directory `id` through keys and cached entries. `issue_time` must not
  // precede the caching of those entries.
  void PrefetchNames(Session& session, const Credentials& caller, InodeId id,
                     std::span<const std::string> names, bool needs_attributes,
                     uint64_t issue_time);
  // Returns a LookupRequest::handle_directory that prefetches `names` below an entry of `parent`.
  std::function<void(InodeId, uint64_t)> MakeContinuation(Session& session,
                                                          const Credentials& caller, InodeId parent,
                                                          std::span<const std::string> names,
                                                          bool needs_attributes);
  std::vector<PendingLookup>::iterator FindLookup(const EntryName& entry);
  // If the call changes `entry`, issues the commands that shorten that change, beside the lookup.
  void PrepareChange(Session& session, const EntryName& entry);
  // Does nothing if `confirmation_` satisfies rule W1.
  void StartConfirmation(Session& session);
  // Whether the walk may use `key`, which may be null, before its next suspension.
  Task<bool> ConfirmKey(Session& session, DirectoryKeyPointer key);
  // Whether ConfirmKey would return true at once, and leave `min_time_` unchanged.
  [[nodiscard]] bool IsConfirmed(const DirectoryKeyPointer& key) const;
  DirectoryKeyPointer FindEntryKey(const EntryName& entry);
  std::optional<Inode> FindKnownInode(InodeId id);
  // Returns the finished prefetch of `entry` if the rules allow its result.
  Task<std::optional<PendingLookup>> TakePrefetchedLookup(const EntryName& entry);
  // Succeeds if this node's deferred intents cover `name` in the cached `leaf`, and its inode.
  std::optional<CoveredLookup> FindCoveredLookup(Session& session, const Leaf& leaf,
                                                 std::string_view name);
  // Returns the result of FindCoveredLookup if a confirmation lets the rules allow it.
  Task<std::optional<LookupResult>> ConfirmCoveredLookup(Session& session, const EntryName& entry);
  // Whether this node has seen no later versions than those that `result` had at `issue_time`.
  bool IsLatest(const LookupResult& result, uint64_t issue_time);
  Result<Attributes> RecordLookup(const LookupVersions& previous, const LookupResult& result,
                                  uint64_t issue_time);

  Node& node_;
  // OpenFiles::GetEpoch before the first command.
  const uint64_t start_epoch_;
  uint64_t min_time_;
  std::vector<std::shared_ptr<BackgroundRead>> reads_;
  // The result is the journal's `deferred_abort_horizon`.
  ReadPointer<uint64_t> confirmation_;
  std::vector<PendingLookup> lookups_;
  // The last name of a path that the call opens, or empty, and the key that such a handle needs.
  std::string opened_name_;
  KeyKind open_key_kind_ = KeyKind::kOpen;
  // Likewise for a name that the call adds or removes, until PrepareChange.
  std::string changed_name_;
  // The prefetched attributes of the directory of `target_key_`.
  ReadPointer<Attributes> target_attributes_;
  DirectoryKeyPointer target_key_;
  // The inode of the first hint's directory as it was cached at the initial `min_time_`.
  RecordVersionPointer start_version_;
  absl::flat_hash_map<InodeId, KnownInode> inodes_;
};

// Returns the attributes of the directory of `key`, without a suspension.
Task<Result<Attributes>> GetKeyAttributes(DirectoryKeyPointer key);

}  // namespace diskbound
