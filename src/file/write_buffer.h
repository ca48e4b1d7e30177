// The unpublished writes to a file whose write lock this node holds.
#pragma once

#include <memory>

#include "file/tree_update.h"

namespace diskbound {

// Runs inside the commit, on the inode as it will be written.
using InodeEdit = absl::FunctionRef<Status(Inode&)>;

// Fails with ESTALE once reclamation of `inode` has started.
Status CheckNotReclaimed(const Inode& inode);

// Removes the set-user-ID bit, and the set-group-ID bit of a group-executable file.
void ClearPrivileges(Inode& inode);

// Writes collect in aligned chunks of one maximal extent. A full chunk is sealed and written to the
// window in the background, and Publish makes everything part of the file in one transaction. A
// small buffer seals nothing: Publish sends its data beside the inode's intent, ahead of this
// node's bulk data. The caller holds the file's mutex around every call.
class WriteBuffer : public std::enable_shared_from_this<WriteBuffer> {
 public:
  // `inode` is the committed inode, locked by `session`. `chunk_count` counts the chunks in memory
  // over all buffers of the node.
  WriteBuffer(Session& session, DataReader& reader, InodeId id, Inode inode, size_t& chunk_count);

  // How many blocks to reserve for a write of `size` bytes, tree nodes included.
  static uint64_t GetReservationSize(size_t size);

  [[nodiscard]] Session& GetSession() const { return session_; }
  [[nodiscard]] uint64_t GetSize() const { return size_; }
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

  // Takes the blocks that it needs from `reservation`. `clears_privileges` removes the set-user-ID
  // and set-group-ID bits. After an error nothing has been written. If `owner` is set, it keeps
  // `data` valid and unchanged, and a large write retains it in place of a copy.
  Task<Status> Write(uint64_t offset, std::span<const uint8_t> data,
                     std::shared_ptr<const void> owner, Reservation& reservation,
                     bool clears_privileges);
  // `destination` must end within the file.
  Task<Status> Read(uint64_t offset, std::span<uint8_t> destination);

  // Commits the writes and `edit`. With `releases`, the lock goes too, and the buffer must not be
  // used again. After an error the writes are still there.
  Task<Status> Publish(bool releases, InodeEdit edit);
  // Like Publish, for a buffer without writes: turns the bytes [begin, end) into zeros, freeing
  // their whole blocks, and sets the size. After an error nothing has changed.
  Task<Status> PublishHole(uint64_t begin, uint64_t end, uint64_t size, bool releases,
                           InodeEdit edit);
  // Forgets the unpublished writes. Only after Publish has failed.
  void Discard();

  // Fails with kRevoked unless the lock was still this node's at some instant during the call.
  Task<Status> ConfirmLock() { return session_.ConfirmJournal(); }

 private:
  static constexpr uint64_t kChunkSize = kMaxExtentBlockCount * kBlockSize;

  struct Chunk {
    Chunk(Allocator& allocator, size_t& node_chunk_count);
    Chunk(const Chunk&) = delete;
    ~Chunk() { --chunk_count; }

    // Adds the present blocks to `writer`. `index` is the chunk's index in the file.
    void AddTo(BlockWriter& writer, uint64_t index) const;

    std::bitset<kMaxExtentBlockCount> present;
    const uint8_t* data = nullptr;
    // One of these two keeps `data` valid. A chunk with an `owner` is full, and sealed at once.
    std::unique_ptr<uint8_t[]> storage;
    std::shared_ptr<const void> owner;
    Reservation reservation;
    size_t& chunk_count;
  };

  [[nodiscard]] bool IsBlockPresent(uint64_t file_block) const;
  [[nodiscard]] bool IsSmall() const;
  Task<Status> Store(uint64_t offset, std::span<const uint8_t> data,
                     const std::shared_ptr<const void>& owner, Reservation& reservation);
  // `data` lies within one chunk.
  void StoreInChunk(uint64_t offset, std::span<const uint8_t> data,
                    const std::shared_ptr<const void>& owner, Reservation& reservation);
  void Seal(uint64_t index);
  // Seals the full chunks with indexes in [begin, end).
  void SealFullChunks(uint64_t begin, uint64_t end);
  static Task<> WriteChunk(std::shared_ptr<WriteBuffer> self, uint64_t index,
                           std::unique_ptr<Chunk> chunk);
  Task<Status> Commit(BlockRange removed, bool releases, InodeEdit edit);
  Task<Status> CommitBesideData(BlockRange removed, bool releases, InodeEdit edit);
  // Makes `extents` part of the file, if the result of `await_data` is a success.
  Task<Status> CommitExtents(ExtentList extents, BlockRange removed, bool releases, InodeEdit edit,
                             absl::FunctionRef<Task<Status>()> await_data);
  // While the lock holds, nobody else frees the file's blocks, so a mismatch is damage.
  Task<Status> ExplainError(Status status);

  Session& session_;
  DataReader& reader_;
  const InodeId id_;
  size_t& chunk_count_;
  // Only its size and extents are current; peers change links and permissions without the lock.
  Inode base_;
  uint64_t size_;
  bool has_writes_ = false;
  bool clears_privileges_ = false;
  int64_t write_time_ = 0;
  Instant clean_time_;

  std::map<uint64_t, std::unique_ptr<Chunk>> chunks_;
  std::set<uint64_t> sealed_;
  ExtentList written_;
  uint64_t added_block_count_ = 0;
  size_t running_write_count_ = 0;
  WaitQueue write_finished_;
  Status write_status_;
  Reservation node_reservation_;
};

}  // namespace diskbound
