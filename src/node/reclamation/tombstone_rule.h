// Which orphans are freed without a tombstone. See docs/internals/reclamation.md.
#pragma once

#include "format/inode_records.h"
#include "format/slot_area.h"

namespace diskbound {

// Whether the blocks of `inode` may be free although its record is unchanged. A change of such an
// inode commits only if its node protects the file once the intent is on the device. Locks and
// deferred bodies can be written after the last handle, so their files get a tombstone.
inline bool MayLackTombstone(const Inode& inode) {
  return S_ISREG(inode.mode) && inode.link_count == 0 && !IsPinned(inode) &&
         inode.writer == kNoIncarnation && inode.file_locks.block == kNoBlock &&
         !inode.has_aborted_intent && inode.deferred_sequence == 0;
}

}  // namespace diskbound
