// Finds the helper process of a node.
#pragma once

#include <fmt/format.h>
#include <sys/types.h>

#include <fstream>

namespace diskbound {

// Returns 0 if the node's process has no child.
inline pid_t FindHelperProcessId(pid_t node_process_id) {
  pid_t child_id = 0;
  std::ifstream(fmt::format("/proc/{0}/task/{0}/children", node_process_id)) >> child_id;
  return child_id;
}

}  // namespace diskbound
