// What clients sent and received during a simulation, and the faults that occurred.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/runtime.h"
#include "format/record.h"
#include "format/superblock.h"
#include "node/api/types.h"

namespace diskbound {

// A position in the total order of invocations, returns, commits and faults.
using Tick = uint64_t;
inline constexpr Tick kNever = UINT64_MAX;

// The permission bits of the root directory after mkfs.
inline constexpr uint32_t kRootMode = 0755;

// The order matters: the types from kOpen on are those that need a regular file.
enum class OperationType : uint8_t {
  kLookup,
  kList,
  kGetAttributes,
  kChangeOwner,
  kChangeMode,
  kCheckAccess,
  kGetExtendedAttribute,
  kListExtendedAttributes,
  kSetExtendedAttribute,
  kRemoveExtendedAttribute,
  kCreate,
  // Creates a file with its contents and its entry: by Publish, or by CreateUnnamed to Link.
  kPublish,
  kMakeDirectory,
  kMakeSymlink,
  kReadLink,
  kLink,
  kUnlink,
  kRemoveDirectory,
  kRename,
  kOpen,
  kRead,
  kWrite,
  kTruncate,
  kSync,
  kFlush,
  kAllocate,
  kSetLock,
  kTestLock,
};

// The committed values of what a namespace operation changes. A null InodeId means no entry.
struct CommittedValues {
  bool operator==(const CommittedValues&) const = default;

  InodeId entry;
  InodeId target;
  uint32_t uid = 0;
  // Without the S_IFMT bits.
  uint32_t mode = 0;
  std::optional<Bytes> extended_attribute;
};

// The incarnation and the sequence number of a transaction. Those of one process increase.
using TransactionId = std::pair<Incarnation, uint64_t>;
inline constexpr TransactionId kLastTransactionId = {Incarnation(UINT32_MAX), UINT64_MAX};

struct SharedPublishCall;

struct Operation {
  [[nodiscard]] bool HasSucceeded() const { return return_tick != kNever && error == 0; }
  [[nodiscard]] bool HasUnknownOutcome() const {
    return return_tick == kNever || (error == EIO && error_kind != ErrorKind::kMediumError);
  }
  // Whether it is of a type that must report the lost writes of its file.
  [[nodiscard]] bool IsDurabilityBarrier() const;
  // Whether it neither changes nor commits anything.
  [[nodiscard]] bool IsQuery() const;
  // A write through an O_SYNC or O_DSYNC handle.
  [[nodiscard]] bool IsSynchronousWrite() const;
  // Whether it is of a type that changes an inode's owner, mode or extended attributes.
  [[nodiscard]] bool MayChangeInode() const;
  // Whether it is of a type that changes those or directory entries.
  [[nodiscard]] bool MayChangeNamespace() const;
  // A truncation to `size`, by kTruncate or by kOpen.
  [[nodiscard]] bool IsTruncation() const;
  // Whether its result shows that its handle has not failed. An unlock succeeds through any handle.
  [[nodiscard]] bool ConfirmsHandle() const {
    return HasSucceeded() && (type != OperationType::kSetLock || lock.mode != LockMode::kUnlocked);
  }
  // The values that a change of an inode commits.
  [[nodiscard]] CommittedValues GetRequestedValues() const;
  // The bytes of a write, an extended attribute or the target of a symbolic link. They follow from
  // `id` and `size`.
  [[nodiscard]] std::span<const uint8_t> GetPayload() const;
  // The earliest tick whose state the result may show.
  [[nodiscard]] Tick GetFirstTick() const {
    return previous_lookup != nullptr ? previous_lookup->GetFirstTick() : invocation_tick;
  }
  [[nodiscard]] std::string ToString() const;

  // Arguments. kChangeOwner sets the uid to `id`.
  OperationType type = OperationType::kLookup;
  EntryName entry;
  EntryName target;
  RenameMode rename_mode = RenameMode::kReplace;
  InodeId inode;
  // As for open(2), access(2), setxattr(2) or fallocate(2).
  int flags = 0;
  // The kCreate or kOpen that returned the handle to use.
  const Operation* opener = nullptr;
  // A write without it appends. A kPublish stores its file as an orphan after this many bytes.
  std::optional<uint64_t> offset;
  uint64_t size = 0;
  // The uid and the gid of the caller.
  uint32_t caller = 0;
  // For kChangeMode, kCreate and kMakeDirectory.
  uint32_t mode = 0755;
  std::string attribute_name;
  // Each handle is a lock owner of its own.
  LockRange lock;
  // Makes a kPublish use Publish, which may replace as `rename_mode` says.
  std::shared_ptr<SharedPublishCall> shared_call;
  // For a kLookup that continues a PathWalk: the lookup of its directory. The result must match a
  // state that is no older than the one that matches that lookup.
  const Operation* previous_lookup = nullptr;

  // Results. `inode` is also set by kCreate.
  int error = 0;
  ErrorKind error_kind = ErrorKind::kPosix;
  Attributes attributes;
  FileHandle handle = 0;
  Listing listing;
  Bytes data;
  std::vector<std::string> attribute_names;
  bool has_lock_conflict = false;

