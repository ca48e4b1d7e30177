#include "tools/fsck/parent_check.h"

#include "format/entry_fields.h"
#include "format/lost_and_found.h"

namespace diskbound {

RecordFix MakeParentFix(const Analysis& analysis, InodeId id, InodeId parent,
                        std::string_view name) {
  const NameHash hash(name, analysis.superblock.volume_key);
  return EditRecord<Inode>(RepairStage::kAccounting, id.GetAddress(),
                           [=, epoch = analysis.epoch](Inode& inode) {
                             // The projects whose snapshots contain the inode are unknown.
                             if (epoch > 0) {
                               inode.former_project = kAllProjects;
                               inode.former_epoch = epoch;
                             }
                             if ((S_ISDIR(inode.mode) || inode.link_count == 1) &&
                                 (HasWrongParent(inode, parent) || HasWrongHashes(inode, hash))) {
                               SetOnlyEntryFields(parent, hash, inode);
                               inode.has_contents_mark = false;
                             }
                           });
}

void CheckParent(Analysis& analysis, const PathNode& file, const Inode& inode, InodeId parent) {
  // A node isolates an unreadable file without changing it.
  if (!S_ISDIR(inode.mode) && (inode.link_count != 1 || IsIsolatedName(file.name, file.id.block))) {
    return;
  }
  if (HasWrongParent(inode, parent)) {
    analysis.Report(ProblemType::kWrongParent, file,
                    fmt::format("its parent is inode {}, but its entry is in inode {}",
                                inode.parent.block, parent.block));
  } else if (HasWrongHashes(inode, NameHash(file.name, analysis.superblock.volume_key))) {
    analysis.Report(ProblemType::kWrongParent, file, "it has the hashes of another name");
  } else {
    return;
  }
  analysis.AddFix(MakeParentFix(analysis, file.id, parent, file.name));
}

}  // namespace diskbound
