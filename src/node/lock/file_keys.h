// The keys of open files, and the refreshes of the kernel's cache that their recalls cause.
#pragma once

#include "node/api/cache_hooks.h"
#include "node/file/open_files.h"
#include "node/keys/key_holder.h"
#include "node/lock/size_watch.h"

namespace diskbound {

// A file keeps its keys until its last handle is released. A recall leaves them in the table,
// except for a page key that only KeyedContents uses, and a size key that the front end suspends.
class FileKeys {
 public:
  FileKeys(KeyHolder& keys, const OpenFiles& files);

  // Without hooks no kernel caches anything, and the node takes no keys for it.
  void SetHooks(CacheHooks* hooks) { hooks_ = hooks; }
  [[nodiscard]] CacheHooks* GetHooks() const { return hooks_; }

  // Drops the kernel's pages whenever a takeover may void the keys of `session`, until it ends.
  Task<> DropPagesBeforeTakeover(Session& session);
  // Drops the kernel's pages and expires its sizes after the revocation of `session`, whose journal
  // may still be open. Returns when they are gone, or have expired and a heartbeat interval has
  // passed.
  Task<> DropPagesBeforeRejoin(Session& session);
  // A peer can stop between a commit and its size push. Until `session` ends, this compares the
  // kernel's sizes with the inodes whenever a peer falls silent or its slot changes.
  Task<> RefreshSizesAfterPeerFailures(Session& session);
  // Returns whether the kernel may be given pages now, which is false while a takeover is near.
  bool TryAdmitPages(Session& session);
  // See Filesystem::GetPageExpiryTime.
  [[nodiscard]] Instant GetPageExpiryTime(Session& session) const;

  // Whether a descriptor with the open(2) flags `flags` reads or appends at the kernel's size.
  [[nodiscard]] bool NeedsSizeKey(int flags) const;
  // Both must precede the read of the inode that the kernel's cache is filled from.
  Task<Status> AcquireSizeKey(Session& session, std::shared_ptr<File> file);
  Task<Status> AcquirePageKey(Session& session, std::shared_ptr<File> file);
  // Gives `file->contents` its key. After a failure, reads keep validating the inode.
  Task<> AcquireContentKey(Session& session, std::shared_ptr<File> file);

 private:
  [[nodiscard]] std::vector<InodeId> ListFilesWithPages() const;
  // Sets the result when the drops have ended.
  std::shared_ptr<Event> StartDrops(Volume& volume);
  // With `needs_confirmation`, it reads the slot even if the session has the key already.
  Task<Status> AcquireKernelPagesKey(Session& session, bool needs_confirmation = false);
  Task<Status> ExtendPageExpiry(Session& session);
  Task<> RunPageExpiryExtensions(Session& session);
  [[nodiscard]] bool MayKernelCacheAnyFile() const;
  [[nodiscard]] bool HavePagesExpired(Session& session) const;
  void ReleaseUnusedKernelPagesKey(const Volume& volume);
  Task<Status> RefreshSizeIfOutdated(Session& session, InodeId id);
  Task<Status> AcquireFollowerKeys(Session& session, File& file);
  // Takes no file's mutex, whose holder may be waiting for the requester.
  Task<Status> RefreshCache(Session& session, Key key);
  // See SizeWatches::SizeHandler.
  Task<Status> FollowSize(Session& session, File& file, CacheHooks::SizeWaiter wait_for_size);

  KeyHolder& keys_;
  const OpenFiles& files_;
  SizeWatches size_watches_{keys_, std::bind_front(&FileKeys::FollowSize, this)};
  CacheHooks* hooks_ = nullptr;
  // Whether pages have been admitted since DropPagesBeforeTakeover last dropped them.
  bool has_new_pages_ = false;
  // Whether a file may have a page key. Otherwise the expiry time depends only on heartbeats, so a
  // stall of reads does not raise the kernel's sizes.
  bool may_have_pages_ = false;
  // See kKernelPagesKey. The holder has stored it, and seen its slot live afterwards.
  KeyReference kernel_pages_key_;
  Incarnation kernel_pages_holder_;
  Instant kernel_pages_release_time_{};
  // The latest result of ConfirmKernelPagesKey.
  Instant page_expiry_time_{};
};

// Implements Filesystem::PeekAttributes.
Task<Result<Attributes>> ReadAttributesWithoutMutex(Session& session, std::shared_ptr<File> file);

}  // namespace diskbound
