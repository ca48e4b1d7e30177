#include "node/space/orphan_scan.h"

namespace diskbound {

Task<Result<OrphanQueueContents>> ScanOrphanQueue(TransactionRunner& runner, SlotIndex slot) {
  const Superblock& superblock = runner.GetVolume().GetSuperblock();
  CO_ASSIGN_OR_RETURN(
      const std::vector<RecordVersionPointer> versions,
      co_await runner.GetReader().ReadRange(superblock.GetOrphanQueueAddress(slot, 0),
                                            superblock.orphan_record_count));
  OrphanQueueContents contents;
  for (uint32_t record = 0; record < versions.size(); ++record) {
    const Result<OrphanQueue> queue = versions[record]->Decode<OrphanQueue>();
    if (!queue) {
      contents.damaged_records.insert(record);
      continue;
    }
    for (const InodeBlock& inode : queue->inodes) {
      contents.orphans.push_back({slot, record, inode});
    }
  }
  co_return contents;
}

Task<Result<std::vector<QueuedOrphan>>> ReadOrphanQueue(TransactionRunner& runner, SlotIndex slot) {
  CO_ASSIGN_OR_RETURN(OrphanQueueContents contents, co_await ScanOrphanQueue(runner, slot));
  co_return std::move(contents.orphans);
}

}  // namespace diskbound
