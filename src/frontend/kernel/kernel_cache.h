// Keeps the sizes and pages of regular files that the kernel caches coherent with other nodes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <set>

#include "frontend/kernel/cached_file.h"
#include "node/api/cache_hooks.h"
#include "node/api/filesystem.h"

namespace diskbound {

// A request that changes a range of a file.
struct KernelWrite {
  enum class Kind : uint8_t {
    // One of the requests of write(2).
    kWrite,
    // Likewise, but the data goes to the end of the file, which may differ from `range.begin`.
    kAppend,
    // Either of these: the caller may have passed RWF_APPEND, which the request does not contain.
    kPossibleAppend,
    // The request of fallocate(2), whose thread zeroes the cached `range` after the reply.
    kSingleRequest,
    // Likewise, but it leaves the size unchanged.
    kSingleRequestWithinSize,
    kWriteback,
  };

  Kind kind = Kind::kWrite;
  FileHandle handle = 0;
  pid_t thread_id = 0;
  ByteRange range;
};

// A front end passes its requests on regular files through this class, and must reply to each
// without a suspension after the call has returned. `thread_id` is the requesting thread, or 0 if
// that is unknown. docs/internals/kernel-cache.md explains the rules.
class KernelCache final : public CacheHooks {
 public:
  template <typename Value>
  using Operation = absl::FunctionRef<Task<Result<Value>>()>;
  // Returns whether the caller of a page read gets its error, instead of SIGBUS.
  using TimeoutCheck = std::function<Task<bool>()>;

  // Call runtime.DestroyTasks() before the destructor.
  KernelCache(Runtime& runtime, Filesystem& filesystem, Kernel& kernel)
      : runtime_(runtime), filesystem_(filesystem), kernel_(kernel) {}

  // See MountOptions::suspends_sizes.
  void SetSizeSuspension(bool is_enabled) { suspends_sizes_ = is_enabled; }

  // Runs `open`, which calls Filesystem::Open with `flags`, and makes the kernel's size current.
  // `flags` lacks O_TRUNC, for which the kernel sends a truncation.
  Task<Result<FileHandle>> RunOpen(KernelInode inode, int flags, Operation<FileHandle> open);
  // Runs `create`, which calls Filesystem::Create. RecordCreatedFile must follow at once.
  Task<Result<OpenedFile>> RunCreate(Operation<OpenedFile> create);
  void RecordCreatedFile(uint64_t node_id, pid_t thread_id, int flags, const OpenedFile& created);
  // Ends a handle of RunOpen or RecordCreatedFile, and calls Filesystem::Release.
  void ReleaseHandle(FileHandle handle);
  [[nodiscard]] bool IsRetired(KernelInode inode) const;
  [[nodiscard]] bool IsOpen(KernelInode inode) const;

