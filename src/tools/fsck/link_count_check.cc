#include "tools/fsck/link_count_check.h"

namespace diskbound {

void LinkCountCheck::CountLink(const PathNode& file, const Inode& inode, uint64_t previous_count) {
  const auto found = link_counts_.find(file.id.block);
  if (found != link_counts_.end()) {
    if (++found->second.found == inode.link_count) {
      link_counts_.erase(found);
    }
  } else if (previous_count + 1 != inode.link_count) {
    link_counts_[file.id.block] = {std::make_unique<PathNode>(file.parent, file.name, file.id),
                                   inode.link_count, previous_count + 1};
  }
}

void LinkCountCheck::ReportMismatches() {
  std::map<BlockNumber, const LinkCount*> sorted_counts;
  for (const auto& [block, count] : link_counts_) {
    sorted_counts[block] = &count;
  }
  for (const auto& [block, count] : sorted_counts) {
    analysis_.Report(
        ProblemType::kWrongLinkCount, *count->file,
        fmt::format("link_count is {}, but it has {} entries", count->recorded, count->found));
    analysis_.AddFix(EditRecord<Inode>(RepairStage::kAccounting, count->file->id.GetAddress(),
                                       [found = count->found](Inode& inode) {
                                         inode.link_count = found;
                                         // Its hashes and parent still include the lost entries.
                                         inode.identifies_entry = false;
                                       }));
  }
}

}  // namespace diskbound
