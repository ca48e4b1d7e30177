#include "volume/write_channel.h"

#include "runtime/coverage.h"

namespace diskbound {

Task<IoStatus> WriteChannel::Execute(Command command) {
  if (IsRevoked()) {
    co_return IoStatus::kReservationConflict;
  }
  ++command_count_;
  const IoStatus status = co_await volume_.Execute(command);
  if (--command_count_ == 0) {
    idle_.NotifyAll();
  }
  if (status == IoStatus::kReservationConflict) {
    Revoke("the device reports a reservation conflict");
  }
  co_return status;
}

Task<Result<bool>> WriteChannel::Swap(uint64_t sector, const Sector& expected,
                                      const Sector& desired, Priority priority) {
  const Command command = {.kind = Command::Kind::kCompareAndWrite,
                           .priority = priority,
                           .sector = sector,
                           .source = desired,
                           .expected = expected};
  IoStatus status = co_await Execute(command);
  const bool was_unknown = status == IoStatus::kUnknown;
  while (status == IoStatus::kUnknown) {
    CountBranch("channel.swap_resent");
    co_await Sleep(volume_.GetLatency());
    status = co_await Execute(command);
  }
  if (status == IoStatus::kOk) {
    co_return true;
  }
  if (status == IoStatus::kFailed) {
    Revoke(fmt::format("the device refused a compare-and-write of sector {}", sector));
    co_return ReportDamage(sector, "the device refused a compare-and-write",
                           ErrorKind::kMediumError);
  }
  if (status == IoStatus::kReservationConflict) {
    co_return MakeError(was_unknown ? ErrorKind::kUnknownOutcome : ErrorKind::kRevoked, "{}",
                        reason_);
  }
  if (!was_unknown) {
    co_return false;
  }
  // The miscompare may have been against an earlier copy of this very command.
  Sector current{};
  Status read;
  do {
    read = co_await volume_.Read(sector, current, priority);
  } while (HasErrorKind(read, ErrorKind::kUnavailable) && !IsRevoked());
  if (!read) {
    Revoke(fmt::format("cannot read back sector {}", sector));
    co_return MakeError(ErrorKind::kUnknownOutcome, "{}", reason_);
  }
  CountBranch(current == desired ? "channel.own_image_recognized" : "channel.swap_superseded");
  co_return current == desired;
}

Task<Status> WriteChannel::Write(uint64_t sector, std::span<const uint8_t> source,
                                 Priority priority) {
  switch (co_await Execute(
      {.kind = Command::Kind::kWrite, .priority = priority, .sector = sector, .source = source})) {
    case IoStatus::kOk:
      co_return Status();
    case IoStatus::kUnknown:
      CountBranch("channel.write_unknown");
      has_unknown_write_ = true;
      co_return MakeError(ErrorKind::kUnknownOutcome);
    case IoStatus::kReservationConflict:
      co_return MakeError(ErrorKind::kRevoked);
    default:
      co_return ReportDamage(sector, "the device refused a write", ErrorKind::kMediumError);
  }
}

void WriteChannel::Revoke(std::string reason) {
  if (!IsRevoked()) {
    reason_ = std::move(reason);
    revoked_.Set();
  }
}

Task<> WriteChannel::WaitUntilClosed() {
  co_await revoked_.Wait();
  while (command_count_ > 0) {
    co_await idle_.Wait();
  }
}

}  // namespace diskbound
