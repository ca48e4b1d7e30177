// POSIX permission rules.
#pragma once

#include "node/api/types.h"

namespace diskbound {

// Everything in an inode that decides who may access it. A permission check stays valid for as long
// as this value is unchanged.
struct Permissions {
  bool operator==(const Permissions&) const = default;

  // `mask` is a combination of R_OK, W_OK and X_OK. Fails with EACCES.
  [[nodiscard]] Status CheckAccess(const Credentials& caller, int mask) const;

  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  Attachment access_control_list;
  bool is_immutable = false;
  bool is_append_only = false;
};

Permissions GetPermissions(const Inode& inode);

bool IsInGroup(const Credentials& caller, uint32_t gid);
bool IsOwnerOrRoot(const Credentials& caller, const Inode& inode);

// Returns the set-id bits of `inode` that a write, truncation or chown by `caller` may clear.
uint32_t GetPrivilegeBits(const Credentials& caller, const Inode& inode);

inline Status CheckPermission(const Credentials& caller, const Inode& inode, int mask) {
  return GetPermissions(inode).CheckAccess(caller, mask);
}

// Like CheckPermission, for the result of reading a directory's inode. Fails with ENOENT if the
// directory has been removed.
Status CheckDirectory(const Credentials& caller, const Result<Inode>& directory, int mask);

// Whether `caller` may remove or replace the entry for `inode` in `directory`.
Status CheckRemoval(const Credentials& caller, const Inode& directory, const Inode& inode);

// The part of fs.protected_hardlinks that the kernel skips without `default_permissions`: a link to
// another user's file takes read and write permission. Fails with EPERM.
Status CheckLinkPermission(const Credentials& caller, const Inode& inode);

// Completes `inode`, whose mode is set, as a new inode of `caller` with one link in `parent`.
void InitializeInode(const Credentials& caller, const Inode& parent, int64_t now, Inode& inode);

// Checks and applies everything in `changes` but the size. `has_writable_handle` stands in for
// write permission.
Status ApplyChanges(const Credentials& caller, const AttributeChanges& changes,
                    bool has_writable_handle, int64_t now, Inode& inode);

}  // namespace diskbound
