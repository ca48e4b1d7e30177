#include "tools/fsck/link_count_check.h"

#include "format/entry_fields.h"

namespace diskbound {

void LinkCountCheck::CountLink(const PathNode& file, const Inode& inode, uint64_t previous_count) {
  auto found = link_counts_.find(file.id.block);
  if (found == link_counts_.end()) {
    if (previous_count + 1 == inode.link_count) {
      return;
    }
    LinkCount count = {std::make_unique<PathNode>(file.parent, file.name, file.id),
                       inode.link_count, previous_count};
    if (inode.identifies_entry && file.parent) {
      count.difference = previous_count > 0
                             ? EntryFields()
                             : EntryFields{inode.parent, inode.stem_hash, inode.name_hash};
    }
    found = link_counts_.emplace(file.id.block, std::move(count)).first;
  }
  LinkCount& count = found->second;
  if (count.difference) {
    ToggleEntryFields(file.parent->id, NameHash(file.name, analysis_.superblock.volume_key),
                      *count.difference);
  }
  if (++count.found == count.recorded &&
      count.difference.value_or(EntryFields()) == EntryFields()) {
    link_counts_.erase(found);
  }
}

void LinkCountCheck::ReportMismatches() {
  std::map<BlockNumber, const LinkCount*> sorted_counts;
  for (const auto& [block, count] : link_counts_) {
    sorted_counts[block] = &count;
  }
  for (const auto& [block, count] : sorted_counts) {
    if (count->found == count->recorded) {
      analysis_.Report(ProblemType::kWrongParent, *count->file,
                       fmt::format("it names other entries than its {}", count->found));
    } else {
      analysis_.Report(
          ProblemType::kWrongLinkCount, *count->file,
          fmt::format("link_count is {}, but it has {} entries", count->recorded, count->found));
    }
    const auto edit = [found = count->found,
                       difference = count->difference.value_or(EntryFields())](Inode& inode) {
      inode.link_count = found;
      inode.parent = {
          BlockNumber(inode.parent.block.GetValue() ^ difference.parent.block.GetValue()),
          inode.parent.allocation_id ^ difference.parent.allocation_id};
      inode.stem_hash ^= difference.stem_hash;
      inode.name_hash ^= difference.name_hash;
    };
    analysis_.AddFix(
        EditRecord<Inode>(RepairStage::kAccounting, count->file->id.GetAddress(), edit));
  }
}

}  // namespace diskbound