  // Like Filesystem::GetAttributes. If the file is open, the kernel's size then covers all writes
  // that any node had completed before the call. `is_seek` says that the caller, as lseek(2) does,
  // uses the kernel's size instead of the reply's.
  Task<Result<Attributes>> GetAttributes(KernelInode inode, pid_t thread_id, bool is_seek,
                                         PathWalkPointer walk = nullptr);
  // Like GetAttributes, for a caller that does not reply with the result's size.
  Task<Result<Attributes>> RefreshAttributes(KernelInode inode);
  // False for a closed file, and for one whose handles neither read nor append.
  [[nodiscard]] bool ReceivesPushes(KernelInode inode) const;
  // Precedes the reply to a read whose data ends at `end_offset`. That data may belong to a running
  // write, whose size the kernel does not have yet.
  Task<> RaiseSizeAfterRead(KernelInode inode, uint64_t end_offset);
  // Follows each granted advisory lock. Like GetAttributes, unless the node had the lock already.
  Task<Status> RefreshLockedFile(FileHandle handle);
  // Whether PrepareShrink has any effect.
  [[nodiscard]] bool HasWritablePages(KernelInode inode) const;
  // For the last request before a truncation to `size`, which holds the inode lock. The truncation
  // suspends writeback, so writable pages would keep the write lock that peers need for a shrink.
  Task<> PrepareShrink(KernelInode inode, uint64_t size);
  // Runs `change`, a request that holds the inode lock and whose reply sets the kernel's size
  // unconditionally: Filesystem::SetAttributes or Filesystem::Link.
  Task<Result<Attributes>> RunAttributeChange(KernelInode inode, pid_t thread_id,
                                              bool is_truncation, Operation<Attributes> change);
  // Returns the size for the reply to a lookup or permission check that has found `size`. For an
  // open file that is the kernel's own size. Waits for no peer.
  Task<uint64_t> PrepareLookupSize(KernelInode inode, pid_t thread_id, uint64_t size);
  // Returns a size that leaves the kernel's unchanged, if no write or size update can be running.
  [[nodiscard]] uint64_t GetLookupSize(KernelInode inode, uint64_t size) const;
  // Records that the kernel has evicted `inode`.
  void ForgetInode(KernelInode inode);
  // Must be called for every reply with attributes.
  void RecordRepliedSize(KernelInode inode, uint64_t size);
  // Records that the kernel's size has been raised to at least `size`, and starts to restore it.
  void RecordExpiredSize(KernelInode inode, uint64_t size);
  // `collector` must call RecordExpiredSize for each such raise so far, and postpone further ones.
  void SetExpiredSizeCollector(std::function<void()> collector) {
    collect_expired_sizes_ = std::move(collector);
  }
  // `expirer` implements ExpireSizes.
  void SetSizeExpirer(std::function<Task<>()> expirer) { expire_sizes_ = std::move(expirer); }
  // Returns the lowest such size since the file was opened, or else kExpiredSize.
  [[nodiscard]] uint64_t GetExpiredSize(KernelInode inode) const;
  // Returns once the kernel no longer has that size. May wait for peers.
  Task<Status> LowerExpiredSize(KernelInode inode);
  // For a part of the kernel that uses the size of an open file without a request, as a loop device
  // does. Ends a suspension of the size, and allows none until the last handle is released.
  Task<Status> RequireExactSize(KernelInode inode);
  // Whether the size of `inode` has expired or is suspended, or a suspension may be starting.
  [[nodiscard]] bool MayHaveRaisedSize(KernelInode inode) const;
  // Like PrepareLookupSize, for a caller that reads the kernel's size after the reply. Lowers such
  // a size, and delays the next suspension until then. May wait for peers.
  Task<uint64_t> PrepareExactLookupSize(KernelInode inode, pid_t thread_id, uint64_t size);
  // If the kernel has derived `offset` from a suspended size, returns its distance from that size.
  [[nodiscard]] std::optional<int64_t> FindOffsetFromEnd(KernelInode inode, int64_t offset) const;
  // Returns the file's last known size if `kernel_size` has expired or is suspended, and otherwise
  // `kernel_size`.
  [[nodiscard]] uint64_t ResolveRaisedSize(KernelInode inode, uint64_t kernel_size) const;
  [[nodiscard]] SizeBounds GetSizeBounds(KernelInode inode) { return GetEntry(inode).bounds; }
  // Must be called at the arrival of each WRITE other than writeback. Returns the bounds of its
  // offset if it is the first request of an append.
  SizeBounds TakeAppendOffsets(FileHandle handle);
  // Whether a WRITE that arrives now may have taken `offset` from the size just before a raise.
  [[nodiscard]] bool MayPrecedeRaise(FileHandle handle, uint64_t offset) const;

  // Reads into the page cache. The kernel keeps the pages locked until the reply. `caller` must
  // not refer to the request.
  Task<Result<ReadResult>> ReadPages(FileHandle handle, uint64_t offset, size_t size,
                                     TimeoutCheck may_time_out = nullptr, Credentials caller = {});
  // Returns the handle to use for writeback. The kernel's choice, `handle`, may have failed before
  // the one through which the page was stored to was opened.
  [[nodiscard]] FileHandle GetWritebackHandle(FileHandle handle) const;
  // Runs `change`, which applies `write`.
  Task<Status> RunWrite(KernelWrite write, Operation<void> change);
  // For the `change` of an append through `handle`, which may have been opened without O_APPEND.
  // Keeps the kernel's size current for later appends.
  Task<> RecordAppend(FileHandle handle);
  // Records the start of a request, other than a write, whose caller holds the inode lock.
  void RecordInodeLock(KernelInode inode);
  // Runs `sync`, the request of fsync(2). That holds the inode lock, and may wait for a drop.
  Task<Status> RunSync(KernelInode inode, Operation<void> sync);
  // Records that `thread_id` closes a descriptor, and so is in no write(2) or truncation.
  void RecordFlush(FileHandle handle, pid_t thread_id);

