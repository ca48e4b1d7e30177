// What a node asks of a front end whose kernel caches the sizes and pages of files.
#pragma once

#include <functional>

#include "base/runtime.h"
#include "node/api/types.h"

namespace diskbound {

// The result of Filesystem::PreparePageRead.
struct PreparedPages {
  uint64_t size = 0;
  // Absent if this node holds the write lock.
  std::optional<FileVersion> version;
  // The result was read after this instant.
  Instant read_time{};
  // The holder of the page key.
  Incarnation incarnation;
};

// The two steps by which a node stops receiving the pushes of a file's growth.
struct SizeKeySuspension {
  // Stores the keys that replace the size key. Waits for no peer.
  std::function<Task<Status>()> acquire_follower_keys;
  // Filesystem::PreparePageRead or Filesystem::Open must then precede a shrink.
  std::function<void()> release_size_key;
};

// The node holds no file's mutex during these calls, so the front end may call Filesystem to write
// pages back. Calls for one file may overlap, except BeginRelease.
class CacheHooks {
 public:
  // Returns the file's current attributes without waiting for a peer or for the file's mutex.
  using AttributeReader = std::function<Task<Result<Attributes>>()>;
  // Returns a size that the file has had during the call, or nothing.
  using SizeWaiter = std::function<Task<std::optional<uint64_t>>()>;

  virtual ~CacheHooks() = default;

  // Writes back and removes every page that was cached before the call. A peer may be waiting for
  // it, so neither this call nor SetSize may wait for a request that waits for a peer.
  virtual Task<> DropPages(InodeId id) = 0;
  // Makes the kernel report no end of a file without a request, until the size is set again.
  virtual Task<> ExpireSizes() { co_return; }
  // Sets the kernel's size to what `read_attributes` returns, and fails if that fails. Updates of
  // one kernel inode must not overlap, from the read to the end.
  virtual Task<Status> SetSize(InodeId id, AttributeReader read_attributes) = 0;
  // Like SetSize. For a growing file, it may instead give the kernel a size above every file's, and
  // perform `suspension`.
  virtual Task<Status> SetSizeOrSuspendKey(InodeId id, AttributeReader read_attributes,
                                           SizeKeySuspension /*suspension*/) {
    return SetSize(id, std::move(read_attributes));
  }
  // Like SetSize for a growth, without a read of its own. Calls `wait_for_size` once, which may
  // take long, and delays no other update meanwhile. Returns false if SetSize must follow.
  virtual Task<bool> TryRaiseSize(InodeId id, SizeWaiter wait_for_size) = 0;
  // Whether the kernel is known to have `size`, wherever it uses a cached size of the file.
  virtual bool HasCachedSize(InodeId id, uint64_t size) = 0;

  // Precedes the release of the write lock of an open file, unless a call on the file releases it.
  // With `needs_barrier`, waits until no write(2) has only some of its parts written. From its
  // return until EndRelease, the front end defers writes other than those of pages.
  virtual Task<> BeginRelease(InodeId id, bool needs_barrier) = 0;
  virtual void EndRelease(InodeId id) = 0;

  // A loss has failed the file's handles. Stores through them must never be written back or
  // served to a later open.
  virtual void RetireFile(InodeId id) = 0;
};

}  // namespace diskbound
