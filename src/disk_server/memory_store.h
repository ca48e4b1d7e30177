// A LUN in memory, which ends with the process.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>

#include "disk_server/huge_page_pool.h"
#include "disk_server/store.h"

namespace diskbound::disk_server {

// Takes one page for each 4 KiB block that was ever written. Pages are handed out in the order of
// first use, so they fill huge pages however scattered the addresses are.
class MemoryStore final : public Store {
 public:
  MemoryStore(size_t thread_count, uint64_t preallocated_size)
      : pool_(thread_count, preallocated_size) {}

  [[nodiscard]] uint64_t GetSerialNumber() const override { return serial_number_; }
  WriteSequence Read(uint64_t offset, std::span<uint8_t> destination) override;
  WriteSequence Write(uint64_t offset, std::span<const uint8_t> source) override;
  [[nodiscard]] WriteSequence GetDurableSequence() const override { return 0; }
  [[nodiscard]] ReservationTable GetInitialReservations() const override { return {}; }
  void SaveReservations(const ReservationTable& /*table*/) override {}

 private:
  static constexpr size_t kPageSize = 4096;
  using Chunk = std::array<uint8_t*, kChunkSize / kPageSize>;

  // Threads allocate from separate arenas, so that they do not contend.
  struct alignas(64) Arena {
    std::mutex mutex;
    std::span<uint8_t> free_space;
  };

  uint8_t* AllocatePage();

  const uint64_t serial_number_ = GenerateNonce();
  std::array<absl::flat_hash_map<uint64_t, Chunk>, kStripeCount> stripes_;
  HugePagePool pool_;
  std::array<Arena, 64> arenas_;
};

}  // namespace diskbound::disk_server
