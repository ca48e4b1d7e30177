#include "tools/restore/attributes.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/str_split.h>
#include <endian.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>
#include <ranges>

#include "base/repair_protocol.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

constexpr timespec kIncompleteTime = {0, repair_protocol::kIncompleteAccessTime};
constexpr timespec kLostInodeTime = {0, repair_protocol::kLostInodeAccessTime};

// `call` fills a buffer with at most XATTR_SIZE_MAX bytes, and returns their count.
Result<std::string> ReadCallOutput(absl::FunctionRef<ssize_t(char*, size_t)> call,
                                   std::string_view action) {
  thread_local std::string buffer(XATTR_SIZE_MAX, '\0');
  const ssize_t size = call(buffer.data(), buffer.size());
  RETURN_IF_ERROR(CheckCall(size, action));
  return buffer.substr(0, size);
}

// Returns a mode that grants nobody more than `mode` with the access ACL `acl` does. With an ACL,
// the group bits are its mask, and a named entry can deny what the group or others may do.
mode_t RestrictModeToAcl(mode_t mode, std::string_view acl) {
  const mode_t mask = (mode & S_IRWXG) >> 3;
  mode_t group = mask;
  mode_t others = mode & S_IRWXO;
  for (const AclItem& item : DecodeAclItems(acl)) {
    const int tag = item.tag;
    const mode_t permissions = item.permissions & mask;
    if (tag == ACL_USER || tag == ACL_GROUP_OBJ) {
      group &= permissions;
    }
    if (tag == ACL_USER || tag == ACL_GROUP) {
      others &= permissions;
    }
  }
  return (mode & ~mode_t{S_IRWXG | S_IRWXO}) | group << 3 | others;
}

Status ApplyExtendedAttributes(const std::string& path, const CopiedAttributes& attributes) {
  // The access ACL, which sorts before "user.", can take the write permission from the owner.
  for (const auto& [name, value] : attributes.extended_attributes | std::views::reverse) {
    if (setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) < 0) {
      const Error cause = {.code = errno};
      // ENOSPC would end the restore, but here it can also mean that the attributes are too large.
      return MakeError(cause.code == ENOSPC ? E2BIG : cause.code,
                       "cannot set the extended attribute {} of {} bytes: {}; --skip-attribute "
                       "omits it",
                       QuoteText(name), value.size(), cause.ToString());
    }
  }
  return {};
}

}  // namespace

std::vector<AclItem> DecodeAclItems(std::string_view acl) {
  std::vector<AclItem> items;
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= acl.size();
       offset += sizeof(entry)) {
    std::memcpy(&entry, &acl[offset], sizeof(entry));
    items.push_back({le16toh(entry.e_tag), le16toh(entry.e_perm), le32toh(entry.e_id)});
  }
  return items;
}

Result<std::string> ReadAccessAcl(const OwnedDescriptor& file) {
  const std::string path = file.GetPath();
  Result<std::string> acl =
      ReadCallOutput(std::bind_front(getxattr, path.c_str(), kAccessAclName), "read the ACL");
  return HasErrorCode(acl, ENODATA) || HasErrorCode(acl, EOPNOTSUPP) ? "" : std::move(acl);
}

Result<std::vector<std::string>> ListAttributeNames(const std::string& path) {
  const Result<std::string> names =
      ReadCallOutput(std::bind_front(listxattr, path.c_str()), "list the extended attributes");
  if (HasErrorCode(names, EOPNOTSUPP)) {
    return {};
  }
  RETURN_IF_ERROR(names);
  std::vector<std::string> list = absl::StrSplit(*names, '\0', absl::SkipEmpty());
  return list;
}

Result<CopiedAttributes> ReadCopiedAttributes(const OwnedDescriptor& file,
                                              const struct stat& status,
                                              const RestoreOptions& options) {
  CopiedAttributes attributes = {.status = status, .has_owner = !options.skips_owners};
  if (options.skips_owners) {
    attributes.status.st_mode &= ~mode_t{S_ISUID | S_ISGID};
  }
  const std::string path = file.GetPath();
  ASSIGN_OR_RETURN(const std::vector<std::string> names, ListAttributeNames(path));
  for (const std::string& name : names) {
    const bool is_skipped = options.skipped_attributes.contains(name);
    if (is_skipped && name != kAccessAclName) {
      continue;
    }
    ASSIGN_OR_RETURN(std::string value,
                     ReadCallOutput(std::bind_front(getxattr, path.c_str(), name.c_str()),
                                    "read the extended attribute " + QuoteText(name)));
    if (is_skipped) {
      attributes.status.st_mode = RestrictModeToAcl(attributes.status.st_mode, value);
    } else {
      attributes.extended_attributes[name] = std::move(value);
    }
  }
  if (S_ISLNK(status.st_mode)) {
    ASSIGN_OR_RETURN(
        attributes.link_target,
        ReadCallOutput(std::bind_front(readlinkat, file.Get(), ""), "read the symbolic link"));
  }
  return attributes;
}

