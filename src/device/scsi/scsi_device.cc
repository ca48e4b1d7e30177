#include "device/scsi/scsi_device.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "device/scsi/sg_transport.h"

namespace diskbound::scsi {
namespace {

template <typename Byte>
std::span<Byte> GetSlice(std::span<Byte> buffer, size_t offset, size_t size) {
  return buffer.empty() ? buffer : buffer.subspan(offset, std::min(size, buffer.size() - offset));
}

IoStatus CombineStatuses(const std::vector<IoStatus>& statuses) {
  if (std::ranges::count(statuses, statuses.front()) == std::ssize(statuses)) {
    return statuses.front();
  }
  // kReservationConflict would promise that no part took effect.
  const bool is_known = std::ranges::all_of(statuses, [](IoStatus status) {
    return status == IoStatus::kOk || status == IoStatus::kFailed;
  });
  return is_known ? IoStatus::kFailed : IoStatus::kUnknown;
}

}  // namespace

Task<Status> ScsiDevice::Open() {
  if (options_.is_exclusive) {
    CO_RETURN_IF_ERROR(paths_.GetTransport().ClaimExclusiveUse());
  }
  CO_RETURN_IF_ERROR(co_await paths_.Connect());
  CO_ASSIGN_OR_RETURN(report_, co_await InspectLun(paths_, options_.allows_atomicity_defect));
  CO_RETURN_IF_ERROR(CheckFitness());
  paths_.GetRuntime().Spawn(MonitorPaths());
  paths_.GetRuntime().Spawn(MonitorReservation());
  co_return {};
}

bool ScsiDevice::IsUnverified() const {
  return report_.checks.back().verdict == ProbeCheck::Verdict::kUnverified;
}

Status ScsiDevice::CheckFitness() const {
  if (report_.checks.back().verdict == ProbeCheck::Verdict::kFailed) {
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
  std::vector<Task<IoStatus>> transfers;
  for (size_t offset = 0; offset < size; offset += limit) {
    Command part = command;
    part.sector += offset / kSectorSize;
    part.destination = GetSlice(command.destination, offset, limit);
    part.source = GetSlice(command.source, offset, limit);
    transfers.push_back(ExecuteTransfer(part));
  }
  co_return CombineStatuses(co_await WhenAll(std::move(transfers)));
}

Task<IoStatus> ScsiDevice::ExecuteTransfer(Command command) {
  // FUA on a read makes the target destage what it returns. Without a volatile cache, it would only
  // bypass the array's read cache.
  const bool force_unit_access = command.kind == Command::Kind::kRead
                                     ? report_.properties.has_write_cache
                                     : report_.properties.has_fua;
  const Reply reply =
      co_await paths_.Send(EncodeCommand(command, force_unit_access), command.priority);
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
      co_return co_await ResolveMiscompare(command);
    case Outcome::kReservationConflict:
      co_return IoStatus::kReservationConflict;
    case Outcome::kRejected:
      spdlog::error("the LUN rejected a command for {} bytes at sector {}: {}", command.GetSize(),
                    command.sector, reply.description);
      co_return IoStatus::kFailed;
    default:
      co_return IoStatus::kUnknown;
  }
}

Task<IoStatus> ScsiDevice::ResolveMiscompare(Command command) {
  if (options_.has_repeating_images) {
    co_return IoStatus::kMiscompare;
  }
  Sector contents{};
  if (co_await Read(command.sector, contents, command.priority) != IoStatus::kOk) {
    co_return IoStatus::kUnknown;
  }
  co_return std::ranges::equal(contents, command.source) ? IoStatus::kOk : IoStatus::kMiscompare;
}

Task<Status> ScsiDevice::Drain() {
  if (!HasReservations()) {
    co_return MakeError(ErrorKind::kCannotDrain,
                        "an earlier process may have used a path that no longer exists");
  }
  if (!has_registered_) {
    // The claim proves that the commands of earlier processes have left this host.
    CO_RETURN_IF_ERROR(paths_.GetTransport().ClaimExclusiveUse());
    CO_RETURN_IF_ERROR(co_await paths_.VerifyAllPaths());
  }
  co_return co_await paths_.WaitUntilSettled();
}

Task<Status> ScsiDevice::Register(uint64_t key) {
  CHECK(HasReservations());
  if (key == 0) {
    co_return co_await reservations_.Unregister(Reservations::UnregisterMode::kKeepReservation);
  }
  CO_RETURN_IF_ERROR(co_await reservations_.Register(key));
  has_registered_ = true;
  if (IsUnverified()) {
    CO_ASSIGN_OR_RETURN(report_.checks.back(),
                        co_await CheckCompareAndWrite(paths_, report_.properties));
  }
  if (IsUnverified()) {
    co_return MakeError(EROFS, "{}", report_.checks.back().detail);
  }
  co_return CheckFitness();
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
    co_await paths_.GetRuntime().Sleep(paths_.GetFailoverTimeout() / 3);
    co_await paths_.Refresh();
  }
}

Task<> ScsiDevice::MonitorReservation() {
  while (true) {
    co_await paths_.GetRuntime().Sleep(paths_.GetFailoverTimeout());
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
    if (check.verdict == ProbeCheck::Verdict::kWarning) {
      spdlog::warn("{}: {}: {}", options.location, check.name, check.detail);
    }
  }
  co_return std::move(device);
}

}  // namespace diskbound::scsi
