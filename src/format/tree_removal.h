// Which parts of a removed tree may be freed. docs/internals/tree-removal.md has the protocol.
#pragma once

#include <algorithm>
#include <span>

#include "format/inode_records.h"

namespace diskbound {

// Whether `inode` is an orphan that still owns entries or trie blocks.
inline bool IsUnfinishedTree(const Inode& inode) {
  return inode.is_removed_tree && !inode.removal.is_finished;
}

// Whether the bucket with the child indexes `path` precedes `cursor`, and so owns nothing.
inline bool IsBeforeCursor(std::span<const uint8_t> path, std::span<const uint8_t> cursor) {
  return std::ranges::lexicographical_compare(path,
                                              cursor.first(std::min(path.size(), cursor.size())));
}

// Whether the file `inode` may be freed without a change of its record, once `inode.parent` is a
// removed tree. A change of such a file commits only if that directory is linked once the intent is
// on the device.
inline bool MayBeFreedWithParent(const Inode& inode) {
  return !S_ISDIR(inode.mode) && inode.link_count == 1 && inode.identifies_entry &&
         !inode.has_had_links && inode.writer == kNoIncarnation &&
         inode.file_locks.block == kNoBlock && !inode.has_aborted_intent &&
         inode.deferred_sequence == 0 &&
         std::ranges::all_of(inode.extents,
                             [](const Extent& extent) { return extent.height == 0; });
}

}  // namespace diskbound
