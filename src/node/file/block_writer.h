// Writes data into blocks of the pool that no committed record points to.
#pragma once

#include "node/file/staging_inode.h"

namespace diskbound {

inline BlockRun GetRun(const Extent& extent) { return {extent.block, extent.block_count}; }

// The extents go to `written` in any order; also after an error, the caller must consume them or
// put them back. The blocks come from `reservation` and then from the node's reserve. With
// `staging`, WriteAll reserves its own blocks, and the caller does not own the extents.
class BlockWriter {
 public:
  BlockWriter(Session& session, Reservation& reservation, Priority priority, ExtentList& written,
              StagingInode* staging = nullptr)
      : session_(session),
        reservation_(reservation),
        priority_(priority),
        written_extents_(written),
        staging_(staging) {}

  // `data` is at most kMaxExtentBlockCount whole blocks, and must outlive the writer.
  void Add(uint64_t file_block, std::span<const uint8_t> data);

  // Writes whatever has been added and is not on the device. A write with an unknown outcome is
  // repeated to other blocks, for as long as the incarnation lasts. So is a limited number of
  // blocks that the device refuses.
  Task<Status> WriteAll();

  // The first attempt of WriteAll in two steps, for a caller that needs the extents before they
  // are written. The reservation must cover the data. WriteAssigned fails with kUnknownOutcome
  // if data has to move. WriteAll must follow; until then, all assigned blocks stay taken.
  ExtentList AssignBlocks() { return AssignBlocks(reservation_); }
  Task<Status> WriteAssigned();

 private:
  struct Piece {
    Extent extent;
    std::span<const uint8_t> data;
  };

  // Assigns as many blocks as `blocks` has.
  ExtentList AssignBlocks(Reservation& blocks);
  Task<Status> WritePiece(Piece piece);
  [[nodiscard]] bool HasFailedPieces() const { return !unanswered_.empty() || !refused_.empty(); }
  // Disposes of the blocks of the unanswered and the refused pieces, which then need others.
  void UnassignFailedPieces();
  Task<Status> WriteThroughStaging();
  [[nodiscard]] uint64_t GetUnassignedCount() const;
  // Reserves blocks for all unassigned pieces. Waits for as long as the incarnation lasts.
  Task<Result<Reservation>> ReserveBlocks();

  Session& session_;
  Reservation& reservation_;
  const Priority priority_;
  ExtentList& written_extents_;
  StagingInode* const staging_;
  // A piece waits for blocks, then for its write, and after an unknown outcome for other blocks.
  std::vector<Piece> unassigned_;
  std::vector<Piece> assigned_;
  std::vector<Piece> unanswered_;
  // Single blocks.
  std::vector<Piece> refused_;
  size_t refused_block_count_ = 0;
  // The first error that is not retried.
  Status status_;
};

}  // namespace diskbound
