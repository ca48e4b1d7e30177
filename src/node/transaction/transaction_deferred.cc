// The part of Transaction that places and commits deferred intents.
#include "base/coverage.h"
#include "format/deferred_intents.h"
#include "node/transaction/transaction_runner.h"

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

}  // namespace

std::optional<Stamp> Transaction::AddInodeIntent(InodeId id) {
  OwnIntents& intents = runner_.GetOwnIntents();
  const auto remove = [&runner = runner_, id](Stamp /*stamp*/) {
    return RemoveInodeIntent(runner, id.GetAddress());
  };
  return intents.AllowsInodeIntents() ? intents.Add(*this, remove) : std::nullopt;
}

bool Transaction::TryCommitInodeIntent(InodeId id, DeferredBody body, Inode& inode) {
  Entry& entry = entries_.at(id.GetAddress());
  const std::optional<Stamp> stamp = entry.original->FindInodeIntent();
  if (!stamp || !runner_.GetOwnIntents().IsUsable(*stamp) || inode.deferred_sequence == 0 ||
      inode.uses_second_deferred_body != (body == DeferredBody::kSecond)) {
    return false;
  }
  deferred_intents_.push_back(*stamp);
  entry.deferred_body = body;
  inode.deferred_sequence = 0;
  inode.uses_second_deferred_body = false;
  return true;
}

void Transaction::WriteNewLockedInode(InodeId id, Inode inode) {
  CHECK(inode.creator == runner_.GetJournal().GetIncarnation());
  const std::optional<Stamp> stamp = AddInodeIntent(id);
  inode.deferred_sequence = stamp ? stamp->sequence : 0;
  WriteRecords(id, {EncodeBody(inode)});
  if (stamp) {
    runner_.GetOwnIntents().SetImage(*stamp, new_records_.back().changed->stamp);
  }
}

void Transaction::WriteLockedInode(InodeId id, Inode inode) {
  OwnIntents& intents = runner_.GetOwnIntents();
  // A file whose entry has an intent is about to be renamed, once its writer has finished.
  if (TryCommitInodeIntent(id, DeferredBody::kFirst, inode) && inode.writer == kNoIncarnation &&
      intents.HasEntryIntent(id)) {
    if (const std::optional<Stamp> stamp = AddInodeIntent(id)) {
      inode.deferred_sequence = stamp->sequence;
      inode.uses_second_deferred_body = true;
      intents.SetImage(*stamp, entries_.at(id.GetAddress()).original->stamp);
    }
  }
  Write(id.GetAddress(), inode);
}

void Transaction::WriteInodeOfEntry(InodeId id, Inode inode) {
  if (TryCommitInodeIntent(id, DeferredBody::kSecond, inode)) {
    CountBranch("deferred.second_body_taken");
  }
  Write(id.GetAddress(), inode);
}

bool Transaction::TryCommitEntryIntent(const DirectoryEntry& entry) {
  const auto found = entries_.find(entry.inode.GetAddress());
  std::optional<Inode> inode = found != entries_.end() && found->second.changed
                                   ? DecodeBody<Inode>(found->second.changed->body)
                                   : std::nullopt;
  if (!inode || !runner_.GetOwnIntents().IsUsable(entry.intent.stamp)) {
    return false;
  }
  inode->has_committed_entry_intent = true;
  Write(entry.inode.GetAddress(), *inode);
  deferred_intents_.push_back(entry.intent.stamp);
  return true;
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
  const RecordAddress address = entry.original->GetDeferredBodyAddress();
  const Sector image =
      EncodeDeferredBody(version.body, runner_.GetSuperblock().volume_key, address, stamp);
  entry.is_body_sent = true;
  const Status status =
      co_await runner_.GetChannel().Write(address.sector, image, Priority::kMetadata);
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
    } else if (entry.has_reserved_image && entry.deferred_body != DeferredBody::kNone &&
               !entry.is_body_sent) {
      intents.SetImage(*entry.original->FindInodeIntent(), entry.original->stamp);
    } else if (entry.has_reserved_image) {
      // A body is written only once, and the image after a rollback is unknown.
      intents.Cancel(*entry.original->FindInodeIntent());
    }
  }
}

}  // namespace diskbound
