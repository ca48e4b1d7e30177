#include "node/api/authority.h"

#include <linux/capability.h>

#include <algorithm>

namespace diskbound {
namespace {

std::optional<uint32_t> MapId(const std::vector<IdRange>& ranges, uint32_t id,
                              uint32_t IdRange::* source, uint32_t IdRange::* target) {
  for (const IdRange& range : ranges) {
    if (id >= range.*source && id - range.*source < range.count) {
      return id - range.*source + range.*target;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<uint32_t> IdMap::MapToNamespace(uint32_t host_id) const {
  return MapId(ranges, host_id, &IdRange::host_id, &IdRange::namespace_id);
}

std::optional<uint32_t> IdMap::MapToHost(uint32_t namespace_id) const {
  return MapId(ranges, namespace_id, &IdRange::namespace_id, &IdRange::host_id);
}

bool Authority::HasCapability(int capability, std::optional<FileOwner> owner) const {
  // Any user has all capabilities in a new user namespace.
  return (capabilities >> capability & 1) != 0 &&
         (is_in_host_namespace || (owner && uid_map.MapToNamespace(owner->uid) &&
                                   (!owner->gid || gid_map.MapToNamespace(*owner->gid))));
}

void SetAuthority(Credentials& caller, Authority authority) {
  const auto shared = std::make_shared<const Authority>(std::move(authority));
  caller.authority = shared;
  caller.is_restricted = !shared->HasCapability(CAP_DAC_OVERRIDE, std::nullopt) ||
                         !shared->HasCapability(CAP_FOWNER, std::nullopt);
  caller.has_capability = std::bind_front(&Authority::HasCapability, shared);
  caller.has_supplementary_group = [shared](uint32_t gid) -> std::optional<bool> {
    const bool is_member = std::ranges::count(shared->groups, gid) > 0;
    return is_member || shared->has_all_groups ? std::optional(is_member) : std::nullopt;
  };
}

}  // namespace diskbound
