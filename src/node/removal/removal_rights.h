// The credentials of a tree's remover, reduced to what fits in a TreeRemoval.
#pragma once

#include "node/api/authority.h"

namespace diskbound {

// Grants no more than the credentials that it was made from. docs/internals/tree-removal.md has
// the encoding.
class RemovalRights {
 public:
  RemovalRights(const Credentials& caller, uint64_t volume_key);
  RemovalRights(const TreeRemoval& removal, uint64_t volume_key);

  [[nodiscard]] TreeRemoval Encode() const;

  // Has no access to ACLs, and may lack groups and mapped ids.
  [[nodiscard]] const Credentials& GetCredentials() const { return credentials_; }
  // Whether the remover may list, search and change `directory`, apart from its flags.
  [[nodiscard]] bool MayEmpty(const Inode& directory) const;
  // Makes MayEmpty true for `directory`, or fails if `caller` may not empty it. Fails with E2BIG if
  // there is no room for another approval.
  Status Approve(const Credentials& caller, const Inode& directory);
  // Adds the ranges of the user namespace of `caller` that map the owner and the group of `inode`,
  // if there is room.
  void AddIdRanges(const Credentials& caller, const Inode& inode);

 private:
  [[nodiscard]] uint32_t HashPermissions(const Inode& inode, uint32_t uid) const;
  [[nodiscard]] size_t GetMaxApprovalCount() const;

  const uint64_t volume_key_;
  Credentials credentials_;
  // Hashes of the permissions that `credentials_` cannot decide.
  std::vector<uint32_t> approvals_;
  // For directories of other users that equal one of the remover's own. Stored if there is room.
  std::vector<uint32_t> optional_approvals_;
};

// Returns the uid of the user who has removed the tree.
uint32_t GetRemoverUid(const TreeRemoval& removal);

}  // namespace diskbound
