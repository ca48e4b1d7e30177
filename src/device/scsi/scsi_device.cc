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
  if (command.kind == Command::Kind::kUnmap) {
    CHECK(command.unmap_sector_count > 0 && command.unmap_sector_count <= GetMaxUnmapSectorCount());
    co_return co_await ExecuteTransfer(command);
  }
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
  const Reply reply = co_await SendTransfer(command);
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
      if (reply.sense_key == SenseKey::kDataProtect) {
        co_return IoStatus::kNoSpace;
      }
      spdlog::error("the LUN rejected a command for {} bytes at sector {}: {}", command.GetSize(),
                    command.sector, reply.description);
      co_return IoStatus::kFailed;
    default:
      co_return IoStatus::kUnknown;
  }
}

Task<Reply> ScsiDevice::SendOnce(Command command) {
  const bool is_read = command.kind == Command::Kind::kRead;
  const std::optional<DurabilityPolicy> policy = report_.properties.durability;
  // While a reservation hides the cache's settings, a read uses FUA unless the LUN rejects that.
  const bool uses_fua = !policy || (is_read ? policy->reads_with_fua : policy->writes_with_fua);
  const Instant send_time = paths_.GetRuntime().Now();
  Reply reply = co_await paths_.Send(EncodeCommand(command, uses_fua), command.priority);
  if (!policy && reply.sense_key == SenseKey::kIllegalRequest) {
    reply = co_await paths_.Send(EncodeCommand(command, false), command.priority);
  }
  if (reply.outcome == Outcome::kGood && command.kind != Command::Kind::kUnmap) {
    sector_errors_.RecordSuccess(command.kind, send_time);
    if (!is_read) {
      protection_deadline_.reset();
    }
  }
  co_return reply;
}

Task<Reply> ScsiDevice::SendTransfer(Command command) {
  Runtime& runtime = paths_.GetRuntime();
  const Instant deadline = runtime.Now() + paths_.GetCommandTimeout();
  Reply reply = co_await SendOnce(command);
  // Nothing depends on an unmap, so its rejection is final whatever the cause.
  if (command.kind == Command::Kind::kUnmap) {
    co_return reply;
  }
  const Instant rejection_time = runtime.Now();
  // A heartbeat must not spend the lease on one sector.
  const Instant damage_time = command.priority == Priority::kHeartbeat
                                  ? std::min(deadline, rejection_time + paths_.GetPathTimeout())
                                  : deadline;
  for (Duration delay = kRetryDelay; reply.outcome == Outcome::kRejected && !IsSectorError(reply);
       delay = GetNextRetryDelay(delay)) {
    const bool is_due =
        runtime.Now() >= damage_time || sector_errors_.OverlapsSectorError(command, runtime.Now());
    if (is_due && MayBeSectorError(reply) && co_await IsLunExecuting(command, rejection_time)) {
      // The LUN may have recovered since the last rejection.
      reply = co_await SendOnce(command);
      if (MayBeSectorError(reply)) {
        sector_errors_.RecordSectorError(command, runtime.Now());
        co_return reply;
      }
      continue;
    }
    LogLunState(command, reply);
    if (command.kind != Command::Kind::kRead && reply.sense_key == SenseKey::kDataProtect) {
      // Queries write too, so a lasting protection must not delay each of them.
      protection_deadline_ = protection_deadline_.value_or(deadline);
      if (reply.sense_code == kSpaceAllocationFailed ||
          runtime.Now() >= std::min(deadline, *protection_deadline_)) {
        co_return reply;
      }
    } else if (runtime.Now() >= deadline) {
      co_return Reply{.outcome = Outcome::kNoAnswer};
    }
    co_await runtime.Sleep(delay);
    reply = co_await SendOnce(command);
  }
  co_return reply;
}

Task<bool> ScsiDevice::IsLunExecuting(Command command, Instant rejection_time) {
  Runtime& runtime = paths_.GetRuntime();
  if (command.kind == Command::Kind::kRead &&
      !sector_errors_.HasEvidence(command.kind, rejection_time, runtime.Now())) {
    // A fixed sector could be damaged too, or stay in the array's cache during a failure.
    Sector contents{};
    std::ignore =
        co_await SendOnce({.kind = Command::Kind::kRead,
                           .priority = command.priority,
                           .sector = SectorNumber(runtime.GenerateRandom() % GetSectorCount()),
                           .destination = contents});
  }
  co_return sector_errors_.HasEvidence(command.kind, rejection_time, runtime.Now());
}

void ScsiDevice::LogLunState(const Command& command, const Reply& reply) {
  if (const Instant now = paths_.GetRuntime().Now(); now >= next_state_log_time_) {
    next_state_log_time_ = now + std::chrono::minutes(1);
    spdlog::error("the LUN rejects {}: {}",
                  command.kind == Command::Kind::kRead ? "reads" : "writes", reply.description);
  }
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
