#include "testing/load_generator/content.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "device/block_device.h"

namespace diskbound::bench {
namespace {

constexpr size_t kWordCount = kSectorSize / sizeof(uint64_t);
// Small enough to stay in the L1 cache.
constexpr size_t kComparisonSize = 16 * kSectorSize;

// One step of SplitMix64.
constexpr uint64_t Mix(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

constexpr std::array<uint64_t, kWordCount> kPattern = [] {
  std::array<uint64_t, kWordCount> pattern{};
  for (size_t index = 0; index < kWordCount; ++index) {
    pattern[index] = Mix(index);
  }
  return pattern;
}();

void GenerateSector(uint64_t mask, uint8_t* sector) {
  for (size_t index = 0; index < kWordCount; ++index) {
    const uint64_t word = kPattern[index] ^ mask;
    std::memcpy(sector + index * sizeof(word), &word, sizeof(word));
  }
}

}  // namespace

uint64_t MixBits(uint64_t value) { return Mix(value); }

void GenerateContent(uint64_t key, uint64_t offset, std::span<uint8_t> data, bool is_sparse) {
  if (is_sparse) {
    constexpr uint64_t kTagPeriod = 4096;
    constexpr uint64_t kTagSize = 16;
    std::ranges::fill(data, uint8_t{0});
    for (uint64_t tag = offset - offset % kTagPeriod; tag < offset + data.size();
         tag += kTagPeriod) {
      const uint64_t start = std::max(tag, offset);
      const uint64_t end = std::clamp(tag + kTagSize, start, offset + data.size());
      GenerateContent(key, start, data.subspan(start - offset, end - start));
    }
    return;
  }
  const uint64_t base = Mix(key);
  while (!data.empty()) {
    const uint64_t mask = Mix(base + offset / kSectorSize);
    const size_t start = offset % kSectorSize;
    const size_t size = std::min(data.size(), kSectorSize - start);
    if (size == kSectorSize) {
      GenerateSector(mask, data.data());
    } else {
      Sector sector;
      GenerateSector(mask, sector.data());
      std::memcpy(data.data(), sector.data() + start, size);
    }
    offset += size;
    data = data.subspan(size);
  }
}

std::optional<uint64_t> FindMismatch(uint64_t key, uint64_t offset, std::span<const uint8_t> data,
                                     bool is_sparse) {
  alignas(64) std::array<uint8_t, kComparisonSize> buffer;
  while (!data.empty()) {
    const std::span expected(buffer.data(), std::min(data.size(), buffer.size()));
    GenerateContent(key, offset, expected, is_sparse);
    if (std::memcmp(expected.data(), data.data(), expected.size()) != 0) {
      return offset + (std::ranges::mismatch(expected, data).in1 - expected.begin());
    }
    offset += expected.size();
    data = data.subspan(expected.size());
  }
  return std::nullopt;
}

}  // namespace diskbound::bench
