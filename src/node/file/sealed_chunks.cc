#include "node/file/sealed_chunks.h"

#include "base/limits.h"

namespace diskbound {

bool SealedChunks::IsFull() const { return extents_.size() >= kMaxUncommittedExtentCount; }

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
  if (Status status = co_await writer.WriteAll(); !status) {
    self->write_status_ = std::move(status);
  }
  --self->running_write_count_;
  self->write_finished_.NotifyAll();
}

void SealedChunks::AddWritten(const ChunkMap& chunks, ExtentList extents, Status status) {
  CHECK(IsEmpty());
  extents_ = std::move(extents);
  write_status_ = std::move(status);
  for (const auto& [index, chunk] : chunks) {
    indexes_.insert(index);
  }
}

Task<> SealedChunks::WaitForWrites(size_t max_count) {
  while (running_write_count_ > max_count) {
    co_await write_finished_.Wait();
  }
}

Task<Result<ExtentList>> SealedChunks::FinishWrites() {
  co_await WaitForWrites(/*max_count=*/0);
  CO_RETURN_IF_ERROR(write_status_);
  co_return extents_;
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
  write_status_ = {};
}

}  // namespace diskbound
