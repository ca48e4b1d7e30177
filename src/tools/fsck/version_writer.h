// Changes inodes and directories during a repair without changing what snapshots show.
#pragma once

#include "format/version_records.h"
#include "tools/fsck/copy_scan.h"
#include "tools/fsck/repair_space.h"

namespace diskbound {

// Like a node, it copies a record before its first change in an epoch. The record's project may be
// unknown, so each copy belongs to all projects. Serves one pass, whose retention lists must be
// intact.
class VersionWriter {
 public:
  VersionWriter(Analysis& analysis, RepairWriter& writer)
      : analysis_(analysis), writer_(writer), space_(analysis, writer) {}

  RepairSpace& GetSpace() { return space_; }

  // If the volume has no block for the copy, snapshots fail to read the record.
  Task<Status> ApplyFix(const RecordFix& fix);
  template <typename Body>
  Task<Status> ReplaceValue(RecordAddress address, const Body& body) {
    const RecordFix fix = ReplaceRecord(RepairStage::kSalvage, address, body);
    co_return co_await ApplyFix(fix);
  }

  // Must precede the release of leaked blocks. Gives those that snapshots need to a garbage inode,
  // and makes lost tags lead to the remaining copies.
  Task<Status> RetainLeakedVersions();

 private:
  Task<Result<const CopyScan*>> GetScan();
  // Returns the copies that precede the value of the record at `address`, oldest first.
  Task<Result<std::vector<VersionTag>>> ListOlderCopies(RecordAddress address, VersionTag tag);
  // Returns the tag for the record at `address` once `body` has replaced `value`.
  Task<Result<VersionTag>> PreserveValue(RecordAddress address, const RecordValue& value,
                                         const Bytes& body);
  // Writes `copy` if a snapshot needs it, and returns a tag that leads to it and the older ones.
  Task<Result<VersionTag>> WriteCopy(RecordCopy copy);
  // Writes `orphan`, followed by `contents`, to a new block, and adds that to a retention list.
  Task<Result<BlockNumber>> WriteRetainedOrphan(Inode orphan, const Bytes& contents);
  Task<Status> RelinkCopies(RecordAddress address, std::vector<VersionTag> copies);

  Analysis& analysis_;
  RepairWriter& writer_;
  RepairSpace space_;
  // Only damage needs it.
  std::optional<CopyScan> scan_;
};

}  // namespace diskbound
