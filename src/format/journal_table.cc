#include "format/journal_table.h"

#include <algorithm>

#include "base/limits.h"

namespace diskbound {
namespace {

// Two journals are adjacent if their incarnations differ by the number of columns.
constexpr uint64_t kMaxColumnCount = 1024;
constexpr uint64_t kMinColumnSectorCount = 2 * kSectorsPerBlock;

void AppendSectorRun(std::vector<SectorRun>& runs, SectorNumber first, uint64_t count) {
  for (uint64_t offset = 0; offset < count; offset += runs.back().count) {
    runs.push_back({first + offset, std::min(count - offset, kMaxTransferSize / kSectorSize)});
  }
}

}  // namespace

JournalTable::JournalTable(SectorNumber first_sector, uint32_t capacity, Incarnation first_spread)
    : first_sector_(first_sector),
      capacity_(capacity),
      journal_offset_(first_spread == kNoIncarnation
                          ? (capacity_ + 1) / 2
                          : std::min<uint64_t>(first_spread.GetValue(), (capacity_ + 1) / 2)),
      matrix_size_((capacity_ + 1) / 2 - journal_offset_),
      backup_offset_(capacity_ / 2 + 1),
      column_count_(
          std::clamp<uint64_t>(matrix_size_ / kMinColumnSectorCount, 1, kMaxColumnCount)) {}

uint64_t JournalTable::GetColumnOffset(uint64_t column) const {
  return column * (matrix_size_ / column_count_) + std::min(column, matrix_size_ % column_count_);
}

uint64_t JournalTable::ConvertToOffset(uint64_t index) const {
  return GetColumnOffset(index % column_count_) + index / column_count_;
}

uint64_t JournalTable::ConvertToIndex(uint64_t offset) const {
  const uint64_t full_row_count = matrix_size_ / column_count_;
  const uint64_t long_column_count = matrix_size_ % column_count_;
  const uint64_t column = offset < GetColumnOffset(long_column_count)
                              ? offset / (full_row_count + 1)
                              : (offset - long_column_count) / full_row_count;
  return (offset - GetColumnOffset(column)) * column_count_ + column;
}

SectorNumber JournalTable::GetSector(Incarnation owner) const {
  // The unsigned differences wrap around for an owner before the matrix.
  if (const uint64_t index = owner.GetValue() - journal_offset_; index < matrix_size_) {
    return first_sector_ + journal_offset_ + ConvertToOffset(index);
  }
  if (const uint64_t index = capacity_ - owner.GetValue() - journal_offset_; index < matrix_size_) {
    return first_sector_ + backup_offset_ + ConvertToOffset(index);
  }
  return first_sector_ + owner.GetValue();
}

Incarnation JournalTable::GetOwner(SectorNumber sector) const {
  const uint64_t offset = sector - first_sector_;
  if (offset - journal_offset_ < matrix_size_) {
    return Incarnation(journal_offset_ + ConvertToIndex(offset - journal_offset_));
  }
  if (offset - backup_offset_ < matrix_size_) {
    return Incarnation(capacity_ - journal_offset_ - ConvertToIndex(offset - backup_offset_));
  }
  return Incarnation(offset);
}

std::vector<SectorRun> JournalTable::ListRuns(Incarnation end) const {
  const uint64_t end_number = std::min<uint64_t>(end.GetValue(), capacity_);
  // How many of the incarnations from `first` to `limit` - 1 precede `end`.
  const auto count_used = [&](uint64_t first, uint64_t limit) {
    return std::clamp(end_number, first, limit) - first;
  };
  // How many of a matrix's first `index_count` indexes are in `column`.
  const auto count_rows = [&](uint64_t index_count, uint64_t column) {
    return (index_count + column_count_ - 1 - column) / column_count_;
  };
  std::vector<SectorRun> runs;
  const auto append_unspread = [&](uint64_t first, uint64_t limit) {
    AppendSectorRun(runs, first_sector_ + first, count_used(first, limit));
  };
  append_unspread(kFirstIncarnation.GetValue(), journal_offset_);
  append_unspread(journal_offset_ + matrix_size_, backup_offset_);
  append_unspread(backup_offset_ + matrix_size_, capacity_);
  const uint64_t journal_count = count_used(journal_offset_, journal_offset_ + matrix_size_);
  // Journals replace the backups from the last index to the first.
  const uint64_t backup_count =
      matrix_size_ - count_used(backup_offset_, backup_offset_ + matrix_size_);
  for (uint64_t column = 0; column < column_count_; ++column) {
    const SectorNumber sector = first_sector_ + GetColumnOffset(column);
    AppendSectorRun(runs, sector + journal_offset_, count_rows(journal_count, column));
    const uint64_t row = count_rows(backup_count, column);
    AppendSectorRun(runs, sector + backup_offset_ + row, count_rows(matrix_size_, column) - row);
  }
  return runs;
}

}  // namespace diskbound
