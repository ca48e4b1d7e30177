// The unpublished writes to a file whose write lock this node holds.
#pragma once

#include <memory>

#include "node/file/chunk.h"
#include "node/file/tree_update.h"

namespace diskbound {

// Runs inside the commit, on the inode as it will be written.
using InodeEdit = absl::FunctionRef<Status(Inode&)>;

inline Status KeepInode(Inode& /*inode*/) { return {}; }

struct CommitOptions {
  // The commit also releases the write lock, after which the buffer must not be used.
  bool releases_lock = false;
  Visibility visibility = Visibility::kVisible;
  InodeEdit edit = KeepInode;
};

// Writes collect in aligned chunks of one maximal extent. A full chunk is sealed and written to the
// pool in the background, and Publish makes everything part of the file in one transaction. A
// small buffer seals nothing: Publish sends its data beside the inode's intent, ahead of this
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
  // The inode as this buffer last read or committed it.
  [[nodiscard]] const Inode& GetCommittedInode() const { return base_; }
  // Whether the next commit sets Inode::has_lost_writes.
  [[nodiscard]] bool HasUnreportedLoss() const { return has_unreported_loss_; }
  void SetUnreportedLoss(bool has_loss) { has_unreported_loss_ = has_loss; }
  // Whether writes have been accepted that Publish has not committed.
  [[nodiscard]] bool HasWrites() const { return has_writes_; }
  // When the lock was taken or the buffer last published.
  [[nodiscard]] Instant GetCleanTime() const { return clean_time_; }
  // Whether so much is unpublished that the next write should wait for a commit.
  [[nodiscard]] bool IsFull() const;
  // Whether Publish must come before a read or write of these bytes.
  [[nodiscard]] bool OverlapsSealedChunk(uint64_t offset, uint64_t size) const;
  // Makes `inode` show the unpublished writes.
  void ApplyTo(Inode& inode) const;

  // Sets aside the tree nodes that the commit may need after a write of `size` bytes, from
  // `reservation` and then from the pool. Returns false if the pool has too few.
  bool TryReserveCommit(size_t size, Reservation& reservation);
  // Takes the blocks that it needs from `reservation`. `clears_privileges` removes the set-user-ID
  // and set-group-ID bits. After an error nothing has been written. If `owner` is set, it keeps
  // `data` valid and unchanged, and a large write retains it in place of a copy.
  Task<Status> Write(uint64_t offset, std::span<const uint8_t> data,
                     std::shared_ptr<const void> owner, Reservation& reservation,
                     bool clears_privileges);
  // `destination` must end within the file.
  Task<Status> Read(uint64_t offset, std::span<uint8_t> destination);

  // Commits the writes. After an error the writes are still there.
  Task<Status> Publish(const CommitOptions& options);
  // Like Write and Publish in one step, for a buffer without writes and for data whose blocks do
  // not fit in the pool. After an error nothing has been written.
  Task<Status> WriteStaged(uint64_t offset, std::span<const uint8_t> data, StagingInode& staging,
                           bool clears_privileges);
  // Like Publish, for a buffer without writes: turns the bytes [begin, end) into zeros, freeing
  // their whole blocks, and sets the size. After an error nothing has changed.
  Task<Status> PublishHole(uint64_t begin, uint64_t end, uint64_t size,
                           const CommitOptions& options);
  // Forgets the unpublished writes. Only after Publish has failed.
  void Discard();

  // Fails with kRevoked unless the lock was still this node's at some instant during the call.
  Task<Status> ConfirmLock() { return session_.ConfirmJournal(); }

 private:
  [[nodiscard]] bool HasBlockAt(uint64_t offset) const;
  [[nodiscard]] bool IsSmall() const;
  // Reads the committed contents.
  Task<Status> ReadBase(uint64_t offset, std::span<uint8_t> destination);
  // Like StoreInChunks, but the rest of a block that is written in part keeps its contents.
  Task<Status> Store(uint64_t offset, std::span<const uint8_t> data,
                     const std::shared_ptr<const void>& owner, Reservation& reservation);
  void StoreInChunks(uint64_t offset, std::span<const uint8_t> data,
                     const std::shared_ptr<const void>& owner, Reservation& reservation);
  // Stores zeros in the bytes [begin, end) of one block, unless that block is a hole.
  Task<Status> ZeroPartOfBlock(uint64_t begin, uint64_t end);
  // Moves blocks from `reservation` until the next commit has enough for its tree nodes.
  void ReserveTreeNodes(Reservation& reservation);
  // Moves the chunk out of `chunks_` and starts to write it.
  void Seal(uint64_t index);
  // Seals the full chunks with indexes in [begin, end).
  void SealFullChunks(uint64_t begin, uint64_t end);
  static Task<> WriteChunk(std::shared_ptr<WriteBuffer> self, uint64_t index,
                           std::unique_ptr<Chunk> chunk);
  Task<Status> Commit(BlockRange removed, const CommitOptions& options);
  Task<Status> CommitWithPipelinedWrite(BlockRange removed, const CommitOptions& options);
  // Makes `extents` part of the file, if the result of `await_data` is a success.
  Task<Status> CommitExtents(ExtentList extents, BlockRange removed, const CommitOptions& options,
                             absl::FunctionRef<Task<Status>()> await_data);
  // Turns a checksum mismatch or a missing lock into kRevoked, ESTALE or, for damage, EIO. While
  // the lock holds and the inode is not reclaimed, nobody else frees the file's blocks.
  Task<Status> ClassifyError(Status status);

  Session& session_;
  TaskGroup::Reference session_reference_ = session_.GetChannel().GetTasks().AddReference();
  DataReader& reader_;
  const InodeId id_;
  size_t& node_chunk_count_;
  // Only its size and extents are current; peers change links and permissions without the lock.
  Inode base_;
  uint64_t size_;
  bool has_writes_ = false;
  bool clears_privileges_ = false;
  bool has_unreported_loss_ = false;
  int64_t write_time_ = 0;
  Instant clean_time_;

  // The unsealed chunks, by their index in the file.
  std::map<uint64_t, std::unique_ptr<Chunk>> chunks_;
  std::set<uint64_t> sealed_indexes_;
  // The blocks that sealed chunks have taken. The next commit consumes them.
  ExtentList written_extents_;
  uint64_t added_block_count_ = 0;
  size_t running_write_count_ = 0;
  WaitQueue write_finished_;
  // The failure of a sealed chunk's write, which fails the next commit.
  Status write_status_;
  Reservation tree_reservation_;
  // Set during WriteStaged.
  StagingInode* staging_ = nullptr;
};

}  // namespace diskbound
