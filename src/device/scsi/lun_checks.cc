#include "device/scsi/lun_checks.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "device/scsi/reservations.h"

namespace diskbound::scsi {
namespace {

using Severity = ProbeCheck::Severity;

// With less, Path::HasCapacity cannot keep a slot free for a heartbeat.
constexpr size_t kMinQueueDepth = 4;

// NAA 6 with LIO's default company id, which a change of the vendor string leaves as it is.
constexpr const char* kLioDesignatorPrefix = "6001405";

constexpr const char* kDurabilityCheckName = "durability";

bool IsBitSet(std::span<const uint8_t> data, size_t offset, int bit) {
  return (LoadBigEndian(data, offset, 1) >> bit & 1) != 0;
}

Task<Result<ProbeCheck>> CheckDeviceType(PathSet& paths, LunProperties& properties) {
  CO_ASSIGN_OR_RETURN(Buffer data, co_await paths.Query("INQUIRY", EncodeInquiry()));
  data.resize(36);
  std::string model(data.begin() + 8, data.end());
  std::ranges::replace(model, '\0', ' ');
  absl::RemoveExtraAsciiWhitespace(&model);
  if (data[0] != 0) {
    co_return ProbeCheck{"device type", Severity::kFailed,
                         fmt::format("peripheral type {:#04x} is not a connected disk", data[0])};
  }
  // A defect that no harmless command can reveal; journal/lio-compare-and-write.md has the
  // evidence.
  const bool is_lio = model.starts_with("LIO-ORG") ||
                      std::ranges::any_of(paths.GetLunState().identity.designators,
                                          [](const std::string& designator) {
                                            return designator.starts_with(kLioDesignatorPrefix);
                                          });
  if (is_lio && !absl::StrContains(model, "TCMU")) {
    properties.has_atomicity_defect = true;
    co_return ProbeCheck{
        "device type", Severity::kFailed,
        "on LIO's in-kernel backstores (as of Linux 6.12), COMPARE AND WRITE is no longer atomic "
        "once a fenced node has sent one, which corrupts a volume"};
  }
  // dm-multipath activates a port group only for I/O through the map, which this back end bypasses.
  const bool has_implicit_alua = IsBitSet(data, 5, 4);
  const bool has_explicit_alua = IsBitSet(data, 5, 5);
  if (has_explicit_alua && !has_implicit_alua) {
    co_return ProbeCheck{
        "device type", Severity::kWarning,
        "the array has only explicit ALUA, so nodes cannot fail over to a standby port"};
  }
  co_return ProbeCheck{"device type", Severity::kPassed, "SCSI disk " + absl::CHexEscape(model)};
}

Task<Result<ProbeCheck>> CheckPathStates(PathSet& paths, LunProperties& /*properties*/) {
  ProbeCheck check{.name = "paths"};
  std::vector<std::string> descriptions;
  for (const auto& path : paths.GetPaths()) {
    descriptions.push_back(
        path->IsInService()
            ? fmt::format("{} (queue depth {})", path->GetInfo().name, path->GetInfo().queue_depth)
            : fmt::format("{} (no answer)", path->GetInfo().name));
    if (!path->IsInService() || path->GetInfo().queue_depth < kMinQueueDepth) {
      check.severity = Severity::kWarning;
    }
  }
  check.detail = fmt::format("{}", fmt::join(descriptions, ", "));
  co_return check;
}

Task<Result<ProbeCheck>> CheckSectorSize(PathSet& paths, LunProperties& properties) {
  CO_ASSIGN_OR_RETURN(const Buffer data,
                      co_await paths.Query("READ CAPACITY(16)", EncodeReadCapacity()));
  const uint64_t sector_size = LoadBigEndian(data, 8, 4);
  if (sector_size != kSectorSize) {
    co_return ProbeCheck{
        "sector size", Severity::kFailed,
        fmt::format(
            "the logical sector size is {} bytes; compare-and-write needs 512 (512n or 512e)",
            sector_size)};
  }
  properties.sector_count = LoadBigEndian(data, 0, 8) + 1;
  properties.is_thin = IsBitSet(data, 14, 7);                    // LBPME
  properties.are_unmapped_sectors_zero = IsBitSet(data, 14, 6);  // LBPRZ
  co_return ProbeCheck{"sector size", Severity::kPassed, "512 bytes"};
}

// Returns no data if the LUN lacks the page.
Task<Result<Buffer>> ReadOptionalPage(PathSet& paths, VpdPage page) {
  Reply reply = co_await paths.Send(EncodeInquiry(page), Priority::kMetadata);
  if (reply.sense_key == SenseKey::kIllegalRequest) {
    co_return Buffer();
  }
  if (reply.outcome != Outcome::kGood) {
    co_return MakeCommandError("INQUIRY", reply);
  }
  co_return std::move(reply.data);
}

Task<Result<ProbeCheck>> CheckProvisioning(PathSet& paths, LunProperties& properties) {
  if (!properties.is_thin) {
    co_return ProbeCheck{"provisioning", Severity::kPassed,
                         "the LUN does not report thin provisioning"};
  }
  CO_ASSIGN_OR_RETURN(const Buffer page, co_await ReadOptionalPage(paths, VpdPage::kBlockLimits));
  // Without LBPRZ, an unmapped sector could return an earlier image of a record.
  const bool accepts_descriptors = LoadBigEndian(page, 24, 4) > 0;
  if (properties.are_unmapped_sectors_zero && accepts_descriptors) {
    properties.max_unmap_sector_count = LoadBigEndian(page, 20, 4);
    properties.unmap_granularity.sector_count = std::max<uint32_t>(LoadBigEndian(page, 28, 4), 1);
    // The highest bit is UGAVALID.
    if (IsBitSet(page, 32, 7)) {
      properties.unmap_granularity.alignment = LoadBigEndian(page, 32, 4) & INT32_MAX;
    }
  }
  co_return ProbeCheck{
      "provisioning", Severity::kWarning,
      fmt::format("the LUN is thin, so its pool needs room for 1.3 times the volume's peak use; {}",
                  properties.max_unmap_sector_count > 0
                      ? "`diskbound trim` returns free space to it"
                      : "it has no UNMAP that zeroes sectors, so `diskbound trim` cannot work")};
}

Task<Result<ProbeCheck>> CheckTransferLimit(PathSet& paths, LunProperties& properties) {
  CO_ASSIGN_OR_RETURN(const Buffer page, co_await ReadOptionalPage(paths, VpdPage::kBlockLimits));
  // A limit of 0 means none.
  const size_t target_limit = LoadBigEndian(page, 8, 4) * kSectorSize;
  properties.max_transfer_size =
      std::min(paths.GetMaxTransferSize(), target_limit == 0 ? kMaxTransferSize : target_limit);
  co_return ProbeCheck{"transfer limit", Severity::kPassed,
                       fmt::format("{} bytes per command", properties.max_transfer_size)};
}

bool IsWriteAccessDenied(const Reply& reply) {
  return reply.outcome == Outcome::kReservationConflict ||
         reply.sense_key == SenseKey::kDataProtect;
}

Task<Result<ProbeCheck>> CheckDurability(PathSet& paths, LunProperties& properties) {
  CO_ASSIGN_OR_RETURN(const Buffer page,
                      co_await ReadOptionalPage(paths, VpdPage::kExtendedInquiry));
  // NV_SUP without V_SUP. A target that sets neither may not implement the bits.
  if (LoadBigEndian(page, 1, 1) == static_cast<uint8_t>(VpdPage::kExtendedInquiry) &&
      IsBitSet(page, 6, 1) && !IsBitSet(page, 6, 0)) {
    properties.durability = DurabilityPolicy();
    co_return ProbeCheck{kDurabilityCheckName, Severity::kPassed,
                         "non-volatile cache, FUA not needed"};
  }
  Reply reply = co_await paths.Send(EncodeCachingModeSense(), Priority::kMetadata);
  if (reply.outcome == Outcome::kReservationConflict) {
    co_return ProbeCheck{kDurabilityCheckName, Severity::kUnverified,
                         "other hosts have reserved the LUN"};
  }
  if (reply.sense_key == SenseKey::kIllegalRequest) {
    reply.data.clear();
  } else if (reply.outcome != Outcome::kGood) {
    co_return MakeCommandError("MODE SENSE(10)", reply);
  }
  const bool has_fua = IsBitSet(reply.data, 3, 4);  // DPOFUA
  const bool has_write_cache = MayHaveWriteCache(reply.data);
  // SYNCHRONIZE CACHE also succeeds after a reset has emptied the cache, and Linux can consume the
  // unit attention that reports the reset.
  if (has_write_cache && !has_fua) {
    co_return ProbeCheck{
        kDurabilityCheckName, Severity::kFailed,
        "the LUN may have a volatile write cache and does not support FUA; disable "
        "the cache, or have the array report it as non-volatile"};
  }
  properties.durability =
      DurabilityPolicy{.reads_with_fua = has_write_cache, .writes_with_fua = has_fua};
  paths.GetLunState().has_disabled_cache = !has_fua;
  co_return ProbeCheck{
      kDurabilityCheckName, Severity::kPassed,
      fmt::format("write cache {}, FUA {}", has_write_cache ? "enabled" : "disabled",
                  has_fua ? "supported" : "not needed")};
}

ProbeCheck MakeReservationWarning(std::string_view reason) {
  return {"reservations", Severity::kWarning,
          fmt::format("{}; a failed node's pool will stay in quarantine "
                      "until an operator releases it",
                      reason)};
}

Task<Result<ProbeCheck>> CheckReservationCapabilities(PathSet& paths, LunProperties& properties) {
  const Reply capabilities = co_await paths.Send(
      EncodeReserveIn(ReserveInAction::kReportCapabilities), Priority::kMetadata);
  if (capabilities.sense_key == SenseKey::kIllegalRequest) {
    co_return MakeReservationWarning("persistent reservations are not supported");
  }
  if (capabilities.outcome != Outcome::kGood) {
    co_return MakeCommandError("REPORT CAPABILITIES", capabilities);
  }
  if (!IsBitSet(capabilities.data, 2, 0)) {  // PTPL_C
    co_return MakeReservationWarning("reservations do not persist through power loss (APTPL)");
  }
  const bool has_type_mask = IsBitSet(capabilities.data, 3, 7);
  if (has_type_mask && !IsBitSet(capabilities.data, 4, 7)) {  // WR_EX_AR
    co_return MakeReservationWarning(
        "Write Exclusive, All Registrants reservations are not supported");
  }
  properties.has_reservations = true;
  co_return ProbeCheck{"reservations", Severity::kPassed,
                       "Write Exclusive, All Registrants, with APTPL"};
}

Task<Result<ProbeCheck>> CheckReservations(PathSet& paths, LunProperties& properties) {
  CO_ASSIGN_OR_RETURN(ProbeCheck check, co_await CheckReservationCapabilities(paths, properties));
  if (!properties.has_reservations) {
    co_return check;
  }
  // No capability bit covers PREEMPT AND ABORT. With keys that nobody has, it can only conflict.
  Runtime& runtime = paths.GetRuntime();
  const Reply preemption = co_await paths.Send(
      EncodeReserveOut(ReserveOutAction::kPreemptAndAbort, runtime.GenerateRandom() | 1,
                       runtime.GenerateRandom() | 1),
      Priority::kMetadata);
  if (preemption.sense_key == SenseKey::kIllegalRequest) {
    properties.has_reservations = false;
    co_return MakeReservationWarning("PREEMPT AND ABORT is not supported");
  }
  if (preemption.outcome != Outcome::kReservationConflict &&
      preemption.sense_key != SenseKey::kDataProtect) {
    co_return MakeCommandError("PREEMPT AND ABORT with an unregistered key", preemption);
  }
  check.detail += " and PREEMPT AND ABORT";
  co_return check;
}

// Returns whether the LUN is reserved and one of this host's paths is not registered.
Task<Result<bool>> IsExcludedByReservation(PathSet& paths) {
  CO_ASSIGN_OR_RETURN(const uint8_t type, co_await ReadReservationType(paths));
  if (type == 0) {
    co_return false;
  }
  for (const auto& path : paths.GetPathsInService()) {
    // Replacing key 0 with key 0 changes nothing, and conflicts exactly on a registered path.
    const Reply reply = co_await path->SendWithRetry(
        EncodeReserveOut(ReserveOutAction::kRegister, 0, 0), paths.GetCommandTimeout());
    if (reply.outcome != Outcome::kReservationConflict) {
      co_return true;
    }
  }
  co_return false;
}

// Sends a COMPARE AND WRITE that must miscompare, since a target can advertise the command and lack
// it.
Task<Result<ProbeCheck>> CheckCompareAndWriteAt(PathSet& paths, const LunProperties& properties,
                                                SectorNumber sector) {
  const std::string name = "compare-and-write support";
  if (!properties.durability) {
    co_return ProbeCheck{name, Severity::kUnverified, "the durability check must pass first"};
  }
  const bool has_fua = properties.durability->writes_with_fua;
  // A COMPARE AND WRITE that meets a reservation conflict provokes LIO's defect.
  if (properties.has_reservations && paths.GetKey() == 0) {
    CO_ASSIGN_OR_RETURN(const bool is_excluded, co_await IsExcludedByReservation(paths));
    if (is_excluded) {
      co_return ProbeCheck{name, Severity::kUnverified, "other hosts have reserved the LUN"};
    }
  }

  Sector contents{};
  const Request read = EncodeCommand({.sector = sector, .destination = contents},
                                     /*force_unit_access=*/false);
  CO_ASSIGN_OR_RETURN(const Buffer data, co_await paths.Query("READ(16)", read));
  if (data.size() != kSectorSize) {
    co_return MakeError(EIO, "READ(16) returned {} of {} bytes", data.size(), kSectorSize);
  }
  // A target that wrongly skips the comparison writes back what the sector holds.
  Sector expected{};
  std::ranges::generate(expected, [&] { return paths.GetRuntime().GenerateRandom(256); });
  const Reply reply = co_await paths.Send(EncodeCommand({.kind = Command::Kind::kCompareAndWrite,
                                                         .sector = sector,
                                                         .source = data,
                                                         .expected = expected},
                                                        has_fua),
                                          Priority::kMetadata);

  if (reply.outcome == Outcome::kMiscompare) {
    co_return ProbeCheck{name, Severity::kPassed, "the LUN executes COMPARE AND WRITE"};
  }
  if (reply.outcome == Outcome::kGood) {
    co_return ProbeCheck{name, Severity::kFailed,
                         "COMPARE AND WRITE succeeded although the contents differed"};
  }
  if (IsWriteAccessDenied(reply)) {
    co_return ProbeCheck{name, Severity::kUnverified,
                         "this host may not write: " + reply.description};
  }
  if (reply.sense_key == SenseKey::kIllegalRequest) {
    co_return ProbeCheck{name, Severity::kFailed,
                         fmt::format("the LUN rejects COMPARE AND WRITE{}: {}",
                                     has_fua ? " with FUA" : "", reply.description)};
  }
  co_return MakeCommandError("COMPARE AND WRITE", reply);
}

// Tries the sectors of the superblock and of its copy, since a volume works without either.
Task<Result<ProbeCheck>> CheckCompareAndWrite(PathSet& paths, LunProperties& properties) {
  constexpr SectorNumber kFallbackSector(128);
  Result<ProbeCheck> check = co_await CheckCompareAndWriteAt(paths, properties, SectorNumber(0));
  if (HasErrorCode(check, EIO)) {
    check = co_await CheckCompareAndWriteAt(paths, properties, kFallbackSector);
  }
  co_return check;
}

}  // namespace

Task<Result<LunReport>> InspectLun(PathSet& paths, const DeviceOptions& options) {
  std::vector checks = {CheckDeviceType, CheckPathStates, CheckSectorSize, CheckTransferLimit,
                        CheckDurability};
  if (options.is_read_only) {
    checks.push_back(CheckReservationCapabilities);
  } else {
    checks.insert(checks.end(), {CheckProvisioning, CheckReservations, CheckCompareAndWrite});
  }
  LunReport report;
  for (const auto run_check : checks) {
    CO_ASSIGN_OR_RETURN(report.checks.emplace_back(), co_await run_check(paths, report.properties));
    const bool is_allowed = run_check == CheckDeviceType && options.allows_atomicity_defect &&
                            report.properties.has_atomicity_defect;
    Severity& severity = report.checks.back().severity;
    if (severity == Severity::kFailed && run_check == CheckDurability && options.is_read_only) {
      severity = Severity::kWarning;
    }
    if (severity == Severity::kFailed && !is_allowed) {
      co_return report;
    }
  }
  co_return report;
}

Task<Status> CompleteInspection(PathSet& paths, LunReport& report) {
  for (size_t index = 0; index < report.checks.size(); ++index) {
    ProbeCheck& check = report.checks[index];
    if (check.severity != Severity::kUnverified) {
      continue;
    }
    const auto run_check =
        check.name == kDurabilityCheckName ? CheckDurability : CheckCompareAndWrite;
    CO_ASSIGN_OR_RETURN(check, co_await run_check(paths, report.properties));
    if (check.severity == Severity::kFailed) {
      report.checks.resize(index + 1);
    }
  }
  co_return {};
}

}  // namespace diskbound::scsi
