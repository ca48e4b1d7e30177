#include "node/membership/key_rotator.h"

#include <spdlog/spdlog.h>

namespace diskbound {

bool KeyRotator::CanRotateKey() const {
  return state_ == State::kIdle ? channel_.GetVolume().GetDevice().CanRotateKey()
                                : state_ == State::kRunning;
}

Task<> KeyRotator::RotateKey() {
  if (!CanRotateKey()) {
    co_return;
  }
  if (std::exchange(state_, State::kRunning) == State::kIdle) {
    channel_.GetTasks().Spawn(RunRotation());
  }
  if (state_ == State::kRunning) {
    co_await attempt_ended_.Wait();
  }
}

Task<> KeyRotator::RunRotation() {
  const Volume& volume = channel_.GetVolume();
  BlockDevice& device = volume.GetDevice();
  const uint64_t old_key = renewer_.GetReservationKey();
  const uint64_t new_key = volume.GetRuntime().GenerateRandom() | 1;
  for (bool is_live = co_await PublishKeys(old_key, new_key); is_live;) {
    const Result<uint64_t> key = co_await device.RotateKey(old_key, new_key);
    if (key) {
      is_live = co_await PublishKeys(*key, 0);
      if (is_live && *key == new_key) {
        device.ConfirmKeyRotation(old_key);
        spdlog::info("reservation key {:#x} has replaced {:#x}, to end the writes of a lost path",
                     new_key, old_key);
      }
      break;
    }
    ReportDelay(key.error().ToString());
    is_live = co_await channel_.Sleep(volume.GetSuperblock().GetHeartbeatInterval());
  }
  state_ = State::kIdle;
  attempt_ended_.NotifyAll();
}

Task<bool> KeyRotator::PublishKeys(uint64_t key, uint64_t second_key) {
  const Volume& volume = channel_.GetVolume();
  const Instant deadline = volume.GetRuntime().Now() + volume.GetTiming().command_timeout;
  renewer_.SetReservationKeys(key, second_key);
  while (co_await channel_.Sleep(volume.GetTiming().reread_interval)) {
    if (renewer_.AreKeysPublished()) {
      co_return true;
    }
    if (volume.GetRuntime().Now() >= deadline) {
      ReportDelay("the slot or its backup accepts no heartbeat");
    }
  }
  co_return false;
}

void KeyRotator::ReportDelay(std::string_view reason) {
  if (std::exchange(state_, State::kRetrying) == State::kRunning) {
    spdlog::warn("cannot replace the reservation key yet: {}", reason);
    attempt_ended_.NotifyAll();
  }
}

}  // namespace diskbound
