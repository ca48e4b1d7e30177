// Checks a history against the contract in filesystem.h.
#pragma once

#include "base/result.h"
#include "testing/simulator/history.h"

namespace diskbound {

// Fails with a description of the first violation of:
// - Namespace linearizability. The changes, in the order of their `commit_tick`, must be legal in
//   NamespaceModel, each between its invocation and its return, and every other result must hold in
//   some state during its operation. The commit ticks are a witness that replaces a search: a wrong
//   tick can reject a correct history, but cannot make a wrong one pass.
// - A change that commits after its operation has failed with EIO precedes every later operation on
//   its entries or inode. No operation exceeds its timeout.
// - Linearizability and durability of each file's contents (see CheckFileHistory).
// - Permissions (see CheckPermissions) and advisory locks (see CheckLockHistory).
// - ETIMEDOUT, EIO, ENOSPC, ENOLCK and ESTALE on an open file occur only where a fault explains
// them.
Status CheckHistory(const History& history);

}  // namespace diskbound
