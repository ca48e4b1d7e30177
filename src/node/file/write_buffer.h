// The uncommitted writes to a file whose write lock this node holds.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "base/limits.h"
#include "node/file/locked_inode.h"
#include "node/file/sealed_chunks.h"

namespace diskbound {

// Writes collect in aligned chunks of one maximal extent. A full chunk is sealed and written to the
// pool in the background, and Commit makes everything part of the file in one transaction. A small
// buffer seals nothing: Commit sends its data concurrently with the inode's intent, ahead of this
// node's bulk data. The caller holds the file's mutex around every call that is not const.
class WriteBuffer : public std::enable_shared_from_this<WriteBuffer> {
 public:
  // `inode` is the committed inode, locked by `session`. `node_chunk_count` counts the chunks in
  // memory over all buffers of the node.
  WriteBuffer(Session& session, DataReader& reader, InodeId id, Inode inode,
              size_t& node_chunk_count);

  // How many blocks to reserve for a write of `size` bytes, tree nodes included.
  static uint64_t GetReservationSize(size_t size);

  [[nodiscard]] Session& GetSession() const { return session_; }
  [[nodiscard]] uint64_t GetSize() const { return size_; }
  [[nodiscard]] LockedInode& GetLockedInode() { return inode_; }
  [[nodiscard]] const LockedInode& GetLockedInode() const { return inode_; }
  // Whether writes have been accepted that Commit has not committed.
  [[nodiscard]] uint64_t GetAddedBlockCount() const { return added_block_count_; }
  [[nodiscard]] bool HasWrites() const { return write_count_ > 0; }
  // When the lock was taken or the buffer last became empty.
  [[nodiscard]] Instant GetCleanTime() const { return clean_time_; }
  // Sets that time to now. Requires !HasWrites().
  void RenewCleanTime() { clean_time_ = session_.GetVolume().GetRuntime().Now(); }
  // Whether so much is uncommitted that the next write should wait for a commit.
  [[nodiscard]] bool IsFull(uint64_t max_block_count = kMaxUncommittedBlockCount) const;
  // Whether Commit must come before a read or write of these bytes.
  [[nodiscard]] bool OverlapsSealedChunk(uint64_t offset, uint64_t size) const {
    return sealed_chunks_->Overlaps(offset, size);
  }
  // Like OverlapsSealedChunk, for an access. After an overlap, small writes stay in memory, because
  // a program that returns to its data would otherwise cause a commit each time.
  bool RecordAccess(uint64_t offset, uint64_t size) {
    const bool overlaps = OverlapsSealedChunk(offset, size);
    has_random_access_ |= overlaps;
    return overlaps;
  }
  // Makes `inode` show the uncommitted writes.
  void ApplyTo(Inode& inode) const;
  // Returns FileVersion::committed_extents for the current contents. Requires HasWrites().
  std::shared_ptr<const std::optional<ExtentList>> GetCommittedExtents();
  // Says that the inode's modification time was set after the writes so far.
  void KeepModificationTime() { keeps_modification_time_ = true; }

  // Sets aside the tree nodes that the commit may need after a write of `size` bytes, from
  // `reservation` and then from the pool. Returns false if the pool has too few.
  bool TryReserveCommit(size_t size, Reservation& reservation);
  // Takes the blocks that it needs from `reservation`. Removes `cleared_mode_bits` from the
  // inode's mode. After an error nothing has been written. If `owner` is set, it keeps
  // `data` valid and unchanged, and a large write retains it in place of a copy.
  Task<Status> Write(uint64_t offset, std::span<const uint8_t> data,
                     std::shared_ptr<const void> owner, Reservation& reservation,
                     uint32_t cleared_mode_bits);
  // After a Commit has failed with ENOSPC, allows a Write of these bytes. Fails with ENOSPC if the
  // node has kMaxNodeChunkCount chunks in memory.
  Task<Status> UnsealRange(uint64_t offset, uint64_t size);
  // Stores `data` for CommitWithHole, without changing the size, the times or HasWrites(). The
  // commit
  // takes the blocks from the volume's reserve, so that a full volume allows truncation.
  Task<Status> StoreUnreserved(uint64_t offset, std::span<const uint8_t> data);
  // `destination` must end within the file. It may overlap a sealed chunk only after a failed
  // Commit.
  Task<Status> Read(uint64_t offset, std::span<uint8_t> destination);
  // The numbers of the uncommitted blocks in the file. Must follow WaitForBackgroundWrites.
  [[nodiscard]] std::set<uint64_t> CollectBlocks() const;

