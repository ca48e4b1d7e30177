#include "node/file/extent_relocation.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/file/block_writer.h"

namespace diskbound {
namespace {

// Returns the taken extents of the copy.
Task<Result<ExtentList>> CopyExtent(Session& session, DataReader& reader, Extent extent) {
  Bytes data(extent.block_count * kBlockSize);
  CO_RETURN_IF_ERROR(co_await reader.ReadExtent(extent, /*offset=*/0, data, Priority::kData));
  Reservation empty_reservation(session.GetAllocator());
  ExtentList copies;
  BlockWriter writer(session, empty_reservation, Priority::kData, copies);
  writer.Add(extent.file_block, data);
  if (const Status status = co_await writer.WriteAll(); !status) {
    for (const Extent& copy : copies) {
      session.GetAllocator().PutBack(GetRun(copy));
    }
    co_return tl::unexpected(status.error());
  }
  co_return copies;
}

}  // namespace

Task<bool> RelocateExtents(Session& session, DataReader& reader, ExtentList& extents) {
  constexpr size_t kConcurrency = 8;
  Allocator& allocator = session.GetAllocator();
  const ExtentList originals = std::exchange(extents, {});
  bool has_moved = false;
  const auto relocate_extent = [&](const Extent& extent) -> Task<Status> {
    if (!session.IsRevoked() && allocator.IsInDamagedRecord(GetRun(extent))) {
      if (const Result<ExtentList> copies = co_await CopyExtent(session, reader, extent)) {
        CountBranch("file.extent_relocated");
        extents.insert(extents.end(), copies->begin(), copies->end());
        allocator.PutBack(GetRun(extent));
        has_moved = true;
        co_return Status();
      }
    }
    extents.push_back(extent);
    co_return Status();
  };
  std::ignore = co_await ForEachConcurrently(originals, kConcurrency, relocate_extent);
  co_return has_moved;
}

}  // namespace diskbound
