#include "testing/simulator/file_model.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "testing/simulator/random.h"

namespace diskbound {

void FileModel::Write(uint64_t offset, std::span<const uint8_t> bytes) {
  RemoveRange(offset, offset + bytes.size());
  segments_.insert(std::ranges::lower_bound(segments_, offset, {}, &Segment::offset),
                   {offset, bytes});
  size_ = std::max(size_, offset + bytes.size());
}

void FileModel::Truncate(uint64_t size) {
  RemoveRange(size, UINT64_MAX);
  size_ = size;
}

void FileModel::Allocate(uint64_t offset, uint64_t size, int flags) {
  if ((flags & FALLOC_FL_ZERO_RANGE) != 0) {
    RemoveRange(offset, offset + size);
  }
  if ((flags & FALLOC_FL_KEEP_SIZE) == 0) {
    size_ = std::max(size_, offset + size);
  }
}

bool FileModel::MatchesRead(uint64_t offset, uint64_t size, std::span<const uint8_t> data) const {
  const uint64_t end = offset + data.size();
  if (end != std::max(offset, std::min(size_, offset + size))) {
    return false;
  }
  uint64_t position = offset;
  const auto skip_hole = [&](uint64_t hole_end) {
    const uint8_t* const hole = data.data() + (position - offset);
    const size_t hole_size = hole_end - std::exchange(position, hole_end);
    return hole_size == 0 || (hole[0] == 0 && std::memcmp(hole, hole + 1, hole_size - 1) == 0);
  };
  for (const Segment& segment : segments_) {
    const uint64_t first = std::max(offset, segment.offset);
    const uint64_t last = std::min(end, segment.GetEnd());
    if (first < last) {
      if (!skip_hole(first) ||
          std::memcmp(&data[first - offset], &segment.bytes[first - segment.offset],
                      last - first) != 0) {
        return false;
      }
      position = last;
    }
  }
  return skip_hole(end);
}

uint64_t FileModel::ComputeHash() const {
  uint64_t hash = size_;
  for (const Segment& segment : segments_) {
    hash = CombineHashes(CombineHashes(hash, segment.offset << 24 ^ segment.bytes.size()),
                         reinterpret_cast<uintptr_t>(segment.bytes.data()));
  }
  return hash;
}

void FileModel::RemoveRange(uint64_t start, uint64_t end) {
  std::vector<Segment> remaining;
  remaining.reserve(segments_.size() + 2);
  for (const Segment& segment : segments_) {
    if (segment.offset < start) {
      remaining.push_back({segment.offset, segment.bytes.first(std::min(start, segment.GetEnd()) -
                                                               segment.offset)});
    }
    if (segment.GetEnd() > end) {
      const uint64_t offset = std::max(end, segment.offset);
      remaining.push_back({offset, segment.bytes.subspan(offset - segment.offset)});
    }
  }
  segments_ = std::move(remaining);
}

}  // namespace diskbound
