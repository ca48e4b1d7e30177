// POSIX permission rules, with Linux's ACLs, capabilities and inode flags.
//
// A function that needs an ACL gets it from Credentials::find_acl, and so can fail with
// kAclNotLoaded. Pass that error on, before any effect: RunCall then repeats the operation.
#pragma once

#include <linux/capability.h>

#include "node/api/types.h"

namespace diskbound {

// Everything in an inode that decides who may access it. A permission check stays valid for as long
// as this value is unchanged.
struct Permissions {
  bool operator==(const Permissions&) const = default;

  // `mask` is a combination of R_OK, W_OK and X_OK. Fails with EACCES, or with EPERM for a write
  // to an immutable inode.
  [[nodiscard]] Status CheckAccess(const Credentials& caller, int mask) const;

  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  Attachment access_control_list;
  bool is_immutable = false;
  bool is_append_only = false;
};

Permissions GetPermissions(const Inode& inode);

// Returns the entries of the block `attachment`, or an empty list if there is none.
Result<AclPointer> FindAcl(const Credentials& caller, const Attachment& attachment);

bool IsInGroup(const Credentials& caller, uint32_t gid);
// Whether `caller` has `capability` over the files of `owner`, or without one over the host.
bool HasCapability(const Credentials& caller, int capability,
                   std::optional<FileOwner> owner = std::nullopt);
// Like quotactl(2) and FITRIM, the changes of projects and a trim need CAP_SYS_ADMIN.
bool IsAdministrator(const Credentials& caller);
bool IsOwnerOrCapable(const Credentials& caller, const Inode& inode);
// The part of CheckRemoval that depends on the owners.
bool IsAllowedByStickyBit(const Credentials& caller, const Inode& directory, const Inode& inode);

// Returns the set-id bits of `inode` that a write or truncation by `caller` clears.
uint32_t GetBitsClearedByWrite(const Credentials& caller, const Inode& inode);

inline Status CheckPermission(const Credentials& caller, const Inode& inode, int mask) {
  return GetPermissions(inode).CheckAccess(caller, mask);
}

// Fails with EPERM if `inode` is immutable or append-only.
Status CheckNotProtected(const Inode& inode);
// Likewise, but an append-only file allows a change that `keeps_existing_bytes`.
Status CheckContentChange(const Inode& inode, bool keeps_existing_bytes);

// Like CheckPermission, for the result of reading a directory's inode. Fails with ENOENT if the
// directory has been removed.
Status CheckDirectory(const Credentials& caller, const Result<Inode>& directory, int mask);

// Whether `caller` may remove or replace the entry for `inode` in `directory`.
Status CheckRemoval(const Credentials& caller, const Inode& directory, const Inode& inode);

// As with fs.protected_hardlinks, a link to another user's file takes read and write permission.
// Fails with EPERM.
Status CheckLinkPermission(const Credentials& caller, const Inode& inode);

// Completes `inode`, whose mode is set, as a new inode of `caller` with one link in `parent`.
// Returns the ACL entries that it inherits, which the caller must attach.
Result<AclEntries> InitializeInode(const Credentials& caller, const Inode& parent, int64_t now,
                                   Inode& inode);

// Checks and applies everything in `changes` but the size. `has_writable_handle` stands in for
// write permission.
Status ApplyChanges(const Credentials& caller, const AttributeChanges& changes,
                    bool has_writable_handle, int64_t now, Inode& inode);
// Sets the times and clears the set-id bits, as a change of the contents by `caller` does.
void RecordContentChange(const Credentials& caller, int64_t now, Inode& inode);

// Checks and applies Filesystem::SetAcl to `inode` and its `entries`, apart from the change time.
Status ApplyAclChange(const Credentials& caller, AclType type, std::string_view value, Inode& inode,
                      AclEntries& entries);

}  // namespace diskbound
