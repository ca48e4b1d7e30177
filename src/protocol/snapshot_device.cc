#include "protocol/snapshot_device.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/concurrency.h"

namespace diskbound {

Task<bool> IsWriteProtected(Runtime& runtime, BlockDevice& device) {
  Sector contents{};
  if (co_await device.Read(kSuperblockSector, contents) != IoStatus::kOk) {
    co_return false;
  }
  Sector expected{};
  std::ranges::generate(expected, [&] { return runtime.GenerateRandom(256); });
  IoStatus status = co_await device.CompareAndWrite(kSuperblockSector, expected, contents);
  // As in a join, the drain keeps the new key from readmitting this host's earlier commands.
  if (status == IoStatus::kReservationConflict && device.HasReservations() &&
      co_await device.Drain()) {
    // On a write-protected SCSI LUN, this registers the key and then fails with EROFS.
    std::ignore = co_await device.Register(runtime.GenerateRandom() | 1);
    status = co_await device.CompareAndWrite(kSuperblockSector, expected, contents);
    std::ignore = co_await device.Register(0);
  }
  co_return status == IoStatus::kNoSpace;
}

Task<tl::expected<uint64_t, IoStatus>> SnapshotDevice::ReadActivityDigest() {
  Sector record{};
  Bytes slots(superblock_.slot_count * kSectorSize);
  const auto [record_status, slot_status] =
      co_await WhenBoth(device_.Read(Superblock::GetVolumeAddress().sector, record),
                        device_.Read(kSlotTableSector, slots));
  if (record_status != IoStatus::kOk || slot_status != IoStatus::kOk) {
    co_return tl::unexpected(record_status != IoStatus::kOk ? record_status : slot_status);
  }
  co_return ComputeChecksum(slots, ComputeChecksum(record, 0));
}

Task<Status> SnapshotDevice::StartWatching() {
  constexpr int kObservedHeartbeatCount = 3;
  const auto first_digest = co_await ReadActivityDigest();
  co_await runtime_.Sleep(superblock_.GetHeartbeatInterval() * kObservedHeartbeatCount);
  const auto digest = co_await ReadActivityDigest();
  if (!first_digest || !digest) {
    co_return MakeError(EIO,
                        "cannot read the volume record or the slots of the write-protected LUN; "
                        "`diskbound extract` works without them");
  }
  if (*digest != *first_digest) {
    co_return MakeError(EBUSY,
                        "the LUN refuses this host's writes, but other hosts are changing it; a "
                        "read-only mount of a volume in use needs write access");
  }
  first_digest_ = *digest;
  runtime_.Spawn(WatchActivity());
  co_return Status();
}

Task<IoStatus> SnapshotDevice::ConfirmUnchanged() {
  const uint64_t earlier_check_count = started_check_count_;
  const Semaphore::Permit permit = co_await check_mutex_.Acquire();
  if (first_digest_ && !HasChanged() && started_check_count_ == earlier_check_count) {
    ++started_check_count_;
    const auto digest = co_await ReadActivityDigest();
    last_check_status_ = digest ? IoStatus::kOk : digest.error();
    if (digest && *digest != first_digest_) {
      spdlog::error("the write-protected LUN has changed, so all reads fail; mount it again");
      changed_.Set();
      // The caller of WaitForChange runs before any read fails.
      co_await runtime_.Sleep({});
    }
  }
  co_return HasChanged() ? IoStatus::kFailed : last_check_status_;
}

// Mapped pages are used without a read.
Task<> SnapshotDevice::WatchActivity() {
  while (!HasChanged()) {
    co_await runtime_.Sleep(superblock_.GetHeartbeatInterval());
    co_await ConfirmUnchanged();
  }
}

Task<IoStatus> SnapshotDevice::ReadWithWrites(SectorNumber sector, std::span<uint8_t> destination,
                                              Priority priority) {
  const IoStatus status = co_await device_.Read(sector, destination, priority);
  const SectorNumber end = sector + destination.size() / kSectorSize;
  for (auto written = written_sectors_.lower_bound(sector);
       written != written_sectors_.end() && written->first < end; ++written) {
    std::ranges::copy(written->second, &destination[(written->first - sector) * kSectorSize]);
  }
  co_return HasChanged() ? IoStatus::kFailed : status;
}

Task<IoStatus> SnapshotDevice::Execute(Command command) {
  if (command.kind == Command::Kind::kRead) {
    const IoStatus status =
        co_await ReadWithWrites(command.sector, command.destination, command.priority);
    co_return status == IoStatus::kOk ? co_await ConfirmUnchanged() : status;
  }
  // A write reads too, which checks its address, and lets other tasks run as a command would.
  Sector current{};
  if (const IoStatus status = co_await ReadWithWrites(command.sector, current, command.priority);
      status != IoStatus::kOk) {
    // A conflict ends the node's incarnation at once, which drops the kernel's pages.
    co_return HasChanged() ? IoStatus::kReservationConflict : status;
  }
  if (command.kind == Command::Kind::kCompareAndWrite &&
      !std::ranges::equal(current, command.expected)) {
    co_return IoStatus::kMiscompare;
  }
  for (size_t index = 0; index < command.source.size() / kSectorSize; ++index) {
    std::copy_n(&command.source[index * kSectorSize], kSectorSize,
                written_sectors_[command.sector + index].begin());
  }
  co_return IoStatus::kOk;
}

}  // namespace diskbound
