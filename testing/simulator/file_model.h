// The contents of a sparse file, as a sequential filesystem would keep them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace diskbound {

// Refers to the bytes of each write instead of copying them, so they must outlive the model.
class FileModel {
 public:
  [[nodiscard]] uint64_t GetSize() const { return size_; }

  void Write(uint64_t offset, std::span<const uint8_t> bytes);
  void Truncate(uint64_t size);
  // `flags` are those of fallocate(2).
  void Allocate(uint64_t offset, uint64_t size, int flags);

  // Whether a read of `size` bytes at `offset` returns `data`.
  [[nodiscard]] bool MatchesRead(uint64_t offset, uint64_t size,
                                 std::span<const uint8_t> data) const;
  // Hashes the addresses of the written bytes, not their values.
  [[nodiscard]] uint64_t ComputeHash() const;

 private:
  struct Segment {
    [[nodiscard]] uint64_t GetEnd() const { return offset + bytes.size(); }

    uint64_t offset;
    std::span<const uint8_t> bytes;
  };

  void RemoveRange(uint64_t start, uint64_t end);

  // Disjoint, and sorted by offset.
  std::vector<Segment> segments_;
  uint64_t size_ = 0;
};

}  // namespace diskbound
