#include "tools/fsck/repair_space.h"

namespace diskbound {

Result<BlockRun> RepairSpace::Allocate(uint16_t max_count) {
  std::vector<BlockRun>& runs = analysis_.free_runs;
  if (runs.empty()) {
    return MakeError(ENOSPC);
  }
  const uint16_t count = std::min(max_count, runs.back().count);
  runs.back().count -= count;
  const BlockRun run = {runs.back().GetEnd(), count};
  if (runs.back().count == 0) {
    runs.pop_back();
  }
  return run;
}

Result<BlockPointer> RepairSpace::AllocateRecordBlock() {
  ASSIGN_OR_RETURN(const BlockRun run, Allocate(1));
  return BlockPointer{run.block, analysis_.volume.runtime.GenerateRandom() | 1};
}

Task<Status> RepairSpace::WriteExtents(std::span<const uint8_t> bytes, Extent pattern,
                                       std::vector<Extent>& extents) {
  while (!bytes.empty()) {
    CO_ASSIGN_OR_RETURN(const BlockRun run, Allocate(bytes.size() / kBlockSize));
    const auto part = bytes.first(run.count * kBlockSize);
    CO_RETURN_IF_ERROR(co_await writer_.WriteBlocks(run.block, part));
    extents.push_back({pattern.file_block, run.block, static_cast<uint8_t>(run.count),
                       pattern.height, pattern.birth_epoch,
                       ComputeChecksum(part, analysis_.superblock.volume_key)});
    pattern.file_block += run.count;
    bytes = bytes.subspan(part.size());
  }
  co_return Status();
}

Task<Result<std::vector<Extent>>> RepairSpace::WriteExtentTree(std::vector<Extent> extents) {
  for (uint8_t height = 1; extents.size() > Inode::kMaxExtentCount; ++height) {
    const std::vector<Extent> lower = std::exchange(extents, {});
    for (std::span rest = lower; !rest.empty();) {
      const auto entries =
          rest.first(std::min<size_t>(rest.size(), analysis_.superblock.extent_node_capacity));
      CO_RETURN_IF_ERROR(co_await WriteExtents(
          *EncodeBlock(ExtentNode{{entries.begin(), entries.end()}}),
          {.file_block = entries.front().file_block, .height = height}, extents));
      rest = rest.subspan(entries.size());
    }
  }
  co_return extents;
}

}  // namespace diskbound
