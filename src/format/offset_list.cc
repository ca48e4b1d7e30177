#include "format/offset_list.h"

namespace diskbound {
namespace {

constexpr uint8_t kHighBit = 0x80;

}  // namespace

void OffsetList::Visit(Encoder& encoder) const {
  if (offsets.size() <= kMaxFixedCount) {
    encoder(offsets);
    return;
  }
  CHECK(offsets.size() < kHighBit);
  encoder(static_cast<uint8_t>(kHighBit | offsets.size()));
  std::vector<uint32_t> sorted(offsets.rbegin(), offsets.rend());
  std::ranges::sort(sorted);
  uint32_t previous = 0;
  for (const uint32_t offset : sorted) {
    uint32_t difference = offset - std::exchange(previous, offset);
    for (; difference >= kHighBit; difference >>= 7) {
      encoder(static_cast<uint8_t>(kHighBit | difference));
    }
    encoder(static_cast<uint8_t>(difference));
  }
}

void OffsetList::Visit(Decoder& decoder) const {
  uint8_t count = 0;
  decoder(count);
  offsets.assign(count % kHighBit, 0);
  // The encoder chooses the form by the count, so another form could grow when it is rewritten.
  decoder.Require((count < kHighBit) == (offsets.size() <= kMaxFixedCount));
  if (count < kHighBit) {
    std::ranges::for_each(offsets, std::ref(decoder));
    return;
  }
  uint64_t sum = 0;
  for (uint32_t& offset : offsets) {
    uint8_t byte = kHighBit;
    for (int shift = 0; byte >= kHighBit && shift < 32; shift += 7) {
      decoder(byte);
      sum += static_cast<uint64_t>(byte % kHighBit) << shift;
    }
    decoder.Require(byte < kHighBit && sum <= UINT32_MAX);
    offset = static_cast<uint32_t>(sum);
  }
  std::ranges::reverse(offsets);
}

}  // namespace diskbound
