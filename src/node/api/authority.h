// The credentials of a thread that a FUSE request lacks.
#pragma once

#include <vector>

#include "node/api/types.h"

namespace diskbound {

// A line of uid_map or gid_map in user_namespaces(7). "Host" means the user namespace of the node.
struct IdRange {
  uint32_t namespace_id = 0;
  uint32_t host_id = 0;
  uint32_t count = 0;
};

struct IdMap {
  // Both return nothing for an id that is not mapped.
  [[nodiscard]] std::optional<uint32_t> MapToNamespace(uint32_t host_id) const;
  [[nodiscard]] std::optional<uint32_t> MapToHost(uint32_t namespace_id) const;
  // Like MapToNamespace, but an id that is not mapped gives `overflow_id`, as in stat(2).
  [[nodiscard]] uint32_t GetVisibleId(uint32_t host_id) const {
    return MapToNamespace(host_id).value_or(overflow_id);
  }

  std::vector<IdRange> ranges = {{0, 0, UINT32_MAX}};
  uint32_t overflow_id = 65534;
};

struct Authority {
  // See Credentials::has_capability.
  [[nodiscard]] bool HasCapability(int capability, std::optional<FileOwner> owner) const;

  // The effective set, with the bit `1 << CAP_NAME` for each capability.
  uint64_t capabilities = 0;
  // Otherwise the capabilities apply only to the files of the mapped ids.
  bool is_in_host_namespace = true;
  IdMap uid_map;
  IdMap gid_map;
  // The supplementary groups.
  std::vector<uint32_t> groups;
  // Otherwise the thread may have further ones.
  bool has_all_groups = false;
};

// Makes `authority` decide the groups and capabilities of `caller`, also for uid 0.
void SetAuthority(Credentials& caller, Authority authority);

}  // namespace diskbound
