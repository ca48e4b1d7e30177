// How an intent stores its previous body: as the difference from its body.
#pragma once

#include "format/encoding.h"

namespace diskbound {

struct BodyDifference {
  // If false, the previous body is the first `prefix_size` bytes of the body, then `bytes`, then
  // the last `suffix_size` bytes of the body. That suits a list in which one range changes.
  //
  // If true, `bytes` is a list of patches. A patch is a 1-byte count of bytes that both bodies have
  // at the same offsets, a 1-byte count of replaced bytes, and those bytes of the previous body.
  // That suits an inode, in which several fields at fixed offsets change.
  bool is_patch_list = false;
  size_t prefix_size = 0;
  size_t suffix_size = 0;
  Bytes bytes;
};

BodyDifference ComputeDifference(const Bytes& body, const Bytes& previous_body);

// The prefix and the suffix must fit in `body`. Returns nothing if a patch is invalid.
std::optional<Bytes> RestorePreviousBody(const Bytes& body, const BodyDifference& difference);

}  // namespace diskbound