  [[nodiscard]] bool MayHaveDirtyPages() const { return writable_file_count_ > 0; }
  // Makes the kernel send the stores to mappings. Fails with EIO if one of those writes has failed.
  Task<Status> WriteBackPages(InodeId id, InodeLock inode_lock);
  // Likewise, within a RequestDeadline. After that, the writeback continues in the background.
  Task<Status> WriteBackPagesWithTimeout(InodeId id, InodeLock inode_lock = InodeLock::kHeld);
  Task<Status> WriteBackAllPages();
  // Like WriteBackPagesWithTimeout, but removes no page, since that may be the buffer of a read.
  // Fails only at the deadline: fsync(2) reports a failed writeback.
  Task<Status> FlushStores(InodeId id);
  // Fails all later page reads, so that no page becomes dirty after its last writeback.
  void RefusePageReads() { refuses_page_reads_ = true; }
  // Must follow the last reply. A write lock that was taken for pages outlasts their writeback, and
  // its release would mark the file as having lost writes.
  void RecordEndOfMount();

  Task<> DropPages(InodeId id) override;
  Task<> ExpireSizes() override {
    return expire_sizes_ ? expire_sizes_() : CacheHooks::ExpireSizes();
  }
  Task<Status> SetSize(InodeId id, AttributeReader read_attributes) override;
  Task<Status> SetSizeOrSuspendKey(InodeId id, AttributeReader read_attributes,
                                   SizeKeySuspension suspension) override;
  Task<bool> TryRaiseSize(InodeId id, SizeWaiter wait_for_size) override;
  bool HasCachedSize(InodeId id, uint64_t size) override;
  Task<> BeginRelease(InodeId id, bool needs_barrier) override;
  void EndRelease(InodeId id) override;
  void RetireFile(InodeId id) override;

 private:
  using FilePointer = std::shared_ptr<CachedFile>;
  using FileList = absl::InlinedVector<FilePointer, 2>;
  struct Entry {
    InodeId id;
    SizeBounds bounds;
    // Also in `files_`, whose search takes a cache miss for each level.
    CachedFile* file = nullptr;
  };
  struct OpenHandle {
    FilePointer file;
    bool is_read_write = false;
    bool is_readable = false;
  };
  // With a `size` of 0, it only sets the kernel's size.
  struct PageRead {
    CachedFile& file;
    FileHandle handle = 0;
    uint64_t offset = 0;
    size_t size = 0;
    RangeRequest& request;
    TimeoutCheck may_time_out{};
    Credentials caller{};
  };

  Entry& GetEntry(KernelInode inode);
  [[nodiscard]] bool HasRepliedSize(KernelInode inode) const;
  // A CachedFile exists for as long as it is referenced.
  FilePointer GetFile(KernelInode inode);
  [[nodiscard]] FilePointer FindFile(KernelInode inode) const;
  [[nodiscard]] FileList FindFiles(InodeId id) const;
  void AddHandle(const FilePointer& file, int flags, FileHandle handle);

  // Returns whether the reply to the LOOKUP or GETATTR of `thread_id` may change the kernel's size
  // to `size`. If so, the reply must follow without a suspension.
  bool TrySetSizeByReply(KernelInode inode, pid_t thread_id, uint64_t size);
  // The number of the last SetSize of `id`, or of a later one.
  uint64_t& GetLastPushNumber(InodeId id);
  // Reads `attributes` again for as long as a SetSize has followed push `push_number`.
  Task<> IncludeLaterPushes(uint64_t push_number, Attributes& attributes);
  Task<Result<Attributes>> RefreshSize(CachedFile& file, bool is_seek = false,
                                       bool needs_only_size = true);
  // The kernel keeps its size and pages after an error, although the file may have been truncated.
  Task<> RefreshAfterFailedTruncation(FilePointer file);
  Task<Status> SetSizeAtOpen(CachedFile& file, FileHandle handle, const RangeRequest& read);

