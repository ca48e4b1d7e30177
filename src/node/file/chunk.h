// The uncommitted blocks in one aligned range of a file, in memory.
#pragma once

#include <bitset>
#include <memory>
#include <set>

#include "node/file/block_writer.h"

namespace diskbound {

// A full chunk becomes one maximal extent.
inline constexpr uint64_t kChunkSize = kMaxExtentSize;

// Holds whole blocks, and one reserved block of the pool for each. Offsets count from the start
// of the chunk.
class Chunk {
 public:
  // `node_chunk_count` counts the chunks that exist on this node.
  Chunk(Allocator& allocator, size_t& node_chunk_count)
      : reservation_(allocator), node_chunk_count_(++node_chunk_count) {}
  Chunk(const Chunk&) = delete;
  ~Chunk() { --node_chunk_count_; }

  [[nodiscard]] bool IsFull() const { return present_blocks_.all(); }
  [[nodiscard]] bool HasBlockAt(size_t offset) const {
    return present_blocks_[offset / kBlockSize];
  }
  [[nodiscard]] Reservation& GetReservation() { return reservation_; }

  // Stores `data`, which ends within the chunk. The rest of a block that was absent becomes zeros.
  // Returns the number of new blocks, and moves as many from `reservation`. If `owner` is set and
  // `data` fills the chunk, it is retained instead of copied, and no other Store may follow.
  size_t Store(size_t offset, std::span<const uint8_t> data,
               const std::shared_ptr<const void>& owner, Reservation& reservation);
  // Overwrites those bytes of `destination`, from `offset` on, whose blocks are present.
  void CopyTo(size_t offset, std::span<uint8_t> destination) const;
  // Adds the numbers of the present blocks in the file to `file_blocks`.
  void CollectBlocks(uint64_t chunk_index, std::set<uint64_t>& file_blocks) const;
  // Adds the present blocks to `writer`. `chunk_index` is the chunk's index in the file.
  void AddTo(BlockWriter& writer, uint64_t chunk_index) const;

 private:
  void CopyFrom(size_t offset, std::span<const uint8_t> data);

  std::bitset<kMaxExtentBlockCount> present_blocks_;
  // Points to `storage_`, or to memory that `owner_` keeps valid.
  const uint8_t* data_ = nullptr;
  std::unique_ptr<uint8_t[]> storage_;
  std::shared_ptr<const void> owner_;
  Reservation reservation_;
  size_t& node_chunk_count_;
};

}  // namespace diskbound
