// Records in the six sectors of a slot's area that follow the adoption marker. A pin list is zeros
// until its first use.
#pragma once

#include <sys/stat.h>

#include "format/inode_records.h"
#include "format/node_records.h"
#include "format/superblock.h"

namespace diskbound {

// A copy of the slot from its acquisition, or from a heartbeat that was late or failed in the
// slot's own sector. If that is damaged, the takeover and the recovery change this record. Never an
// intent.
struct SlotBackup {
  static constexpr RecordType kType = RecordType::kSlotBackup;
  void Visit(auto& archive) { archive(slot); }
  // Whether mkfs or upgrade wrote this value. It does not stand in for the slot, since the device
  // may have refused an owner's backup.
  [[nodiscard]] bool IsInitial() const { return slot.incarnation == kNoIncarnation; }

  Slot slot;
};

// The head of a doubly linked list that owns orphans which are open, in place of an orphan queue.
// The links are in the inodes, so the list has no capacity and needs no block. Created empty by a
// plain compare-and-write, and then changed only by transactions.
struct PinList {
  static constexpr RecordType kType = RecordType::kPinList;
  void Visit(auto& archive) { archive(Uint48{first_block}); }

  // kNoBlock if the list is empty.
  BlockNumber first_block;
};

inline constexpr uint32_t kPinListCount = 5;

// A node has handles only on regular files and on staging inodes, whose mode is 0.
inline bool CanBePinned(const Inode& inode) { return S_ISREG(inode.mode) || inode.mode == 0; }

inline bool IsPinned(const Inode& inode) {
  return CanBePinned(inode) && inode.link_count == 0 &&
         inode.pin_links.previous_sector != SectorNumber(0);
}

inline RecordAddress GetSlotBackupAddress(const Superblock& superblock, SlotIndex slot) {
  return {superblock.GetAdoptionMarkerAddress(slot).sector + 1};
}

inline RecordAddress GetPinListAddress(const Superblock& superblock, SlotIndex slot,
                                       uint32_t index) {
  return {GetSlotBackupAddress(superblock, slot).sector + 1 + index};
}

// Values in Slot::open_inodes that are beyond every block. The first says that the node lists no
// files, and instead pins its open orphans before each increment of its heartbeat count.
inline constexpr InodeBlock kPinningMarker = {BlockNumber(uint64_t{1} << 47)};
// Says that the node could not do so for the OrphanQueue at `address`, whose orphans may be open.
inline InodeBlock MakeHeldQueueMarker(RecordAddress address) {
  return {kPinningMarker.block + address.sector.GetValue()};
}

}  // namespace diskbound
