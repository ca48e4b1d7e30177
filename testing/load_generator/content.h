// File contents that can be checked without being stored.
//
// Each 512-byte sector is one fixed random pattern, XORed with a 64-bit hash of the file's key and
// the sector's index. So every 8-byte word depends on its file and its offset, and a stale, zeroed
// or misplaced range is detected, while generating and checking run at about the speed of memcpy.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace diskbound::bench {

struct FileContent {
  uint64_t key = 0;
  uint64_t size = 0;
  // Zeroes all but the first 16 bytes of each 4 KiB, which a LUN in memory does not store.
  bool is_sparse = false;
};

// A bijective 64-bit hash.
uint64_t MixBits(uint64_t value);

// Fills `data` with the bytes at `offset` of the file with `key`.
void GenerateContent(uint64_t key, uint64_t offset, std::span<uint8_t> data,
                     bool is_sparse = false);

// Returns the file offset of the first byte of `data` that GenerateContent() would not produce.
std::optional<uint64_t> FindMismatch(uint64_t key, uint64_t offset, std::span<const uint8_t> data,
                                     bool is_sparse = false);

}  // namespace diskbound::bench
