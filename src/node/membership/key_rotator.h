// Drains a lost path by replacing the incarnation's reservation key. See journal/key-rotation.md.
#pragma once

#include "node/membership/lease_renewer.h"

namespace diskbound {

// Invariant: the slot and its backup both list every key under which the incarnation can write.
class KeyRotator {
 public:
  KeyRotator(WriteChannel& channel, LeaseRenewer& renewer)
      : channel_(channel), renewer_(renewer), attempt_ended_(channel.GetVolume().GetRuntime()) {}

  // Whether RotateKey is expected to let a drain succeed.
  [[nodiscard]] bool CanRotateKey() const;
  // Returns when a rotation has ended or has had an error, and at once unless CanRotateKey(). After
  // an error the rotation continues in the background.
  Task<> RotateKey();

 private:
  enum class State : uint8_t { kIdle, kRunning, kRetrying };

  Task<> RunRotation();
  // Waits until the slot and its backup list these keys. Returns false after a revocation.
  Task<bool> PublishKeys(uint64_t key, uint64_t second_key);
  // Ends the calls of RotateKey.
  void ReportDelay(std::string_view reason);

  WriteChannel& channel_;
  LeaseRenewer& renewer_;
  State state_ = State::kIdle;
  WaitQueue attempt_ended_;
};

}  // namespace diskbound
