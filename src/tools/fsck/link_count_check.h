// The comparison of each inode's link_count with the number of its entries.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

// An inode is in memory only while its two counts differ.
class LinkCountCheck {
 public:
  explicit LinkCountCheck(Analysis& analysis) : analysis_(analysis) {}

  void CountFirstLink(const PathNode& file, const Inode& inode) { CountLink(file, inode, 0); }
  void CountFurtherLink(const PathNode& file, const Inode& inode) {
    CountLink(file, inode, inode.link_count);
  }
  // Call it after the last link has been counted.
  void ReportMismatches();

 private:
  struct LinkCount {
    std::unique_ptr<PathNode> file;
    uint32_t recorded = 0;
    uint64_t found = 0;
  };

  // `previous_count` is the number of links seen so far if the inode is not in `link_counts_`.
  void CountLink(const PathNode& file, const Inode& inode, uint64_t previous_count);

  Analysis& analysis_;
  absl::flat_hash_map<BlockNumber, LinkCount> link_counts_;
};

}  // namespace diskbound
