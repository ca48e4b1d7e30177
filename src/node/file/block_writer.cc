#include "node/file/block_writer.h"

#include <absl/cleanup/cleanup.h>

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

// One writer gives up after this many refused blocks (2 MiB).
constexpr size_t kMaxRefusedBlockCount = 512;

}  // namespace

void BlockWriter::Add(uint64_t file_block, std::span<const uint8_t> data) {
  CHECK(data.size() % kBlockSize == 0 && data.size() <= kMaxExtentSize);
  unassigned_.push_back({{.file_block = file_block}, data});
}

ExtentList BlockWriter::AssignBlocks(Reservation& blocks) {
  ExtentList extents;
  for (auto [range, data] : std::exchange(unassigned_, {})) {
    while (!data.empty() && blocks.GetCount() > 0) {
      const BlockRun run = blocks.TakeRun(data.size() / kBlockSize);
      const std::span<const uint8_t> part = data.first(run.count * kBlockSize);
      Extent& extent = extents.emplace_back(
          Extent{range.file_block, run.block, static_cast<uint8_t>(run.count)});
      extent.checksum = ComputeChecksum(part, session_.GetVolume().GetSuperblock().volume_key);
      assigned_.push_back({extent, part});
      range.file_block += run.count;
      data = data.subspan(part.size());
    }
    if (!data.empty()) {
      unassigned_.push_back({range, data});
    }
  }
  return extents;
}

// A refused piece is bisected in place, so that only the bad blocks need replacements.
Task<Status> BlockWriter::WritePiece(Piece piece) {
  Status status = co_await session_.GetChannel().Write(GetFirstSector(piece.extent.block),
                                                       piece.data, priority_);
  const bool is_refused = HasErrorKind(status, ErrorKind::kMediumError);
  if (HasErrorKind(status, ErrorKind::kUnknownOutcome)) {
    unanswered_.push_back(piece);
  } else if (is_refused && piece.extent.block_count > 1) {
    const auto get_part = [&](uint8_t first, uint8_t count) {
      const auto data = piece.data.subspan(first * kBlockSize, count * kBlockSize);
      return Piece{
          {.file_block = piece.extent.file_block + first,
           .block = piece.extent.block + first,
           .block_count = count,
           .checksum = ComputeChecksum(data, session_.GetVolume().GetSuperblock().volume_key)},
          data};
    };
    const uint8_t half = piece.extent.block_count / 2;
    co_await WhenBoth(WritePiece(get_part(0, half)),
                      WritePiece(get_part(half, piece.extent.block_count - half)));
  } else if (is_refused && ++refused_block_count_ <= kMaxRefusedBlockCount) {
    CountBranch("file.refused_block_moved");
    refused_.push_back(piece);
  } else {
    written_extents_.push_back(piece.extent);
    if (status_) {
      status_ = std::move(status);
    }
  }
  co_return Status();
}

Task<Status> BlockWriter::WriteAssigned() {
  const std::vector<Piece> pieces = std::exchange(assigned_, {});
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      pieces, pieces.size(), [&](const Piece& piece) { return WritePiece(piece); }));
  if (status_ && HasFailedPieces()) {
    co_return MakeError(ErrorKind::kUnknownOutcome);
  }
  co_return status_;
}

void BlockWriter::UnassignFailedPieces() {
  Allocator& allocator = session_.GetAllocator();
  for (const Piece& piece : std::exchange(unanswered_, {})) {
    allocator.PutBackAfterDrain(GetRun(piece.extent));
    unassigned_.push_back(piece);
  }
  for (const Piece& piece : std::exchange(refused_, {})) {
    allocator.Retire(GetRun(piece.extent));
    unassigned_.push_back(piece);
  }
}

uint64_t BlockWriter::GetUnassignedCount() const {
  uint64_t block_count = 0;
  for (const Piece& piece : unassigned_) {
    block_count += piece.data.size() / kBlockSize;
  }
  return block_count;
}

Task<Status> BlockWriter::WriteThroughStaging() {
  const auto write_blocks = [&](Reservation& blocks) -> Task<ExtentList> {
    const size_t previous_count = written_extents_.size();
    AssignBlocks(blocks);
    std::ignore = co_await WriteAssigned();
    UnassignFailedPieces();
    co_return ExtentList(written_extents_.begin() + previous_count, written_extents_.end());
  };
  while (status_ && !unassigned_.empty()) {
    CO_RETURN_IF_ERROR(co_await staging_->RunStep(GetUnassignedCount(), write_blocks));
  }
  co_return status_;
}

Task<Result<Reservation>> BlockWriter::ReserveBlocks() {
  const uint64_t block_count = GetUnassignedCount();
  Reservation blocks(session_.GetAllocator());
  blocks.TakeFrom(reservation_, block_count);
  // The data must reach the device even if the call that started its commit has returned.
  CallContext detached;
  while (blocks.GetCount() < block_count) {
    Result<Reservation> more =
        co_await session_.GetAllocator()
            .Reserve(block_count - blocks.GetCount(), ReserveAccess::kVolumeReserve)
            .WithContext(detached);
    if (more) {
      blocks.TakeFrom(*more, block_count);
    } else if (more.error().kind != ErrorKind::kUnavailable || session_.IsRevoked()) {
      co_return tl::unexpected(more.error());
    }
  }
  co_return blocks;
}

Task<Status> BlockWriter::WriteAll() {
  if (staging_ != nullptr) {
    co_return co_await WriteThroughStaging();
  }
  Allocator& allocator = session_.GetAllocator();
  // Keeps new writes from taking the blocks that the failed pieces need.
  int64_t replacement_count = 0;
  const auto end_replacement = [&] {
    allocator.AdjustReplacementCount(-std::exchange(replacement_count, 0));
  };
  const absl::Cleanup cleanup = end_replacement;
  while (true) {
    if (HasFailedPieces()) {
      UnassignFailedPieces();
      replacement_count = static_cast<int64_t>(GetUnassignedCount());
      allocator.AdjustReplacementCount(replacement_count);
    }
    if (!status_ || unassigned_.empty()) {
      co_return status_;
    }
    CO_ASSIGN_OR_RETURN(Reservation blocks, co_await ReserveBlocks());
    end_replacement();
    AssignBlocks(blocks);
    // `status_`, `unanswered_` and `refused_` hold the outcome.
    std::ignore = co_await WriteAssigned();
  }
}

}  // namespace diskbound
