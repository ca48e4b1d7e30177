// The encoding of Journal::uncommitted_offsets.
#pragma once

#include "format/encoding.h"

namespace diskbound {

// Up to kMaxFixedCount offsets take 4 bytes each, as in format 1. A longer list has bit 7 of its
// count set, and stores the differences between its ascending offsets in LEB128.
struct OffsetList {
  static constexpr size_t kMaxFixedCount = 24;
  // The bytes that a journal has for the offsets.
  static constexpr size_t kMaxSize = kMaxFixedCount * sizeof(uint32_t);

  // Returns the bytes that the difference between two offsets takes in a longer list.
  static size_t GetDifferenceSize(uint64_t difference) {
    return (std::bit_width(difference | 1) + 6) / 7;
  }

  void Visit(Encoder& encoder) const;
  void Visit(Decoder& decoder) const;

  std::vector<uint32_t>& offsets;
};

}  // namespace diskbound
