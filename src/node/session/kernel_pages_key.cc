#include "node/session/kernel_pages_key.h"

#include "node/membership/slot_table.h"

namespace diskbound {

Task<bool> MayHaveKernelPages(Volume& volume, SlotIndex index, const Slot& slot) {
  if ((slot.unlisted_key_rows >> kKernelPagesKey.GetRow() & 1) != 0) {
    co_return true;
  }
  const auto list = co_await volume.ReadPlainRecord<KeyList>(
      volume.GetSuperblock().GetKeyAddress(kKernelPagesKey.GetRow(), index));
  co_return !list || (list->value.holder == slot.incarnation &&
                      list->value.Contains(kKernelPagesKey.GetFingerprint()));
}

Task<Status> ConfirmKernelPagesKey(Session& session) {
  const SlotIndex index = session.GetMembership().GetSlotIndex();
  const Result<SlotEntry> slot = co_await ReadSlot(session.GetVolume(), index);
  if (!slot) {
    // The node leaves a slot that stays unreadable.
    co_return MakeError(ErrorKind::kUnavailable, "{}", slot.error().ToString());
  }
  if (slot->value.state != SlotState::kLive ||
      slot->value.incarnation != session.GetIncarnation()) {
    session.GetChannel().Revoke("a peer took over the slot");
    co_return MakeError(ErrorKind::kRevoked);
  }
  co_return Status();
}

}  // namespace diskbound
