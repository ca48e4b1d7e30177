// The results and checkpoints of `diskbound scrub`. No node uses them. A sector with any other
// contents means that no such scrub has run.
#pragma once

#include <string>

#include "format/record.h"

namespace diskbound {

struct ScrubResult {
  static constexpr RecordType kType = RecordType::kScrubResult;
  // Of the last scrub of the whole volume that has finished.
  static constexpr RecordAddress kAddress = {SectorNumber(24)};
  // Of the last scrub that has started: of the whole volume, and of a path.
  static constexpr RecordAddress kCheckpointAddress = {SectorNumber(25)};
  static constexpr RecordAddress kPathCheckpointAddress = {SectorNumber(26)};
  static constexpr size_t kMaxPositionSize = 255;
  void Visit(auto& archive) {
    archive(position, TrailingFields(start_time, end_time, is_complete, inode_count, verified_bytes,
                                     problem_count, unverified_count, path_hash, min_change_time));
  }

  int64_t start_time = 0;
  // In a checkpoint, the time at which it was stored.
  int64_t end_time = 0;
  bool is_complete = false;
  uint64_t inode_count = 0;
  uint64_t verified_bytes = 0;
  uint64_t problem_count = 0;
  uint64_t unverified_count = 0;
  uint64_t path_hash = 0;
  // See ScrubReport::min_change_time. It is 0 in a checkpoint of release 0.4.0.
  int64_t min_change_time = 0;
  // See DirectoryWalk::GetPosition.
  std::string position;
};

}  // namespace diskbound
