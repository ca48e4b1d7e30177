#include "node/inode/permissions.h"

#include <sys/stat.h>
#include <unistd.h>

#include "node/inode/inode_state.h"

namespace diskbound {
namespace {

FileOwner GetOwner(const auto& inode) { return {inode.uid, inode.gid}; }

std::optional<bool> FindGroupMembership(const Credentials& caller, uint32_t gid) {
  if (caller.gid == gid || !caller.has_supplementary_group) {
    return caller.gid == gid;
  }
  return caller.has_supplementary_group(gid);
}

// R_OK, W_OK and X_OK equal S_IROTH, S_IWOTH and S_IXOTH.
bool AllowsAccess(uint32_t bits, int mask) { return (mask & ~bits) == 0; }

// For a caller other than the owner.
bool IsAllowedByMode(const Credentials& caller, const Permissions& inode, int mask) {
  const bool allows_group = AllowsAccess(inode.mode >> 3, mask);
  // Supplementary groups are costly to get, so they are asked for only if they decide. If they are
  // unknown, access is denied.
  return allows_group == AllowsAccess(inode.mode, mask)
             ? allows_group
             : FindGroupMembership(caller, inode.gid) == allows_group;
}

// Likewise. The named users precede the groups in `entries`.
bool IsAllowedByAcl(const Credentials& caller, const Permissions& inode, const AclEntries& entries,
                    int mask) {
  bool may_be_in_group = false;
  for (const AclEntry& entry : entries) {
    const bool is_allowed = AllowsAccess(entry.permissions & inode.mode >> 3, mask);
    if (entry.type != AclType::kAccess) {
      break;
    }
    if (entry.tag == ACL_USER) {
      if (entry.id == caller.uid) {
        return is_allowed;
      }
      continue;
    }
    const std::optional<bool> is_member =
        FindGroupMembership(caller, entry.tag == ACL_GROUP ? entry.id : inode.gid);
    if (is_allowed && is_member == true) {
      return true;
    }
    may_be_in_group |= is_member != false;
  }
  return !may_be_in_group && AllowsAccess(inode.mode, mask);
}

Result<bool> IsAllowedWithoutCapability(const Credentials& caller, const Permissions& inode,
                                        int mask) {
  if (caller.uid == inode.uid) {
    return AllowsAccess(inode.mode >> 6, mask);
  }
  // Linux ignores an ACL whose mask is empty.
  if (inode.access_control_list.block != kNoBlock && (inode.mode & S_IRWXG) != 0) {
    ASSIGN_OR_RETURN(const AclPointer entries, FindAcl(caller, inode.access_control_list));
    if (HasAcl(*entries, AclType::kAccess)) {
      return IsAllowedByAcl(caller, inode, *entries, mask);
    }
  }
  return IsAllowedByMode(caller, inode, mask);
}

bool IsAllowedByCapability(const Credentials& caller, const Permissions& inode, int mask) {
  const bool is_read = S_ISDIR(inode.mode) ? (mask & W_OK) == 0 : mask == R_OK;
  const bool lacks_execute_bit = (mask & X_OK) != 0 && !S_ISDIR(inode.mode) &&
                                 (inode.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) == 0;
  return (is_read && HasCapability(caller, CAP_DAC_READ_SEARCH, GetOwner(inode))) ||
         (!lacks_execute_bit && HasCapability(caller, CAP_DAC_OVERRIDE, GetOwner(inode)));
}

// Returns the set-id bits of `inode` that a write, truncation or chown by `caller` may clear.
uint32_t GetPrivilegeBits(const Credentials& caller, const Inode& inode) {
  const bool keeps_set_group_id = (inode.mode & (S_ISGID | S_IXGRP)) == S_ISGID &&
                                  (FindGroupMembership(caller, inode.gid).value_or(true) ||
                                   HasCapability(caller, CAP_FSETID, GetOwner(inode)));
  return inode.mode & (S_ISUID | (keeps_set_group_id ? 0 : S_ISGID));
}

// Clears the set-group-ID bit of `inode` unless `caller` may set it for the group of `owner`.
void RestrictSetGroupId(const Credentials& caller, FileOwner owner, Inode& inode) {
  if ((inode.mode & S_ISGID) != 0 && !IsInGroup(caller, owner.gid.value()) &&
      !HasCapability(caller, CAP_FSETID, owner)) {
    inode.mode &= ~S_ISGID;
  }
}

Status ChangeOwner(const Credentials& caller, const AttributeChanges& changes, Inode& inode) {
  const bool is_allowed =
      (caller.uid == inode.uid && changes.uid.value_or(inode.uid) == inode.uid &&
       (changes.gid.value_or(inode.gid) == inode.gid || IsInGroup(caller, *changes.gid))) ||
      (!changes.uid && !changes.gid) || HasCapability(caller, CAP_CHOWN, GetOwner(inode));
  if (!is_allowed) {
    return MakeError(EPERM);
  }
  // Linux treats clearing these bits as a chmod.
  const bool keeps_bits = S_ISDIR(inode.mode) || !changes.may_be_chown;
  if (const uint32_t bits = keeps_bits ? 0 : GetPrivilegeBits(caller, inode); bits != 0) {
    if (!IsOwnerOrCapable(caller, inode)) {
      return MakeError(EPERM);
    }
    inode.mode &= ~bits;
    RestrictSetGroupId(caller, {inode.uid, changes.gid.value_or(inode.gid)}, inode);
  }
  inode.uid = changes.uid.value_or(inode.uid);
  inode.gid = changes.gid.value_or(inode.gid);
  return {};
}

Status CheckTimeChange(const Credentials& caller, const AttributeChanges& changes,
                       const Inode& inode) {
  if (!changes.access_time && !changes.modification_time) {
    return {};
  }
  const auto is_now = [](const std::optional<int64_t>& time) {
    return time.value_or(AttributeChanges::kNow) == AttributeChanges::kNow;
  };
  if (!is_now(changes.access_time) || !is_now(changes.modification_time)) {
    return IsOwnerOrCapable(caller, inode) ? Status() : MakeError(EPERM);
  }
  // A truncation sets the time as a side effect, and has a check of its own.
  if (changes.size || caller.uid == inode.uid) {
    return {};
  }
  const Status status = CheckPermission(caller, inode, W_OK);
  return !status && IsOwnerOrCapable(caller, inode) ? Status() : status;
}

// An append-only inode allows setting both times to the current time.
Status CheckFlagsAllowChanges(const AttributeChanges& changes, const Inode& inode) {
  const bool is_touch =
      !changes.mode && !changes.uid && !changes.gid && !changes.size &&
      changes.access_time == changes.modification_time &&
      changes.access_time.value_or(AttributeChanges::kNow) == AttributeChanges::kNow;
  return CheckContentChange(inode, is_touch);
}

Status ChangeFlags(const Credentials& caller, ProtectionFlags flags, Inode& inode) {
  const bool is_change = flags != ProtectionFlags{inode.is_immutable, inode.is_append_only};
  if (!IsOwnerOrCapable(caller, inode) ||
      (is_change && !HasCapability(caller, CAP_LINUX_IMMUTABLE)) ||
      (is_change && inode.is_immutable && flags.is_immutable)) {
    return MakeError(EPERM);
  }
  inode.is_immutable = flags.is_immutable;
  inode.is_append_only = flags.is_append_only;
  return {};
}

}  // namespace

Result<AclPointer> FindAcl(const Credentials& caller, const Attachment& attachment) {
  static const AclPointer no_entries = std::make_shared<const AclEntries>();
  if (attachment.block == kNoBlock) {
    return no_entries;
  }
  return caller.find_acl ? caller.find_acl(attachment) : MakeError(ErrorKind::kAclNotLoaded);
}

bool IsInGroup(const Credentials& caller, uint32_t gid) {
  return FindGroupMembership(caller, gid).value_or(false);
}

bool HasCapability(const Credentials& caller, int capability, std::optional<FileOwner> owner) {
  return caller.has_capability ? caller.has_capability(capability, owner) : caller.uid == 0;
}

bool IsAdministrator(const Credentials& caller) {
  return caller.uid == 0 && HasCapability(caller, CAP_SYS_ADMIN);
}

bool IsOwnerOrCapable(const Credentials& caller, const Inode& inode) {
  return caller.uid == inode.uid || HasCapability(caller, CAP_FOWNER, FileOwner{inode.uid});
}

bool IsAllowedByStickyBit(const Credentials& caller, const Inode& directory, const Inode& inode) {
  return (directory.mode & S_ISVTX) == 0 || caller.uid == directory.uid ||
         caller.uid == inode.uid || HasCapability(caller, CAP_FOWNER, GetOwner(inode));
}

uint32_t GetBitsClearedByWrite(const Credentials& caller, const Inode& inode) {
  const uint32_t bits = GetPrivilegeBits(caller, inode);
  return bits == 0 || HasCapability(caller, CAP_FSETID) ? 0 : bits;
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
  if (is_immutable && (mask & W_OK) != 0) {
    return MakeError(EPERM);
  }
  // Root needs no ACL, and the capabilities of other callers are costly to get.
  const Result<bool> is_allowed =
      IsRoot(caller) ? false : IsAllowedWithoutCapability(caller, *this, mask);
  RETURN_IF_ERROR(is_allowed);
  return *is_allowed || IsAllowedByCapability(caller, *this, mask) ? Status() : MakeError(EACCES);
}

Status CheckNotProtected(const Inode& inode) {
  return CheckContentChange(inode, /*keeps_existing_bytes=*/false);
}

Status CheckContentChange(const Inode& inode, bool keeps_existing_bytes) {
  return inode.is_immutable || (inode.is_append_only && !keeps_existing_bytes) ? MakeError(EPERM)
                                                                               : Status();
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
  RETURN_IF_ERROR(CheckPermission(caller, directory, W_OK | X_OK));
  RETURN_IF_ERROR(CheckNotProtected(directory));
  RETURN_IF_ERROR(CheckNotProtected(inode));
  return IsAllowedByStickyBit(caller, directory, inode) ? Status() : MakeError(EPERM);
}

Status CheckLinkPermission(const Credentials& caller, const Inode& inode) {
  if (inode.uid == caller.uid) {
    return {};
  }
  Status status = CheckPermission(caller, inode, R_OK | W_OK);
  if (!HasErrorCode(status, EACCES)) {
    return status;
  }
  return IsOwnerOrCapable(caller, inode) ? Status() : MakeError(EPERM);
}

Result<AclEntries> InitializeInode(const Credentials& caller, const Inode& parent, int64_t now,
                                   Inode& inode) {
  const bool inherits_group = (parent.mode & S_ISGID) != 0;
  inode.uid = caller.uid;
  inode.gid = inherits_group ? parent.gid : caller.gid;
  inode.link_count = 1;
  inode.access_time = inode.modification_time = inode.change_time = now;
  if (S_ISDIR(inode.mode)) {
    inode.mode = (inode.mode & ~(S_ISUID | S_ISGID)) | (inherits_group ? S_ISGID : 0);
    inode.size = kBlockSize;
  } else if (inherits_group && (inode.mode & S_IXGRP) != 0) {
    RestrictSetGroupId(caller, GetOwner(parent), inode);
  }
  if (S_ISLNK(inode.mode)) {
    return {};
  }
  if (parent.access_control_list.block != kNoBlock && !caller.ignores_default_acl) {
    ASSIGN_OR_RETURN(const AclPointer entries, FindAcl(caller, parent.access_control_list));
    if (HasAcl(*entries, AclType::kDefault)) {
      return InheritAcl(*entries, inode.mode);
    }
  }
  inode.mode &= ~(caller.umask & ACCESSPERMS);
  return {};
}

Status ApplyChanges(const Credentials& caller, const AttributeChanges& changes,
                    bool has_writable_handle, int64_t now, Inode& inode) {
  const int64_t change_time = AdvanceTime(inode.change_time, now);
  now = ChooseModificationTime(inode, now);
  if (changes.flags) {
    return ChangeFlags(caller, *changes.flags, inode).map([&] { inode.change_time = change_time; });
  }
  RETURN_IF_ERROR(CheckFlagsAllowChanges(changes, inode));
  RETURN_IF_ERROR(CheckTimeChange(caller, changes, inode));
  if (changes.size) {
    if (!S_ISREG(inode.mode)) {
      return MakeError(S_ISDIR(inode.mode) ? EISDIR : EINVAL);
    }
    if (!has_writable_handle) {
      RETURN_IF_ERROR(CheckPermission(caller, inode, W_OK));
    }
    inode.mode &= ~GetBitsClearedByWrite(caller, inode);
    inode.modification_time = now;
  }
  // The request of chown(-1, -1) has no field.
  const bool is_empty =
      !changes.mode && !changes.size && !changes.access_time && !changes.modification_time;
  if (changes.uid || changes.gid ||
      (is_empty && changes.may_be_chown && IsOwnerOrCapable(caller, inode))) {
    RETURN_IF_ERROR(ChangeOwner(caller, changes, inode));
  } else if (is_empty && !changes.may_be_chown && S_ISREG(inode.mode)) {
    inode.mode &= ~GetBitsClearedByWrite(caller, inode);
  }
  if (changes.mode) {
    if (!IsOwnerOrCapable(caller, inode)) {
      return MakeError(EPERM);
    }
    inode.mode = (inode.mode & S_IFMT) | (*changes.mode & ALLPERMS);
    RestrictSetGroupId(caller, GetOwner(inode), inode);
  }
  const auto apply_time = [&](const std::optional<int64_t>& change, int64_t& time) {
    time = change == AttributeChanges::kNow ? now : change.value_or(time);
  };
  apply_time(changes.access_time, inode.access_time);
  apply_time(changes.modification_time, inode.modification_time);
  inode.change_time = change_time;
  return {};
}

void RecordContentChange(const Credentials& caller, int64_t now, Inode& inode) {
  inode.mode &= ~GetBitsClearedByWrite(caller, inode);
  inode.modification_time = ChooseModificationTime(inode, now);
  inode.change_time = AdvanceTime(inode.change_time, now);
}

Status ApplyAclChange(const Credentials& caller, AclType type, std::string_view value, Inode& inode,
                      AclEntries& entries) {
  RETURN_IF_ERROR(CheckNotProtected(inode));
  if (S_ISLNK(inode.mode)) {
    return MakeError(EOPNOTSUPP);
  }
  if (type == AclType::kDefault && !S_ISDIR(inode.mode)) {
    return value.empty() ? Status() : MakeError(EACCES);
  }
  if (!IsOwnerOrCapable(caller, inode)) {
    return MakeError(EPERM);
  }
  RETURN_IF_ERROR(ReplaceAcl(type, value, entries, inode.mode));
  if (type == AclType::kAccess && !value.empty()) {
    RestrictSetGroupId(caller, GetOwner(inode), inode);
  }
  return {};
}

}  // namespace diskbound
