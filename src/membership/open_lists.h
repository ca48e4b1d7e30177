// How nodes tell each other which files they have open.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "membership/slot_table.h"
#include "volume/write_channel.h"

namespace diskbound {

// A slot holds a few open files itself. A node with more lists them all in its OpenList records.
class OpenLists {
 public:
  OpenLists(WriteChannel& channel, uint32_t slot_index)
      : channel_(channel), volume_(channel.GetVolume()), slot_index_(slot_index) {}

  // Makes `slot`, this node's next heartbeat, publish the sorted `files`. One call at a time.
  Task<Status> PublishOpenFiles(std::vector<InodeBlock> files, Slot& slot);

  // Returns the blocks of the files that the live slots of `table` have open.
  Task<Result<absl::flat_hash_set<uint64_t>>> ReadOpenFiles(const SlotTable& table);

 private:
  struct OpenListCopy {
    Incarnation incarnation = 0;
    uint32_t version = 0;
    std::vector<uint64_t> blocks;
  };

  Task<Result<std::vector<BareRecord<OpenList>>>> ReadOpenLists(uint32_t slot);

  WriteChannel& channel_;
  Volume& volume_;
  const uint32_t slot_index_;
  // Empty until this node first needs them.
  std::vector<BareRecord<OpenList>> own_open_lists_;
  uint32_t open_list_version_ = 0;
  // By slot index. A copy is read again when its slot shows another incarnation or version.
  std::map<uint32_t, OpenListCopy> open_list_copies_;
};

}  // namespace diskbound
