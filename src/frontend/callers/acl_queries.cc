#include "frontend/callers/acl_queries.h"

#include <sys/syscall.h>

namespace diskbound {

void AclQueries::RecordAttributes(pid_t thread_id, uint64_t node_id, const Attributes& attributes,
                                  const TrackedCallPointer& call, bool is_helper) {
  const bool is_inspectable = call && call->call.GetPathArguments();
  checks_.Insert(thread_id, {node_id, attributes.acl_checksum, attributes.has_acl, is_helper,
                             is_inspectable, call});
}

Task<AclQueries::Evidence> AclQueries::FindEvidence(pid_t thread_id, uint64_t node_id,
                                                    AclType type) {
  Check* const found = checks_.Find(thread_id);
  const Check check = found != nullptr ? std::exchange(*found, {}) : Check();
  if (check.node_id != node_id || type != AclType::kAccess) {
    // Only the last component of a getxattr(2) has a LOOKUP and no GETATTR.
    const TrackedCallPointer tracked = calls_.ContinueWithAttributeQuery(thread_id, node_id);
    calls_.EndCall(thread_id);
    const bool is_predicted = tracked && tracked->call.IsAnyOf({SYS_getxattr, SYS_lgetxattr});
    co_return Evidence{.walk = is_predicted ? tracked->walk : nullptr};
  }
  // The kernel gives the answer to other threads too, whose calls may have begun after a change.
  // It drops an answer to this request if one of those finds the change later.
  if (!permissions_.IsLatestAcl(node_id, check.acl_checksum)) {
    calls_.EndCall(thread_id);
    co_return Evidence();
  }
  const TrackedCallPointer expected = check.call.lock();
  if (const TrackedCallPointer tracked = calls_.ContinueWithAclQuery(thread_id, expected)) {
    co_return Evidence{!check.has_acl, tracked->walk};
  }
  if (check.has_acl || check.is_helper || !check.is_inspectable) {
    co_return Evidence{!check.has_acl && check.is_helper};
  }
  // Any other call asks only for a permission check, which has begun with the recorded GETATTR.
  const SystemCall call = co_await ReadSystemCall(workers_, thread_id);
  co_return Evidence{call.GetPathArguments() &&
                     !call.IsAnyOf({SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr})};
}

}  // namespace diskbound
