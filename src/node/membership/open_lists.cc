#include "node/membership/open_lists.h"

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {

Task<Result<std::vector<StoredRecord<OpenList>>>> OpenLists::ReadOpenLists(SlotIndex slot,
                                                                           Priority priority) {
  const Superblock& superblock = volume_.GetSuperblock();
  std::vector<Sector> images(superblock.GetOpenListCount());
  CO_RETURN_IF_ERROR(co_await volume_.Read(superblock.GetOpenListAddress(slot, 0).sector,
                                           AsBytes(images), priority));
  std::vector<StoredRecord<OpenList>> lists;
  lists.reserve(images.size());
  for (uint32_t index = 0; index < images.size(); ++index) {
    const RecordAddress address = superblock.GetOpenListAddress(slot, index);
    CO_ASSIGN_OR_RETURN(OpenList list, volume_.DecodePlainRecord<OpenList>(address, images[index]));
    lists.push_back({images[index], std::move(list)});
  }
  co_return lists;
}

Task<Status> OpenLists::WriteOpenLists(const std::vector<OpenList>& lists) {
  const Superblock& superblock = volume_.GetSuperblock();
  // Peers free nothing while a record is damaged, so the owner looks for damage at each heartbeat.
  CO_ASSIGN_OR_RETURN(std::vector<StoredRecord<OpenList>> records,
                      co_await ReadOpenLists(slot_index_, Priority::kHeartbeat));
  std::vector<uint32_t> changed;
  for (uint32_t index = 0; index < lists.size(); ++index) {
    // The first write replaces every image that a previous owner's delayed command can expect.
    if (!has_written_lists_ || lists[index].inodes != records[index].value.inodes) {
      changed.push_back(index);
    }
  }
  if (changed.empty()) {
    co_return Status();
  }
  // A node that has been taken over must not overwrite the lists of the slot's next owner. While
  // its journal is open there is none, so `records` predate anything that such an owner writes.
  CO_ASSIGN_OR_RETURN(
      const StoredRecord<Journal> journal,
      co_await volume_.ReadPlainRecord<Journal>(superblock.GetJournalAddress(incarnation_)));
  if (journal.value.is_closed) {
    channel_.Revoke("a peer closed the journal");
  }
  ++open_list_version_;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(changed, 64, [&](uint32_t index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(
        const bool is_written,
        co_await channel_.Replace(superblock.GetOpenListAddress(slot_index_, index), records[index],
                                  lists[index], Priority::kHeartbeat));
    co_return is_written
        ? Status()
        : MakeError(ErrorKind::kConflict,
                    "a delayed command of the slot's previous owner changed open list {}", index);
  }));
  has_written_lists_ = true;
  co_return Status();
}

// A file keeps its record for as long as it is open, so a reader cannot miss it while the records
// change.
Task<Result<std::optional<OpenFileReport>>> OpenLists::ReportOpenFiles(
    std::vector<InodeBlock> files) {
  // Fibonacci hashing: the inodes of files of equal size are a constant number of blocks apart.
  constexpr uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;
  CHECK(std::ranges::is_sorted(files));
  if (files.size() <= Slot::kMaxOpenInodeCount) {
    co_return OpenFileReport{.open_inodes = std::move(files)};
  }
  CountBranch("membership.open_list_overflow");
  std::vector<OpenList> lists(volume_.GetSuperblock().GetOpenListCount());
  for (const InodeBlock& file : files) {
    OpenList& list =
        lists[(((file.block.GetValue() * kHashMultiplier) >> 32) * lists.size()) >> 32];
    if (list.inodes.size() == OpenList::kCapacity) {
      co_return std::nullopt;
    }
    list.inodes.push_back(file);
  }
  const Status status = co_await WriteOpenLists(lists);
  if (IsDamage(status)) {
    CountBranch("membership.open_list_damaged");
    co_return std::nullopt;
  }
  CO_RETURN_IF_ERROR(status);
  co_return OpenFileReport{.open_list_version = open_list_version_};
}

Task<Result<absl::flat_hash_set<BlockNumber>>> OpenLists::ReadOpenFiles(const SlotTable& table) {
  absl::flat_hash_set<BlockNumber> blocks;
  std::vector<std::pair<SlotIndex, OpenListCopy>> overflows;
  for (const SlotIndex index : table.GetIndexes()) {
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
      const auto lists = co_await ReadOpenLists(index, Priority::kMetadata);
      if (!lists) {
        co_return MakeError(ErrorKind::kUnavailable, "{}", lists.error().ToString());
      }
      for (const StoredRecord<OpenList>& list : *lists) {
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
