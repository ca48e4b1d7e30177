#include "node/membership/read_lease.h"

#include "base/coverage.h"
#include "format/slot_area.h"
#include "format/slot_state.h"

namespace diskbound {

void ReadLease::RecordHeartbeat(Instant send_time) {
  // The faster heartbeats under space pressure need no more extensions.
  if (is_enabled_ && send_time >= next_extension_time_) {
    next_extension_time_ =
        send_time + channel_.GetVolume().GetTiming().min_read_lease_extension_interval;
    channel_.GetTasks().Spawn(ExtendUnlessTakenOver(send_time));
  }
}

// A peer to which the sector looks damaged takes the slot over in its backup alone.
Task<> ReadLease::ExtendUnlessTakenOver(Instant send_time) {
  Volume& volume = channel_.GetVolume();
  const RecordAddress address = GetSlotBackupAddress(volume.GetSuperblock(), slot_index_);
  Sector image;
  if (!co_await volume.Read(address.sector, image, Priority::kHeartbeat)) {
    co_return;
  }
  const Result<SlotBackup> backup = volume.DecodePlainRecord<SlotBackup>(address, image);
  if (backup && backup->slot.incarnation == incarnation_ &&
      backup->slot.state == SlotState::kLive) {
    CountBranch("membership.read_lease_extended");
    if (!IsValid()) {
      start_time_ = volume.GetRuntime().Now();
    }
    end_time_ =
        std::max(end_time_.value_or(send_time), send_time + volume.GetTiming().read_lease_duration);
  }
}

}  // namespace diskbound
