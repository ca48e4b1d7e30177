#include "tools/restore/exposure.h"

#include <linux/posix_acl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

namespace diskbound {
namespace {

constexpr mode_t kLookupPermissions = ACL_READ | ACL_EXECUTE;

// ACL_USER or ACL_GROUP with an id, or ACL_OTHER with 0.
using Principal = std::pair<int, uint32_t>;
using Grants = std::map<Principal, mode_t>;
constexpr Principal kOthers = {ACL_OTHER, 0};

Grants ListGrants(const struct stat& status, std::string_view acl) {
  const mode_t mask = (status.st_mode & S_IRWXG) >> 3;
  Grants grants = {{kOthers, status.st_mode & S_IRWXO}};
  grants[{ACL_GROUP, status.st_gid}] = acl.empty() ? mask : 0;
  for (const AclItem& item : DecodeAclItems(acl)) {
    if (item.tag == ACL_USER || item.tag == ACL_GROUP) {
      grants[{item.tag, item.id}] |= item.permissions & mask;
    } else if (item.tag == ACL_GROUP_OBJ) {
      grants[{ACL_GROUP, status.st_gid}] |= item.permissions & mask;
    }
  }
  // An owner can change the mode.
  grants[{ACL_USER, status.st_uid}] = kLookupPermissions;
  return grants;
}

// Returns what `principal` gets at most or at least, whatever its other groups are.
mode_t GetPermissionBound(const Grants& grants, Principal principal, bool is_upper) {
  if (const auto found = grants.find(principal); found != grants.end()) {
    return found->second & kLookupPermissions;
  }
  mode_t bound = grants.at(kOthers);
  for (const auto& [other, permissions] : grants) {
    // The other groups of a group's member are compared by themselves.
    if (other.first == ACL_GROUP && (!is_upper || principal.first == ACL_USER)) {
      bound = is_upper ? bound | permissions : bound & permissions;
    }
  }
  return bound & kLookupPermissions;
}

}  // namespace

Result<Exposure> FindExposure(const SourceFile& source, const OwnedDescriptor& target,
                              std::optional<Exposure> parent, const RestoreOptions& options) {
  if (parent && parent->is_exposed) {
    return *parent;
  }
  ASSIGN_OR_RETURN(struct stat status, target.ReadStatus());
  const Result<std::string> source_acl = ReadAccessAcl(source.descriptor);
  struct stat source_status = source.status;
  // An unreadable ACL may deny everybody. The completion of the directory reports it.
  source_status.st_mode &= source_acl ? ~mode_t{0} : mode_t{S_IRWXU};
  // The copies have the caller's group on request.
  status.st_gid = options.skips_owners ? source.status.st_gid : status.st_gid;
  const Grants allowed = ListGrants(source_status, source_acl.value_or(""));
  // The check of the directory reports a damaged ACL, which admits nobody.
  const Grants granted = ListGrants(status, ReadAccessAcl(target).value_or(""));
  const Principal owner = {ACL_USER, status.st_uid};
  const auto gets_more = [&](Principal principal) {
    const bool is_trusted =
        principal.first == ACL_USER && (principal.second == 0 || principal.second == geteuid());
    return !is_trusted && (GetPermissionBound(granted, principal, /*is_upper=*/true) &
                           ~GetPermissionBound(allowed, principal, /*is_upper=*/false)) != 0;
  };
  Exposure exposure = parent.value_or(Exposure());
  exposure.is_exposed = (!exposure.only_user || gets_more({ACL_USER, *exposure.only_user})) &&
                        (parent ? std::ranges::any_of(granted | std::views::keys, gets_more) ||
                                      std::ranges::any_of(allowed | std::views::keys, gets_more)
                                : gets_more(owner));
  if ((status.st_mode & (S_IXGRP | S_IXOTH)) == 0) {
    exposure.only_user = status.st_uid;
  }
  return exposure;
}

}  // namespace diskbound
