#include "node/removal/removal_rights.h"

#include <unistd.h>

#include "node/inode/permissions.h"

namespace diskbound {
namespace {

// No inode has this owner. Release 0.4.0 gives every privilege to a TreeRemoval with uid 0, so
// this also stands for a restricted uid 0.
constexpr uint32_t kNoOwner = UINT32_MAX;
// The first of TreeRemoval::approved_hashes if the others encode StoredRights. Release 0.4.0 takes
// them all for hashes, which match no directory.
constexpr uint64_t kRightsMarker = 0x7374'6867'6972'6264;
constexpr size_t kMaxRightsSize = (TreeRemoval::kMaxHashCount - 1) * sizeof(uint64_t);
constexpr size_t kMaxStoredGroupCount = 12;
constexpr size_t kMaxStoredRangeCount = 2;

struct StoredRights {
  static void VisitRanges(auto& archive, std::vector<IdRange>& ranges) {
    auto count = static_cast<uint8_t>(ranges.size());
    archive(count);
    ranges.resize(count);
    for (IdRange& range : ranges) {
      archive(range.host_id, range.count);
    }
  }

  void Visit(auto& archive) {
    // The first byte has CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH and CAP_FOWNER.
    archive(LowBytes{authority.capabilities, 1}, authority.is_in_host_namespace,
            authority.has_all_groups, authority.groups);
    if (!authority.is_in_host_namespace) {
      VisitRanges(archive, authority.uid_map.ranges);
      VisitRanges(archive, authority.gid_map.ranges);
    }
    archive(approvals);
  }

