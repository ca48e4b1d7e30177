#include "node/contents/contents_guard.h"

#include "node/contents/contents_recall.h"
#include "node/contents/marking.h"

namespace diskbound {
namespace {

// Whether `change` of the inode `original` affects anything that a holder uses.
bool ChangesCachedFields(Inode original, const RecordChange& change) {
  original.file_locks = DecodeBody<Inode>(change.GetNewBody()).value_or(Inode()).file_locks;
  return EncodeBody(original) != change.GetNewBody();
}

}  // namespace

Task<Status> ContentsGuard::PrepareCommit(Session& session, Transaction& transaction) {
  PendingRecalls& recalls = transaction.GetRecalls();
  bool edits_entries = false;
  transaction.VisitRecords([&](const RecordChange& record) {
    if (record.directory != InodeId()) {
      edits_entries = true;
      keys_.RecordEntryChange(record.directory);
    }
  });
  if (edits_entries) {
    transaction.AddLateIntentCheck([this, &session, &recalls](const RecordVersion& state) {
      return CheckTimesNotCached(session, state, recalls);
    });
  }
  ChangesByDirectory changes;
  transaction.VisitRecords([&](const RecordChange& record) {
    if (record.changed && record.original->Is<Inode>()) {
      AddInodeChange(session, record, edits_entries, changes);
    } else if (record.changed && record.directory != InodeId() &&
               record.original->cache_mark != CacheMark::kNone) {
      MarkedChanges& marked = changes[record.directory];
      marked.leaves.push_back(record);
      marked.may_have_peer_holder |= record.original->cache_mark != GetOwnMark(session);
    }
  });
  for (const auto& [directory, marked] : changes) {
    UpdateOwnKey(session, transaction, directory, marked);
    if (marked.may_have_peer_holder) {
      transaction.AddCommitCheck(CheckNoContentsHolders(session, directory, recalls));
    }
  }
  co_return Status();
}

void ContentsGuard::AddInodeChange(Session& session, const RecordChange& change, bool edits_entries,
                                   ChangesByDirectory& changes) {
  const RecordAddress address = change.original->address;
  const InodeId id = {GetContainingBlock(address.sector), address.allocation_id};
  const Inode original = DecodeBody<Inode>(change.GetOldBody()).value_or(Inode());
  const bool is_marked = S_ISDIR(original.mode)
                             ? change.original->cache_mark != CacheMark::kNone
                             : IsCacheableFile(original) && original.has_contents_mark;
  if (!is_marked || !ChangesCachedFields(original, change)) {
    return;
  }
  if (S_ISDIR(original.mode)) {
    changes[id].has_directory_inode = true;
    changes[id].may_have_peer_holder |= change.original->cache_mark != GetOwnMark(session);
    change.changed->cache_mark = CacheMark::kNone;
    return;
  }
  std::optional<Inode> changed = DecodeBody<Inode>(change.GetNewBody());
  // A rename or unlink changes the file's only entry, whose leaf any holder has marked.
  if (edits_entries && changed.value_or(Inode()).link_count <= original.link_count) {
    return;
  }
  changes[original.parent].files.push_back(id);
  changes[original.parent].may_have_peer_holder = true;
  if (changed && (changed->parent == original.parent || changed->link_count > 1)) {
    changed->has_contents_mark = false;
    change.changed->SetBody(EncodeBody(*changed));
    if (original.creator == session.GetIncarnation()) {
      const Volume& volume = session.GetVolume();
      initial_mark_time_ = volume.GetRuntime().Now() + volume.GetTiming().contents_settle_time;
    }
  }
}

void ContentsGuard::UpdateOwnKey(Session& session, Transaction& transaction, InodeId directory,
                                 const MarkedChanges& changes) {
  for (const RecordChange& leaf : changes.leaves) {
    if (!leaf.changed->deferred_intents.empty()) {
      keys_.DropKey(directory, ContentsKeys::DropReason::kConflict);
    } else if (!leaf.changed->Is<LeafBucket>()) {
      keys_.DropKey(directory, ContentsKeys::DropReason::kNeutral);
    }
  }
  if (changes.has_directory_inode) {
    keys_.DropKey(directory, ContentsKeys::DropReason::kNeutral);
  }
  for (const InodeId file : changes.files) {
    keys_.DropFile(file);
  }
  const ContentsPointer contents = keys_.BeginChange(directory);
  for (const RecordChange& leaf : changes.leaves) {
    leaf.changed->cache_mark = contents ? GetOwnMark(session) : CacheMark::kNone;
  }
  transaction.OnEnd(
      [this, directory, contents, leaves = changes.leaves](Transaction::AttemptResult result) {
        for (const RecordChange& leaf : leaves) {
          if (contents && result == Transaction::AttemptResult::kCommitted) {
            keys_.ReplaceLeaf(*contents, *leaf.original, *leaf.changed);
          }
        }
        keys_.EndChange(directory);
      });
}

Task<Status> ContentsGuard::CheckTimesNotCached(Session& session, const RecordVersion& state,
                                                PendingRecalls& recalls) {
  if (state.cache_mark == CacheMark::kNone) {
    co_return Status();
  }
  const InodeId directory = {GetContainingBlock(state.address.sector), state.address.allocation_id};
  keys_.DropTimes(directory);
  if (state.cache_mark == GetOwnMark(session)) {
    co_return Status();
  }
  co_return co_await CheckNoContentsHolders(session, directory, recalls);
}

bool ContentsGuard::ShouldMarkNewFile(const Session& session) const {
  return session.HasReadLease() && session.GetVolume().GetRuntime().Now() >= initial_mark_time_;
}

}  // namespace diskbound
