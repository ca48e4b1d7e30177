#include "testing/disk_server/memory_store.h"

#include <algorithm>
#include <atomic>
#include <cstring>

namespace diskbound::disk_server {
namespace {

size_t GetThreadIndex() {
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t index = thread_count++;
  return index;
}

bool IsZero(std::span<const uint8_t> bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

// Returns the part of `bytes` that lies below `limit`, if `bytes` starts at `offset`.
template <typename Byte>
std::span<Byte> GetPrefix(std::span<Byte> bytes, size_t offset, size_t limit) {
  return bytes.first(std::min(bytes.size(), limit - std::min(limit, offset)));
}

std::span<uint8_t> TakePrefix(std::span<uint8_t>& space, size_t size) {
  return std::exchange(space, space.subspan(size)).first(size);
}

}  // namespace

WriteSequence MemoryStore::Read(uint64_t offset, std::span<uint8_t> destination) {
  static constexpr Chunk kEmptyChunk{};
  const auto& chunks = stripes_[GetStripeIndex(offset / kChunkSize)];
  const auto found = chunks.find(offset / kChunkSize);
  const Chunk& chunk = found == chunks.end() ? kEmptyChunk : found->second;
  while (!destination.empty()) {
    const size_t index = offset % kChunkSize / kPageSize;
    const size_t start = offset % kPageSize;
    const std::span part = TakePrefix(destination, std::min(destination.size(), kPageSize - start));
    const size_t stored_size = GetPrefix(part, start, chunk.buffer_sizes[index]).size();
    if (stored_size > 0) {
      std::memcpy(part.data(), chunk.buffers[index] + start, stored_size);
    }
    std::ranges::fill(part.subspan(stored_size), uint8_t{0});
    offset += part.size();
  }
  return 0;
}

WriteSequence MemoryStore::Write(uint64_t offset, std::span<const uint8_t> source) {
  Chunk& chunk = stripes_[GetStripeIndex(offset / kChunkSize)][offset / kChunkSize];
  while (!source.empty()) {
    const size_t index = offset % kChunkSize / kPageSize;
    const size_t start = offset % kPageSize;
    const std::span part = GetPrefix(source, start, kPageSize);
    std::span buffer(chunk.buffers[index], chunk.buffer_sizes[index]);
    size_t size = buffer.size();
    while (!IsZero(part.subspan(GetPrefix(part, start, size).size()))) {
      size = std::max(kMinBufferSize, size * 2);
    }
    if (size > buffer.size()) {
      buffer = GrowBuffer(buffer, size);
      chunk.buffers[index] = buffer.data();
      chunk.buffer_sizes[index] = static_cast<uint16_t>(size);
    }
    if (const std::span stored = GetPrefix(part, start, size); !stored.empty()) {
      std::memcpy(buffer.data() + start, stored.data(), stored.size());
    }
    source = source.subspan(part.size());
    offset += part.size();
  }
  return 0;
}

std::span<uint8_t> MemoryStore::GrowBuffer(std::span<uint8_t> buffer, size_t size) {
  Arena& arena = arenas_[GetThreadIndex() % arenas_.size()];
  const std::lock_guard lock(arena.mutex);
  SizeClass& size_class = arena.size_classes[std::countr_zero(size / kMinBufferSize)];
  std::span<uint8_t> grown;
  if (size_class.free_buffers.empty()) {
    if (size_class.free_space.empty()) {
      if (arena.free_space.empty()) {
        arena.free_space = {pool_.Allocate(), HugePagePool::kHugePageSize};
      }
      size_class.free_space = TakePrefix(arena.free_space, kPageSize);
    }
    grown = TakePrefix(size_class.free_space, size);
  } else {
    grown = {size_class.free_buffers.back(), size};
    size_class.free_buffers.pop_back();
  }
  std::ranges::copy(buffer, grown.begin());
  FreeBuffer(arena, buffer);
  return grown;
}

void MemoryStore::FreeBuffer(Arena& arena, std::span<uint8_t> buffer) {
  if (!buffer.empty()) {
    std::ranges::fill(buffer, uint8_t{0});
    arena.size_classes[std::countr_zero(buffer.size() / kMinBufferSize)].free_buffers.push_back(
        buffer.data());
  }
}

WriteSequence MemoryStore::UnmapChunk(uint64_t offset) {
  if (const auto node =
          stripes_[GetStripeIndex(offset / kChunkSize)].extract(offset / kChunkSize)) {
    const Chunk& chunk = node.mapped();
    Arena& arena = arenas_[GetThreadIndex() % arenas_.size()];
    const std::lock_guard lock(arena.mutex);
    for (size_t index = 0; index < chunk.buffers.size(); ++index) {
      FreeBuffer(arena, {chunk.buffers[index], chunk.buffer_sizes[index]});
    }
  }
  return 0;
}

}  // namespace diskbound::disk_server
