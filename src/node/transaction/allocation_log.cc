#include "node/transaction/allocation_log.h"

namespace diskbound {
namespace {

void AddUsageDelta(const UsageDelta& added, Journal& journal) {
  const auto is_unused = [](const UsageDelta& delta) {
    return delta.inode_count == 0 && delta.block_count == 0;
  };
  auto& deltas = journal.usage_deltas;
  auto* const delta = std::ranges::find_if(deltas, [&](const UsageDelta& candidate) {
    return candidate.project == added.project || is_unused(candidate);
  });
  CHECK(delta != deltas.end());
  *delta = {added.project, static_cast<int16_t>(delta->inode_count + added.inode_count),
            delta->block_count + added.block_count};
  std::ranges::fill(std::ranges::remove_if(deltas, is_unused), UsageDelta());
}

}  // namespace

void ApplyAllocationLogChange(const Superblock& superblock, const AllocationLogChange& change,
                              Journal& journal) {
  journal.usage += change.usage;
  for (const UsageDelta& delta : change.usage_deltas) {
    AddUsageDelta(delta, journal);
  }
  std::vector<BlockRun>& runs = journal.consumed_runs;
  // A run only ever grows at its end, so a checkpointed run is a prefix of an entry.
  for (const BlockRun& checkpointed : change.checkpointed_runs) {
    const auto entry = std::ranges::find(runs, checkpointed.block, &BlockRun::block);
    CHECK(entry != runs.end() && entry->count >= checkpointed.count);
    entry->block += checkpointed.count;
    entry->count -= checkpointed.count;
    // At once, because an empty entry can have the address of the entry that follows it.
    if (entry->count == 0) {
      runs.erase(entry);
    }
  }
  for (const BlockRun& run : change.consumed_runs) {
    AppendRun(superblock, run, runs);
  }
  for (const InodeBlock& orphan : change.checkpointed_orphans) {
    CHECK(std::erase(journal.orphans, orphan) == 1);
  }
  journal.orphans.insert(journal.orphans.end(), change.orphans.begin(), change.orphans.end());
}

void AppendRun(const Superblock& superblock, BlockRun run, std::vector<BlockRun>& runs) {
  const auto previous = std::find_if(runs.rbegin(), runs.rend(), [&](const BlockRun& other) {
    return other.GetEnd() == run.block;
  });
  if (previous != runs.rend() &&
      superblock.GetGroup(previous->block) == superblock.GetGroup(run.block)) {
    previous->count += run.count;
  } else {
    runs.push_back(run);
  }
}

}  // namespace diskbound