bool HaveEqualAttributes(const CopiedAttributes& first, const CopiedAttributes& second) {
  const auto get_fields = [](const CopiedAttributes& attributes) {
    const struct stat& status = attributes.status;
    return std::tie(status.st_mode, status.st_size, status.st_rdev, status.st_mtim.tv_sec,
                    status.st_mtim.tv_nsec, attributes.extended_attributes, attributes.link_target);
  };
  return get_fields(first) == get_fields(second) &&
         (!first.has_owner || (first.status.st_uid == second.status.st_uid &&
                               first.status.st_gid == second.status.st_gid));
}

Status RemoveInheritedAcls(const OwnedDescriptor& copy, mode_t type) {
  const std::string path = copy.GetPath();
  for (const char* const name : {kAccessAclName, kDefaultAclName}) {
    const bool may_inherit = name == kAccessAclName ? type != S_IFLNK : type == S_IFDIR;
    // Unlike a removal, a query does not store an unnamed file.
    if (may_inherit && (getxattr(path.c_str(), name, nullptr, 0) >= 0 ||
                        (errno != ENODATA && errno != EOPNOTSUPP))) {
      RETURN_IF_ERROR(CheckCall(removexattr(path.c_str(), name), "remove the inherited ACL"));
    }
  }
  return {};
}

Status ApplyAttributes(const OwnedDescriptor& copy, const struct stat& current,
                       const CopiedAttributes& attributes) {
  const std::string path = copy.GetPath();
  const struct stat& source = attributes.status;
  // A change of the owner clears the set-user-ID bit, so it comes first.
  if (attributes.has_owner &&
      (current.st_uid != source.st_uid || current.st_gid != source.st_gid) &&
      chown(path.c_str(), source.st_uid, source.st_gid) < 0) {
    const Error cause = {.code = errno};
    return MakeError(cause.code, "cannot set the owner {}:{}: {}{}", source.st_uid, source.st_gid,
                     cause.ToString(),
                     cause.code == EPERM ? "; run as root, or add --no-owner" : "");
  }
  RETURN_IF_ERROR(ApplyExtendedAttributes(path, attributes));
  return S_ISLNK(source.st_mode) || (current.st_mode == source.st_mode &&
                                     !attributes.extended_attributes.contains(kAccessAclName))
             ? Status()
             : CheckCall(chmod(path.c_str(), source.st_mode & ALLPERMS), "set the mode");
}

Status ApplyTimes(const OwnedDescriptor& copy, const struct stat& source) {
  const std::array times = {source.st_atim, source.st_mtim};
  return CheckCall(utimensat(copy.Get(), "", times.data(), AT_EMPTY_PATH), "set the times");
}

CopiedAttributes MakeIncompleteAttributes(CopiedAttributes attributes) {
  attributes.status.st_atim = kIncompleteTime;
  attributes.status.st_mtim = {0, UTIME_OMIT};
  // Only root can fill a read-only directory.
  if (geteuid() != 0) {
    attributes.status.st_mode |= S_IRWXU;
  }
  return attributes;
}

Status CompleteDirectory(const OwnedDescriptor& directory, const CopiedAttributes& attributes,
                         bool has_all_entries) {
  ASSIGN_OR_RETURN(const struct stat current, directory.ReadStatus());
  const bool has_lost_inode = AreTimesEqual(current.st_atim, kLostInodeTime);
  if (!has_lost_inode && !AreTimesEqual(current.st_atim, kIncompleteTime)) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> names, ListAttributeNames(directory.GetPath()));
  CopiedAttributes missing = attributes;
  for (const std::string& name : names) {
    missing.extended_attributes.erase(name);
  }
  // An operator may have replaced the owner or the mode that the repair has left. An interrupted
  // restore may have set the owner alone.
  if (!has_lost_inode || current.st_mode != (S_IFDIR | S_IRWXU) ||
      (current.st_uid != 0 && current.st_uid != attributes.status.st_uid)) {
    missing.status = current;
    // A repair that drops a damaged ACL restricts the mode, which is a part of that ACL.
    if (missing.extended_attributes.contains(kAccessAclName)) {
      missing.status.st_mode = attributes.status.st_mode;
    }
  }
  if (!has_lost_inode && has_all_entries) {
    missing.status.st_mode &= attributes.status.st_mode | ~mode_t{S_IRWXU};
  }
  RETURN_IF_ERROR(ApplyAttributes(directory, current, missing));
  return has_all_entries ? ApplyTimes(directory, attributes.status) : Status();
}

}  // namespace diskbound
