// Supplies the ACLs that permission checks need, although those cannot wait for the device.
#pragma once

#include "base/bounded_cache.h"
#include "node/api/types.h"
#include "node/volume/volume.h"

namespace diskbound {

// By the checksum of the block. So it needs no invalidation, and all inodes that have inherited one
// default ACL share an element.
using AclCache = BoundedCache<uint64_t, AclPointer>;

// Serves one call.
class AclLoader {
 public:
  AclLoader(Volume& volume, AclCache& cache) : volume_(volume), cache_(cache) {}

  // Implements Credentials::find_acl.
  Result<AclPointer> FindAcl(const Attachment& attachment);
  // Reads the block for which FindAcl has last failed, so that the call can be repeated.
  Task<Status> LoadMissingAcl();

 private:
  Volume& volume_;
  AclCache& cache_;
  Attachment missing_;
  // The block whose last `failure_count_` reads have failed.
  Attachment failed_;
  int failure_count_ = 0;
};

}  // namespace diskbound
