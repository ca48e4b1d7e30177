#include "membership/open_lists.h"

#include "runtime/concurrency.h"
#include "runtime/coverage.h"

namespace diskbound {

Task<Result<std::vector<BareRecord<OpenList>>>> OpenLists::ReadOpenLists(uint32_t slot) {
  const Superblock& superblock = volume_.GetSuperblock();
  std::vector<Sector> images(superblock.open_record_count);
  CO_RETURN_IF_ERROR(
      co_await volume_.Read(superblock.GetOpenListAddress(slot, 0).sector, AsBytes(images)));
  std::vector<BareRecord<OpenList>> lists;
  lists.reserve(images.size());
  for (uint32_t index = 0; index < images.size(); ++index) {
    lists.push_back(
        {images[index],
         volume_.DecodeBare<OpenList>(superblock.GetOpenListAddress(slot, index), images[index])
             .value_or(OpenList())});
  }
  co_return lists;
}

// A file keeps its record for as long as it is open, so a reader cannot miss it while the records
// change.
Task<Status> OpenLists::PublishOpenFiles(std::vector<InodeBlock> files, Slot& slot) {
  if (files.size() <= Slot::kMaxOpenInodeCount) {
    slot.open_inodes = std::move(files);
    slot.open_list_version = 0;
    co_return Status();
  }
  CountBranch("membership.open_list_overflow");
  if (own_open_lists_.empty()) {
    CO_ASSIGN_OR_RETURN(own_open_lists_, co_await ReadOpenLists(slot_index_));
  }
  std::vector<OpenList> lists(own_open_lists_.size());
  for (const InodeBlock& file : files) {
    if (OpenList& list = lists[file.block % lists.size()];
        list.inodes.size() < OpenList::kCapacity) {
      list.inodes.push_back(file);
    }
  }
  std::vector<uint32_t> changed;
  for (uint32_t index = 0; index < lists.size(); ++index) {
    if (lists[index].inodes != own_open_lists_[index].value.inodes) {
      changed.push_back(index);
    }
  }
  open_list_version_ += changed.empty() ? 0 : 1;
  slot.open_inodes.clear();
  slot.open_list_version = open_list_version_ + 1;
  co_return co_await ForEachConcurrently(changed, 64, [&](uint32_t index) -> Task<Status> {
    const RecordAddress address = volume_.GetSuperblock().GetOpenListAddress(slot_index_, index);
    BareRecord<OpenList>& record = own_open_lists_[index];
    // Only a delayed command of the slot's previous owner can get in between.
    for (;;) {
      CO_ASSIGN_OR_RETURN(
          const bool is_written,
          co_await channel_.Replace(address, record, lists[index], Priority::kHeartbeat));
      if (is_written) {
        co_return Status();
      }
      CO_RETURN_IF_ERROR(co_await volume_.Read(address.sector, record.image));
    }
  });
}

Task<Result<absl::flat_hash_set<uint64_t>>> OpenLists::ReadOpenFiles(const SlotTable& table) {
  absl::flat_hash_set<uint64_t> blocks;
  std::vector<std::pair<uint32_t, OpenListCopy>> overflows;
  for (uint32_t index = 0; index < table.size(); ++index) {
    const Slot& slot = table[index].value;
    if (slot.state != SlotState::kLive || slot.open_list_version == 0) {
      open_list_copies_.erase(index);
    } else {
      overflows.push_back({index, {slot.incarnation, slot.open_list_version}});
    }
    if (slot.state == SlotState::kLive) {
      for (const InodeBlock& file : slot.open_inodes) {
        blocks.insert(file.block);
      }
    }
  }
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(overflows, 8, [&](auto& pair) -> Task<Status> {
    auto& [index, current] = pair;
    if (const OpenListCopy& copy = open_list_copies_[index];
        copy.incarnation != current.incarnation || copy.version != current.version) {
      CO_ASSIGN_OR_RETURN(const auto lists, co_await ReadOpenLists(index));
      for (const BareRecord<OpenList>& list : lists) {
        for (const InodeBlock& file : list.value.inodes) {
          current.blocks.push_back(file.block);
        }
      }
      open_list_copies_[index] = std::move(current);
    }
    blocks.insert(open_list_copies_[index].blocks.begin(), open_list_copies_[index].blocks.end());
    co_return Status();
  }));
  co_return blocks;
}

}  // namespace diskbound
