#include "format/attachments.h"

namespace diskbound {
namespace {

// Stored in place of an entry's range if that equals the previous entry's.
constexpr uint8_t kRepeatedRange = 0xff;

}  // namespace

void AttachmentContents<NodeLock>::Visit(Encoder& encoder) const {
  CHECK(entries.size() <= UINT16_MAX);
  encoder(static_cast<uint16_t>(entries.size()));
  const LockRange* previous_range = nullptr;
  for (const auto& [holder, range] : entries) {
    if (previous_range != nullptr && range == *previous_range) {
      encoder(holder, kRepeatedRange);
    } else {
      encoder(holder, range.kind, range.mode, range.first_offset, range.last_offset);
    }
    previous_range = &range;
  }
}

void AttachmentContents<NodeLock>::Visit(Decoder& decoder) {
  uint16_t count = 0;
  decoder(count);
  for (NodeLock lock; entries.size() < count && decoder.IsValid(); entries.push_back(lock)) {
    uint8_t kind = 0;
    decoder(lock.holder, kind);
    if (kind == kRepeatedRange) {
      decoder.Require(!entries.empty());
    } else {
      lock.range.kind = LockKind{kind};
      decoder(lock.range.mode, lock.range.first_offset, lock.range.last_offset);
    }
  }
}

}  // namespace diskbound
