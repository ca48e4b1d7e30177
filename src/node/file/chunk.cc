#include "node/file/chunk.h"

#include <cstring>

namespace diskbound {

size_t Chunk::Store(size_t offset, std::span<const uint8_t> data,
                    const std::shared_ptr<const void>& owner, Reservation& reservation) {
  CHECK(!owner_ && offset + data.size() <= kChunkSize);
  if (owner && data.size() == kChunkSize) {
    owner_ = owner;
    data_ = data.data();
  } else {
    CopyFrom(offset, data);
  }
  const size_t previous_count = present_blocks_.count();
  for (size_t index = offset / kBlockSize; index < GetBlockCount(offset + data.size()); ++index) {
    present_blocks_.set(index);
  }
  const size_t added_count = present_blocks_.count() - previous_count;
  reservation_.TakeFrom(reservation, added_count);
  return added_count;
}

void Chunk::CopyFrom(size_t offset, std::span<const uint8_t> data) {
  if (!storage_) {
    storage_ = std::make_unique_for_overwrite<uint8_t[]>(kChunkSize);
    data_ = storage_.get();
  }
  const size_t end = offset + data.size();
  if (!HasBlockAt(offset)) {
    std::memset(&storage_[offset - offset % kBlockSize], 0, offset % kBlockSize);
  }
  if (end % kBlockSize != 0 && !HasBlockAt(end)) {
    std::memset(&storage_[end], 0, kBlockSize - end % kBlockSize);
  }
  std::memcpy(&storage_[offset], data.data(), data.size());
}

void Chunk::CopyTo(size_t offset, std::span<uint8_t> destination) const {
  while (!destination.empty()) {
    const size_t size = std::min<size_t>(destination.size(), kBlockSize - offset % kBlockSize);
    if (HasBlockAt(offset)) {
      std::memcpy(destination.data(), data_ + offset, size);
    }
    offset += size;
    destination = destination.subspan(size);
  }
}

void Chunk::CollectBlocks(uint64_t chunk_index, std::set<uint64_t>& file_blocks) const {
  for (size_t index = 0; index < kMaxExtentBlockCount; ++index) {
    if (present_blocks_[index]) {
      file_blocks.insert(chunk_index * kMaxExtentBlockCount + index);
    }
  }
}

void Chunk::AddTo(BlockWriter& writer, uint64_t chunk_index) const {
  for (size_t begin = 0; begin < kMaxExtentBlockCount;) {
    size_t end = begin;
    while (end < kMaxExtentBlockCount && present_blocks_[end]) {
      ++end;
    }
    if (end > begin) {
      writer.Add(chunk_index * kMaxExtentBlockCount + begin,
                 {data_ + begin * kBlockSize, (end - begin) * kBlockSize});
    }
    begin = end + 1;
  }
}

}  // namespace diskbound
