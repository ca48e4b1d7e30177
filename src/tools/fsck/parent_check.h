// The comparison of the fields through which an inode names its only entry with that entry.
#pragma once

#include "tools/fsck/analysis.h"

namespace diskbound {

// Returns the fix that makes the inode `id`, if it has one link, name the entry `name` of `parent`.
RecordFix MakeParentFix(const Analysis& analysis, InodeId id, InodeId parent,
                        std::string_view name);

// LinkCountCheck does this for a file with several links.
void CheckParent(Analysis& analysis, const PathNode& file, const Inode& inode, InodeId parent);

}  // namespace diskbound
