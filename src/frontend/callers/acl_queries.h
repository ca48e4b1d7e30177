// Answers the kernel's GETXATTR of an ACL from the commands that its system call has already had.
//
// With FUSE_POSIX_ACL, the kernel forgets an inode's ACL before the GETATTR of each permission
// check. It then asks for the access ACL, unless the caller is the owner or the group bits are 0.
// getxattr(2) sends the same request, and fgetxattr(2) sends it without any other.
#pragma once

#include "base/bounded_cache.h"
#include "frontend/callers/call_tracker.h"
#include "frontend/dentries/kernel_permissions.h"

namespace diskbound {

class AclQueries {
 public:
  // What the system call of a request has already read.
  struct Evidence {
    // The inode had no ACL at some instant during the call.
    bool lacks_acl = false;
    // May be null.
    PathWalkPointer walk;
  };

  AclQueries(CallTracker& calls, WorkerPool& workers, const KernelPermissions& permissions)
      : calls_(calls), workers_(workers), permissions_(permissions) {}

  // Records the reply to a GETATTR of `call`. With `is_helper`, the thread is the node's own.
  void RecordAttributes(pid_t thread_id, uint64_t node_id, const Attributes& attributes,
                        const TrackedCallPointer& call, bool is_helper);
  // Records a request that cannot come between a permission check's GETATTR and GETXATTR.
  void EndCheck(pid_t thread_id) {
    if (Check* const check = checks_.Find(thread_id)) {
      *check = {};
    }
  }

  // For a GETXATTR of an ACL of `node_id`. The thread must be waiting for its reply.
  Task<Evidence> FindEvidence(pid_t thread_id, uint64_t node_id, AclType type);

 private:
  struct Check {
    uint64_t node_id = 0;
    uint64_t acl_checksum = 0;
    bool has_acl = false;
    bool is_helper = false;
    // Whether reading the thread's system call has succeeded, and so does not block.
    bool is_inspectable = false;
    std::weak_ptr<TrackedCall> call;
  };

  CallTracker& calls_;
  WorkerPool& workers_;
  const KernelPermissions& permissions_;
  BoundedCache<pid_t, Check> checks_{kThreadHistorySize};
};

}  // namespace diskbound
