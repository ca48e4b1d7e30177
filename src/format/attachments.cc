#include "format/attachments.h"

#include <algorithm>

#include "format/leb128.h"

namespace diskbound {
namespace {

// Stored in place of an entry's range if that equals the previous entry's. A count and the
// differences of further holders of that range follow.
constexpr uint8_t kRepeatedRange = 0xff;

}  // namespace

void AttachmentContents<NodeLock>::Visit(Encoder& encoder) const {
  CHECK(entries.size() <= UINT16_MAX);
  encoder(static_cast<uint16_t>(entries.size()));
  const auto ends_run = [](const NodeLock& lock, const NodeLock& next) {
    return lock.range != next.range || lock.holder > next.holder;
  };
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const auto& [holder, range] = *entry;
    if (entry == entries.begin() || range != entry[-1].range) {
      encoder(holder, range.kind, range.mode, range.first_offset, range.last_offset);
      continue;
    }
    const auto last =
        std::min(std::adjacent_find(entry, entries.end(), ends_run), entries.end() - 1);
    encoder(holder, kRepeatedRange, static_cast<uint16_t>(last - entry));
    for (; entry != last; ++entry) {
      EncodeLeb128(encoder, entry[1].holder.GetValue() - entry->holder.GetValue());
    }
  }
}

void AttachmentContents<NodeLock>::Visit(Decoder& decoder) {
  uint16_t count = 0;
  decoder(count);
  for (NodeLock lock; entries.size() < count && decoder.IsValid(); entries.push_back(lock)) {
    uint8_t kind = 0;
    decoder(lock.holder, kind);
    if (kind != kRepeatedRange) {
      lock.range.kind = LockKind{kind};
      decoder(lock.range.mode, lock.range.first_offset, lock.range.last_offset);
      continue;
    }
    uint16_t further_count = 0;
    decoder(further_count);
    decoder.Require(!entries.empty() && entries.size() + further_count < count);
    for (; further_count > 0 && decoder.IsValid(); --further_count) {
      entries.push_back(lock);
      lock.holder = Incarnation(DecodeLeb128(decoder, lock.holder.GetValue()));
    }
  }
}

void SortLockList(std::vector<NodeLock>& locks) {
  std::ranges::sort(locks, {},
                    [](const NodeLock& lock) { return std::tie(lock.range, lock.holder); });
}

std::optional<size_t> CountFreeLockRanges(const std::vector<NodeLock>& locks) {
  constexpr size_t kEntrySize = kBlockSize / NodeLock::kMaxCount;
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(AttachmentContents<NodeLock>{locks});
  return bytes.size() <= kBlockSize ? std::optional((kBlockSize - bytes.size()) / kEntrySize)
                                    : std::nullopt;
}

}  // namespace diskbound