  // Commits the writes. After an error the buffer still holds them. After a success with
  // LockAction::kRelease, it must not be changed again.
  Task<Status> Commit(const CommitOptions& options);
  // Like Write and Commit in one step, for a buffer without writes and for data whose blocks do
  // not fit in the pool. After an error nothing has been written.
  Task<Status> WriteStaged(uint64_t offset, std::span<const uint8_t> data, StagingInode& staging,
                           uint32_t cleared_mode_bits);
  // Like Commit, but also frees the blocks in `removed` and sets the size to `file_size`.
  Task<Status> CommitWithHole(BlockRange removed, uint64_t file_size, const CommitOptions& options);
  // Must precede Discard, unless a commit has just failed.
  Task<> WaitForBackgroundWrites() { return sealed_chunks_->WaitForWrites(/*max_count=*/0); }
  // Drops the uncommitted changes after a failure, and returns their blocks to the pool.
  void Discard();

 private:
  [[nodiscard]] bool HasBlockAt(uint64_t offset) const;
  [[nodiscard]] bool IsSmall() const;
  // Like StoreInChunks, but the rest of a block that is written in part keeps its contents.
  Task<Status> Store(uint64_t offset, std::span<const uint8_t> data,
                     const std::shared_ptr<const void>& owner, Reservation& reservation);
  void StoreInChunks(uint64_t offset, std::span<const uint8_t> data,
                     const std::shared_ptr<const void>& owner, Reservation& reservation);
  // Moves blocks from `reservation` until the next commit has enough for its tree nodes.
  void ReserveTreeNodes(Reservation& reservation);
  // Moves the chunk out of `chunks_` and starts to write it.
  void SealChunk(uint64_t index);
  // Seals the full chunks with indexes in [begin, end).
  void SealFullChunks(uint64_t begin, uint64_t end);
  // Empties the buffer, whose blocks have another owner by now.
  void Reset();

  Task<Status> CommitAfterWrites(BlockRange removed, const CommitOptions& options);
  Task<Status> CommitWithPipelinedWrite(BlockRange removed, const CommitOptions& options);
  // Caches the last of `written`, if the next append would read it. `chunk` has its contents.
  void CacheLastExtent(const ExtentList& written, const Chunk& chunk);
  // Makes `added` part of the file, if the result of `wait_for_data` is a success.
  Task<Status> CommitExtents(ExtentList added, BlockRange removed, const CommitOptions& options,
                             absl::FunctionRef<Task<Status>()> wait_for_data);

  Session& session_;
  LockedInode inode_;
  size_t& node_chunk_count_;
  uint64_t size_;
  int64_t write_count_ = 0;
  uint32_t cleared_mode_bits_ = 0;
  bool has_random_access_ = false;
  bool keeps_modification_time_ = false;
  int64_t write_time_ = 0;
  // Like `write_time_`, but does not follow the clock backwards.
  int64_t write_change_time_ = 0;
  // The distinct change times that ApplyTo has got since the first write. Peers change links and
  // permissions without the write lock, and concurrent reads of the inode can end in any order.
  mutable absl::InlinedVector<int64_t, 2> inode_change_times_;
  Instant clean_time_;

  // The chunks that are not sealed.
  ChunkMap chunks_;
  const std::shared_ptr<SealedChunks> sealed_chunks_;
  // The number of blocks in `chunks_` and `sealed_chunks_`.
  uint64_t added_block_count_ = 0;
  Reservation tree_reservation_;
  // Null unless GetCommittedExtents has been called since the contents last changed.
  std::shared_ptr<std::optional<ExtentList>> committed_extents_;
  // What CacheLastExtent has last cached.
  std::optional<Extent> cached_extent_;
  // Set during WriteStaged.
  StagingInode* staging_ = nullptr;
};

}  // namespace diskbound
