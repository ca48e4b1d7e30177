#include "node/session/external_recovery.h"

#include "node/session/own_incarnation.h"
#include "node/session/recovery.h"

namespace diskbound {

Task<Status> RecoverSlots(Volume& volume, const std::map<SlotIndex, Slot>& victims,
                          bool is_drained) {
  RecordReader reader(volume);
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<OwnIncarnation> own_incarnation,
                      co_await CreateOwnIncarnation(volume, reader, Registration::kExisting));
  Status status;
  for (auto victim = victims.begin(); status && victim != victims.end(); ++victim) {
    status =
        co_await RecoverSlot(own_incarnation->GetRunner(), victim->first,
                             victim->second.incarnation, is_drained, /*has_dropped_pages=*/false,
                             /*was_host_reset=*/is_drained);
  }
  std::ignore = co_await own_incarnation->RecordEnd();
  co_await own_incarnation->Close();
  co_await own_incarnation->GetRunner().GetChannel().GetTasks().Join();
  co_return status;
}

}  // namespace diskbound