  // Its groups include the primary one.
  Authority authority;
  std::vector<uint32_t> approvals;
};

Bytes EncodeRights(const StoredRights& rights) {
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(rights);
  return bytes;
}

Credentials MakeRemoverCredentials(uint32_t uid, Authority authority) {
  Credentials credentials = {.uid = uid, .gid = kNoOwner};
  SetAuthority(credentials, std::move(authority));
  return credentials;
}

Authority ReduceAuthority(const Credentials& caller) {
  Authority authority = caller.authority ? *caller.authority : Authority();
  authority.capabilities = IsRoot(caller) ? UINT64_MAX : authority.capabilities;
  std::erase(authority.groups, caller.gid);
  authority.groups.insert(authority.groups.begin(), caller.gid);
  if (authority.groups.size() > kMaxStoredGroupCount) {
    authority.groups.resize(kMaxStoredGroupCount);
    authority.has_all_groups = false;
  }
  for (std::vector<IdRange>* ranges : {&authority.uid_map.ranges, &authority.gid_map.ranges}) {
    std::ranges::sort(*ranges, std::greater(), &IdRange::count);
    ranges->resize(std::min(ranges->size(), kMaxStoredRangeCount));
  }
  return authority;
}

// Like rm(1), which lists a directory and then removes each entry.
Status CheckMayEmpty(const Credentials& caller, const Inode& directory) {
  RETURN_IF_ERROR(CheckPermission(caller, directory, R_OK));
  return CheckPermission(caller, directory, W_OK | X_OK);
}

// Whether `caller` may empty a directory that differs from `directory` only by another owner.
Result<bool> MayEmptyForAnyOwner(Credentials caller, Inode directory) {
  caller.has_capability = [](int, std::optional<FileOwner>) { return false; };
  caller.is_restricted = true;
  directory.uid = kNoOwner;
  const Status status = CheckMayEmpty(caller, directory);
  return HasErrorCode(status, EACCES) ? false : status.map([] { return true; });
}

}  // namespace

RemovalRights::RemovalRights(const Credentials& caller, uint64_t volume_key)
    : volume_key_(volume_key),
      credentials_(MakeRemoverCredentials(caller.uid, ReduceAuthority(caller))) {}

RemovalRights::RemovalRights(const TreeRemoval& removal, uint64_t volume_key)
    : volume_key_(volume_key) {
  const std::span words = removal.approved_hashes;
  StoredRights rights;
  if (!words.empty() && words.front() == kRightsMarker) {
    Decoder decoder(
        {reinterpret_cast<const uint8_t*>(words.data() + 1), words.subspan(1).size_bytes()});
    decoder(rights);
    rights = decoder.IsValid() ? std::move(rights) : StoredRights();
  } else {
    rights.authority.capabilities = removal.uid == 0 ? UINT64_MAX : 0;
    rights.approvals.assign(words.begin(), words.end());
  }
  credentials_ = MakeRemoverCredentials(GetRemoverUid(removal), std::move(rights.authority));
  approvals_ = std::move(rights.approvals);
}

TreeRemoval RemovalRights::Encode() const {
  if (IsRoot(credentials_)) {
    return {};
  }
  StoredRights rights = {*credentials_.authority, approvals_};
  std::ranges::copy(optional_approvals_, std::back_inserter(rights.approvals));
  rights.approvals.resize(std::min(rights.approvals.size(), GetMaxApprovalCount()));
  const Bytes bytes = EncodeRights(rights);
  std::vector<uint64_t> words(1 + (bytes.size() + sizeof(uint64_t) - 1) / sizeof(uint64_t));
  words.front() = kRightsMarker;
  std::memcpy(&words[1], bytes.data(), bytes.size());
  return {.uid = credentials_.uid == 0 ? kNoOwner : credentials_.uid,
          .approved_hashes = std::move(words)};
}

bool RemovalRights::MayEmpty(const Inode& directory) const {
  const auto is_approved = [&](uint32_t uid) {
    return std::ranges::count(approvals_, HashPermissions(directory, uid)) > 0;
  };
  // CheckMayEmpty fails if it needs an ACL, before it tests any capability.
  return CheckMayEmpty(credentials_, directory) ||
         HasCapability(credentials_, CAP_DAC_OVERRIDE, FileOwner{directory.uid, directory.gid}) ||
         is_approved(directory.uid) || (directory.uid != credentials_.uid && is_approved(kNoOwner));
}

Status RemovalRights::Approve(const Credentials& caller, const Inode& directory) {
  const bool is_own = directory.uid == credentials_.uid;
  if (MayEmpty(directory)) {
    // The planning may not reach the other users' directories.
    const uint32_t hash = HashPermissions(directory, kNoOwner);
    if (is_own && !IsRoot(credentials_) && optional_approvals_.size() < GetMaxApprovalCount() &&
        std::ranges::count(optional_approvals_, hash) == 0 &&
        !MayEmptyForAnyOwner(credentials_, directory).value_or(false) &&
        MayEmptyForAnyOwner(caller, directory).value_or(false)) {
      optional_approvals_.push_back(hash);
    }
    return {};
  }
  RETURN_IF_ERROR(CheckMayEmpty(caller, directory));
  if (approvals_.size() == GetMaxApprovalCount()) {
    return MakeError(E2BIG,
                     "other users' directories in it have over {} different ACLs or groups; use "
                     "rm -r",
                     approvals_.size());
  }
  ASSIGN_OR_RETURN(const bool ignores_owner, MayEmptyForAnyOwner(caller, directory));
  approvals_.push_back(
      HashPermissions(directory, ignores_owner && !is_own ? kNoOwner : directory.uid));
  return {};
}

void RemovalRights::AddIdRanges(const Credentials& caller, const Inode& inode) {
  if (!caller.authority || caller.authority->is_in_host_namespace) {
    return;
  }
  StoredRights rights = {*credentials_.authority, approvals_};
  const auto add_range = [](const IdMap& source, uint32_t id, IdMap& target) {
    for (const IdRange& range : source.ranges) {
      if (!target.MapToNamespace(id) && IdMap{{range}}.MapToNamespace(id)) {
        target.ranges.push_back(range);
      }
    }
  };
  add_range(caller.authority->uid_map, inode.uid, rights.authority.uid_map);
  add_range(caller.authority->gid_map, inode.gid, rights.authority.gid_map);
  if (EncodeRights(rights).size() <= kMaxRightsSize) {
    SetAuthority(credentials_, std::move(rights.authority));
  }
}

uint32_t RemovalRights::HashPermissions(const Inode& inode, uint32_t uid) const {
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(inode.mode, uid, inode.gid, inode.access_control_list.checksum);
  return static_cast<uint32_t>(ComputeChecksum(bytes, volume_key_));
}

size_t RemovalRights::GetMaxApprovalCount() const {
  return (kMaxRightsSize - EncodeRights({*credentials_.authority}).size()) / sizeof(uint32_t);
}

uint32_t GetRemoverUid(const TreeRemoval& removal) {
  return removal.uid == kNoOwner ? 0 : removal.uid;
}

}  // namespace diskbound
