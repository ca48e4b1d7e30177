// The order of the journals and their backups in the journal table.
//
// Every sector of the table belongs to one incarnation, and the backup of journal n borrows the
// sector of incarnation capacity - n. The journals from `first_spread` on form a matrix that is
// filled by rows and stored by columns, so consecutive ones share no physical sector or cache page
// of the array. Their backups form a second matrix of the same shape. The offset of any other
// sector is its incarnation.
#pragma once

#include <vector>

#include "format/record.h"

namespace diskbound {

struct SectorRun {
  SectorNumber first;
  uint64_t count = 0;
};

class JournalTable {
 public:
  // No journal is spread if `first_spread` is kNoIncarnation or has no backup.
  JournalTable(SectorNumber first_sector, uint32_t capacity, Incarnation first_spread);

  [[nodiscard]] SectorNumber GetSector(Incarnation owner) const;
  // The inverse of GetSector.
  [[nodiscard]] Incarnation GetOwner(SectorNumber sector) const;
  // Returns the sectors of the incarnations from 1 to `end` - 1, in runs of at most one transfer.
  [[nodiscard]] std::vector<SectorRun> ListRuns(Incarnation end) const;

 private:
  // The offset of `column` in a matrix.
  [[nodiscard]] uint64_t GetColumnOffset(uint64_t column) const;
  // Convert between an index in the order of use and an offset in a matrix.
  [[nodiscard]] uint64_t ConvertToOffset(uint64_t index) const;
  [[nodiscard]] uint64_t ConvertToIndex(uint64_t offset) const;

  SectorNumber first_sector_;
  uint64_t capacity_;
  // The offsets of the two matrices in the table, and the number of sectors in each.
  uint64_t journal_offset_;
  uint64_t matrix_size_;
  uint64_t backup_offset_;
  uint64_t column_count_;
};

// So that nodes can rejoin and unmount while the pool of a thin LUN is full, this many unused
// journals hold kJournalFiller, which is no record, instead of zeros.
inline constexpr uint32_t kPreallocatedJournalCount = 256;
inline constexpr Sector kJournalFiller = {1};

}  // namespace diskbound
