#include "testing/simulator/orphan_checker.h"

#include "base/coverage.h"
#include "format/slot_area.h"

namespace diskbound {
namespace {

bool IsIntactOrphan(const std::optional<Inode>& inode) {
  return inode && inode->link_count == 0 && inode->reclaim_cursor.empty();
}

}  // namespace

void OrphanChecker::RecordIntent(SectorNumber sector, const RecordImage& image) {
  if (HasType<OrphanQueue>(image.body) || IsIntactOrphan(DecodeBody<Inode>(image.body))) {
    intents_.emplace_back(sector, image);
  }
}

Status OrphanChecker::CheckCommit(const VolumeView& after, OpenerLookup find_openers) {
  for (auto& [sector, intent] : std::exchange(intents_, {})) {
    // After a rollback, the journal may show the transaction as committed.
    const std::optional<RecordImage> current = after.ReadImage(sector);
    const bool is_present = current && current->previous_body && current->stamp == intent.stamp;
    const Outcome outcome = is_present ? after.GetOutcome(intent.stamp) : Outcome::kAborted;
    if (outcome == Outcome::kPending) {
      intents_.emplace_back(sector, std::move(intent));
    } else if (outcome != Outcome::kCommitted) {
      continue;
    } else if (HasType<OrphanQueue>(intent.body)) {
      RETURN_IF_ERROR(CheckQueueChange(after, intent, find_openers));
    } else if (freed_.contains({GetContainingBlock(sector), intent.allocation_id})) {
      return MakeError(EPROTO, "a change of inode {} committed after its release",
                       GetContainingBlock(sector));
    }
  }
  return {};
}

Status OrphanChecker::CheckQueueChange(const VolumeView& after, const RecordImage& intent,
                                       OpenerLookup find_openers) {
  const OrphanQueue previous = DecodeBody<OrphanQueue>(*intent.previous_body).value();
  const OrphanQueue current = DecodeBody<OrphanQueue>(intent.body).value();
  // The nodes of retention lists have their intents from the same transaction.
  std::set<InodeBlock> retained;
  for (const InodeBlock orphan : previous.inodes) {
    const std::optional<RecordImage> image = after.ReadImage(GetFirstSector(orphan.block));
    const std::optional<Inode> inode = image ? DecodeBody<Inode>(image->body) : std::nullopt;
    if (inode && inode->is_retention_node && image->stamp == intent.stamp) {
      retained.insert(orphan);
      retained.insert(inode->retention_links.members.begin(), inode->retention_links.members.end());
    }
  }
  for (const InodeBlock orphan : previous.inodes) {
    if (std::ranges::count(current.inodes, orphan) > 0) {
      continue;
    }
    const std::optional<RecordImage> image = after.ReadImage(GetFirstSector(orphan.block));
    const InodeId id = {orphan.block, image ? image->allocation_id : 0};
    const std::optional<Inode> inode = after.ReadRecord<Inode>(id.GetAddress());
    // A spill links a removed tree again.
    if (!inode || IsPinned(*inode) || retained.contains(orphan) ||
        (S_ISDIR(inode->mode) && inode->link_count > 0)) {
      continue;
    }
    CountBranch("check.orphan_freed_without_tombstone");
    freed_.insert(id);
    for (const Incarnation opener : find_openers(id)) {
      const std::optional<Journal> journal =
          view_.ReadRecord<Journal>(view_.GetSuperblock().GetJournalAddress(opener));
      if (journal && !journal->is_closed) {
        return MakeError(EPROTO, "inode {} was freed while incarnation {} had it open", id.block,
                         opener);
      }
    }
  }
  return {};
}

}  // namespace diskbound
