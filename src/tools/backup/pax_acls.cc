#include "tools/backup/pax_acls.h"

#include <linux/posix_acl.h>

namespace diskbound {
namespace {

std::vector<AclItem> ListMemberAclItems(const Member& member, const char* name) {
  const auto found = member.attributes.extended_attributes.find(name);
  return DecodeAclItems(found != member.attributes.extended_attributes.end() ? found->second : "");
}

std::optional<mode_t> FindAclPermissions(const Member& member, int tag) {
  const std::vector<AclItem> items = ListMemberAclItems(member, kAccessAclName);
  const auto found = std::ranges::find(items, tag, &AclItem::tag);
  return found != items.end() ? std::optional(found->permissions & S_IRWXO) : std::nullopt;
}

std::string FormatAclItem(const AclItem& item) {
  const bool is_user = item.tag == ACL_USER_OBJ || item.tag == ACL_USER;
  const bool is_group = item.tag == ACL_GROUP_OBJ || item.tag == ACL_GROUP;
  const char* const class_name = item.tag == ACL_MASK ? "mask" : "other";
  return fmt::format("{}:{}:{}{}{}\n", is_user ? "user" : (is_group ? "group" : class_name),
                     item.tag == ACL_USER || item.tag == ACL_GROUP ? std::to_string(item.id) : "",
                     (item.permissions & ACL_READ) != 0 ? 'r' : '-',
                     (item.permissions & ACL_WRITE) != 0 ? 'w' : '-',
                     (item.permissions & ACL_EXECUTE) != 0 ? 'x' : '-');
}

}  // namespace

std::vector<PaxRecord> MakeAclRecords(const Member& member) {
  std::vector<PaxRecord> records;
  for (const auto& [name, key] : {std::pair(kAccessAclName, "SCHILY.acl.access"),
                                  std::pair(kDefaultAclName, "SCHILY.acl.default")}) {
    std::string text;
    for (const AclItem& item : ListMemberAclItems(member, name)) {
      text += FormatAclItem(item);
    }
    if (!text.empty()) {
      records.push_back({key, std::move(text)});
    }
  }
  return records;
}

bool ChangesModeInLibarchive(const Member& member) {
  const std::optional<mode_t> mask = FindAclPermissions(member, ACL_MASK);
  return mask && mask != FindAclPermissions(member, ACL_GROUP_OBJ);
}

void RestoreAclMask(Member& member) {
  if (const std::optional<mode_t> mask = FindAclPermissions(member, ACL_MASK)) {
    mode_t& mode = member.attributes.status.st_mode;
    mode = (mode & ~mode_t{S_IRWXG}) | *mask << 3;
  }
}

}  // namespace diskbound
