#include "node/file/data_reader.h"

#include "base/concurrency.h"

namespace diskbound {
namespace {

constexpr size_t kMaxConcurrentReadCount = 64;
// Bounds the commands that one readahead of a fragmented file starts.
constexpr size_t kMaxPrefetchedExtentCount = 128;

}  // namespace

Task<Result<std::shared_ptr<const ExtentNode>>> DataReader::ReadNode(const Extent& pointer) {
  if (const auto* const cached = nodes_.Find(GetKey(pointer))) {
    co_return *cached;
  }
  CO_ASSIGN_OR_RETURN(ExtentNode node, co_await ReadImmutableBlock<ExtentNode>(
                                           volume_, pointer.block, pointer.checksum));
  const bool is_valid =
      !node.entries.empty() && std::ranges::all_of(node.entries, [&](const Extent& entry) {
        return entry.height + 1 == pointer.height;
      });
  if (!is_valid) {
    co_return ReportDamage(GetFirstSector(pointer.block), "invalid extent node");
  }
  co_return nodes_.Insert(GetKey(pointer), std::make_shared<const ExtentNode>(std::move(node)));
}

void DataReader::CacheNode(const Extent& pointer, ExtentNode node) {
  nodes_.Insert(GetKey(pointer), std::make_shared<const ExtentNode>(std::move(node)));
}

std::shared_ptr<uint8_t> DataReader::CacheExtent(const Extent& extent) {
  const std::shared_ptr<Load> load = AddLoad(extent);
  std::shared_ptr<uint8_t> data = AllocateBuffer(extent.block_count * kBlockSize);
  load->data = data;
  load->done.Set();
  return data;
}

Task<Status> DataReader::FindExtents(const ExtentList& root, uint64_t begin, uint64_t end,
                                     ExtentList& found, size_t max_count) {
  auto entry = std::ranges::upper_bound(root, begin, {}, &Extent::file_block);
  entry -= entry == root.begin() ? 0 : 1;
  for (; entry != root.end() && entry->file_block < end && found.size() < max_count; ++entry) {
    if (entry->height > 0) {
      CO_ASSIGN_OR_RETURN(const auto node, co_await ReadNode(*entry));
      CO_RETURN_IF_ERROR(co_await FindExtents(node->entries, begin, end, found, max_count));
    } else if (entry->block_count == 0 || entry->block_count > kMaxExtentBlockCount ||
               (!found.empty() &&
                entry->file_block < found.back().file_block + found.back().block_count)) {
      co_return ReportDamage(GetFirstSector(entry->block), "invalid extent");
    } else if (entry->file_block + entry->block_count > begin) {
      found.push_back(*entry);
    }
  }
  co_return Status();
}

Task<Status> DataReader::Read(const ExtentList& root, uint64_t offset,
                              std::span<uint8_t> destination, SharedRanges* shared) {
  if (destination.empty()) {
    co_return Status();
  }
  const uint64_t end = offset + destination.size();
  ExtentList extents;
  CO_RETURN_IF_ERROR(co_await FindExtents(root, offset / kBlockSize, GetBlockCount(end), extents));
  const auto clip = [&](uint64_t file_block) {
    return std::clamp(file_block * kBlockSize, offset, end) - offset;
  };
  // Zeroes the holes.
  size_t position = 0;
  for (const Extent& extent : extents) {
    std::memset(destination.data() + position, 0, clip(extent.file_block) - position);
    position = clip(extent.file_block + extent.block_count);
  }
  std::memset(destination.data() + position, 0, destination.size() - position);
  // A file whose extents fit in its inode must not queue behind this node's large files.
  const Priority priority =
      root.empty() || root.front().height == 0 ? Priority::kMetadata : Priority::kData;
  co_return co_await ForEachConcurrently(
      extents, kMaxConcurrentReadCount, [&](const Extent& extent) {
        const size_t first = clip(extent.file_block);
        return ReadExtent(
            extent, offset + first - extent.file_block * kBlockSize,
            destination.subspan(first, clip(extent.file_block + extent.block_count) - first),
            priority, shared, extent == root.back());
      });
}

Task<Status> DataReader::ReadExtent(const Extent& extent, size_t offset,
                                    std::span<uint8_t> destination, Priority priority,
                                    SharedRanges* shared, bool is_last_extent) {
  const size_t size = extent.block_count * kBlockSize;
  std::shared_ptr<Load> load = loads_.Find(extent);
  if (load) {
    co_await load->done.Wait();
  }
  if (!load || !load->data) {
    if (destination.size() == size && !loads_.WasConsumed(extent)) {
      loads_.RecordConsumption(extent);
      co_return co_await ReadChecked(volume_, extent.block, extent.checksum, destination, priority);
    }
    load = AddLoad(extent);
    CO_RETURN_IF_ERROR(co_await RunLoad(extent, *load, priority));
  }
  if (shared != nullptr) {
    shared->push_back({destination, {load, load->data.get() + offset}});
  } else {
    std::memcpy(destination.data(), load->data.get() + offset, destination.size());
  }
  // A file can end anywhere in its last block, which is padded with zeros.
  const std::span remainder =
      std::span(load->data.get(), size).subspan(offset + destination.size());
  if (remainder.empty() || (is_last_extent && remainder.size() < kBlockSize &&
                            std::ranges::none_of(remainder, std::identity()))) {
    // A read of one block is a database page or a header, unless it ends a larger read.
    if (destination.size() > kBlockSize || load->has_large_read) {
      loads_.RecordConsumption(extent);
    }
  } else {
    load->has_large_read = load->has_large_read || destination.size() > kBlockSize;
  }
  co_return Status();
}

std::shared_ptr<DataReader::Load> DataReader::AddLoad(const Extent& extent) {
  auto load = std::make_shared<Load>(Load{Event(volume_.GetRuntime())});
  loads_.Insert(extent, load);
  return load;
}

std::shared_ptr<uint8_t> DataReader::AllocateBuffer(size_t size) {
  if (size == kMaxExtentSize) {
    const std::shared_ptr<std::array<uint8_t, kMaxExtentSize>> buffer =
        full_extent_buffers_.Acquire();
    return {buffer, buffer->data()};
  }
  const auto buffer = std::make_shared_for_overwrite<uint8_t[]>(size);
  return {buffer, buffer.get()};
}

Task<Status> DataReader::RunLoad(Extent extent, Load& load, Priority priority) {
  const size_t size = extent.block_count * kBlockSize;
  std::shared_ptr<uint8_t> data = AllocateBuffer(size);
  const Status status =
      co_await ReadChecked(volume_, extent.block, extent.checksum, {data.get(), size}, priority);
  if (status) {
    load.data = std::move(data);
  }
  load.done.Set();
  co_return status;
}

// The read that needs the extent repeats a load that failed, and reports the error.
Task<> DataReader::RunPrefetch(Extent extent, std::shared_ptr<Load> load) {
  std::ignore = co_await RunLoad(extent, *load, Priority::kData);
}

Task<> DataReader::Prefetch(ExtentList root, uint64_t begin, uint64_t end) {
  ExtentList extents;
  std::ignore = co_await FindExtents(root, begin, end, extents, kMaxPrefetchedExtentCount);
  for (const Extent& extent : extents) {
    if (!loads_.Find(extent)) {
      volume_.GetTasks().Spawn(RunPrefetch(extent, AddLoad(extent)));
    }
  }
}

}  // namespace diskbound
