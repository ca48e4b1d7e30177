// The contents of a virtual LUN, in 8 bytes of memory per block of file data.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <iosfwd>

#include "format/record.h"

namespace diskbound::lab_load {

// A block of file data is a data word followed by zeros.
inline constexpr int kDataTagShift = 44;
inline constexpr uint64_t kDataTag = 0xda7a5;
// The word of the files that only occupy space. Their blocks are not stored, and read as zeros.
inline constexpr uint64_t kFillerWord = kDataTag << kDataTagShift;

// Returns a data word other than kFillerWord.
constexpr uint64_t MakeDataWord(uint64_t hash) {
  return kFillerWord | (hash >> (64 - kDataTagShift)) | 1;
}
// Returns the data word that the first block of `bytes` starts with, or 0.
uint64_t GetDataWord(std::span<const uint8_t> bytes);

class BlockStore {
 public:
  void ReadBytes(uint64_t offset, std::span<uint8_t> destination) const;
  void WriteBytes(uint64_t offset, std::span<const uint8_t> source);

  void SaveImage(std::ostream& stream) const;
  void LoadImage(std::istream& stream);

 private:
  static constexpr size_t kPageBlockCount = 128;
  // The data word of each block, or 0 if the block is in `metadata_blocks_` or all zeros.
  using Page = std::array<uint64_t, kPageBlockCount>;

  [[nodiscard]] uint64_t GetWord(uint64_t block) const;
  void SetWord(uint64_t block, uint64_t word);

  absl::node_hash_map<uint64_t, Page> pages_;
  // Without their trailing zeros.
  absl::flat_hash_map<uint64_t, Bytes> metadata_blocks_;
};

}  // namespace diskbound::lab_load
