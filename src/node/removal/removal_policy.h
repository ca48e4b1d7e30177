// What the caller of a tree's removal may remove, in a form that any node can evaluate later.
#pragma once

#include "node/removal/removal_rights.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

// Whether the caller may list, search and change `directory`.
bool MayEmptyDirectory(const TreeRemoval& removal, const Inode& directory, uint64_t volume_key);
// Like CheckRemoval, after MayEmptyDirectory. The root of a project is never removed.
bool MayRemoveInode(const TreeRemoval& removal, const Inode& directory, const Inode& inode);

// Returns the initial state for the removal of the directory `id` by `caller`. Reads the tree
// breadth-first for a limited time, and fails with EACCES, EPERM or EBUSY if it finds something
// that ordinary calls could not remove.
Task<Result<TreeRemoval>> PlanTreeRemoval(TransactionRunner& runner, const Credentials& caller,
                                          InodeId id);

}  // namespace diskbound
