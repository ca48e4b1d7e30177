// What a closed journal says about the snapshots that show its owner's write locks.
#pragma once

#include "format/node_records.h"

namespace diskbound {

// Whether a write lock of the owner of `journal` was void at the cut that ended `epoch`. The
// snapshot then shows the mark of lost writes. A cut seals only open journals.
inline bool WasClosedAtCut(const Journal& journal, uint32_t epoch) {
  return journal.is_closed && journal.epoch <= epoch;
}

}  // namespace diskbound
