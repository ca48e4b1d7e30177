// An operator tool's access to a volume: I/O with bounded retries, and single-record updates.
//
// It does not use a node's Volume and WriteChannel. fsck reads and repairs through it and must not
// share their defects, and a tool must fail when the device is unreachable, where WriteChannel
// resends until its incarnation ends.
#pragma once

#include <functional>

#include "format/node_records.h"
#include "format/superblock.h"

namespace diskbound {

inline constexpr uint64_t kMaxTransferSectorCount = kMaxTransferSize / kSectorSize;

// ForEachConcurrently over the indexes below `count`.
Task<Status> RunConcurrently(uint64_t count, size_t concurrency,
                             std::function<Task<Status>(uint64_t)> action);

// The calls fail with ETIMEDOUT if the device stays unreachable, with EIO if it refuses a command
// and with EACCES on a reservation conflict.
struct AdminVolume {
  // Fails like ReadSuperblock.
  static Task<Result<AdminVolume>> Open(Runtime& runtime, BlockDevice& device);
  // Like Open, but uses the first intact copy if the superblock is damaged. If it finds none and
  // a sector that may hold one is unreadable, it fails with EIO.
  static Task<Result<AdminVolume>> OpenWithFallback(Runtime& runtime, BlockDevice& device);

  // Bisects a refused read, so an error names the first unreadable sector. With
  // `unreadable_sectors`, such sectors are appended to it and read as zeros instead.
  [[nodiscard]] Task<Status> ReadInto(
      SectorNumber sector, std::span<uint8_t> bytes, Priority priority = Priority::kMetadata,
      std::vector<SectorNumber>* unreadable_sectors = nullptr) const;
  // Returns zeros, which decode as a damaged record, for a few unreadable sectors.
  [[nodiscard]] Task<Result<Bytes>> ReadSectorsOrZeros(SectorNumber sector, uint64_t count) const;
  [[nodiscard]] Task<Result<Bytes>> ReadSectors(SectorNumber sector, uint64_t count) const;
  [[nodiscard]] Task<Result<Sector>> ReadSector(SectorNumber sector) const;
  // A write with an unknown outcome is repeated only after the device has drained it.
  [[nodiscard]] Task<Status> WriteSectors(SectorNumber sector,
                                          std::span<const uint8_t> bytes) const;
  // Returns whether the sector held `expected`. An unknown outcome is resolved by resending, so
  // false may also mean that `desired` was written and then replaced by somebody else.
  [[nodiscard]] Task<Result<bool>> CompareAndWrite(SectorNumber sector, Sector expected,
                                                   Sector desired) const;

  // Returns an image that is not an intent, with a random sequence number.
  [[nodiscard]] Sector EncodeImage(RecordAddress address, Bytes body, VersionTag tag = {}) const;
  // Returns nothing unless `bytes` is a record that was written for `address`.
  [[nodiscard]] std::optional<RecordImage> DecodeImage(RecordAddress address,
                                                       std::span<const uint8_t> bytes) const;

  // For records that are never intents. Returns nothing if the record is damaged.
  template <typename Body>
  [[nodiscard]] std::optional<Body> Decode(RecordAddress address,
                                           std::span<const uint8_t> bytes) const {
    const std::optional<RecordImage> image = DecodeImage(address, bytes);
    return image && !image->previous_body ? DecodeBody<Body>(image->body) : std::nullopt;
  }

  // For records that are never intents. Fails with EUCLEAN if the record is damaged.
  template <typename Body>
  [[nodiscard]] Task<Result<Body>> Read(RecordAddress address) const {
    CO_ASSIGN_OR_RETURN(const Sector bytes, co_await ReadSector(address.sector));
    std::optional<Body> body = Decode<Body>(address, bytes);
    if (!body) {
      co_return MakeDamageError(address);
    }
    co_return std::move(*body);
  }

  // Applies `change` to a record that is never an intent, by compare-and-write, unless `change`
  // returns false. `change` is called again after each conflict and must be idempotent.
  template <typename Body>
  [[nodiscard]] Task<Status> Update(RecordAddress address,
                                    std::function<bool(Body&)> change) const {
    for (int attempt = 0; attempt < kMaxConflictCount; ++attempt) {
      CO_ASSIGN_OR_RETURN(const Sector bytes, co_await ReadSector(address.sector));
      std::optional<Body> body = Decode<Body>(address, bytes);
      if (!body) {
        co_return MakeDamageError(address);
      }
      if (!change(*body)) {
        co_return Status();
      }
      CO_ASSIGN_OR_RETURN(
          const bool is_written,
          co_await CompareAndWrite(address.sector, bytes, EncodeImage(address, EncodeBody(*body))));
      if (is_written) {
        co_return Status();
      }
    }
    co_return MakeError(ErrorKind::kUnavailable,
                        "the record in sector {} changed during {} attempts to update it",
                        address.sector, kMaxConflictCount);
  }

  [[nodiscard]] Task<Result<Bytes>> ReadSlotTable() const {
    return ReadSectorsOrZeros(kSlotTableSector, superblock.slot_count);
  }
  // Returns one element per slot, empty where the record is damaged.
  [[nodiscard]] IndexedVector<SlotIndex, std::optional<Slot>> DecodeSlotTable(
      const Bytes& table) const;
  // Returns nothing if the backup has never been written or is damaged.
  [[nodiscard]] Task<Result<std::optional<Slot>>> ReadSlotBackup(SlotIndex index) const;

  // The number of whole groups before `end_block`.
  [[nodiscard]] uint64_t CountGroupsWithin(BlockNumber end_block) const;
  // The number of whole groups that the device can hold, whatever the size of the region table.
  [[nodiscard]] uint64_t GetDeviceGroupCount() const;
  // The number of groups that the region table can hold.
  [[nodiscard]] uint64_t GetGroupCapacity() const {
    return uint64_t{superblock.region_capacity} * superblock.groups_per_region;
  }
  // The number of groups that both the device and the region table can hold.
  [[nodiscard]] uint64_t GetMaxGroupCount() const;

  [[nodiscard]] std::string FormatUuid() const;

  // Runs `action`. On a device with reservations, it registers `key` first and unregisters
  // afterwards, which also removes the registration of a node that has the same initiator.
  [[nodiscard]] Task<Status> RunRegistered(Task<Status> action, uint64_t key) const;
  // Succeeds once no write or compare-and-write of this object can take effect any more.
  [[nodiscard]] Task<Status> DrainUnansweredWrites() const;

  static tl::unexpected<Error> MakeDamageError(RecordAddress address);

  static constexpr int kMaxConflictCount = 1000;

  Runtime& runtime;
  BlockDevice& device;
  Superblock superblock;
  // A command has had no answer, and could take effect whatever has happened since.
  mutable bool has_unanswered_write = false;
};

inline std::span<const uint8_t> GetSector(std::span<const uint8_t> bytes, uint64_t index) {
  return bytes.subspan(index * kSectorSize, kSectorSize);
}

inline bool IsZero(std::span<const uint8_t> bytes) {
  return std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; });
}

inline Sector CopySector(std::span<const uint8_t> bytes) {
  Sector sector;
  std::memcpy(sector.data(), bytes.data(), kSectorSize);
  return sector;
}

}  // namespace diskbound
