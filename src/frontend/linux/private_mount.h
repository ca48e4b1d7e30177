// Reaches a BlockMount's superblock without any path.
#pragma once

#include <sys/types.h>

namespace diskbound {

// Returns an O_PATH descriptor of the root of a new mount of the superblock on `device`, or -1.
// That mount is in no mount table, and ends with its last descriptor. A call that times out leaves
// a descriptor open, so the calling thread must have a descriptor table of its own.
int OpenPrivateMount(dev_t device);

}  // namespace diskbound
