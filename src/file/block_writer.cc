#include "file/block_writer.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/concurrency.h"

namespace diskbound {

void BlockWriter::Add(uint64_t file_block, std::span<const uint8_t> data) {
  unassigned_.push_back({{.file_block = file_block}, data});
}

ExtentList BlockWriter::AssignBlocks(Reservation& blocks) {
  ExtentList extents;
  for (auto [range, data] : std::exchange(unassigned_, {})) {
    while (!data.empty()) {
      const BlockRun run = blocks.TakeRun(data.size() / kBlockSize);
      const std::span<const uint8_t> part = data.first(run.count * kBlockSize);
      Extent& extent = extents.emplace_back(
          Extent{range.file_block, run.block, static_cast<uint8_t>(run.count)});
      extent.checksum = ComputeChecksum(part, session_.GetVolume().GetSuperblock().volume_key);
      assigned_.push_back({extent, part});
      range.file_block += run.count;
      data = data.subspan(part.size());
    }
  }
  return extents;
}

Task<Status> BlockWriter::WriteAssigned() {
  const std::vector<Piece> pieces = std::exchange(assigned_, {});
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(pieces, pieces.size(), [&](const Piece& piece) -> Task<Status> {
        Status status = co_await session_.GetChannel().Write(piece.extent.block * kSectorsPerBlock,
                                                             piece.data, priority_);
        if (HasErrorKind(status, ErrorKind::kUnknownOutcome)) {
          unanswered_.push_back(piece);
          co_return Status();
        }
        written_extents_.push_back(piece.extent);
        if (status_) {
          status_ = std::move(status);
        }
        co_return Status();
      }));
  co_return status_ && !unanswered_.empty() ? MakeError(ErrorKind::kUnknownOutcome) : status_;
}

Task<Result<Reservation>> BlockWriter::ReserveBlocks() {
  uint64_t block_count = 0;
  for (const Piece& piece : unassigned_) {
    block_count += piece.data.size() / kBlockSize;
  }
  Reservation blocks(session_.GetAllocator());
  blocks.TakeFrom(reservation_, block_count);
  // The data must reach the device even if the call that started its commit has returned.
  CallContext detached;
  while (blocks.GetCount() < block_count) {
    Result<Reservation> more = co_await session_.GetAllocator()
                                   .Reserve(block_count - blocks.GetCount(), Urgency::kUrgent)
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
  Allocator& allocator = session_.GetAllocator();
  // Keeps new writes from taking the blocks that the unanswered pieces need.
  int64_t replacement_count = 0;
  const auto end_replacement = [&] {
    allocator.AdjustReplacementCount(-std::exchange(replacement_count, 0));
  };
  const absl::Cleanup cleanup = end_replacement;
  while (true) {
    for (const Piece& piece : std::exchange(unanswered_, {})) {
      allocator.PutBackAfterDrain(GetRun(piece.extent));
      allocator.AdjustReplacementCount(piece.extent.block_count);
      replacement_count += piece.extent.block_count;
      unassigned_.push_back(piece);
    }
    if (!status_ || unassigned_.empty()) {
      co_return status_;
    }
    CO_ASSIGN_OR_RETURN(Reservation blocks, co_await ReserveBlocks());
    end_replacement();
    AssignBlocks(blocks);
    // `status_` and `unanswered_` hold the outcome.
    std::ignore = co_await WriteAssigned();
  }
}

}  // namespace diskbound
