#include "node/space/orphan_scan.h"

namespace diskbound {

Task<Result<OrphanQueueContents>> ScanOrphanQueue(TransactionRunner& runner, SlotIndex slot,
                                                  std::optional<QueueRange> range) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  const uint32_t length = superblock.orphan_record_count;
  auto [record, remaining_count] = range.value_or(QueueRange{0, length});
  OrphanQueueContents contents;
  for (; remaining_count > 0; record = 0) {
    CO_ASSIGN_OR_RETURN(
        const std::vector<RecordVersionPointer> versions,
        co_await runner.GetReader().ReadRange(superblock.GetOrphanQueueAddress(slot, record),
                                              std::min(remaining_count, length - record)));
    remaining_count -= versions.size();
    for (const RecordVersionPointer& version : versions) {
      if (const Result<OrphanQueue> queue = version->Decode<OrphanQueue>()) {
        for (const InodeBlock& inode : queue->inodes) {
          contents.orphans.push_back({slot, record, inode});
        }
      } else {
        contents.damaged_records.insert(record);
      }
      ++record;
    }
  }
  co_return contents;
}

Task<Result<std::vector<QueuedOrphan>>> ReadOrphanQueue(TransactionRunner& runner, SlotIndex slot) {
  CO_ASSIGN_OR_RETURN(OrphanQueueContents contents, co_await ScanOrphanQueue(runner, slot));
  co_return std::move(contents.orphans);
}

}  // namespace diskbound
