// Tells whether two versions of an inode differ in what a backup preserves.
#pragma once

#include "format/inode_records.h"

namespace diskbound {

// Covers the contents through their checksums, and all attributes but the link count and the change
// time, which a rename or another link changes.
uint64_t ComputeFingerprint(const Inode& inode, uint64_t volume_key);

}  // namespace diskbound