  // Counts from 1.
  uint32_t id = 0;
  size_t node_index = 0;
  uint32_t process_id = 0;
  // The node's most recent incarnation at the invocation, and at the return or the crash.
  Incarnation first_incarnation;
  Incarnation incarnation;
  Tick invocation_tick = 0;
  Tick return_tick = kNever;
  // The process's latest transaction with an intent on the LUN, at the invocation and the return.
  TransactionId preceding_transaction;
  TransactionId last_transaction = kLastTransactionId;
  Instant invocation_time{};
  Instant return_time{};
  // For how long its process was paused in between.
  Duration pause_duration{};
  // The first attempt ended with ErrorKind::kDeferred. The repetition has its own timeout.
  bool was_deferred = false;
  // When `handle` was released.
  Tick release_tick = kNever;
  Instant release_time{};
  // Whether little of the volume was free at some instant. Evaluated only after ENOSPC, ENOLCK or a
  // timeout without a fault.
  bool was_volume_full = false;
  // Whether any block returned to the bitmap during the operation.
  bool were_blocks_freed = false;

  // When the LUN showed a change of the operation's entries or inode, and their new values.
  Tick commit_tick = kNever;
  CommittedValues committed_values;
};

// The operations on one inode.
using FileOperations = std::vector<const Operation*>;

// Returns the error with which a checker rejects `operation`.
tl::unexpected<Error> MakeViolation(const char* description, const Operation& operation);

enum class SectorUse : uint8_t {
  // Slots and flush requests, which no operation needs.
  kMembership,
  kKeys,
  kJournal,
  // The inode, the state record or a bucket of a directory.
  kDirectory,
  kFileInode,
  // The counters of quotas.
  kUsage,
  // A group record.
  kBitmap,
  // Regions, pools, orphan queues and new blocks.
  kAllocation,
  // File data, extent tree nodes, extended attributes and lock lists.
  kContents,
};

struct History {
  struct Interval {
    Instant start;
    Instant end;
    // Set if the fault directly affects only this node.
    std::optional<size_t> node_index;
  };
  struct Refusal {
    auto operator<=>(const Refusal&) const = default;

    uint32_t process_id = 0;
    SectorUse use = SectorUse::kContents;
    BlockNumber block;
    // EIO for a medium error, and ENOSPC for a full thin pool.
    int error = EIO;
  };
  // A read that got a medium error in a sector that can name the holder of a slot's keys.
  struct HolderRefusal {
    uint32_t process_id = 0;
    Instant time;
    SlotIndex slot;
    // The row of a key list. Unset for the slot's own sector, while the slot has no backup.
    std::optional<uint32_t> key_row;
  };
  // A write lock that the LUN showed when its holder's journal was closed.
  struct VoidLock {
    InodeId inode;
    uint32_t process_id = 0;
    Tick close_tick = 0;
  };

  // Returns the last tick at which `incarnation` was known to work, if it crashed or was taken
  // over, and otherwise kNever.
  [[nodiscard]] Tick GetFailureTick(Incarnation incarnation) const;
  // Returns when the journal of `incarnation` was closed, or kNever.
  [[nodiscard]] Tick GetCloseTick(Incarnation incarnation) const;
  // Returns the tick after which no new call may miss the effect of an operation with an unknown
  // outcome, if it ever has one. That is its return, or after a crash the closing of its journal.
  [[nodiscard]] Tick GetExpiryTick(const Operation& operation) const;
  // Whether the process of `operation` may have failed to commit the writes to its file: the LUN
  // refused a sector of the commit, or a write that timed out took the last free blocks for good.
  [[nodiscard]] bool MayHaveDiscardedWrites(const Operation& operation, Instant start,
                                            Instant end) const;
  // Whether `fault` overlaps `start` to `end`, or its recovery could.
  [[nodiscard]] bool MayAffect(const Interval& fault, Instant start, Instant end) const {
    return fault.start <= end && start - 2 * lease_period <= fault.end;
  }
  // Whether a fault was active between `start` and `end`, or ended so shortly before that its
  // recovery could still be running. With `node_index`, the faults of other nodes do not count.
  [[nodiscard]] bool HasFaultBetween(Instant start, Instant end,
                                     std::optional<size_t> node_index = std::nullopt) const;
  // For how long during `operation` its node or the LUN had a fault.
  [[nodiscard]] Duration GetLocalFaultDuration(const Operation& operation) const;

  InodeId root;
  Duration lease_period{};
  Duration io_timeout = 2 * lease_period;
  bool supports_drain = true;
  bool uses_read_leases = true;
  bool uses_snapshots = false;
  bool removes_trees = false;
  // Whether the volume has many more groups than the nodes' pools take.
  bool has_spare_groups = true;
  // In order of invocation.
  std::deque<Operation> operations;
  std::map<Incarnation, Tick> failure_ticks;
  std::map<Incarnation, Tick> journal_close_ticks;
  std::vector<VoidLock> void_locks;
  // In order of `start`.
  std::vector<Interval> faults;
  // When each first and last occurred.
  std::map<Refusal, Interval> refusals;
  std::vector<HolderRefusal> holder_refusals;
  // The directories that a call has tried to make the root of a project.
  std::set<InodeId> project_roots;
};

}  // namespace diskbound
