#include "tools/fsck/extent_walk.h"

#include <algorithm>

#include "tools/admin/volume.h"

namespace diskbound {
namespace {

// Only data is read concurrently, which bounds the memory per file.
constexpr size_t kDataConcurrency = 16;

bool Overlaps(const FileRanges& ranges, uint64_t begin, uint64_t end) {
  const auto next = ranges.lower_bound(end);
  return next != ranges.begin() && std::prev(next)->second > begin;
}

struct ExtentWalk {
  // `entries` cover the file blocks [begin, end).
  Task<Status> ReadEntries(const std::vector<Extent>& entries, uint64_t begin, uint64_t end) {
    if (entries.empty()) {
      co_return Status();
    }
    // Ordered entries within their node's range keep a node from being reached twice.
    if (entries.front().file_block < begin || entries.back().file_block >= end ||
        std::ranges::adjacent_find(entries, std::greater_equal(), &Extent::file_block) !=
            entries.end()) {
      damaged_ranges[begin] = end;
      co_return Status();
    }
    co_return co_await RunConcurrently(
        entries.size(), entries.front().height == 0 ? kDataConcurrency : 1, [&](uint64_t index) {
          return ReadEntry(entries[index],
                           index + 1 < entries.size() ? entries[index + 1].file_block : end);
        });
  }

  Task<Status> ReadEntry(Extent extent, uint64_t end) {
    if (!Overlaps(ranges, extent.file_block, end)) {
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(const auto bytes, co_await read_extent(extent));
    if (bytes && extent.height == 0 && extent.file_block + extent.block_count <= end) {
      co_return Status();
    }
    const auto node = bytes && extent.height > 0 ? DecodeBlock<ExtentNode>(*bytes) : std::nullopt;
    if (!node || std::ranges::any_of(node->entries, [&](const Extent& child) {
          return child.height >= extent.height;
        })) {
      damaged_ranges[extent.file_block] = end;
      co_return Status();
    }
    co_return co_await ReadEntries(node->entries, extent.file_block, end);
  }

  FileRanges ranges;
  ExtentReader read_extent;
  FileRanges damaged_ranges;
};

}  // namespace

Task<Result<FileRanges>> WalkExtents(const Inode& inode, FileRanges ranges,
                                     ExtentReader read_extent) {
  ExtentWalk walk = {std::move(ranges), std::move(read_extent)};
  const uint64_t end = (std::min(inode.size, kMaxFileSize) + kBlockSize - 1) / kBlockSize;
  CO_RETURN_IF_ERROR(co_await walk.ReadEntries(inode.extents, 0, end));
  co_return std::move(walk.damaged_ranges);
}

std::string DescribeDamage(const FileRanges& damaged_ranges) {
  return fmt::format("{} ranges are damaged, the first at offset {}", damaged_ranges.size(),
                     damaged_ranges.begin()->first * kBlockSize);
}

}  // namespace diskbound
