#include "node/file/sealed_chunks.h"

#include "base/coverage.h"
#include "base/limits.h"
#include "node/file/extent_relocation.h"

namespace diskbound {

bool SealedChunks::IsFull() const {
  return extents_.size() >= kMaxUncommittedExtentCount || !refused_chunks_.empty();
}

bool SealedChunks::Overlaps(uint64_t offset, uint64_t size) const {
  const auto next = indexes_.lower_bound(offset / kChunkSize);
  return next != indexes_.end() && *next * kChunkSize < offset + size;
}

void SealedChunks::StartWrite(uint64_t index, std::unique_ptr<Chunk> chunk, StagingInode* staging) {
  indexes_.insert(index);
  ++running_write_count_;
  session_.GetChannel().GetTasks().Spawn(
      WriteChunk(shared_from_this(), index, std::move(chunk), staging));
}

Task<> SealedChunks::WriteChunk(std::shared_ptr<SealedChunks> self, uint64_t index,
                                std::unique_ptr<Chunk> chunk, StagingInode* staging) {
  BlockWriter writer(self->session_, chunk->GetReservation(), Priority::kData, self->extents_,
                     staging);
  chunk->AddTo(writer, index);
  const Status status = co_await writer.WriteAll();
  if (staging == nullptr) {
    if (status && self->reader_ != nullptr) {
      self->CacheChunk(index, *chunk);
    }
    self->RecordResult(index, std::move(chunk), status);
  } else if (!status) {
    self->write_status_ = status;
  }
  --self->running_write_count_;
  self->write_finished_.NotifyAll();
}

void SealedChunks::CacheChunk(uint64_t index, const Chunk& chunk) {
  for (const Extent& extent : extents_) {
    if (extent.file_block / kMaxExtentBlockCount == index) {
      chunk.CopyTo(extent.file_block % kMaxExtentBlockCount * kBlockSize,
                   {reader_->CacheExtent(extent).get(), extent.block_count * kBlockSize});
    }
  }
}

void SealedChunks::RecordResult(uint64_t index, std::unique_ptr<Chunk> chunk,
                                const Status& status) {
  if (HasErrorCode(status, ENOSPC)) {
    refused_chunks_[index] = std::move(chunk);
    no_space_error_ = status.error();
  } else if (!status) {
    write_status_ = status;
  }
}

void SealedChunks::PutBackChunkBlocks(uint64_t index) {
  for (const Extent& extent : std::exchange(extents_, {})) {
    if (extent.file_block / kMaxExtentBlockCount == index) {
      session_.GetAllocator().PutBack(GetRun(extent));
    } else {
      extents_.push_back(extent);
    }
  }
}

void SealedChunks::RestartRefusedWrites() {
  for (const auto& [index, chunk] : refused_chunks_) {
    PutBackChunkBlocks(index);
  }
  for (auto& [index, chunk] : std::exchange(refused_chunks_, {})) {
    StartWrite(index, std::move(chunk), /*staging=*/nullptr);
  }
}

void SealedChunks::AddWritten(ChunkMap chunks, ExtentList extents, const Status& status) {
  CHECK(IsEmpty());
  extents_ = std::move(extents);
  for (auto& [index, chunk] : chunks) {
    indexes_.insert(index);
    RecordResult(index, std::move(chunk), status);
  }
}

Task<> SealedChunks::WaitForWrites(size_t max_count) {
  while (running_write_count_ > max_count) {
    co_await write_finished_.Wait();
  }
}

Task<Result<ExtentList>> SealedChunks::FinishWrites() {
  co_await WaitForWrites(/*max_count=*/0);
  if (write_status_ && !refused_chunks_.empty()) {
    CountBranch("file.refused_chunks_rewritten");
    RestartRefusedWrites();
    co_await WaitForWrites(/*max_count=*/0);
  }
  CO_RETURN_IF_ERROR(write_status_);
  if (!refused_chunks_.empty()) {
    co_return tl::unexpected(no_space_error_);
  }
  co_return extents_;
}

Task<Status> SealedChunks::CopyTo(DataReader& reader, uint64_t offset,
                                  std::span<uint8_t> destination) {
  CHECK(running_write_count_ == 0);
  CO_RETURN_IF_ERROR(write_status_);
  const auto clip = [&](uint64_t position) {
    return std::clamp(position, offset, offset + destination.size());
  };
  for (const auto& [index, chunk] : refused_chunks_) {
    const uint64_t begin = clip(index * kChunkSize);
    const uint64_t end = clip((index + 1) * kChunkSize);
    chunk->CopyTo(begin % kChunkSize, destination.subspan(begin - offset, end - begin));
  }
  for (const Extent& extent : extents_) {
    const uint64_t begin = clip(extent.file_block * kBlockSize);
    const uint64_t end = clip((extent.file_block + extent.block_count) * kBlockSize);
    if (begin < end && !refused_chunks_.contains(begin / kChunkSize)) {
      CO_RETURN_IF_ERROR(co_await reader.ReadExtent(
          extent, begin - extent.file_block * kBlockSize,
          destination.subspan(begin - offset, end - begin), Priority::kData));
    }
  }
  co_return Status();
}

void SealedChunks::CollectBlocks(std::set<uint64_t>& file_blocks) const {
  CHECK(running_write_count_ == 0);
  for (const auto& [index, chunk] : refused_chunks_) {
    chunk->CollectBlocks(index, file_blocks);
  }
  for (const Extent& extent : extents_) {
    for (uint64_t index = 0; index < extent.block_count; ++index) {
      file_blocks.insert(extent.file_block + index);
    }
  }
}

Task<Status> SealedChunks::UnsealChunks(DataReader& reader, uint64_t offset, uint64_t size,
                                        ChunkMap& chunks, size_t& node_chunk_count) {
  Allocator& allocator = session_.GetAllocator();
  std::set<uint64_t> file_blocks;
  CollectBlocks(file_blocks);
  Bytes contents(kChunkSize);
  for (const uint64_t index : std::set(indexes_)) {
    const uint64_t begin = index * kChunkSize;
    if (!refused_chunks_.contains(index) &&
        (begin >= offset + size || begin + kChunkSize <= offset)) {
      continue;
    }
    CO_RETURN_IF_ERROR(co_await CopyTo(reader, begin, contents));
    PutBackChunkBlocks(index);
    refused_chunks_.erase(index);
    indexes_.erase(index);
    Reservation reservation = allocator.ReserveAvailable(kMaxExtentBlockCount);
    auto chunk = std::make_unique<Chunk>(allocator, node_chunk_count);
    for (size_t position = 0; position < kChunkSize; position += kBlockSize) {
      if (file_blocks.contains((begin + position) / kBlockSize)) {
        chunk->Store(position, {&contents[position], kBlockSize}, nullptr, reservation);
      }
    }
    chunks[index] = std::move(chunk);
  }
  co_return Status();
}

Task<bool> SealedChunks::RelocateBlocks(DataReader& reader) {
  CHECK(running_write_count_ == 0);
  return RelocateExtents(session_, reader, extents_);
}

void SealedChunks::PutBackBlocks() {
  CHECK(running_write_count_ == 0);
  for (const Extent& extent : std::exchange(extents_, {})) {
    session_.GetAllocator().PutBack(GetRun(extent));
  }
}

void SealedChunks::Clear() {
  CHECK(running_write_count_ == 0);
  indexes_.clear();
  extents_.clear();
  refused_chunks_.clear();
  write_status_ = {};
}

}  // namespace diskbound
