#include "device/scsi/scsi_device.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "device/command_parts.h"
#include "device/retry.h"
#include "device/scsi/sg_transport.h"

namespace diskbound::scsi {
namespace {

auto FindUnverifiedCheck(const LunReport& report) {
  return std::ranges::find(report.checks, ProbeCheck::Severity::kUnverified, &ProbeCheck::severity);
}

}  // namespace

Task<Status> ScsiDevice::Open() {
  if (options_.is_exclusive) {
    CO_RETURN_IF_ERROR(paths_.GetTransport().AcquireExclusiveUse());
  }
  CO_RETURN_IF_ERROR(co_await paths_.Connect());
  CO_ASSIGN_OR_RETURN(report_, co_await InspectLun(paths_, options_));
  CO_RETURN_IF_ERROR(CheckFitness());
  paths_.GetRuntime().Spawn(MonitorPaths());
  paths_.GetRuntime().Spawn(MonitorReservation());
  co_return {};
}

bool ScsiDevice::IsUnverified() const {
  return FindUnverifiedCheck(report_) != report_.checks.end();
}

Status ScsiDevice::CheckFitness() const {
  if (report_.checks.back().severity == ProbeCheck::Severity::kFailed) {
    return MakeError(ENOTSUP, "the LUN is unfit for a volume: {}", report_.checks.back().detail);
  }
  return {};
}

Task<IoStatus> ScsiDevice::Execute(Command command) {
  const size_t size = command.GetSize();
  CHECK(size > 0 && size <= kMaxTransferSize && size % kSectorSize == 0);
  const size_t limit = report_.properties.max_transfer_size;
  if (size <= limit) {
    co_return co_await ExecuteTransfer(command);
  }
  co_return co_await ExecuteInParts(command, limit,
                                    [&](Command part) { return ExecuteTransfer(part); });
}

Task<IoStatus> ScsiDevice::ExecuteTransfer(Command command) {
  const bool is_read = command.kind == Command::Kind::kRead;
  if (!is_read && options_.is_read_only) {
    co_return IoStatus::kFailed;
  }
  const std::optional<DurabilityPolicy> policy = report_.properties.durability;
  if (!policy && !is_read) {
    co_return IoStatus::kReservationConflict;
  }
  // While a reservation hides the cache's settings, a read uses FUA unless the LUN rejects that.
  const bool uses_fua = !policy || (is_read ? policy->reads_with_fua : policy->writes_with_fua);
  Reply reply = co_await paths_.Send(EncodeCommand(command, uses_fua), command.priority);
  if (!policy && reply.sense_key == SenseKey::kIllegalRequest) {
    reply = co_await paths_.Send(EncodeCommand(command, false), command.priority);
  }
  switch (reply.outcome) {
    case Outcome::kGood:
      // A target can transfer part of a READ or WRITE and still report GOOD.
      if (reply.data.size() != command.destination.size() ||
          (command.kind == Command::Kind::kWrite && reply.residual_size != 0)) {
        co_return IoStatus::kUnknown;
      }
      std::ranges::copy(reply.data, command.destination.begin());
      co_return IoStatus::kOk;
    case Outcome::kMiscompare:
      if (command.kind != Command::Kind::kCompareAndWrite) {
        co_return IoStatus::kFailed;
      }
      co_return co_await VerifyMiscompare(command);
    case Outcome::kReservationConflict:
      co_return IoStatus::kReservationConflict;
    case Outcome::kRejected:
      co_return ReportRejection(command, reply);
    default:
      co_return IoStatus::kUnknown;
  }
}

IoStatus ScsiDevice::ReportRejection(const Command& command, const Reply& reply) {
  const bool is_pool_full = command.kind != Command::Kind::kRead &&
                            reply.sense_key == SenseKey::kDataProtect &&
                            reply.sense_code == kSpaceAllocationFailed;
  if (!is_pool_full) {
    spdlog::error("the LUN rejected a command for {} bytes at sector {}: {}", command.GetSize(),
                  command.sector, reply.description);
    return IoStatus::kFailed;
  }
  if (const Instant now = paths_.GetRuntime().Now(); now >= next_full_pool_log_time_) {
    next_full_pool_log_time_ = now + std::chrono::minutes(1);
    spdlog::error("the LUN rejects writes: {}", reply.description);
  }
  return IoStatus::kNoSpace;
}

Task<IoStatus> ScsiDevice::VerifyMiscompare(Command command) {
  if (options_.has_repeating_images) {
    co_return IoStatus::kMiscompare;
  }
  co_return co_await ResolveMiscompare(command.source, [&]() -> Task<Result<Sector>> {
    Sector contents{};
    if (co_await Read(command.sector, contents, command.priority) != IoStatus::kOk) {
      co_return MakeError(EIO);
    }
    co_return contents;
  });
}

Task<Status> ScsiDevice::Drain() {
  if (!HasReservations()) {
    co_return MakeError(ErrorKind::kCannotDrain,
                        "an earlier process may have used a path that no longer exists");
  }
  if (!has_registered_) {
    // Exclusive use proves that the commands of earlier processes have left this host.
    CO_RETURN_IF_ERROR(paths_.GetTransport().AcquireExclusiveUse());
    CO_RETURN_IF_ERROR(co_await paths_.VerifyAllPaths());
  }
  co_return co_await paths_.WaitUntilDrained();
}

Task<Status> ScsiDevice::Register(uint64_t key) {
  CHECK(HasReservations());
  if (options_.is_read_only) {
    co_return MakeError(EROFS, "the device is open for reading only");
  }
  if (key == 0) {
    co_return co_await reservations_.Unregister(Reservations::UnregisterMode::kKeepReservation);
  }
  CO_RETURN_IF_ERROR(co_await reservations_.Register(key));
  has_registered_ = true;
  CO_RETURN_IF_ERROR(co_await CompleteInspection(paths_, report_));
  CO_RETURN_IF_ERROR(CheckFitness());
  if (IsUnverified()) {
    co_return MakeError(EROFS, "{}", FindUnverifiedCheck(report_)->detail);
  }
  co_return {};
}

Task<Status> ScsiDevice::RemoveTemporaryKey() {
  return reservations_.Unregister(Reservations::UnregisterMode::kRemoveKey);
}

Task<Status> ScsiDevice::PreemptAndAbort(uint64_t victim_key) {
  CHECK(HasReservations());
  return reservations_.PreemptAndAbort(victim_key);
}

Task<Status> ScsiDevice::ResetLun() {
  const std::shared_ptr<Path> path = paths_.SelectWritePath();
  if (!path) {
    co_return MakeError(ErrorKind::kUnavailable, "no registered path is in service");
  }
  const Reply reply = co_await path->SendWithRetry(EncodeLunReset(), paths_.GetCommandTimeout());
  if (reply.outcome != Outcome::kGood) {
    co_return MakeCommandError("LOGICAL UNIT RESET", reply);
  }
  co_return {};
}

Task<> ScsiDevice::MonitorPaths() {
  while (true) {
    // One second with the default command timeout.
    co_await paths_.GetRuntime().Sleep(paths_.GetPathTimeout() / 3);
    paths_.Refresh();
  }
}

Task<> ScsiDevice::MonitorReservation() {
  while (true) {
    // Sooner while heartbeats wait for a path to be admitted.
    for (int count = 0; count < 3; ++count) {
      co_await paths_.GetRuntime().Sleep(paths_.GetPathTimeout() / 3);
      if (!paths_.HasWritePath() && paths_.MayWrite(paths_.GetKey())) {
        break;
      }
    }
    co_await reservations_.Maintain();
  }
}

Result<std::unique_ptr<ScsiDevice>> CreateScsiDevice(EventLoop& loop,
                                                     const DeviceOptions& options) {
  ASSIGN_OR_RETURN(auto transport,
                   OpenSgTransport(loop, options.location, options.command_timeout));
  return std::make_unique<ScsiDevice>(loop, std::move(transport), options);
}

Task<Result<std::unique_ptr<BlockDevice>>> OpenScsiDevice(EventLoop& loop, DeviceOptions options) {
  CO_ASSIGN_OR_RETURN(auto device, CreateScsiDevice(loop, options));
  if (const Status status = co_await device->Open(); !status) {
    co_return MakeError(status.error().code, "{}: {}", options.location, status.error().ToString());
  }
  for (const ProbeCheck& check : device->GetChecks()) {
    if (check.severity == ProbeCheck::Severity::kWarning) {
      spdlog::warn("{}: {}: {}", options.location, check.name, check.detail);
    }
  }
  co_return std::move(device);
}

}  // namespace diskbound::scsi
