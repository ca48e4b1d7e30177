// The contents of a simulated LUN.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "device/block_device.h"
#include "format/record.h"

namespace diskbound {

// Sparse, so any size is cheap. A copy shares blocks with the original until either writes them.
class SectorStore {
 public:
  // Sectors that were never written hold bytes derived from `garbage_seed`, or zeros without it.
  explicit SectorStore(uint64_t sector_count, std::optional<uint64_t> garbage_seed = std::nullopt)
      : sector_count_(sector_count), garbage_seed_(garbage_seed) {}

  [[nodiscard]] uint64_t GetSectorCount() const { return sector_count_; }
  [[nodiscard]] bool ContainsRange(SectorNumber sector, size_t size) const {
    const SectorNumber end(sector_count_);
    return sector <= end && size / kSectorSize <= end - sector;
  }
  [[nodiscard]] bool HasWrittenBlock(BlockNumber block) const { return blocks_.contains(block); }
  void Read(SectorNumber sector, std::span<uint8_t> destination) const;
  [[nodiscard]] Sector ReadSector(SectorNumber sector) const;
  void Write(SectorNumber sector, std::span<const uint8_t> source);
  void FlipBit(SectorNumber sector, size_t bit_index);

 private:
  using Block = std::array<uint8_t, kBlockSize>;

  void ReadInitialContents(SectorNumber sector, std::span<uint8_t> destination) const;

  uint64_t sector_count_;
  std::optional<uint64_t> garbage_seed_;
  absl::flat_hash_map<BlockNumber, std::shared_ptr<Block>> blocks_;
};

// Fault-free access to a store without reservations, for offline tools. It never suspends.
class ImmediateDevice final : public BlockDevice {
 public:
  explicit ImmediateDevice(SectorStore& store) : store_(store) {}

  [[nodiscard]] uint64_t GetSectorCount() const override { return store_.GetSectorCount(); }
  Task<IoStatus> Execute(Command command) override;
  Task<Status> Drain() override { co_return Status(); }
  [[nodiscard]] bool HasReservations() const override { return false; }
  Task<Status> Register(uint64_t /*key*/) override { co_return MakeError(ENOTSUP); }
  Task<Status> PreemptAndAbort(uint64_t /*victim_key*/) override { co_return MakeError(ENOTSUP); }

 private:
  SectorStore& store_;
};

}  // namespace diskbound
