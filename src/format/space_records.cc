#include "format/space_records.h"

namespace diskbound {
namespace {

BlockMask MakeRangeMask(size_t first_bit, size_t count) {
  return ~BlockMask() >> (kBlocksPerGroup - count) << first_bit;
}

}  // namespace

BlockMask ConvertToMask(const Superblock& superblock, std::span<const BlockRun> runs,
                        uint64_t group) {
  const BlockNumber first = superblock.GetFirstBlock(group);
  BlockMask mask;
  for (const BlockRun& run : runs) {
    const BlockNumber begin = std::max(run.block, first);
    const BlockNumber end = std::min(run.GetEnd(), first + kBlocksPerGroup);
    if (begin < end) {
      mask |= MakeRangeMask(begin - first, end - begin);
    }
  }
  return mask;
}

std::vector<BlockRun> ConvertToRuns(const BlockMask& mask, BlockNumber first_block) {
  const BlockMask gaps = ~mask;
  std::vector<BlockRun> runs;
  for (size_t bit = mask._Find_first(); bit < kBlocksPerGroup;) {
    const size_t end = gaps._Find_next(bit);
    runs.push_back({first_block + bit, static_cast<uint16_t>(end - bit)});
    bit = mask._Find_next(end - 1);
  }
  return runs;
}

GroupMasks GetPoolBlocks(const Superblock& superblock, const PoolRecord& pool,
                         std::span<const BlockRun> consumed_runs) {
  GroupMasks masks = {{pool.group, pool.blocks}};
  for (const BlockRun& run : pool.runs) {
    // For a damaged run before the data area, this gives a group beyond the end of any volume.
    uint64_t offset = run.block - superblock.GetFirstBlock(0);
    for (uint64_t remaining_count = run.count; remaining_count > 0;) {
      const uint64_t count = std::min(remaining_count, kBlocksPerGroup - offset % kBlocksPerGroup);
      masks[offset / kBlocksPerGroup] |= MakeRangeMask(offset % kBlocksPerGroup, count);
      offset += count;
      remaining_count -= count;
    }
  }
  for (auto& [group, mask] : masks) {
    mask &= ~ConvertToMask(superblock, consumed_runs, group);
  }
  std::erase_if(masks, [](const auto& pair) { return pair.second.none(); });
  return masks;
}

}  // namespace diskbound
