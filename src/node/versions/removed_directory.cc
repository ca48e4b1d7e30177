#include "node/versions/removed_directory.h"

namespace diskbound {

Task<Result<bool>> IsDirectoryRemoved(RecordReader& reader, InodeId id) {
  Status status;
  // The release of a directory leaves a tombstone in each record.
  for (size_t index = 0; index < kDirectoryRecordCount; ++index) {
    const Result<RecordVersionPointer> version = co_await reader.Read(id.GetAddress(index));
    if (IsDamage(version)) {
      status = tl::unexpected(version.error());
      continue;
    }
    CO_RETURN_IF_ERROR(version);
    if (const std::optional<Inode> inode = DecodeBody<Inode>((*version)->body)) {
      co_return inode->link_count == 0;
    }
    if ((*version)->Is<Tombstone>()) {
      co_return true;
    }
    // A removed tree keeps its other records, so they do not show that it is linked.
    if (!(*version)->body.empty()) {
      CO_RETURN_IF_ERROR(status);
      co_return ReportDamage(id.GetAddress().sector, "invalid directory inode");
    }
  }
  co_return status.map([] { return true; });
}

Task<tl::unexpected<Error>> ClassifyMissingRecord(RecordReader& reader, InodeId directory,
                                                  SectorNumber sector, std::string description) {
  if ((co_await IsDirectoryRemoved(reader, directory)).value_or(false)) {
    co_return MakeError(ENOENT);
  }
  co_return ReportDamage(sector, description);
}

}  // namespace diskbound
