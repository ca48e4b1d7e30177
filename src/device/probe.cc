#include "device/probe.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/units.h"
#include "device/scsi/scsi_device.h"

namespace diskbound {
namespace {

using Severity = ProbeCheck::Severity;

// A volume does not use it. On LIO, a compare-and-write can undo a simultaneous plain write.
constexpr SectorNumber kProbeSector(7);

Task<ProbeCheck> CheckRead(Runtime& runtime, BlockDevice& device) {
  const uint64_t capacity = device.GetSectorCount() * kSectorSize;
  std::vector<uint8_t> buffer(std::min<uint64_t>(kMaxTransferSize, capacity));
  const SectorNumber sector = device.GetEndSector() - buffer.size() / kSectorSize;
  const Instant start = runtime.Now();
  if (co_await device.Read(sector, buffer) != IoStatus::kOk) {
    co_return ProbeCheck{"read", Severity::kFailed,
                         fmt::format("cannot read {} bytes at sector {}", buffer.size(), sector)};
  }
  co_return ProbeCheck{
      "read", Severity::kPassed,
      fmt::format("the last {} of {} in {} us", FormatSize(buffer.size()), FormatSize(capacity),
                  (runtime.Now() - start) / std::chrono::microseconds(1))};
}

// Sends a compare-and-write whose new image is the contents of kProbeSector, and whose expected
// image is those contents with `last_byte_mask` applied by exclusive or.
Task<ProbeCheck> CheckCompareAndWrite(Runtime& runtime, BlockDevice& device, std::string name,
                                      uint8_t last_byte_mask, IoStatus expected_status) {
  // Another host can change the sector between the two commands.
  constexpr int kMaxAttemptCount = 10;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    Sector contents{};
    if (co_await device.Read(kProbeSector, contents) != IoStatus::kOk) {
      co_return ProbeCheck{name, Severity::kFailed,
                           fmt::format("cannot read sector {}", kProbeSector)};
    }
    Sector expected = contents;
    expected.back() ^= last_byte_mask;
    const Instant start = runtime.Now();
    const IoStatus status = co_await device.CompareAndWrite(kProbeSector, expected, contents);
    if (status == expected_status) {
      co_return ProbeCheck{
          name, Severity::kPassed,
          fmt::format("{} in {} us", status == IoStatus::kOk ? "applied" : "refused",
                      (runtime.Now() - start) / std::chrono::microseconds(1))};
    }
    if (status == IoStatus::kReservationConflict) {
      co_return ProbeCheck{name, Severity::kUnverified, "other initiators have reserved the LUN"};
    }
    if (status == IoStatus::kOk) {
      co_return ProbeCheck{name, Severity::kFailed, "applied although the last byte differed"};
    }
    if (status != IoStatus::kMiscompare) {
      co_return ProbeCheck{name, Severity::kFailed, "the command failed or had no answer"};
    }
  }
  co_return ProbeCheck{name, Severity::kFailed, "refused although the contents were equal"};
}

// Adds the checks of ProbeCommands to `report`, and the rates if they pass.
Task<> AddCommandResults(Runtime& runtime, BlockDevice& device, ProbeReport& report) {
  const std::vector<ProbeCheck> checks = co_await ProbeCommands(runtime, device);
  report.checks.insert(report.checks.end(), checks.begin(), checks.end());
  if (std::ranges::max(checks, {}, &ProbeCheck::severity).severity == Severity::kPassed) {
    report.rates = co_await MeasureRates(runtime, device, kProbeSector);
  }
}

Task<Result<ProbeReport>> ProbeScsiDevice(Runtime& runtime, scsi::ScsiDevice& device) {
  if (const Status status = co_await device.Open(); !status) {
    if (device.GetChecks().empty()) {
      co_return tl::unexpected(status.error());
    }
    co_return ProbeReport{.checks = device.GetChecks()};
  }
  const bool needs_key = device.IsUnverified() && device.HasReservations();
  const Status registration =
      needs_key ? co_await device.Register(runtime.GenerateRandom() | 1) : Status();
  ProbeReport report = {.checks = device.GetChecks()};
  if (!registration) {
    report.checks.push_back(
        {"registration", Severity::kUnverified, registration.error().ToString()});
  } else if (!device.IsUnverified()) {
    co_await AddCommandResults(runtime, device, report);
  }
  CO_RETURN_IF_ERROR(co_await device.RemoveTemporaryKey());
  co_return report;
}

Task<Result<ProbeReport>> ProbeDiskServer(Runtime& runtime, BlockDevice& device) {
  ProbeReport report;
  co_await AddCommandResults(runtime, device, report);
  const bool needs_key = report.checks.back().severity == Severity::kUnverified;
  if (needs_key) {
    CO_RETURN_IF_ERROR(co_await device.Register(runtime.GenerateRandom() | 1));
    report = {};
    co_await AddCommandResults(runtime, device, report);
    CO_RETURN_IF_ERROR(co_await device.Register(0));
  }
  report.checks.push_back(device.HasReservations()
                              ? ProbeCheck{"reservations", Severity::kPassed, "supported"}
                              : ProbeCheck{"reservations", Severity::kWarning,
                                           "the disk server runs without --reservations"});
  co_return report;
}

}  // namespace

Task<std::vector<ProbeCheck>> ProbeCommands(Runtime& runtime, BlockDevice& device) {
  std::vector<ProbeCheck> checks;
  checks.push_back(co_await CheckRead(runtime, device));
  checks.push_back(co_await CheckCompareAndWrite(runtime, device, "compare-and-write mismatch", 1,
                                                 IoStatus::kMiscompare));
  checks.push_back(
      co_await CheckCompareAndWrite(runtime, device, "compare-and-write match", 0, IoStatus::kOk));
  co_return checks;
}

Result<ProbeReport> ProbeDevice(DeviceOptions options) {
  options.has_repeating_images = true;
  options.allows_atomicity_defect = true;
  EventLoop loop;
  std::unique_ptr<BlockDevice> device;
  const absl::Cleanup destroy_tasks = [&] { loop.DestroyTasks(); };
  if (IsDiskServerLocation(options.location)) {
    ASSIGN_OR_RETURN(device, loop.Run(OpenDevice(loop, options)));
    return loop.Run(ProbeDiskServer(loop, *device));
  }
  ASSIGN_OR_RETURN(device, scsi::CreateScsiDevice(loop, options));
  return loop.Run(ProbeScsiDevice(loop, static_cast<scsi::ScsiDevice&>(*device)));
}

}  // namespace diskbound
