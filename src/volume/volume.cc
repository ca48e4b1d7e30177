#include "volume/volume.h"

#include "runtime/coverage.h"
#include "volume/backoff.h"

namespace diskbound {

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

}  // namespace diskbound
