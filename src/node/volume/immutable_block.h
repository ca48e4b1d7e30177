// Reading blocks whose checksum is stored in the pointer to them.
#pragma once

#include "format/inode_records.h"
#include "node/volume/volume.h"

namespace diskbound {

inline tl::unexpected<Error> MakeChecksumError(BlockNumber block) {
  return MakeDamageError(ErrorKind::kChecksumMismatch, GetFirstSector(block), "checksum mismatch");
}

inline Task<Status> ReadChecked(Volume& volume, BlockNumber block, uint64_t checksum,
                                std::span<uint8_t> destination, Priority priority) {
  CO_RETURN_IF_ERROR(co_await volume.Read(GetFirstSector(block), destination, priority));
  if (ComputeChecksum(destination, volume.GetSuperblock().volume_key) != checksum) {
    co_return MakeChecksumError(block);
  }
  co_return Status();
}

template <typename Contents>
Task<Result<Contents>> ReadImmutableBlock(Volume& volume, BlockNumber block, uint64_t checksum) {
  Bytes bytes(kBlockSize);
  CO_RETURN_IF_ERROR(co_await ReadChecked(volume, block, checksum, bytes, Priority::kMetadata));
  std::optional<Contents> contents = DecodeBlock<Contents>(bytes);
  if (!contents) {
    co_return ReportDamage(GetFirstSector(block), "invalid contents");
  }
  co_return std::move(*contents);
}

}  // namespace diskbound
