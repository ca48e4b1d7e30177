// The part of Transaction that places and commits deferred intents.
#include "base/coverage.h"
#include "format/deferred_intents.h"
#include "node/transaction/transaction_runner.h"
#include "node/volume/journal_backup.h"

namespace diskbound {
namespace {

// Removes the cancelled intent from the inode at `address`, or the mark that its abort has left.
Task<Status> RemoveInodeIntent(TransactionRunner& runner, RecordAddress address) {
  for (Backoff backoff(runner.GetVolume(), /*max_factor=*/8);;) {
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                        co_await runner.ReadResolvedRecord(address));
    Result<Inode> inode = version->Decode<Inode>();
    if (!inode) {
      // If the reply to an earlier removal was lost, the block may have been freed since.
      co_return HasErrorCode(inode, ESTALE) ? Status() : tl::unexpected(inode.error());
    }
    if (!std::exchange(inode->has_aborted_intent, false)) {
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(const bool is_removed,
                        co_await runner.Overwrite(*version, EncodeBody(*inode)));
    if (is_removed) {
      CountBranch("deferred.inode_intent_removed");
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

// Whether a peer has aborted a deferred intent that the live owner of `journal` has not removed
// yet.
bool HasAbortedDeferredIntent(const Journal& journal) {
  return !journal.is_closed &&
         (journal.deferred_abort_horizon > journal.last_sequence ||
          std::ranges::any_of(journal.uncommitted_offsets, [&](uint32_t offset) {
            return journal.last_sequence - offset <= journal.deferred_abort_horizon;
          }));
}

}  // namespace

void Transaction::WriteNewLockedInode(InodeId id, Inode inode) {
  CHECK(inode.creator == runner_.GetJournal().GetIncarnation());
  OwnIntents& intents = runner_.GetOwnIntents();
  const auto remove = [&runner = runner_, id](Stamp /*stamp*/) {
    return RemoveInodeIntent(runner, id.GetAddress());
  };
  const std::optional<Stamp> stamp =
      intents.AllowsInodeIntents() ? intents.Add(*this, remove) : std::nullopt;
  inode.deferred_sequence = stamp ? stamp->sequence : 0;
  WriteRecords(id, {EncodeBody(inode)});
  if (stamp) {
    intents.SetImage(*stamp, new_records_.back()->stamp);
  }
}

void Transaction::WriteLockedInode(InodeId id, Inode inode) {
  Entry& entry = entries_.at(id.GetAddress());
  const std::optional<Stamp> stamp = entry.original->FindInodeIntent();
  if (stamp && runner_.GetOwnIntents().IsUsable(*stamp)) {
    CommitDeferredIntent(*stamp);
    entry.is_deferred = true;
    inode.deferred_sequence = 0;
  }
  Write(id.GetAddress(), inode);
}

Task<> Transaction::RecordEntryIntentAborts() {
  OwnIntents& intents = runner_.GetOwnIntents();
  for (const auto& [address, entry] : entries_) {
    const std::optional<Inode> inode =
        entry.changed ? DecodeBody<Inode>(entry.changed->body) : std::nullopt;
    if (!inode || inode->link_count == 0 || inode->creator == kNoIncarnation) {
      continue;
    }
    if (inode->creator != runner_.GetJournal().GetIncarnation()) {
      // This node cannot find the entry, but its lookup has read the abort in the journal.
      const Journal* const journal = runner_.GetReader().FindCachedJournal(inode->creator);
      if (journal != nullptr && HasAbortedDeferredIntent(*journal)) {
        CountBranch("deferred.abort_backed_up");
        std::ignore = co_await AdvanceJournalBackup(runner_.GetChannel(), inode->creator, *journal);
      }
    } else if (const std::optional<Stamp> stamp = intents.FindEntryIntent(address);
               stamp && std::ranges::count(deferred_intents_, *stamp) == 0 &&
               (!AwaitsFirstCommit(DecodeBody<Inode>(entry.original->body).value_or(Inode())) ||
                MayHaveUnrecordedRename(*inode))) {
      CountBranch("deferred.entry_intent_cancelled_by_change");
      std::ignore = co_await intents.CancelAndRemove(*stamp);
    }
  }
}

bool Transaction::TakeDeferredIntents(JournalWriter::Ticket& ticket) {
  OwnIntents& intents = runner_.GetOwnIntents();
  for (auto& [address, entry] : entries_) {
    if (const std::optional<Stamp> stamp = entry.original->FindInodeIntent();
        stamp && entry.changed && !intents.IsCancelled(*stamp)) {
      entry.has_reserved_image = intents.ReserveImage(*stamp, entry.original->stamp);
      if (!entry.has_reserved_image) {
        return false;
      }
    }
  }
  for (const Stamp stamp : deferred_intents_) {
    if (!intents.IsUsable(stamp)) {
      return false;
    }
    intents.Take(stamp);
    ticket.deferred_sequences.push_back(stamp.sequence);
    ++taken_intent_count_;
    runner_.GetRuntime().ObserveDeferredCommit(
        {stamp.incarnation.GetValue(), stamp.sequence, ticket.sequence});
  }
  return true;
}

Task<Status> Transaction::WriteDeferredBody(Entry& entry) {
  CountBranch("deferred.body_written");
  const Stamp stamp = entry.original->FindInodeIntent().value();
  RecordVersion& version = *entry.changed;
  version.stamp = entry.original->stamp;
  version.image = entry.original->image;
  version.guarding_intent = GetGuardingIntent(stamp);
  const Sector image =
      EncodeDeferredBody(version.body, runner_.GetSuperblock().volume_key, version.address, stamp);
  const Status status = co_await runner_.GetChannel().Write(
      version.address.sector + kDeferredBodyIndex, image, Priority::kMetadata);
  if (HasErrorKind(status, ErrorKind::kUnknownOutcome)) {
    CountBranch("deferred.stray_body");
    runner_.GetOwnIntents().RecordStrayWrite(stamp);
  }
  // The next attempt places an ordinary intent.
  co_return status ? Status() : MakeError(ErrorKind::kConflict);
}

void Transaction::ReleaseDeferredIntents(bool is_committed) {
  OwnIntents& intents = runner_.GetOwnIntents();
  for (const Stamp stamp : std::span(deferred_intents_).first(taken_intent_count_)) {
    intents.Release(stamp, is_committed);
  }
  for (const auto& [address, entry] : entries_) {
    if (entry.has_reserved_image && is_committed) {
      intents.SetImage(*entry.original->FindInodeIntent(), entry.changed->stamp);
    } else if (entry.has_reserved_image) {
      // A body is written only once, and the image after a rollback is unknown.
      intents.Cancel(*entry.original->FindInodeIntent());
    }
  }
}

}  // namespace diskbound
