#include "volume/volume.h"

#include <spdlog/spdlog.h>

#include "runtime/coverage.h"

namespace diskbound {

tl::unexpected<Error> MakeDamageError(int code, uint64_t sector, std::string_view description) {
  return MakeError(code, "{} {} (block {}): {}", kDamagePrefix, sector, sector / kSectorsPerBlock,
                   description);
}

tl::unexpected<Error> ReportDamage(uint64_t sector, std::string_view description) {
  tl::unexpected<Error> error = MakeDamageError(EIO, sector, description);
  spdlog::error("{}", error.value().message);
  return error;
}

Task<IoStatus> Volume::Execute(Command command) {
  const Instant start = runtime_.Now();
  const IoStatus status = co_await device_.Execute(command);
  if (command.GetSize() == kSectorSize) {
    // The bounds keep one stalled command from slowing down every retry after it.
    const Duration sample = std::clamp<Duration>(
        runtime_.Now() - start, std::chrono::microseconds(20),
        std::min<Duration>(latency_ * 8, superblock_.GetHeartbeatInterval() / 2));
    latency_ += (sample - latency_) / 8;
  }
  co_return status;
}

Task<Status> Volume::Read(uint64_t sector, std::span<uint8_t> destination, Priority priority) {
  for (Backoff backoff(*this);;) {
    const IoStatus status = co_await Execute({.kind = Command::Kind::kRead,
                                              .priority = priority,
                                              .sector = sector,
                                              .destination = destination});
    if (status == IoStatus::kOk) {
      co_return Status();
    }
    if (status != IoStatus::kUnknown) {
      co_return ReportDamage(sector, "the device refused a read");
    }
    CountBranch("volume.read_retried");
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

Sector Volume::EncodeBare(RecordAddress address, Bytes body) const {
  return EncodeBareRecord(address, std::move(body), superblock_.volume_key,
                          runtime_.GenerateRandom());
}

Task<Status> Backoff::Wait() {
  const Superblock& superblock = volume_.GetSuperblock();
  // A node that was itself paused for the whole period has not tried yet, so it gets one retry.
  if (GetElapsedTime() >= superblock.lease_period && ++expired_wait_count_ > 1) {
    CountBranch("volume.deadline_expired");
    co_return MakeError(EAGAIN, "no progress within the lease period");
  }
  const Duration mean =
      std::min<Duration>(volume_.GetLatency() * factor_, superblock.GetHeartbeatInterval() / 4);
  factor_ = std::min(factor_ * 2, max_factor_);
  Runtime& runtime = volume_.GetRuntime();
  co_await runtime.Sleep(mean / 2 + Duration(runtime.GenerateRandom(mean.count())));
  co_return Status();
}

}  // namespace diskbound
