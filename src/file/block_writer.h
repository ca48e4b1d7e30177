// Writes data into unpublished blocks of the window.
#pragma once

#include "file/data_reader.h"
#include "session/session.h"

namespace diskbound {

inline BlockRun GetRun(const Extent& extent) { return {extent.block, extent.block_count}; }

// The extents go to `written` in any order; also after an error, the caller must consume them or
// put them back. The blocks come from `reservation` and then from the node's reserve.
class BlockWriter {
 public:
  BlockWriter(Session& session, Reservation& reservation, Priority priority, ExtentList& written)
      : session_(session),
        reservation_(reservation),
        priority_(priority),
        written_extents_(written) {}

  // `data` is at most kMaxExtentBlockCount whole blocks, and must outlive the writer.
  void Add(uint64_t file_block, std::span<const uint8_t> data);

  // Writes whatever has been added and is not on the device. A write with an unknown outcome is
  // repeated to other blocks, for as long as the incarnation lasts.
  Task<Status> WriteAll();

  // The first attempt of WriteAll in two steps, for a caller that needs the extents before they
  // are written. The reservation must cover the data. WriteAssigned fails with kUnknownOutcome
  // after an unknown outcome. WriteAll must follow; until then, all assigned blocks stay taken.
  ExtentList AssignBlocks() { return AssignBlocks(reservation_); }
  Task<Status> WriteAssigned();

 private:
  struct Piece {
    Extent extent;
    std::span<const uint8_t> data;
  };

  ExtentList AssignBlocks(Reservation& blocks);
  // Reserves blocks for all unassigned pieces. Waits for as long as the incarnation lasts.
  Task<Result<Reservation>> ReserveBlocks();

  Session& session_;
  Reservation& reservation_;
  const Priority priority_;
  ExtentList& written_extents_;
  // A piece waits for blocks, then for its write, and after an unknown outcome for other blocks.
  std::vector<Piece> unassigned_;
  std::vector<Piece> assigned_;
  std::vector<Piece> unanswered_;
  // The first error that another attempt would not cure.
  Status status_;
};

}  // namespace diskbound
