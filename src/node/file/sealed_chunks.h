// The chunks of a file that are being written to the device, or have been, and await a commit.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "node/file/chunk.h"
#include "node/file/data_reader.h"

namespace diskbound {

// Keyed by the chunk's index in the file.
using ChunkMap = std::map<uint64_t, std::unique_ptr<Chunk>>;

// A sealed chunk cannot be changed until its commit, nor read before one has been tried, because
// its memory is freed once it is written. Each running write holds a reference to this object.
class SealedChunks : public std::enable_shared_from_this<SealedChunks> {
 public:
  explicit SealedChunks(Session& session)
      : session_(session), write_finished_(session.GetVolume().GetRuntime()) {}

  [[nodiscard]] bool IsEmpty() const { return indexes_.empty(); }
  // Whether a commit must come before more chunks are added.
  [[nodiscard]] bool IsFull() const;
  // Whether a chunk overlaps the `size` bytes at the file offset `offset`.
  [[nodiscard]] bool Overlaps(uint64_t offset, uint64_t size) const;

  // From now on, `reader` caches the chunks that have been written in the background.
  void StartCaching(DataReader& reader) { reader_ = &reader; }
  // Writes `chunk` in the background. If `staging` is set, it owns the blocks.
  void StartWrite(uint64_t index, std::unique_ptr<Chunk> chunk, StagingInode* staging);
  // Adds `chunks`, which the caller has written to `extents` with the result `status`.
  // Requires IsEmpty().
  void AddWritten(ChunkMap chunks, ExtentList extents, const Status& status);
  // Waits until at most `max_count` writes are running.
  Task<> WaitForWrites(size_t max_count);
  // Returns the extents of all chunks once they are on the device. Repeats the writes that failed
  // with ENOSPC, because a full thin pool may have grown since.
  Task<Result<ExtentList>> FinishWrites();
  // Overwrites those bytes of `destination`, from the file offset `offset` on, that the chunks
  // hold. Requires that no write is running.
  Task<Status> CopyTo(DataReader& reader, uint64_t offset, std::span<uint8_t> destination);
  // Adds the numbers of the chunks' blocks in the file to `file_blocks`. Requires that no write is
  // running.
  void CollectBlocks(std::set<uint64_t>& file_blocks) const;
  // Moves the refused chunks, and those that overlap the `size` bytes at `offset`, to `chunks`.
  // Requires that no write is running.
  Task<Status> UnsealChunks(DataReader& reader, uint64_t offset, uint64_t size, ChunkMap& chunks,
                            size_t& node_chunk_count);
  // Applies RelocateExtents to the chunks. Requires that no write is running.
  Task<bool> RelocateBlocks(DataReader& reader);

  // Returns the chunks' blocks to the pool. Requires that no write is running.
  void PutBackBlocks();
  // Removes the chunks, whose blocks have another owner by now. Requires that no write is running.
  void Clear();

 private:
  static Task<> WriteChunk(std::shared_ptr<SealedChunks> self, uint64_t index,
                           std::unique_ptr<Chunk> chunk, StagingInode* staging);

  // Records the `status` of the write of `chunk`, whose blocks this object owns.
  void RecordResult(uint64_t index, std::unique_ptr<Chunk> chunk, const Status& status);
  void PutBackChunkBlocks(uint64_t index);
  void RestartRefusedWrites();
  void CacheChunk(uint64_t index, const Chunk& chunk);

  Session& session_;
  DataReader* reader_ = nullptr;
  std::set<uint64_t> indexes_;
  // The blocks that the chunks have taken, including those of failed writes.
  ExtentList extents_;
  size_t running_write_count_ = 0;
  WaitQueue write_finished_;
  // The chunks whose write failed with ENOSPC, and the last of those errors.
  ChunkMap refused_chunks_;
  Error no_space_error_;
  // The error of any other failed write, which FinishWrites returns.
  Status write_status_;
};

}  // namespace diskbound
