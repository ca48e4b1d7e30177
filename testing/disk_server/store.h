// Where the LUN's contents live.
#pragma once

#include <cstdint>
#include <span>

#include "testing/disk_server/reservation_table.h"

namespace diskbound::disk_server {

// The unit of locking. Chunk i belongs to stripe GetStripeIndex(i).
inline constexpr size_t kChunkSize = 64 << 10;
inline constexpr int kStripeBits = 12;
inline constexpr size_t kStripeCount = size_t{1} << kStripeBits;

// Fibonacci hashing, so that addresses with a power-of-two stride spread over the stripes.
inline size_t GetStripeIndex(uint64_t chunk_index) {
  return (chunk_index * 0x9E37'79B9'7F4A'7C15) >> (64 - kStripeBits);
}

// Numbers the writes in the order in which they become durable. 0 is always durable.
using WriteSequence = uint64_t;

// Thread-safe, provided that each Read and Write stays within one chunk and the caller holds that
// chunk's stripe exclusively. Both return the write that must be durable before their outcome may
// leave the server. Bytes that were never written are zero.
class Store {
 public:
  virtual ~Store() = default;

  [[nodiscard]] virtual uint64_t GetSerialNumber() const = 0;
  virtual WriteSequence Read(uint64_t offset, std::span<uint8_t> destination) = 0;
  virtual WriteSequence Write(uint64_t offset, std::span<const uint8_t> source) = 0;
  // Like a Write of zeros to the whole chunk that starts at `offset`. Frees its storage.
  virtual WriteSequence UnmapChunk(uint64_t offset) = 0;
  [[nodiscard]] virtual WriteSequence GetDurableSequence() const = 0;

  // The registrations at the time when the store was opened.
  [[nodiscard]] virtual ReservationTable GetInitialReservations() const = 0;
  // Returns once `table` is durable. Calls must not overlap.
  virtual void SaveReservations(const ReservationTable& table) = 0;
};

uint64_t GenerateNonce();

}  // namespace diskbound::disk_server
