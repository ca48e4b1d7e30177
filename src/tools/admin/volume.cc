#include "tools/admin/volume.h"

#include <algorithm>
#include <boost/uuid/uuid_io.hpp>
#include <ranges>

#include "base/concurrency.h"

namespace diskbound {
namespace {

constexpr int kMaxAttemptCount = 10;
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
// Eight physical sectors of 4 KiB. More in one range indicate a failure of the device.
constexpr size_t kMaxUnreadableSectorCount = 64;

Status ConvertIoStatus(IoStatus status, std::string_view operation, SectorNumber sector) {
  switch (status) {
    case IoStatus::kOk:
    case IoStatus::kMiscompare:
      return {};
    case IoStatus::kReservationConflict:
      return MakeError(ErrorKind::kNotRegistered, "cannot {} sector {}: reservation conflict",
                       operation, sector);
    case IoStatus::kNoSpace:
      return MakeError(ENOSPC, "cannot {} sector {}: the thin pool of the LUN is full", operation,
                       sector);
    case IoStatus::kUnknown:
      return MakeError(ErrorKind::kUnavailable, "cannot {} sector {}: the device does not answer",
                       operation, sector);
    case IoStatus::kFailed:
      break;
  }
  return MakeError(EIO, "cannot {} sector {}: the device refused the command", operation, sector);
}

// For a command whose first attempt had no answer. Returns kUnknown after kMaxAttemptCount in all.
Task<IoStatus> RetryUntilAnswered(Runtime& runtime, std::function<Task<IoStatus>()> send) {
  IoStatus status = IoStatus::kUnknown;
  for (int attempt = 1; status == IoStatus::kUnknown && attempt < kMaxAttemptCount; ++attempt) {
    co_await runtime.Sleep(kRetryDelay);
    status = co_await send();
  }
  co_return status;
}

// Returns nothing if `sector` is unreadable or holds no superblock.
Task<Result<std::optional<Superblock>>> ReadSuperblockCopy(const AdminVolume& volume,
                                                           SectorNumber sector) {
  const Result<Superblock> copy = (co_await volume.ReadSector(sector)).and_then(DecodeSuperblock);
  if (HasErrorKind(copy, ErrorKind::kUnavailable)) {
    co_return tl::unexpected(copy.error());
  }
  co_return copy ? std::optional(*copy) : std::nullopt;
}

// The data area starts at a multiple of 1 MiB, so this reads the last sector of each MiB.
Task<Result<std::optional<Superblock>>> FindSecondCopy(const AdminVolume& volume) {
  constexpr uint64_t kStride = (1 << 20) / kSectorSize;
  // Twice the largest metadata area that mkfs creates by default.
  constexpr uint64_t kMaxSearchSectorCount = (uint64_t{16} << 30) / kSectorSize;
  constexpr size_t kSearchConcurrency = 128;
  std::optional<Superblock> found;
  const auto check_candidate = [&](uint64_t index) -> Task<Status> {
    if (found) {
      co_return Status();
    }
    const SectorNumber sector((index + 1) * kStride - 1);
    CO_ASSIGN_OR_RETURN(const auto copy, co_await ReadSuperblockCopy(volume, sector));
    // A file can contain the superblock of another volume.
    if (copy && GetSecondCopySector(*copy) == sector) {
      found = copy;
    }
    co_return Status();
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(
      std::min(volume.device.GetSectorCount(), kMaxSearchSectorCount) / kStride, kSearchConcurrency,
      check_candidate));
  co_return found;
}

}  // namespace

Task<Status> RunConcurrently(uint64_t count, size_t concurrency,
                             std::function<Task<Status>(uint64_t)> action) {
  const auto indexes = std::views::iota(uint64_t{0}, count);
  co_return co_await ForEachConcurrently(indexes, concurrency, std::move(action));
}

Task<Result<AdminVolume>> AdminVolume::Open(Runtime& runtime, BlockDevice& device) {
  CO_ASSIGN_OR_RETURN(const Superblock superblock,
                      co_await ReadSuperblock(runtime, device, kMaxAttemptCount));
  co_return AdminVolume{runtime, device, superblock};
}

Task<Result<AdminVolume>> AdminVolume::OpenWithFallback(Runtime& runtime, BlockDevice& device) {
  Result<AdminVolume> primary = co_await Open(runtime, device);
  if (primary || HasErrorKind(primary, ErrorKind::kUnavailable) ||
      HasErrorCode(primary, EPROTONOSUPPORT)) {
    co_return primary;
  }
  AdminVolume volume = {runtime, device, {}};
  CO_ASSIGN_OR_RETURN(auto copy, co_await ReadSuperblockCopy(volume, kSuperblockCopySector));
  if (!copy) {
    CO_ASSIGN_OR_RETURN(copy, co_await FindSecondCopy(volume));
  }
  if (!copy) {
    co_return primary;
  }
  volume.superblock = *copy;
  co_return volume.GetDeviceGroupCount() == 0 ? primary : volume;
}

Task<Status> AdminVolume::ReadInto(SectorNumber sector, std::span<uint8_t> bytes, Priority priority,
                                   std::vector<SectorNumber>* unreadable_sectors) const {
  for (size_t offset = 0; offset < bytes.size(); offset += kMaxTransferSize) {
    const SectorNumber first = sector + offset / kSectorSize;
    const auto part = bytes.subspan(offset, std::min(bytes.size() - offset, kMaxTransferSize));
    const auto read = [&] { return device.Read(first, part, priority); };
    IoStatus status = co_await read();
    if (status == IoStatus::kUnknown) {
      status = co_await RetryUntilAnswered(runtime, read);
    }
    if (status == IoStatus::kFailed && part.size() > kSectorSize) {
      const uint64_t half_count = part.size() / kSectorSize / 2;
      CO_RETURN_IF_ERROR(co_await ReadInto(first, part.first(half_count * kSectorSize), priority,
                                           unreadable_sectors));
      CO_RETURN_IF_ERROR(co_await ReadInto(first + half_count,
                                           part.subspan(half_count * kSectorSize), priority,
                                           unreadable_sectors));
    } else if (status == IoStatus::kFailed && unreadable_sectors != nullptr) {
      std::ranges::fill(part, 0);
      unreadable_sectors->push_back(first);
    } else {
      CO_RETURN_IF_ERROR(ConvertIoStatus(status, "read", first));
    }
  }
  co_return Status();
}

Task<Result<Bytes>> AdminVolume::ReadSectorsOrZeros(SectorNumber sector, uint64_t count) const {
  Bytes bytes(count * kSectorSize);
  std::vector<SectorNumber> unreadable_sectors;
  CO_RETURN_IF_ERROR(co_await ReadInto(sector, bytes, Priority::kMetadata, &unreadable_sectors));
  if (unreadable_sectors.size() > kMaxUnreadableSectorCount) {
    co_return MakeError(EIO, "cannot read {} sectors between sector {} and sector {}",
                        unreadable_sectors.size(), unreadable_sectors.front(),
                        unreadable_sectors.back());
  }
  co_return bytes;
}

Task<Result<Bytes>> AdminVolume::ReadSectors(SectorNumber sector, uint64_t count) const {
  Bytes bytes(count * kSectorSize);
  CO_RETURN_IF_ERROR(co_await ReadInto(sector, bytes));
  co_return bytes;
}

Task<Result<Sector>> AdminVolume::ReadSector(SectorNumber sector) const {
  Sector bytes{};
  CO_RETURN_IF_ERROR(co_await ReadInto(sector, bytes));
  co_return bytes;
}

Task<Status> AdminVolume::WriteSectors(SectorNumber sector, std::span<const uint8_t> bytes) const {
  IoStatus status = co_await device.Write(sector, bytes);
  if (status == IoStatus::kUnknown) {
    status = co_await RetryUntilAnswered(runtime, [&]() -> Task<IoStatus> {
      if (!co_await device.Drain()) {
        co_return IoStatus::kUnknown;
      }
      co_return co_await device.Write(sector, bytes);
    });
  }
  co_return ConvertIoStatus(status, "write", sector);
}

Task<Result<bool>> AdminVolume::CompareAndWrite(SectorNumber sector, Sector expected,
                                                Sector desired) const {
  const auto send = [&] { return device.CompareAndWrite(sector, expected, desired); };
  IoStatus status = co_await send();
  const bool was_unknown = status == IoStatus::kUnknown;
  if (was_unknown) {
    status = co_await RetryUntilAnswered(runtime, send);
  }
  CO_RETURN_IF_ERROR(ConvertIoStatus(status, "compare and write", sector));
  if (status == IoStatus::kMiscompare && was_unknown) {
    CO_ASSIGN_OR_RETURN(const Sector current, co_await ReadSector(sector));
    co_return current == desired;
  }
  co_return status == IoStatus::kOk;
}

Sector AdminVolume::EncodeImage(RecordAddress address, Bytes body) const {
  return EncodePlainRecord(address, std::move(body), superblock.volume_key,
                           runtime.GenerateRandom());
}

std::optional<RecordImage> AdminVolume::DecodeImage(RecordAddress address,
                                                    std::span<const uint8_t> bytes) const {
  std::optional<RecordImage> image =
      DecodeRecord(CopySector(bytes), superblock.volume_key, address.sector);
  if (image && image->allocation_id != address.allocation_id) {
    image.reset();
  }
  return image;
}

IndexedVector<SlotIndex, std::optional<Slot>> AdminVolume::DecodeSlotTable(
    const Bytes& table) const {
  IndexedVector<SlotIndex, std::optional<Slot>> slots(superblock.slot_count);
  for (const SlotIndex index : slots.GetIndexes()) {
    slots[index] =
        Decode<Slot>(Superblock::GetSlotAddress(index), GetSector(table, index.GetValue()));
    if (slots[index] && slots[index]->state > SlotState::kQuarantined) {
      slots[index].reset();
    }
  }
  return slots;
}

uint64_t AdminVolume::CountGroupsWithin(BlockNumber end_block) const {
  return end_block < superblock.GetFirstBlock(0) ? 0 : superblock.GetGroup(end_block);
}

uint64_t AdminVolume::GetDeviceGroupCount() const {
  constexpr BlockNumber kMaxEndBlock(uint64_t{1} << 48);
  return CountGroupsWithin(std::min(GetContainingBlock(device.GetEndSector()), kMaxEndBlock));
}

uint64_t AdminVolume::GetMaxGroupCount() const {
  return std::min(GetDeviceGroupCount(),
                  uint64_t{superblock.region_capacity} * superblock.groups_per_region);
}

std::string AdminVolume::FormatUuid() const {
  boost::uuids::uuid uuid{};
  std::ranges::copy(superblock.uuid, uuid.begin());
  return boost::uuids::to_string(uuid);
}

Task<Status> AdminVolume::RunRegistered(Task<Status> action) const {
  if (!device.HasReservations()) {
    co_return co_await action;
  }
  CO_RETURN_IF_ERROR(co_await device.Register(runtime.GenerateRandom() | 1));
  const Status status = co_await action;
  const Status unregistration = co_await device.Register(0);
  co_return status ? unregistration : status;
}

tl::unexpected<Error> AdminVolume::MakeDamageError(RecordAddress address) {
  return MakeError(EUCLEAN, "the record in sector {} is damaged; run `diskbound fsck`",
                   address.sector);
}

}  // namespace diskbound
