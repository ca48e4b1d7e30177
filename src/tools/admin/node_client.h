// Calls the node of a mount through protocol/admin_protocol.h.
#pragma once

#include <string>

#include "protocol/admin_protocol.h"

namespace diskbound {

enum class NodeAccess : uint8_t { kQuery, kChange };

// What an error of the node is about. Only that of kDirectory starts with the directory's path.
enum class ErrorSubject : uint8_t { kDirectory, kArgument };

// Runs `operation` on the directory at `path`, which the caller must be allowed to open. Returns
// the node's result or error, or fails with ENOTTY if `path` is not in a Diskbound mount.
Result<Bytes> CallNode(const std::string& path, admin_protocol::Operation operation,
                       NodeAccess access, const Bytes& argument = {},
                       ErrorSubject subject = ErrorSubject::kDirectory);

// Like CallNode, for a query on the open `directory`, which no other call may be using. The error
// names no path.
Result<Bytes> QueryNode(int directory, admin_protocol::Operation operation, const Bytes& argument);

}  // namespace diskbound
