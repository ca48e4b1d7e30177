// The part of RecordReader that resolves deferred intents.
#include "base/coverage.h"
#include "format/deferred_intents.h"
#include "node/transaction/record_reader.h"

namespace diskbound {

bool AllowsIntentLease(const LeafBucket& leaf, const DirectoryEntry& entry) {
  return entry.intent.effect == EntryEffect::kRenameToStem &&
         std::ranges::count(leaf.entries, GetStem(entry.name), &DirectoryEntry::name) == 0;
}

RecordAddress RecordVersion::GetDeferredBodyAddress() const {
  return {address.sector + GetDeferredBodyIndex(body), address.allocation_id};
}

void RecordReader::SetUnused(Stamp stamp, bool is_unused) {
  if (is_unused) {
    unused_intents_.insert(stamp);
  } else {
    unused_intents_.erase(stamp);
  }
}

void RecordReader::SetOwnOutcome(Stamp stamp, Outcome outcome) {
  unused_intents_.erase(stamp);
  deferred_outcomes_.Insert(stamp, {.outcome = outcome, .lease_end_time = Instant::min()});
}

Outcome RecordReader::RecordDeferredOutcome(Stamp stamp, const Journal& journal) {
  if (const KnownOutcome* const known = deferred_outcomes_.Find(stamp)) {
    return known->outcome;
  }
  const Outcome outcome = journal.GetOutcome(stamp.sequence, IntentKind::kDeferred);
  if (outcome != Outcome::kPending) {
    const bool is_certain =
        outcome == Outcome::kAborted || stamp.sequence > journal.max_pruned_sequence;
    deferred_outcomes_.Insert(stamp, {outcome, is_certain ? 0 : ++clock_});
  }
  return outcome;
}

Outcome RecordReader::GetDeferredOutcome(Stamp stamp, uint64_t issue_time) {
  if (IsUnused(stamp)) {
    return Outcome::kPending;
  }
  if (const KnownOutcome* const known = deferred_outcomes_.Find(stamp)) {
    return known->min_issue_time <= issue_time ? known->outcome : Outcome::kPending;
  }
  const IntentState state = GetIntentState(stamp, issue_time, IntentKind::kDeferred);
  if (state == IntentState::kCommittedIfStillPresent) {
    // The next read of the record decides it, however often the journal is cached meanwhile.
    deferred_outcomes_.Insert(stamp, {Outcome::kCommitted, ++clock_});
  }
  return state == IntentState::kCommitted ? Outcome::kCommitted
         : state == IntentState::kAborted ? Outcome::kAborted
                                          : Outcome::kPending;
}

Task<Result<Outcome>> RecordReader::ReadDeferredOutcome(Stamp stamp) {
  if (const Outcome outcome = GetDeferredOutcome(stamp);
      outcome != Outcome::kPending || IsUnused(stamp)) {
    co_return outcome;
  }
  CO_ASSIGN_OR_RETURN(const Journal journal,
                      co_await ReadDecidingJournal(stamp, IntentKind::kDeferred));
  co_return RecordDeferredOutcome(stamp, journal);
}

bool RecordReader::HasLeaseEnded(const Bytes& body, Stamp stamp) {
  const LeafBucket leaf = DecodeBody<LeafBucket>(body).value_or(LeafBucket());
  if (std::ranges::none_of(leaf.entries, [&](const DirectoryEntry& entry) {
        return entry.intent.stamp == stamp && AllowsIntentLease(leaf, entry);
      })) {
    return true;
  }
  KnownOutcome* const cached = deferred_outcomes_.Find(stamp);
  KnownOutcome& known =
      cached != nullptr ? *cached : deferred_outcomes_.Insert(stamp, {Outcome::kAborted});
  const Instant now = volume_.GetRuntime().Now();
  known.lease_end_time =
      known.lease_end_time.value_or(now + volume_.GetTiming().intent_lease_wait_time);
  return now >= known.lease_end_time;
}

RecordVersionPointer RecordReader::ApplyKnownOutcomes(
    RecordVersionPointer version, const absl::flat_hash_set<Stamp>& earlier_commits) {
  const auto get_outcome = [&](Stamp stamp) {
    const Outcome outcome = earlier_commits.contains(stamp)
                                ? Outcome::kCommitted
                                : GetDeferredOutcome(stamp, version->issue_time);
    return outcome == Outcome::kAborted && !HasLeaseEnded(version->body, stamp) ? Outcome::kPending
                                                                                : outcome;
  };
  if (!version->Is<LeafBucket>() ||
      std::ranges::all_of(version->deferred_intents,
                          [&](Stamp stamp) { return get_outcome(stamp) == Outcome::kPending; })) {
    return version;
  }
  auto resolved = std::make_shared<RecordVersion>(*version);
  resolved->SetBody(ResolveEntryIntents(version->body, get_outcome));
  resolved->has_resolved_entries = true;
  return resolved;
}

Task<Result<RecordVersionPointer>> RecordReader::ResolveInodeIntent(RecordVersionPointer version,
                                                                    RecordImages& images) {
  const RecordAddress address = version->address;
  const uint64_t volume_key = volume_.GetSuperblock().volume_key;
  while (NeedsInodeOutcome(*version)) {
    const Stamp stamp = version->deferred_intents.front();
    CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await ReadDeferredOutcome(stamp));
    auto resolved = std::make_shared<RecordVersion>(*version);
    if (outcome == Outcome::kPending) {
      resolved->is_pending = true;
      co_return resolved;
    }
    if (outcome == Outcome::kAborted) {
      resolved->SetBody(AbortInodeIntent(version->body));
      co_return resolved;
    }
    const bool is_certain = GetDeferredOutcome(stamp, version->issue_time) == Outcome::kCommitted;
    const RecordAddress body_address = version->GetDeferredBodyAddress();
    Sector& body_image = images.at(body_address.sector - address.sector);
    resolved->SetBody(DecodeDeferredBody(body_image, volume_key, body_address, stamp));
    if (resolved->body.empty()) {
      CountBranch("deferred.body_reread");
      CO_RETURN_IF_ERROR(co_await volume_.Read(body_address.sector, body_image));
      resolved->SetBody(DecodeDeferredBody(body_image, volume_key, body_address, stamp));
    }
    if (!is_certain || resolved->body.empty()) {
      // The intent may have been removed and pruned, or the block reused.
      CountBranch("deferred.inode_reread");
      const uint64_t issue_time = ++clock_;
      Sector current;
      CO_RETURN_IF_ERROR(co_await volume_.Read(address.sector, current));
      if (current != version->image) {
        CO_ASSIGN_OR_RETURN(version, co_await Resolve(address, current, issue_time));
        continue;
      }
      resolved->issue_time = issue_time;
    }
    if (resolved->body.empty()) {
      co_return ReportDamage(body_address.sector, "invalid body of an inode");
    }
    version = std::move(resolved);
  }
  co_return version;
}

Task<Result<bool>> RecordReader::HasDeferredBody(const RecordVersion& version) {
  const RecordAddress address = version.GetDeferredBodyAddress();
  Sector image;
  CO_RETURN_IF_ERROR(co_await volume_.Read(address.sector, image));
  co_return !DecodeDeferredBody(image, volume_.GetSuperblock().volume_key, address,
                                version.FindInodeIntent().value())
      .empty();
}

}  // namespace diskbound
