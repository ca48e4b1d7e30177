#include "format/key_records.h"

namespace diskbound {
namespace {

std::array<size_t, 3> GetFilterBitIndexes(uint32_t fingerprint, size_t filter_size) {
  const size_t bit_count = filter_size * 8;
  return {fingerprint % bit_count, (fingerprint >> 10) % bit_count,
          (fingerprint >> 20) % bit_count};
}

}  // namespace

KeyList KeyList::Make(Incarnation holder, std::vector<uint32_t> fingerprints,
                      std::vector<uint32_t> exact_fingerprints, KeyOverflow overflow) {
  if (fingerprints.size() <= kCapacity) {
    return {.holder = holder, .fingerprints = std::move(fingerprints)};
  }
  exact_fingerprints.resize(std::min(exact_fingerprints.size(), kMaxExactCount));
  // `overflow` needs one byte more than a record has beside kCapacity fingerprints.
  const size_t filter_size =
      (kCapacity - exact_fingerprints.size()) * sizeof(uint32_t) - (overflow.run.count > 0 ? 1 : 0);
  KeyList list = {.holder = holder,
                  .fingerprints = std::move(exact_fingerprints),
                  .filter = Bytes(filter_size),
                  .overflow = overflow};
  for (const uint32_t fingerprint : fingerprints) {
    for (const size_t index : GetFilterBitIndexes(fingerprint, filter_size)) {
      list.filter[index / 8] |= 1 << (index % 8);
    }
  }
  return list;
}

bool KeyList::Contains(uint32_t fingerprint) const {
  if (filter.empty()) {
    return std::ranges::count(fingerprints, fingerprint) > 0;
  }
  return std::ranges::all_of(GetFilterBitIndexes(fingerprint, filter.size()), [&](size_t index) {
    return ((filter[index / 8] >> (index % 8)) & 1) != 0;
  });
}

}  // namespace diskbound
