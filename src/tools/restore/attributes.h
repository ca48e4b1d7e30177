// Reads the owner, mode, times and extended attributes of a source, and gives them to its copy.
#pragma once

#include <map>

#include "tools/restore/descriptors.h"
#include "tools/restore/restore.h"

namespace diskbound {

struct CopiedAttributes {
  // `st_mode` is that of the copy.
  struct stat status{};
  bool has_owner = true;
  std::map<std::string, std::string> extended_attributes;
  std::string link_target;
};

struct AclItem {
  // The constants of linux/posix_acl.h.
  int tag = 0;
  mode_t permissions = 0;
  uint32_t id = 0;
};

inline constexpr const char* kAccessAclName = "system.posix_acl_access";
inline constexpr const char* kDefaultAclName = "system.posix_acl_default";

// `acl` is the value of one of those two extended attributes, or empty.
std::vector<AclItem> DecodeAclItems(std::string_view acl);
// Returns the empty string if `file` has none.
Result<std::string> ReadAccessAcl(const OwnedDescriptor& file);

Result<std::vector<std::string>> ListAttributeNames(const std::string& path);

// `status` is that of `file`.
Result<CopiedAttributes> ReadCopiedAttributes(const OwnedDescriptor& file,
                                              const struct stat& status,
                                              const RestoreOptions& options);

// Whether the two agree in everything that a copy preserves, apart from the access time.
bool HaveEqualAttributes(const CopiedAttributes& first, const CopiedAttributes& second);

// Removes what the new inode `copy` of `type` has got from its directory's default ACL.
Status RemoveInheritedAcls(const OwnedDescriptor& copy, mode_t type);

// Sets the owner, the extended attributes and the mode. `current` is the status of `copy`.
Status ApplyAttributes(const OwnedDescriptor& copy, const struct stat& current,
                       const CopiedAttributes& attributes);

Status ApplyTimes(const OwnedDescriptor& copy, const struct stat& source);

// Returns the attributes that a new directory has until CompleteDirectory.
CopiedAttributes MakeIncompleteAttributes(CopiedAttributes attributes);

// Does nothing unless `directory` has one of the access times of base/repair_protocol.h. Without
// `has_all_entries`, it stays marked as incomplete.
Status CompleteDirectory(const OwnedDescriptor& directory, const CopiedAttributes& attributes,
                         bool has_all_entries);

inline bool AreTimesEqual(const timespec& first, const timespec& second) {
  return first.tv_sec == second.tv_sec && first.tv_nsec == second.tv_nsec;
}

}  // namespace diskbound
