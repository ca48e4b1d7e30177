#include "testing/simulator/namespace_model.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>

namespace diskbound {

using enum OperationType;

constexpr InodeId kNoInode;

NamespaceModel::NamespaceModel(InodeId root) : root_(root) {
  inodes_[root] = {.type = S_IFDIR, .link_count = 1, .mode = kRootMode, .parent = root};
}

const NamespaceModel::ModelInode& NamespaceModel::GetInode(InodeId id) const {
  static const ModelInode missing;
  const auto inode = inodes_.find(id);
  return inode == inodes_.end() ? missing : inode->second;
}

InodeId NamespaceModel::FindEntry(const EntryName& entry) const {
  const std::map<std::string, InodeId>& entries = GetInode(entry.directory).entries;
  const auto found = entries.find(entry.name);
  return found == entries.end() ? kNoInode : found->second;
}

bool NamespaceModel::IsDirectory(InodeId id) const { return S_ISDIR(GetInode(id).type); }

bool NamespaceModel::IsInSubtree(InodeId directory, InodeId subtree_root) const {
  while (directory != subtree_root && directory != root_ && GetInode(directory).link_count > 0) {
    directory = GetInode(directory).parent;
  }
  return directory == subtree_root;
}

std::set<int> NamespaceModel::GetErrors(const Operation& operation) const {
  std::set<int> errors;
  const auto add_if = [&](bool condition, int error) {
    if (condition) {
      errors.insert(error);
    }
  };
  const InodeId existing = FindEntry(operation.entry);
  const bool exists = existing != kNoInode;
  const bool has_attribute =
      GetInode(operation.inode).extended_attributes.contains(operation.attribute_name);
  for (const InodeId id : {operation.entry.directory, operation.target.directory,
                           operation.type == kLink ? operation.inode : kNoInode}) {
    if (id != kNoInode && GetInode(id).link_count == 0) {
      errors.insert({ENOENT, ESTALE});
    }
  }
  switch (operation.type) {
    case kLookup:
      add_if(!exists, ENOENT);
      break;
    case kCreate:
      if ((operation.flags & O_EXCL) == 0) {
        add_if(IsDirectory(existing), EISDIR);
        add_if(S_ISLNK(GetInode(existing).type), ESTALE);
        break;
      }
      [[fallthrough]];
    case kMakeDirectory:
    case kMakeSymlink:
    case kLink:
      add_if(exists, EEXIST);
      add_if(operation.type == kLink && IsDirectory(operation.inode), EPERM);
      break;
    case kPublish:
      add_if(exists && operation.rename_mode != RenameMode::kReplace, EEXIST);
      add_if(IsDirectory(existing) && operation.rename_mode == RenameMode::kReplace, EISDIR);
      break;
    case kUnlink:
      add_if(!exists, ENOENT);
      add_if(IsDirectory(existing), EISDIR);
      break;
    case kRemoveDirectory:
      add_if(!IsDirectory(existing), exists ? ENOTDIR : ENOENT);
      add_if(!GetInode(existing).entries.empty(), ENOTEMPTY);
      break;
    case kRename:
      AddRenameErrors(operation, errors);
      break;
    case kGetExtendedAttribute:
    case kRemoveExtendedAttribute:
      add_if(!has_attribute, ENODATA);
      break;
    case kSetExtendedAttribute:
      add_if(operation.flags == (has_attribute ? XATTR_CREATE : XATTR_REPLACE),
             has_attribute ? EEXIST : ENODATA);
      break;
    default:
      break;
  }
  return errors;
}

void NamespaceModel::AddRenameErrors(const Operation& operation, std::set<int>& errors) const {
  const InodeId source = FindEntry(operation.entry);
  const InodeId target = FindEntry(operation.target);
  const bool is_exchange = operation.rename_mode == RenameMode::kExchange;
  if (source == kNoInode || (is_exchange && target == kNoInode)) {
    errors.insert(ENOENT);
  }
  if (operation.rename_mode == RenameMode::kNoReplace && target != kNoInode) {
    errors.insert(EEXIST);
  }
  if (source == kNoInode || source == target) {
    return;
  }
  if (IsInSubtree(operation.target.directory, source) ||
      (is_exchange && IsInSubtree(operation.entry.directory, target))) {
    errors.insert(EINVAL);
  }
  if (is_exchange || target == kNoInode) {
    return;
  }
  if (IsDirectory(source) != IsDirectory(target)) {
    errors.insert(IsDirectory(source) ? ENOTDIR : EISDIR);
  }
  if (!GetInode(target).entries.empty()) {
    errors.insert(ENOTEMPTY);
  }
}

bool NamespaceModel::AllowsResult(const Operation& operation) const {
  const std::set<int> errors = GetErrors(operation);
  if (operation.error == 0) {
    return errors.empty() && MatchesSuccess(operation);
  }
  // An inode without links may be reclaimed at any time, unless it is open. CheckHistory
  // requires a fault for that case.
  const bool is_unlinked = operation.inode != kNoInode && GetInode(operation.inode).link_count == 0;
  return errors.contains(operation.error) ||
         (is_unlinked && (operation.error == ESTALE || operation.error == EIO ||
                          (operation.error == ENOENT && operation.opener == nullptr)));
}

bool NamespaceModel::MatchesSuccess(const Operation& operation) const {
  const Attributes& attributes = operation.attributes;
  const ModelInode& inode = GetInode(operation.inode);
  switch (operation.type) {
    case kLookup:
    case kCreate:
      return attributes.id == FindEntry(operation.entry) &&
             (attributes.mode & S_IFMT) == GetInode(attributes.id).type;
    case kList:
      return MatchesListing(operation);
    case kGetAttributes:
      return attributes.id == operation.inode && attributes.mode == (inode.type | inode.mode) &&
             attributes.link_count == inode.link_count && attributes.uid == inode.uid;
    case kChangeMode:
      return inode.mode == operation.mode;
    case kGetExtendedAttribute:
      return inode.extended_attributes.at(operation.attribute_name) == operation.data;
    case kListExtendedAttributes:
      return std::ranges::is_permutation(
          operation.attribute_names, inode.extended_attributes, {}, {},
          [](const auto& attribute) -> const std::string& { return attribute.first; });
    case kSetExtendedAttribute: {
      const auto attribute = inode.extended_attributes.find(operation.attribute_name);
      return attribute != inode.extended_attributes.end() &&
             std::ranges::equal(attribute->second, operation.GetPayload());
    }
    case kReadLink:
      return std::ranges::equal(operation.data, inode.symlink_target);
    case kRename:
      return FindEntry(operation.entry) == FindEntry(operation.target);
    default:
      return !operation.MayChangeNamespace();
  }
}

bool NamespaceModel::MatchesListing(const Operation& operation) const {
  const ModelInode& directory = GetInode(operation.inode);
  std::map<std::string, InodeId> entries;
  if (operation.listing.entries.size() != directory.entries.size()) {
    return false;
  }
  for (const DirectoryEntry& entry : operation.listing.entries) {
    if (entry.type != GetInode(entry.inode).type >> 12) {
      return false;
    }
    entries[entry.name] = entry.inode;
  }
  return entries == directory.entries;
}

void NamespaceModel::SetEntry(const EntryName& entry, InodeId id) {
  std::map<std::string, InodeId>& entries = inodes_.at(entry.directory).entries;
  if (const auto previous = entries.extract(entry.name)) {
    --inodes_.at(previous.mapped()).link_count;
  }
  if (id != kNoInode) {
    entries[entry.name] = id;
    ++inodes_.at(id).link_count;
    inodes_.at(id).parent = entry.directory;
  }
}

void NamespaceModel::ApplyInodeChange(const Operation& operation) {
  ModelInode& inode = inodes_.at(operation.inode);
  const CommittedValues values = operation.GetRequestedValues();
  if (operation.type == kChangeOwner) {
    inode.uid = values.uid;
  } else if (operation.type == kChangeMode) {
    inode.mode = values.mode;
  } else if (values.extended_attribute) {
    inode.extended_attributes[operation.attribute_name] = *values.extended_attribute;
  } else {
    inode.extended_attributes.erase(operation.attribute_name);
  }
}

bool NamespaceModel::ApplyChange(const Operation& operation) {
  if (!GetErrors(operation).empty()) {
    return false;
  }
  const InodeId existing = FindEntry(operation.entry);
  CommittedValues values;
  if (operation.MayChangeInode()) {
    values = operation.GetRequestedValues();
    ApplyInodeChange(operation);
  } else if (operation.type == kRename) {
    const InodeId replaced = FindEntry(operation.target);
    if (existing == replaced) {
      return false;
    }
    values.entry = operation.rename_mode == RenameMode::kExchange ? replaced : kNoInode;
    values.target = existing;
    SetEntry(operation.entry, values.entry);
    SetEntry(operation.target, values.target);
  } else if (operation.type == kUnlink || operation.type == kRemoveDirectory) {
    SetEntry(operation.entry, kNoInode);
  } else {
    values.entry = operation.type == kLink ? operation.inode : operation.committed_values.entry;
    const ModelInode created = {
        .type = operation.type == kMakeDirectory ? uint32_t{S_IFDIR}
                : operation.type == kMakeSymlink ? uint32_t{S_IFLNK}
                                                 : uint32_t{S_IFREG},
        .uid = operation.caller,
        .mode = operation.type == kMakeSymlink ? ACCESSPERMS : operation.mode,
        .symlink_target = operation.GetPayload()};
    if ((existing != kNoInode && operation.type != kPublish) ||
        (operation.type != kLink && !inodes_.emplace(values.entry, created).second) ||
        (operation.HasSucceeded() && operation.attributes.id != values.entry)) {
      return false;
    }
    SetEntry(operation.entry, values.entry);
  }
  return values == operation.committed_values;
}

}  // namespace diskbound
