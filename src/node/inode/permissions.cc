#include "node/inode/permissions.h"

#include <sys/stat.h>
#include <unistd.h>

#include "node/inode/inode_state.h"

namespace diskbound {
namespace {

Status ChangeOwner(const Credentials& caller, const AttributeChanges& changes, Inode& inode) {
  const bool is_allowed =
      IsRoot(caller) ||
      (caller.uid == inode.uid && changes.uid.value_or(inode.uid) == inode.uid &&
       (changes.gid.value_or(inode.gid) == inode.gid || IsInGroup(caller, *changes.gid)));
  if (!is_allowed) {
    return MakeError(EPERM);
  }
  if (!S_ISDIR(inode.mode)) {
    inode.mode &= ~GetPrivilegeBits(caller, inode);
  }
  inode.uid = changes.uid.value_or(inode.uid);
  inode.gid = changes.gid.value_or(inode.gid);
  return {};
}

Status CheckTimeChange(const Credentials& caller, const AttributeChanges& changes,
                       const Inode& inode) {
  if (IsOwnerOrRoot(caller, inode) || (!changes.access_time && !changes.modification_time)) {
    return {};
  }
  const auto is_now = [](const std::optional<int64_t>& time) {
    return time.value_or(AttributeChanges::kNow) == AttributeChanges::kNow;
  };
  if (!is_now(changes.access_time) || !is_now(changes.modification_time)) {
    return MakeError(EPERM);
  }
  // A truncation sets the time as a side effect, and has a check of its own.
  return changes.size ? Status() : CheckPermission(caller, inode, W_OK);
}

std::optional<bool> FindGroupMembership(const Credentials& caller, uint32_t gid) {
  if (caller.gid == gid || !caller.has_supplementary_group) {
    return caller.gid == gid;
  }
  return caller.has_supplementary_group(gid);
}

}  // namespace

bool IsInGroup(const Credentials& caller, uint32_t gid) {
  return FindGroupMembership(caller, gid).value_or(false);
}

uint32_t GetPrivilegeBits(const Credentials& caller, const Inode& inode) {
  const bool keeps_set_group_id =
      (inode.mode & (S_ISGID | S_IXGRP)) == S_ISGID &&
      (IsRoot(caller) || FindGroupMembership(caller, inode.gid).value_or(true));
  return inode.mode & (S_ISUID | (keeps_set_group_id ? 0 : S_ISGID));
}

bool IsOwnerOrRoot(const Credentials& caller, const Inode& inode) {
  return IsRoot(caller) || caller.uid == inode.uid;
}

Permissions GetPermissions(const Inode& inode) {
  return {.mode = inode.mode,
          .uid = inode.uid,
          .gid = inode.gid,
          .access_control_list = inode.access_control_list,
          .is_immutable = inode.is_immutable,
          .is_append_only = inode.is_append_only};
}

Status Permissions::CheckAccess(const Credentials& caller, int mask) const {
  // R_OK, W_OK and X_OK equal S_IROTH, S_IWOTH and S_IXOTH.
  const bool allows_owner = (mask & ~(mode >> 6)) == 0;
  const bool allows_group = (mask & ~(mode >> 3)) == 0;
  const bool allows_others = (mask & ~mode) == 0;
  bool is_allowed = allows_others;
  if (IsRoot(caller)) {
    is_allowed = (mask & X_OK) == 0 || S_ISDIR(mode) || (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  } else if (caller.uid == uid) {
    is_allowed = allows_owner;
  } else if (allows_group != allows_others) {
    // Supplementary groups are costly to get, so they are asked for only if they decide. If they
    // are unknown, access is denied.
    is_allowed = FindGroupMembership(caller, gid) == allows_group;
  }
  return is_allowed ? Status() : MakeError(EACCES);
}

Status CheckDirectory(const Credentials& caller, const Result<Inode>& directory, int mask) {
  if (!directory) {
    return MapDirectoryError(directory.error());
  }
  if (!S_ISDIR(directory->mode)) {
    return MakeError(ENOTDIR);
  }
  return directory->link_count == 0 ? MakeError(ENOENT) : CheckPermission(caller, *directory, mask);
}

Status CheckRemoval(const Credentials& caller, const Inode& directory, const Inode& inode) {
  RETURN_IF_ERROR(CheckPermission(caller, directory, W_OK));
  const bool is_allowed = (directory.mode & S_ISVTX) == 0 || IsOwnerOrRoot(caller, inode) ||
                          IsOwnerOrRoot(caller, directory);
  return is_allowed ? Status() : MakeError(EPERM);
}

Status CheckLinkPermission(const Credentials& caller, const Inode& inode) {
  return inode.uid == caller.uid || CheckPermission(caller, inode, R_OK | W_OK) ? Status()
                                                                                : MakeError(EPERM);
}

void InitializeInode(const Credentials& caller, const Inode& parent, int64_t now, Inode& inode) {
  const bool inherits_group = (parent.mode & S_ISGID) != 0;
  inode.uid = caller.uid;
  inode.gid = inherits_group ? parent.gid : caller.gid;
  inode.link_count = 1;
  inode.access_time = inode.modification_time = inode.change_time = now;
  if (S_ISDIR(inode.mode)) {
    inode.mode = (inode.mode & ~(S_ISUID | S_ISGID)) | (inherits_group ? S_ISGID : 0);
    inode.size = kBlockSize;
  } else if ((inode.mode & S_ISGID) != 0 && !IsRoot(caller) && !IsInGroup(caller, inode.gid)) {
    inode.mode &= ~S_ISGID;
  }
}

Status ApplyChanges(const Credentials& caller, const AttributeChanges& changes,
                    bool has_writable_handle, int64_t now, Inode& inode) {
  const int64_t change_time = AdvanceTime(inode.change_time, now);
  now = ChooseModificationTime(inode, now);
  RETURN_IF_ERROR(CheckTimeChange(caller, changes, inode));
  if (changes.size) {
    if (!S_ISREG(inode.mode)) {
      return MakeError(S_ISDIR(inode.mode) ? EISDIR : EINVAL);
    }
    if (!has_writable_handle) {
      RETURN_IF_ERROR(CheckPermission(caller, inode, W_OK));
    }
    if (!IsRoot(caller)) {
      inode.mode &= ~GetPrivilegeBits(caller, inode);
    }
    inode.modification_time = now;
  }
  // The request of chown(-1, -1) has no field.
  const bool is_empty =
      !changes.mode && !changes.size && !changes.access_time && !changes.modification_time;
  if (changes.uid || changes.gid || (is_empty && IsOwnerOrRoot(caller, inode))) {
    RETURN_IF_ERROR(ChangeOwner(caller, changes, inode));
  }
  if (changes.mode) {
    if (!IsOwnerOrRoot(caller, inode)) {
      return MakeError(EPERM);
    }
    inode.mode = (inode.mode & S_IFMT) | (*changes.mode & ALLPERMS);
    if ((inode.mode & S_ISGID) != 0 && !IsRoot(caller) && !IsInGroup(caller, inode.gid)) {
      inode.mode &= ~S_ISGID;
    }
  }
  const auto apply_time = [&](const std::optional<int64_t>& change, int64_t& time) {
    time = change == AttributeChanges::kNow ? now : change.value_or(time);
  };
  apply_time(changes.access_time, inode.access_time);
  apply_time(changes.modification_time, inode.modification_time);
  inode.change_time = change_time;
  return {};
}

}  // namespace diskbound
