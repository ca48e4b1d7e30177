// Identifies the local user at the other end of a loopback TCP connection.
#pragma once

#include <sys/types.h>

#include "base/result.h"

namespace diskbound::disk_server {

// Returns the owner of the socket that `descriptor` is connected to. Fails unless that socket is on
// this host and still open, and its owner is known to be in this user namespace.
Result<uid_t> GetPeerUser(int descriptor);

}  // namespace diskbound::disk_server
