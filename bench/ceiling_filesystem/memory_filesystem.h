// A FUSE filesystem that does no I/O: the most that a coherent FUSE filesystem can do on a machine.
//
// It asks as much of the kernel as Diskbound does (entry and attribute timeouts of 0, direct I/O,
// parallel lookups, no default_permissions), but keeps one tree in memory for all of its mounts. It
// implements only what the benchmarks call: no permissions, groups, links or moves of directories.
#pragma once

#include <cstdint>

struct fuse_session;

namespace diskbound::ceiling {

// Sets the size that statfs reports and that writes may fill. Call it before CreateSession().
void SetCapacity(uint64_t bytes);

// Returns a new unmounted session on the process's tree, or null.
// If `is_only_mount`, the kernel caches the names of directories.
fuse_session* CreateSession(bool is_only_mount);

}  // namespace diskbound::ceiling
