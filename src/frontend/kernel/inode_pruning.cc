#include "frontend/kernel/inode_pruning.h"

namespace diskbound {
namespace {

Task<> PruneInodes(HelperProcess& helper, uint64_t max_node_id) {
  HelperCall call{{.type = HelperCall::Type::kPruneInodes, .node_id = max_node_id}};
  pid_t thread_id = 0;
  std::ignore = co_await helper.Run(std::move(call), thread_id);
}

}  // namespace

void StartInodePruningIfDue(MountState& mount) {
  if (mount.node_ids.TakeGrowth()) {
    mount.runtime.Spawn(PruneInodes(mount.helper, mount.node_ids.GetMaxNodeId()));
  }
}

}  // namespace diskbound
