#include "device/scsi/sector_error_detector.h"

#include <algorithm>

namespace diskbound::scsi {
namespace {

constexpr Duration kRejectedRangeLifetime = std::chrono::minutes(1);

SectorNumber GetEndOfCommand(const Command& command) {
  return command.sector + command.GetSize() / kSectorSize;
}

}  // namespace

bool SectorErrorDetector::RejectedRange::Matches(const Command& command, Instant now) const {
  return now < expiry_time && command.kind == kind && command.sector < end_sector &&
         first_sector < GetEndOfCommand(command);
}

void SectorErrorDetector::RecordSuccess(Command::Kind kind, Instant send_time) {
  Instant& latest_time = success_send_times_.at(static_cast<size_t>(kind));
  latest_time = std::max(latest_time, send_time);
}

bool SectorErrorDetector::HasEvidence(Command::Kind kind, Instant rejection_time,
                                      Instant now) const {
  const Instant send_time = success_send_times_.at(static_cast<size_t>(kind));
  return send_time >= rejection_time && now - send_time <= max_evidence_age_;
}

void SectorErrorDetector::RecordSectorError(const Command& command, Instant now) {
  const RejectedRange range = {command.kind, command.sector, GetEndOfCommand(command),
                               now + kRejectedRangeLifetime};
  std::erase_if(ranges_, [&](const RejectedRange& other) {
    return now >= other.expiry_time ||
           (other.kind == range.kind && other.first_sector == range.first_sector &&
            other.end_sector == range.end_sector);
  });
  ranges_.push_back(range);
}

bool SectorErrorDetector::OverlapsSectorError(const Command& command, Instant now) const {
  return std::ranges::any_of(
      ranges_, [&](const RejectedRange& range) { return range.Matches(command, now); });
}

}  // namespace diskbound::scsi
