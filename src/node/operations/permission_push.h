// Tells peers about a change of the permissions that their kernels use without a request.
#pragma once

#include "node/inode/permissions.h"
#include "node/operations/node.h"

namespace diskbound {

// A kernel checks fchmod(2) and fchown(2) against its cached owner and group, and fsetxattr(2)
// against a directory's sticky bit. It answers fgetxattr(2) from its cached ACL, which includes the
// mode.
bool NeedsPermissionPush(const Permissions& previous, const Permissions& next,
                         bool changes_acl_entries = false);

// Follows the commit of such a change. Returns once each peer that has `id` open has run its owner
// handler or has been taken over. The change has taken effect, so this does not fail.
Task<> PushPermissions(Node& node, Session& session, InodeId id);

}  // namespace diskbound