  Task<Result<ReadResult>> RunPageRead(PageRead read);
  // If `read` ends beyond the file's `size`, returns when the last writer can no longer raise the
  // kernel's size above `size`, or may be waiting for `read`. Fails with ECANCELED for a
  // read-ahead, whose pages the kernel then unlocks and requests singly.
  static Task<Status> WaitForLastWriter(const PageRead& read, uint64_t size);
  // These three fail with EAGAIN if the read must start again.
  Task<Result<ReadResult>> TryReadPages(const PageRead& read);
  Task<Result<ReadResult>> TryReadPinnedPages(const PageRead& read);
  Task<Result<PreparedPages>> PreparePages(const PageRead& read);
  // Gives the kernel the exact size. May wait for peers.
  Task<Status> LowerSizeWithPin(CachedFile& file);
  // Runs LowerSizeWithPin in the background. Until it ends, appends that start after this call
  // wait for the inode lock, because the kernel takes their position from its size.
  Task<> DeferShrink(CachedFile& file);
  Task<> RestoreExpiredSize(FilePointer file);
  Task<> RunDeferredShrink(FilePointer file);
  // Waits for the inode lock, and lowers the kernel's size if a writer has undone a shrink.
  Task<> RepeatShrinkAfterWrite(FilePointer file);
  // The result must be held from before PreparePages until the pin has started.
  std::shared_ptr<void> BeginPinPreparation(CachedFile& file, bool releases_lock);
  // Returns a kernel inode of the file `id` that has or prepares a pin, or null.
  [[nodiscard]] FilePointer FindPinningFile(InodeId id) const;
  // Calls Filesystem::EndPageReads if only pins needed PreparePageRead, and all of them have ended.
  void TryEndPinWithoutPages(CachedFile& file);
  Task<> EndPinWithoutPages(FilePointer file);
  // Returns the contents that a reply may pin while `permit`, of the size mutex, stays held.
  // Releases `permit` while it waits for a peer. Returns nothing after a failure.
  Task<std::optional<PreparedPages>> PreparePin(CachedFile& file, Semaphore::Permit& permit);
  Task<Status> ApplyPushedSize(CachedFile& file, const AttributeReader& read_attributes);
  // Returns whether it has released the size key.
  Task<bool> TrySuspendSize(CachedFile& file, const AttributeReader& read_attributes,
                            const SizeKeySuspension& suspension);
  // Keeps a suspended size up to date for FIONREAD, and ends the suspension once the file is idle.
  Task<> PollFollowedSize(std::weak_ptr<CachedFile> weak_file);
  // Replaces a suspended size with the exact one, and restores the size key. May wait for peers.
  Task<Status> ResumeSize(CachedFile& file);
  // Gives the size after a local change through `file` to the file's other kernel inodes.
  Task<> UpdateOtherInodes(const CachedFile& file);
  Task<Status> DropAllPages(CachedFile& file, InodeLock inode_lock);
  void SetWritablePages(CachedFile& file, bool has_writable_pages);
  void EndPartialWrite(CachedFile& file);

  Runtime& runtime_;
  Filesystem& filesystem_;
  Kernel& kernel_;
  std::function<void()> collect_expired_sizes_ = [] {};
  std::function<Task<>()> expire_sizes_;
  // By node id.
  std::deque<Entry> entries_;
  std::map<KernelInode, CachedFile*> files_;
  absl::flat_hash_map<FileHandle, OpenHandle> handles_;
  // The files between BeginRelease and EndRelease.
  std::set<InodeId> releasing_ids_;
  size_t writable_file_count_ = 0;
  size_t page_read_count_ = 0;
  // Limits the number of running calls of RestoreExpiredSize.
  Semaphore restoration_permits_{runtime_, 16};
  bool suspends_sizes_ = false;
  bool refuses_page_reads_ = false;
  uint64_t push_count_ = 0;
  // The reply to the call that has just returned will not change the kernel's size.
  bool is_reply_discarded_ = false;
  // By a hash of the inode id, because a create learns its inode only when it ends.
  std::array<uint64_t, 1024> last_push_numbers_{};
};

}  // namespace diskbound
