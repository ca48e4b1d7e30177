// How nodes tell each other which files they have open.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "node/membership/slot_table.h"

namespace diskbound {

// What a heartbeat says about open files: the fields of Slot with the same names.
struct OpenFileReport {
  uint32_t open_list_version = 0;
  std::vector<InodeBlock> open_inodes;
};

// A slot holds a few open files itself. A node with more lists them all in its OpenList records.
class OpenLists {
 public:
  OpenLists(WriteChannel& channel, SlotIndex slot_index, Incarnation incarnation)
      : channel_(channel),
        volume_(channel.GetVolume()),
        slot_index_(slot_index),
        incarnation_(incarnation) {}

  // More files than this never fit.
  [[nodiscard]] size_t GetCapacity() const {
    return volume_.GetSuperblock().GetOpenListCount() * OpenList::kCapacity;
  }

  // Returns the report that lists the sorted `files`, or nothing if a record overflows or is
  // damaged. One call at a time.
  Task<Result<std::optional<OpenFileReport>>> ReportOpenFiles(std::vector<InodeBlock> files);

  // Returns the blocks that the live slots of `table` have reported. Fails with kUnavailable if
  // damage hides some of them.
  Task<Result<absl::flat_hash_set<BlockNumber>>> ReadOpenFiles(const SlotTable& table);

 private:
  struct OpenListCopy {
    Incarnation incarnation;
    uint32_t version = 0;
    std::vector<BlockNumber> blocks;
  };

  // Fails if any record is damaged.
  Task<Result<std::vector<StoredRecord<OpenList>>>> ReadOpenLists(SlotIndex slot,
                                                                  Priority priority);
  Task<Status> WriteOpenLists(const std::vector<OpenList>& lists);

  WriteChannel& channel_;
  Volume& volume_;
  const SlotIndex slot_index_;
  const Incarnation incarnation_;
  bool has_written_lists_ = false;
  uint32_t open_list_version_ = 0;
  // By slot index. A copy is read again when its slot shows another incarnation or version.
  std::map<SlotIndex, OpenListCopy> open_list_copies_;
};

}  // namespace diskbound
