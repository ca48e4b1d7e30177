// A LUN in memory, which ends with the process.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bit>
#include <mutex>

#include "testing/disk_server/huge_page_pool.h"
#include "testing/disk_server/store.h"

namespace diskbound::disk_server {

// Stores each 4 KiB page up to its last non-zero byte, in a buffer whose size is a power of two.
// Buffers never shrink. They are handed out in the order of first use, so they fill huge pages
// however scattered the addresses are.
class MemoryStore final : public Store {
 public:
  MemoryStore(size_t thread_count, uint64_t preallocated_size)
      : pool_(thread_count, preallocated_size) {}

  [[nodiscard]] uint64_t GetSerialNumber() const override { return serial_number_; }
  WriteSequence Read(uint64_t offset, std::span<uint8_t> destination) override;
  WriteSequence Write(uint64_t offset, std::span<const uint8_t> source) override;
  WriteSequence UnmapChunk(uint64_t offset) override;
  [[nodiscard]] WriteSequence GetDurableSequence() const override { return 0; }
  [[nodiscard]] ReservationTable GetInitialReservations() const override { return {}; }
  void SaveReservations(const ReservationTable& /*table*/) override {}

 private:
  static constexpr size_t kPageSize = 4096;
  static constexpr size_t kMinBufferSize = 16;
  static constexpr size_t kSizeClassCount = std::bit_width(kPageSize / kMinBufferSize);

  // The bytes of a page beyond its buffer are zero.
  struct Chunk {
    std::array<uint8_t*, kChunkSize / kPageSize> buffers{};
    std::array<uint16_t, kChunkSize / kPageSize> buffer_sizes{};
  };

  struct SizeClass {
    // The unused part of a page. Splitting whole pages keeps every buffer aligned to its size.
    std::span<uint8_t> free_space;
    // Zeroed buffers that their pages have outgrown, or whose pages were unmapped.
    std::vector<uint8_t*> free_buffers;
  };

  // Threads allocate from separate arenas, so that they do not contend.
  struct alignas(64) Arena {
    std::mutex mutex;
    std::span<uint8_t> free_space;
    std::array<SizeClass, kSizeClassCount> size_classes;
  };

  // Returns a buffer of `size` bytes with the contents of `buffer`, which it frees.
  std::span<uint8_t> GrowBuffer(std::span<uint8_t> buffer, size_t size);
  // The caller holds `arena.mutex`. Does nothing if `buffer` is empty.
  static void FreeBuffer(Arena& arena, std::span<uint8_t> buffer);

  const uint64_t serial_number_ = GenerateNonce();
  std::array<absl::flat_hash_map<uint64_t, Chunk>, kStripeCount> stripes_;
  HugePagePool pool_;
  std::array<Arena, 64> arenas_;
};

}  // namespace diskbound::disk_server
