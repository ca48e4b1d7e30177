// The blocks and group records that the device has refused to this incarnation.
#pragma once

#include "base/bounded_cache.h"
#include "base/limits.h"
#include "format/space_records.h"

namespace diskbound {

// Allocation avoids what is listed here. An entry is only a hint: without it, the command is
// refused again and the work moves elsewhere.
class DamageMap {
 public:
  void AddBlock(uint64_t group, size_t bit) { blocks_.Insert(group, GetBlocks(group).set(bit)); }
  [[nodiscard]] BlockMask GetBlocks(uint64_t group) {
    const BlockMask* const blocks = blocks_.Find(group);
    return blocks != nullptr ? *blocks : BlockMask();
  }
  void ClearBlocks() { blocks_ = BoundedCache<uint64_t, BlockMask>(kDamagedGroupCacheSize); }

  void AddGroup(uint64_t group) {
    if (!HasGroup(group)) {
      groups_.Insert(group, true);
      ++group_count_;
    }
  }
  // The map of a region counts as one more group.
  void AddRegion(uint64_t region) { AddGroup(kRegionFlag | region); }
  [[nodiscard]] bool HasRegion(uint64_t region) { return HasGroup(kRegionFlag | region); }
  // For a region record or a group record that a search has skipped.
  void AddSkippedRecord() { has_skipped_record_ = true; }
  [[nodiscard]] bool HasGroup(uint64_t group) { return groups_.Find(group) != nullptr; }
  // Both count what has been added since ClearGroups.
  [[nodiscard]] size_t GetGroupCount() const { return group_count_; }
  [[nodiscard]] bool HasDamagedRecord() const { return group_count_ > 0 || has_skipped_record_; }
  void ClearGroups() {
    groups_ = BoundedCache<uint64_t, bool>(kDamagedGroupCacheSize);
    group_count_ = 0;
    has_skipped_record_ = false;
  }

 private:
  static constexpr uint64_t kRegionFlag = uint64_t{1} << 63;

  BoundedCache<uint64_t, BlockMask> blocks_{kDamagedGroupCacheSize};
  BoundedCache<uint64_t, bool> groups_{kDamagedGroupCacheSize};
  size_t group_count_ = 0;
  bool has_skipped_record_ = false;
};

}  // namespace diskbound
