// The commit paths of WriteBuffer: pipelined for a small buffer, sequential for a large one, and
// staged for a write whose blocks do not fit in the pool. All end in LockedInode::Commit.
#include "base/coverage.h"
#include "node/file/write_buffer.h"

namespace diskbound {

Task<Status> WriteBuffer::Commit(const CommitOptions& options) {
  co_return co_await CommitWithHole(BlockRange(), size_, options);
}

Task<Status> WriteBuffer::CommitWithHole(BlockRange removed, uint64_t file_size,
                                         const CommitOptions& options) {
  if (size_ != file_size || removed.begin < removed.end) {
    committed_extents_.reset();
  }
  size_ = file_size;
  const bool is_pipelined = IsSmall() && !chunks_.empty() && staging_ == nullptr;
  Status status;
  if (is_pipelined) {
    status = co_await CommitWithPipelinedWrite(removed, options);
  }
  if (!is_pipelined || HasErrorKind(status, ErrorKind::kUnknownOutcome)) {
    status = co_await CommitAfterWrites(removed, options);
  }
  if (IsDamage(status) && staging_ == nullptr &&
      co_await sealed_chunks_->RelocateBlocks(inode_.GetReader())) {
    status = co_await CommitAfterWrites(removed, options);
  }
  co_return status;
}

Task<Status> WriteBuffer::WriteStaged(uint64_t offset, std::span<const uint8_t> data,
                                      StagingInode& staging, uint32_t cleared_mode_bits) {
  CHECK(!HasWrites());
  tree_reservation_.Release();
  staging_ = &staging;
  Reservation empty_reservation(session_.GetAllocator());
  Status status = co_await Write(offset, data, nullptr, empty_reservation, cleared_mode_bits);
  if (status) {
    status = co_await Commit({});
  }
  staging_ = nullptr;
  if (!status) {
    // `staging` owns the blocks, so they do not return to the pool.
    Reset();
  }
  co_return status;
}

// Fails with kUnknownOutcome if the data has gone to other blocks than the transaction named.
Task<Status> WriteBuffer::CommitWithPipelinedWrite(BlockRange removed,
                                                   const CommitOptions& options) {
  // Most files are written once.
  const bool is_append = inode_.GetValue().size > 0 && size_ > inode_.GetValue().size;
  ChunkMap chunks = std::exchange(chunks_, {});
  Reservation reservation(session_.GetAllocator());
  ExtentList written;
  BlockWriter writer(session_, reservation, Priority::kMetadata, written);
  for (const auto& [index, chunk] : chunks) {
    reservation.TakeFrom(chunk->GetReservation(), UINT64_MAX);
    chunk->AddTo(writer, index);
  }
  Status status = MakeError(ErrorKind::kUnknownOutcome);
  // The blocks of StoreUnreserved have no reservation, so they cannot be assigned yet.
  if (reservation.GetCount() == added_block_count_) {
    Event data_written(session_.GetVolume().GetRuntime());
    Status data_status;
    const auto write_data = [&]() -> Task<Status> {
      data_status = co_await writer.WriteAssigned();
      data_written.Set();
      co_return data_status;
    };
    const auto wait_for_data = [&]() -> Task<Status> {
      co_await data_written.Wait();
      co_return data_status;
    };
    Task<Status> commit = CommitExtents(writer.AssignBlocks(), removed, options, wait_for_data);
    status = (co_await WhenBoth(write_data(), std::move(commit))).second;
  }
  if (!status) {
    CountBranch("file.pipelined_commit_failed");
    const Status write_status = co_await writer.WriteAll();
    sealed_chunks_->AddWritten(std::move(chunks), std::move(written), write_status);
  } else if (is_append) {
    CacheLastExtent(written, *chunks.rbegin()->second);
  }
  co_return status;
}

void WriteBuffer::CacheLastExtent(const ExtentList& written, const Chunk& chunk) {
  DataReader& reader = inode_.GetReader();
  if (const std::optional<Extent> previous = std::exchange(cached_extent_, std::nullopt)) {
    reader.GetCache().RecordConsumption(*previous);
  }
  const Extent& extent = *std::ranges::max_element(written, {}, &Extent::file_block);
  if ((extent.file_block + extent.block_count) * kBlockSize > size_) {
    chunk.CopyTo(extent.file_block % kMaxExtentBlockCount * kBlockSize,
                 {reader.CacheExtent(extent).get(), extent.block_count * kBlockSize});
    cached_extent_ = extent;
  }
}

Task<Status> WriteBuffer::CommitAfterWrites(BlockRange removed, const CommitOptions& options) {
  while (!chunks_.empty()) {
    SealChunk(chunks_.begin()->first);
  }
  CO_ASSIGN_OR_RETURN(ExtentList extents, co_await sealed_chunks_->FinishWrites());
  co_return co_await CommitExtents(std::move(extents), removed, options,
                                   []() -> Task<Status> { co_return Status(); });
}

Task<Status> WriteBuffer::CommitExtents(ExtentList added, BlockRange removed,
                                        const CommitOptions& options,
                                        absl::FunctionRef<Task<Status>()> wait_for_data) {
  const auto edit = [&](Inode& inode) {
    ApplyTo(inode);
    return options.edit(inode);
  };
  const CommitOptions inode_options = {.lock_action = options.lock_action,
                                       .visibility = options.visibility,
                                       .edit = edit,
                                       .may_split_write = options.may_split_write,
                                       .protects_reserves = options.protects_reserves};
  CO_RETURN_IF_ERROR(co_await inode_.Commit(
      {std::move(added), removed, tree_reservation_, staging_}, inode_options, wait_for_data));
  if (committed_extents_) {
    *committed_extents_ = inode_.GetValue().extents;
  }
  Reset();
  co_return Status();
}

}  // namespace diskbound
