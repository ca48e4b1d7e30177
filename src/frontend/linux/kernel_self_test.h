// Checks at mount that the kernel has the undocumented behaviour on which the workarounds rest.
#pragma once

#include <absl/functional/function_ref.h>
#include <linux/fuse.h>

#include "frontend/linux/linux_kernel.h"

namespace diskbound {

// The helper process uses a file that only its thread can look up, and that is not on the device.
class KernelSelfTest {
 public:
  KernelSelfTest(Runtime& runtime, HelperProcess& helper, Kernel& kernel, NodeIdTable& node_ids)
      : runtime_(runtime),
        helper_(helper),
        kernel_(kernel),
        node_ids_(node_ids),
        inode_{.node_id = node_ids.AddLookup({})} {}

  // Fails with EOPNOTSUPP if the kernel behaves differently. The session must be serving requests
  // from `fuse_descriptor`.
  Task<Status> Run(int fuse_descriptor);
  // Returns whether `request` concerns the test's file. This class then answers it.
  bool InterceptRequest(const fuse_in_header& request);

 private:
  Task<Status> UseFile();
  Task<Status> CheckDuringWrite();
  Task<Status> CheckSizeChanges();
  Task<Status> CheckInodeLock();
  // Returns whether `condition` has become true within a timeout.
  Task<bool> WaitUntil(absl::FunctionRef<bool()> condition);
  void AnswerWrite();

  Runtime& runtime_;
  HelperProcess& helper_;
  Kernel& kernel_;
  NodeIdTable& node_ids_;
  // Its node id is never reused.
  const KernelInode inode_;
  int fuse_descriptor_ = -1;
  pid_t user_thread_id_ = 0;
  bool has_user_ended_ = false;
  // The unanswered WRITE, or FSYNC on a read-only mount.
  std::optional<fuse_in_header> held_request_;
  bool has_held_request_ = false;
  uint32_t previous_opcode_ = 0;
};

}  // namespace diskbound
