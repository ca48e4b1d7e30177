#include "format/acl.h"

#include <linux/posix_acl_xattr.h>

#include <algorithm>

namespace diskbound {
namespace {

// The layout of Linux's posix_acl_xattr_entry.
struct AttributeEntry {
  void Visit(auto& archive) { archive(tag, permissions, id); }

  uint16_t tag = 0;
  uint16_t permissions = 0;
  uint32_t id = 0;
};

struct AttributeValue {
  void Visit(auto& archive) { archive(version, TrailingSequence<decltype(entries)>{entries}); }

  uint32_t version = POSIX_ACL_XATTR_VERSION;
  std::vector<AttributeEntry> entries;
};

bool IsNamedTag(uint16_t tag) { return tag == ACL_USER || tag == ACL_GROUP; }

// The tags are single bits, and a valid ACL lists them in ascending order.
Result<AclEntries> ParseAcl(AclType type, std::string_view text) {
  AttributeValue value;
  Decoder decoder({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
  decoder(value);
  if (!decoder.IsValid() || value.version != POSIX_ACL_XATTR_VERSION) {
    return MakeError(EINVAL);
  }
  AclEntries entries;
  uint16_t seen_tags = 0;
  for (const auto& [tag, permissions, id] : value.entries) {
    const bool is_ordered = tag > seen_tags || (IsNamedTag(tag) && tag == entries.back().tag);
    if (!std::has_single_bit(tag) || tag > ACL_OTHER || !is_ordered || permissions > S_IRWXO) {
      return MakeError(EINVAL);
    }
    seen_tags |= tag;
    entries.push_back({type, static_cast<uint8_t>(tag), static_cast<uint8_t>(permissions),
                       IsNamedTag(tag) ? id : 0});
  }
  const uint16_t required_tags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER |
                                 ((seen_tags & (ACL_USER | ACL_GROUP)) != 0 ? ACL_MASK : 0);
  if (!entries.empty() && (seen_tags & required_tags) != required_tags) {
    return MakeError(EINVAL);
  }
  return entries;
}

AclEntries SelectEntries(AclEntries entries, AclType type) {
  std::erase_if(entries, [&](const AclEntry& entry) { return entry.type != type; });
  return entries;
}

// Turns the complete ACL `acl` into a stored access ACL, and returns its mode bits.
uint32_t ExtractModeBits(AclEntries& acl) {
  // The entry before that of others is the mask or, without one, the group's.
  const AclEntry group_class = acl[acl.size() - 2];
  const uint32_t bits =
      acl.front().permissions << 6 | group_class.permissions << 3 | acl.back().permissions;
  acl = group_class.tag == ACL_MASK ? AclEntries(acl.begin() + 1, acl.end() - 2) : AclEntries();
  for (AclEntry& entry : acl) {
    entry.type = AclType::kAccess;
  }
  return bits;
}

}  // namespace

const char* GetAclAttributeName(AclType type) {
  return type == AclType::kAccess ? "system.posix_acl_access" : "system.posix_acl_default";
}

std::optional<AclType> FindAclType(std::string_view attribute_name) {
  const auto found = std::ranges::find(kAclTypes, attribute_name, GetAclAttributeName);
  return found != kAclTypes.end() ? std::optional(*found) : std::nullopt;
}

bool HasAcl(const AclEntries& entries, AclType type) {
  return std::ranges::count(entries, type, &AclEntry::type) > 0;
}

std::string FormatAcl(const AclEntries& entries, AclType type, uint32_t mode) {
  AclEntries acl = SelectEntries(entries, type);
  if (type == AclType::kAccess) {
    const auto make_entry = [&](uint8_t tag, int shift) {
      return AclEntry{type, tag, static_cast<uint8_t>(mode >> shift & S_IRWXO)};
    };
    acl.insert(acl.begin(), make_entry(ACL_USER_OBJ, 6));
    acl.insert(acl.end(), {make_entry(ACL_MASK, 3), make_entry(ACL_OTHER, 0)});
  }
  AttributeValue value;
  for (const AclEntry& entry : acl) {
    value.entries.push_back({entry.tag, entry.permissions,
                             IsNamedTag(entry.tag) ? entry.id : uint32_t(ACL_UNDEFINED_ID)});
  }
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(value);
  return {bytes.begin(), bytes.end()};
}

Status ReplaceAcl(AclType type, std::string_view value, AclEntries& entries, uint32_t& mode) {
  AclEntries acl;
  if (!value.empty()) {
    ASSIGN_OR_RETURN(acl, ParseAcl(type, value));
  }
  uint32_t new_mode = mode;
  if (type == AclType::kAccess && !acl.empty()) {
    new_mode = (mode & ~ACCESSPERMS) | ExtractModeBits(acl);
  }
  const bool is_access = type == AclType::kAccess;
  const AclEntries other = SelectEntries(entries, is_access ? AclType::kDefault : AclType::kAccess);
  if (acl.size() + std::max(other.size(), is_access ? 0 : acl.size()) > AclEntry::kMaxCount) {
    return MakeError(ENOSPC);
  }
  acl.insert(is_access ? acl.end() : acl.begin(), other.begin(), other.end());
  entries = std::move(acl);
  mode = new_mode;
  return {};
}

AclEntries InheritAcl(const AclEntries& parent_entries, uint32_t& mode) {
  const AclEntries default_acl = SelectEntries(parent_entries, AclType::kDefault);
  AclEntries entries = default_acl;
  mode &= ~ACCESSPERMS | ExtractModeBits(entries);
  if (S_ISDIR(mode)) {
    entries.insert(entries.end(), default_acl.begin(), default_acl.end());
  }
  return entries;
}

}  // namespace diskbound
