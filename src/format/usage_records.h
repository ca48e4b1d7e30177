// The usage of projects. Each slot counts the changes that its owners have committed, so that
// nodes never contend for a counter. docs/internals/quotas.md has the rules.
#pragma once

#include "format/catalog_records.h"

namespace diskbound {

// One slot's changes of one project. The `usage_deltas` of the journal of `owner` add to `total`.
struct UsageCounter {
  bool operator==(const UsageCounter&) const = default;
  void Visit(auto& archive) { archive(owner, mark_epoch, total, marked_total); }

  Incarnation owner;
  // `marked_total` is the sum of the changes in the epochs before this one.
  uint32_t mark_epoch = 0;
  Usage total;
  Usage marked_total;
};

// Each sector of a usage block. Changed only by transactions of the slot's owner.
struct UsageRecord {
  static constexpr RecordType kType = RecordType::kUsage;
  static constexpr size_t kCounterCount = 5;
  void Visit(auto& archive) {
    std::apply(archive, counters);
    archive(TrailingFields(reporter, uncharged_block_counts));
  }

  static size_t GetIndex(ProjectId project) { return project / kSectorsPerBlock % kCounterCount; }
  [[nodiscard]] UsageCounter& GetCounter(ProjectId project) {
    return counters.at(GetIndex(project));
  }

  std::array<UsageCounter, kCounterCount> counters;
  // For each counter, the blocks of the files without a name that `reporter` writes in its project.
  // Void once that journal is closed.
  Incarnation reporter;
  std::array<uint32_t, kCounterCount> uncharged_block_counts{};
};

// A slot has one usage block for each range of projects that it has changed.
inline uint16_t GetUsageBlockKey(SlotIndex slot, ProjectId project) {
  constexpr size_t kProjectsPerBlock = kSectorsPerBlock * UsageRecord::kCounterCount;
  constexpr size_t kBlocksPerSlot = 8;
  static_assert(kMaxProjectCount <= kProjectsPerBlock * kBlocksPerSlot);
  return slot.GetValue() * kBlocksPerSlot + project / kProjectsPerBlock;
}

inline bool HasCounterOf(const UsageBlockEntry& entry, ProjectId project) {
  const uint16_t keys_per_slot = GetUsageBlockKey(SlotIndex(1), kVolumeProject);
  return entry.key % keys_per_slot == GetUsageBlockKey(SlotIndex(0), project);
}

inline RecordAddress GetUsageAddress(BlockPointer block, ProjectId project) {
  return block.GetAddress(project % kSectorsPerBlock);
}

inline Usage GetUsageDelta(const Journal& journal, ProjectId project) {
  const auto found = std::ranges::find(journal.usage_deltas, project, &UsageDelta::project);
  return found != journal.usage_deltas.end() ? Usage{found->block_count, found->inode_count}
                                             : Usage();
}

// What `inode` adds to the usage of its project. Orphans and the roots of projects add nothing.
inline Usage GetChargedUsage(InodeId id, const Inode& inode) {
  const bool is_charged = inode.link_count > 0 && !IsProjectRoot(inode) && inode.parent != id;
  return is_charged ? Usage{static_cast<int64_t>(inode.block_count), 1} : Usage();
}

// Whether `inode` is charged to Inode::project instead of the project of its directory, which it
// may not know.
inline bool HasStoredProject(const Inode& inode) {
  return !S_ISDIR(inode.mode) && (inode.link_count > 1 || inode.predates_format3);
}

}  // namespace diskbound
