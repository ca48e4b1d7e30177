#include "testing/simulator/rejoin_checker.h"

#include "format/slot_area.h"

namespace diskbound {

Status RejoinChecker::CheckSubmission(const LunCommand& command, uint64_t stray_write_count) {
  if (command.kind != Command::Kind::kCompareAndWrite) {
    return {};
  }
  ProcessState& state = states_[command.process];
  if (state.initiator.empty()) {
    RecordInitiator(command);
  }
  const uint64_t checksum = ComputeChecksum(command.data, 0);
  const int* const send_count = state.send_counts.Find(checksum);
  state.send_counts.Insert(checksum, send_count != nullptr ? *send_count + 1 : 1);
  state.swapped_sectors.Insert(command.sector, true);
  const Incarnation incarnation = write_checker_.GetIncarnation(command.process);
  const uint64_t slot_offset = command.sector - kSlotTableSector;
  if (command.priority != Priority::kHeartbeat || slot_offset >= superblock_.slot_count ||
      incarnation == state.incarnation) {
    return {};
  }
  if (state.incarnation != kNoIncarnation && !IsExplained(state) &&
      stray_write_count == state.initial_stray_write_count) {
    return MakeError(EPROTO, "no fault explains the end of incarnation {}", state.incarnation);
  }
  state.incarnation = incarnation;
  state.initial_stray_write_count = stray_write_count;
  state.slot = SlotIndex(slot_offset);
  state.was_slot_refused = state.was_backup_refused = false;
  return {};
}

void RejoinChecker::RecordInitiator(const LunCommand& command) {
  ProcessState& state = states_.at(command.process);
  for (auto& [process, other] : states_) {
    if (other.initiator == command.initiator && !process->HasCrashed()) {
      state.shares_initiator = other.shares_initiator = true;
    }
  }
  state.initiator = command.initiator;
}

bool RejoinChecker::IsExplained(const ProcessState& state) const {
  return state.shares_initiator || explained_incarnations_.contains(state.incarnation) ||
         (state.was_backup_refused &&
          (state.was_slot_refused ||
           !view_.ReadRecord<Slot>(Superblock::GetSlotAddress(state.slot))));
}

void RejoinChecker::RecordRefusal(const LunCommand& command) {
  if (command.kind == Command::Kind::kWrite || command.data.size() != kSectorSize) {
    return;
  }
  ProcessState& state = states_[command.process];
  bool hides_outcome = false;
  if (command.sector == Superblock::GetSlotAddress(state.slot).sector) {
    state.was_slot_refused = true;
  } else if (command.sector == GetSlotBackupAddress(superblock_, state.slot).sector) {
    state.was_backup_refused = true;
  } else if (command.kind == Command::Kind::kRead) {
    hides_outcome = state.swapped_sectors.Find(command.sector) != nullptr;
  } else {
    const int* const send_count = state.send_counts.Find(ComputeChecksum(command.data, 0));
    hides_outcome = send_count != nullptr && *send_count > 1;
  }
  if (hides_outcome) {
    explained_incarnations_.insert(write_checker_.GetIncarnation(command.process));
  }
}

}  // namespace diskbound
