// The POSIX ACLs in the block that Inode::access_control_list points to.
//
// The block lists the entries of the access ACL and then those of the default ACL. The access ACL
// lacks the entries of the owner, the mask and others. Those are the inode's mode bits, so chmod(2)
// does not change the block.
#pragma once

#include <linux/posix_acl.h>

#include "format/attachments.h"

namespace diskbound {

enum class AclType : uint8_t { kAccess, kDefault };

inline constexpr std::array kAclTypes = {AclType::kAccess, AclType::kDefault};

struct AclEntry {
  // How many fit in a block.
  static constexpr size_t kMaxCount = 584;
  bool operator==(const AclEntry&) const = default;
  void Visit(auto& archive) { archive(type, tag, permissions, id); }

  AclType type = AclType::kAccess;
  // One of Linux's ACL_USER_OBJ to ACL_OTHER.
  uint8_t tag = 0;
  // A combination of R_OK, W_OK and X_OK.
  uint8_t permissions = 0;
  // The uid of an ACL_USER, the gid of an ACL_GROUP, and otherwise 0.
  uint32_t id = 0;
};

using AclEntries = std::vector<AclEntry>;

// Returns the name of the extended attribute through which Linux reads and writes an ACL.
const char* GetAclAttributeName(AclType type);
std::optional<AclType> FindAclType(std::string_view attribute_name);

bool HasAcl(const AclEntries& entries, AclType type);

// Returns the value of that attribute for an inode with `entries` and `mode`. Requires HasAcl.
std::string FormatAcl(const AclEntries& entries, AclType type, uint32_t mode);

// Replaces one ACL by the attribute value `value`, or removes it if that is empty. An access ACL
// also sets the permission bits of `mode`, and is stored only if those cannot express it. Fails
// with EINVAL if `value` is invalid, and with ENOSPC if the entries of this inode or of a new
// subdirectory would exceed a block.
Status ReplaceAcl(AclType type, std::string_view value, AclEntries& entries, uint32_t& mode);

// Returns the entries of a new inode in a directory with `parent_entries`, and restricts its `mode`
// to that directory's default ACL. Requires a default ACL.
AclEntries InheritAcl(const AclEntries& parent_entries, uint32_t& mode);

// Returns a mode that grants nobody more than `mode` does with any access ACL.
inline uint32_t RestrictModeToOwner(uint32_t mode) { return mode & ~uint32_t{S_IRWXG | S_IRWXO}; }

}  // namespace diskbound
