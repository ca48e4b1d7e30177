#include "format/offset_list.h"

#include "format/leb128.h"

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
    EncodeLeb128(encoder, offset - std::exchange(previous, offset));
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
  uint32_t previous = 0;
  for (uint32_t& offset : offsets) {
    previous = offset = DecodeLeb128(decoder, previous);
  }
  std::ranges::reverse(offsets);
}

}  // namespace diskbound
