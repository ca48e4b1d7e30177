// Decides what to read ahead for one handle.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "device/block_device.h"

namespace diskbound {

// The distance is four times the length of the sequential run, up to one maximal request. Beyond
// that it is twice the run, or half if the run began with a seek and may be a window of a raster.
class Readahead {
 public:
  // File offsets [begin, end).
  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;
    bool operator==(const Range&) const = default;
  };

  // Records a read of `size` bytes at `offset`, and returns the bytes to prefetch. A run starts at
  // offset 0 or where the previous read ended, and no byte is returned twice within it.
  std::optional<Range> RecordRead(uint64_t offset, uint64_t size, uint64_t file_size,
                                  uint64_t max_distance = kMaxTransferSize) {
    const bool is_sequential = offset == read_end_;
    seek_count_ +=
        std::max(offset, read_end_) - std::min(offset, read_end_) > kBytesPerSeek ? 1 : 0;
    run_size_ = (is_sequential ? run_size_ : 0) + size;
    read_end_ = offset + size;
    prefetch_end_ = std::max(is_sequential ? prefetch_end_ : 0, read_end_);
    const uint64_t distance =
        std::max(std::min<uint64_t>(kMaxTransferSize, run_size_ * 4),
                 std::min(max_distance, run_size_ == read_end_ ? run_size_ * 2 : run_size_ / 2));
    const uint64_t end = std::min(file_size, read_end_ + distance);
    // Small reads extend the prefetched range in steps of a quarter.
    if (!is_sequential || end <= prefetch_end_ ||
        (end < file_size &&
         end - prefetch_end_ < std::min<uint64_t>(distance, kMaxTransferSize) / 4)) {
      return std::nullopt;
    }
    return Range{std::exchange(prefetch_end_, end), end};
  }

  // Returns the next part of a file whose random reads have cost more than reading all of it.
  std::optional<Range> TakeRandomAccessRange(uint64_t file_size) {
    constexpr uint64_t kMinSeekCount = 16;
    constexpr uint64_t kPartSize = 8 << 20;
    if (seek_count_ < std::max(kMinSeekCount, file_size / kBytesPerSeek) ||
        random_prefetch_end_ >= file_size) {
      return std::nullopt;
    }
    const uint64_t end = std::min(file_size, random_prefetch_end_ + kPartSize);
    return Range{std::exchange(random_prefetch_end_, end), end};
  }

  // Whether the handle is in a long sequential run.
  [[nodiscard]] bool IsStream() const { return run_size_ >= kMaxTransferSize; }

 private:
  // The shortest distance that counts as a seek, and how many prefetched bytes a seek pays for.
  static constexpr uint64_t kBytesPerSeek = 512 << 10;

  uint64_t seek_count_ = 0;
  uint64_t random_prefetch_end_ = 0;
  uint64_t read_end_ = 0;
  uint64_t run_size_ = 0;
  uint64_t prefetch_end_ = 0;
};

}  // namespace diskbound
