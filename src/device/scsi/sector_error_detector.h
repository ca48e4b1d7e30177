// Tells a bad sector from a failing LUN where the sense data fits both.
#pragma once

#include <array>
#include <vector>

#include "base/runtime.h"
#include "device/block_device.h"

namespace diskbound::scsi {

// The rejections of a command describe its sectors if they last for a timeout, and the LUN has just
// executed another command of the same kind. A successful read proves nothing about writes.
class SectorErrorDetector {
 public:
  // A successful command is evidence for `max_evidence_age` after it was sent.
  explicit SectorErrorDetector(Duration max_evidence_age) : max_evidence_age_(max_evidence_age) {}

  void RecordSuccess(Command::Kind kind, Instant send_time);
  // Whether a command of `kind` that was sent after `rejection_time` has recently succeeded.
  [[nodiscard]] bool HasEvidence(Command::Kind kind, Instant rejection_time, Instant now) const;

  // Lets the commands that overlap `command` skip the timeout for a while, so that a bisection
  // waits only once.
  void RecordSectorError(const Command& command, Instant now);
  [[nodiscard]] bool OverlapsSectorError(const Command& command, Instant now) const;

 private:
  struct RejectedRange {
    [[nodiscard]] bool Matches(const Command& command, Instant now) const;

    Command::Kind kind;
    SectorNumber first_sector;
    SectorNumber end_sector;
    Instant expiry_time;
  };

  const Duration max_evidence_age_;
  // By Command::Kind.
  std::array<Instant, 3> success_send_times_{};
  std::vector<RejectedRange> ranges_;
};

}  // namespace diskbound::scsi
