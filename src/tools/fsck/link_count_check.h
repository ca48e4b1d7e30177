// The comparison of each inode's link_count with the number of its entries.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

// Also compares the fields that name the entries of a file with several links. An inode is in
// memory only while it differs from its entries.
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
  // The XOR of an inode's fields and those of its entries, which is zero if they agree.
  struct EntryFields {
    bool operator==(const EntryFields&) const = default;

    InodeId parent;
    uint32_t stem_hash = 0;
    uint32_t name_hash = 0;
  };
  struct LinkCount {
    std::unique_ptr<PathNode> file;
    uint32_t recorded = 0;
    uint64_t found = 0;
    // Nothing without `identifies_entry`, and for a file that no entry has led to.
    std::optional<EntryFields> difference;
  };

  // `previous_count` is the number of links seen so far if the inode is not in `link_counts_`.
  void CountLink(const PathNode& file, const Inode& inode, uint64_t previous_count);

  Analysis& analysis_;
  absl::flat_hash_map<BlockNumber, LinkCount> link_counts_;
};

}  // namespace diskbound
