#include "node/session/kernel_pages_key.h"

#include "format/slot_area.h"
#include "format/slot_state.h"
#include "node/membership/slot_table.h"
#include "protocol/fencing.h"

namespace diskbound {
namespace {

// Whether the owner of `slot` may have sent heartbeats that its failure detector did not see. Only
// a takeover in the slot's own sector compares an image, and that covers no backup heartbeat.
Task<bool> MayHaveUnseenHeartbeats(Volume& volume, SlotIndex index, const Slot& slot) {
  const RecordAddress address = GetSlotBackupAddress(volume.GetSuperblock(), index);
  Sector image;
  if (!co_await volume.Read(address.sector, image, Priority::kMetadata)) {
    co_return true;
  }
  const Result<SlotBackup> backup = volume.DecodePlainRecord<SlotBackup>(address, image);
  co_return !backup || (backup->slot.incarnation == slot.incarnation &&
                        (backup->slot.state != SlotState::kLive ||
                         backup->slot.heartbeat_count > slot.heartbeat_count));
}

}  // namespace

Task<bool> MayHaveKernelPages(Volume& volume, SlotIndex index, const Slot& slot) {
  // Only a failure detector sets `recoverer`, and it has waited already.
  if (slot.recoverer != kNoIncarnation) {
    if (!co_await MayHaveUnseenHeartbeats(volume, index, slot)) {
      co_return false;
    }
  }
  if ((slot.unlisted_key_rows >> kKernelPagesKey.GetRow() & 1) != 0) {
    co_return true;
  }
  const auto list = co_await volume.ReadPlainRecord<KeyList>(
      volume.GetSuperblock().GetKeyAddress(kKernelPagesKey.GetRow(), index));
  co_return !list || (list->value.holder == slot.incarnation &&
                      list->value.Contains(kKernelPagesKey.GetFingerprint()));
}

Task<Result<Instant>> ConfirmKernelPagesKey(Session& session) {
  const Instant expiry_time = session.GetMembership().GetOverdueTime();
  const SlotIndex index = session.GetMembership().GetSlotIndex();
  const Result<SlotEntry> slot = co_await ReadSlot(session.GetVolume(), index);
  if (!slot) {
    // The node leaves a slot that stays unreadable.
    co_return MakeError(ErrorKind::kUnavailable, "{}", slot.error().ToString());
  }
  if (slot->value.incarnation < session.GetIncarnation()) {
    co_return MakeError(ErrorKind::kUnavailable, "slot {} is damaged and its backup is outdated",
                        index);
  }
  bool is_taken_over = !IsLive(*slot) || slot->value.incarnation != session.GetIncarnation();
  // A sector that is damaged for this node may be intact for a peer, and hold its takeover.
  if (!is_taken_over && (slot->is_damaged || !slot->backup_heartbeat)) {
    const auto journal = co_await session.GetReader().ReadJournal(session.GetIncarnation());
    if (!journal) {
      co_return MakeError(ErrorKind::kUnavailable, "{}", journal.error().ToString());
    }
    is_taken_over = IsTakeoverAnnounced(journal->value);
  }
  if (is_taken_over) {
    session.GetChannel().Revoke("a peer took over the slot");
    co_return MakeError(ErrorKind::kRevoked);
  }
  co_return expiry_time;
}

}  // namespace diskbound
