// The key by which an incarnation shows that its kernel may cache pages or the size of any file.
#pragma once

#include "format/key_records.h"
#include "node/session/session.h"

namespace diskbound {

// It is never recalled. The holder stores it and then reads its slot. A recovery changes the slot
// and then reads the key, and waits until the pages have expired.
inline constexpr Key kKernelPagesKey = {.kind = KeyKind::kPages};

// Follows the acquisition. Succeeds if every recovery of `session` will find the key, and returns
// until when pages are valid. A heartbeat alone misses a takeover in the slot's other sector.
Task<Result<Instant>> ConfirmKernelPagesKey(Session& session);

// Whether the owner of `slot`, which is at `index`, has the key, and its pages may not have
// expired. An unreadable key list matches every key.
Task<bool> MayHaveKernelPages(Volume& volume, SlotIndex index, const Slot& slot);

}  // namespace diskbound
