// Finds the nodes that may still write although no slot names them: those that join or leave.
#pragma once

#include "tools/admin/volume.h"

namespace diskbound {

// Such a node creates its journal and the journal's backup by a compare-and-write that can match
// the file data of a later volume. Waits up to a lease period for them to finish, and then fails
// with EPERM. It writes nothing.
Task<Status> WaitForSlotlessIncarnations(const AdminVolume& volume);

}  // namespace diskbound
