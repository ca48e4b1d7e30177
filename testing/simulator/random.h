// Seeded random choices that do not depend on the standard library's distributions.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <span>

#include "base/runtime.h"

namespace diskbound {

// SplitMix64. Seeding is free, so a generator may be created for a single value.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t Generate() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }
  // Returns a value in [0, bound).
  uint64_t GenerateBelow(uint64_t bound) { return Generate() % bound; }
  // Returns a value in [minimum, maximum].
  uint64_t GenerateBetween(uint64_t minimum, uint64_t maximum) {
    return minimum + GenerateBelow(maximum - minimum + 1);
  }
  // Returns a value in [minimum, maximum] whose bit width is uniformly distributed.
  uint64_t GenerateLogarithmic(uint64_t minimum, uint64_t maximum) {
    const uint64_t width = GenerateBetween(std::bit_width(minimum), std::bit_width(maximum));
    const uint64_t limit = uint64_t{1} << width;
    return GenerateBetween(std::max(minimum, limit / 2), std::min(maximum, limit - 1));
  }
  Duration GenerateDuration(Duration minimum, Duration maximum) {
    return Duration(GenerateLogarithmic(minimum.count(), std::max(minimum, maximum).count()));
  }
  bool GenerateBool(double probability) {
    return probability > 0 && static_cast<double>(Generate() >> 11) * 0x1p-53 < probability;
  }
  void FillBytes(std::span<uint8_t> bytes) {
    size_t offset = 0;
    for (; offset + sizeof(uint64_t) <= bytes.size(); offset += sizeof(uint64_t)) {
      const uint64_t value = Generate();
      std::memcpy(&bytes[offset], &value, sizeof(value));
    }
    for (; offset < bytes.size(); ++offset) {
      bytes[offset] = Generate();
    }
  }

  // `values` must not be empty.
  auto& ChooseElement(auto& values) {
    return *std::next(values.begin(), GenerateBelow(values.size()));
  }
  template <typename T>
  T ChooseValue(std::initializer_list<T> values) {
    return ChooseElement(values);
  }

 private:
  uint64_t state_;
};

inline uint64_t CombineHashes(uint64_t first, uint64_t second) {
  return Random(Random(first).Generate() + second).Generate();
}

}  // namespace diskbound
