// Unsigned integers of seven bits per byte, the lowest first.
#pragma once

#include "format/encoding.h"

namespace diskbound {

inline constexpr uint8_t kLeb128ContinuationBit = 0x80;

inline void EncodeLeb128(Encoder& encoder, uint32_t value) {
  for (; value >= kLeb128ContinuationBit; value >>= 7) {
    encoder(static_cast<uint8_t>(kLeb128ContinuationBit | value));
  }
  encoder(static_cast<uint8_t>(value));
}

// Returns `base` plus the next integer, and requires that the sum has 32 bits.
inline uint32_t DecodeLeb128(Decoder& decoder, uint32_t base) {
  uint64_t sum = base;
  uint8_t byte = kLeb128ContinuationBit;
  for (int shift = 0; byte >= kLeb128ContinuationBit && shift < 32; shift += 7) {
    decoder(byte);
    sum += static_cast<uint64_t>(byte % kLeb128ContinuationBit) << shift;
  }
  decoder.Require(byte < kLeb128ContinuationBit && sum <= UINT32_MAX);
  return static_cast<uint32_t>(sum);
}

}  // namespace diskbound
