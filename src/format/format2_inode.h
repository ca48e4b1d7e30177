// The inode of formats 1 and 2. An upgrade leaves these records as they are. DecodeRecord converts
// each in memory, and its next change stores it in the current layout.
#pragma once

#include "format/inode_records.h"

namespace diskbound {

struct Format2Inode {
  static constexpr RecordType kType = RecordType::kFormat2Inode;
  void Visit(auto& archive) {
    // A decoder must have read `mode` before the next arguments are evaluated.
    archive(inode.mode);
    archive(inode.uid, inode.gid, inode.link_count,
            S_ISREG(inode.mode) ? inode.loss_epoch : inode.device_number, inode.size,
            Uint48{inode.block_count}, inode.access_time, inode.modification_time,
            inode.change_time, inode.writer, inode.lock_epoch);
    inode.VisitParentOrPinLinks(archive);
    archive(inode.extended_attributes, inode.file_locks, inode.extents, inode.reclaim_cursor,
            TrailingFields(inode.has_lost_writes, inode.creator, inode.creator_report_number,
                           inode.has_aborted_intent, inode.deferred_sequence));
  }

  Inode inode;
};

// Replaces `body` by an Inode if it is a valid Format2Inode.
void ConvertFromFormat2Inode(Bytes& body);
// The reverse, for the repair of a volume that has not been upgraded.
void ConvertToFormat2Inode(Bytes& body);

}  // namespace diskbound
