#include "node/transaction/epoch_gate.h"

#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// Every change of the epoch record increases this, except one of its hints.
auto GetEpochProgress(const EpochRecord& record) {
  return std::tuple(record.epoch, !record.is_sealing, record.last_unlisted_epoch,
                    record.tree_removal_state);
}

Task<Result<EpochRecord>> EditEpochSector(WriteChannel& channel, RecordAddress address,
                                          absl::FunctionRef<bool(EpochRecord&)> edit) {
  for (Backoff backoff(channel.GetVolume(), /*max_factor=*/4);;) {
    CO_ASSIGN_OR_RETURN(StoredRecord<EpochRecord> record,
                        co_await channel.GetVolume().ReadPlainRecord<EpochRecord>(address));
    EpochRecord value = record.value;
    if (!edit(value)) {
      co_return record.value;
    }
    const Result<bool> is_replaced =
        co_await channel.Replace(address, record, value, Priority::kMetadata, LateSwap::kTolerated);
    // An unknown outcome of this write is not one of the call.
    CO_RETURN_IF_ERROR(channel.IsRevoked() ? MakeError(ErrorKind::kRevoked) : is_replaced);
    if (*is_replaced) {
      co_return value;
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

}  // namespace

void EpochGate::ApplyRecord(const EpochRecord& record) {
  journal_.AdvanceEpoch(record.epoch);
  has_tree_removals_ |= record.tree_removal_state != TreeRemovalState::kDisabled;
}

Task<Result<EpochRecord>> EpochGate::ReadRecord() {
  Volume& volume = channel_.GetVolume();
  const auto [primary, backup] = GetEpochAddresses(volume.GetSuperblock());
  Result<StoredRecord<EpochRecord>> record = co_await volume.ReadPlainRecord<EpochRecord>(primary);
  if (IsDamage(record)) {
    CountBranch("snapshot.epoch_backup_read");
    record = co_await volume.ReadPlainRecord<EpochRecord>(backup);
  }
  CO_RETURN_IF_ERROR(record);
  ApplyRecord(record->value);
  co_return record->value;
}

Task<Result<EpochRecord>> EpochGate::EditRecord(RecordEdit edit) {
  const RecordAddress address = GetEpochAddresses(channel_.GetVolume().GetSuperblock()).front();
  CO_ASSIGN_OR_RETURN(const EpochRecord record, co_await EditEpochSector(channel_, address, edit));
  ApplyRecord(record);
  co_return record;
}

Task<Status> EpochGate::AdvanceBackup(EpochRecord record) {
  const RecordAddress address = GetEpochAddresses(channel_.GetVolume().GetSuperblock()).back();
  CO_RETURN_IF_ERROR(co_await EditEpochSector(channel_, address, [&](EpochRecord& backup) {
    return GetEpochProgress(std::exchange(backup, record)) < GetEpochProgress(record);
  }));
  co_return Status();
}

Task<> EpochGate::Poll() { std::ignore = co_await ReadRecord(); }

void EpochGate::PollIfDue() {
  // A seal takes two round trips without a commit, which a slower journal soon has.
  constexpr int64_t kMaxRoundTripsPerBatch = 6;
  // A volume that has never had a snapshot pays less, and its first cut may take longer.
  const int64_t batch_count = GetEpoch() == 0 ? 128 : 16;
  if (!callbacks_ || journal_.GetBatchCount() < polled_batch_count_ + batch_count) {
    return;
  }
  polled_batch_count_ = journal_.GetBatchCount();
  const Volume& volume = channel_.GetVolume();
  const Instant now = volume.GetRuntime().Now();
  if (now - std::exchange(poll_time_, now) <
      volume.GetLatency() * kMaxRoundTripsPerBatch * batch_count) {
    channel_.GetTasks().Spawn(Poll());
  }
}

Task<Status> EpochGate::WaitUntilOpen() {
  // An entry that has begun before this call can time out at any moment.
  for (bool is_earlier_entry = is_entering_; !IsOpen(); is_earlier_entry = false) {
    if (channel_.IsRevoked()) {
      co_return MakeError(ErrorKind::kRevoked);
    }
    if (!std::exchange(is_entering_, true)) {
      channel_.GetTasks().Spawn(EnterEpochInBackground());
    }
    if (is_entering_) {
      co_await entry_ended_.Wait();
    }
    const bool repeats = is_earlier_entry && HasErrorKind(entry_status_, ErrorKind::kUnavailable);
    if (!entry_status_ && !repeats && !channel_.IsRevoked()) {
      co_return entry_status_;
    }
  }
  co_return Status();
}

Task<> EpochGate::EnterEpochInBackground() {
  entry_status_ = co_await EnterEpoch();
  is_entering_ = false;
  entry_ended_.NotifyAll();
}

Task<Status> EpochGate::EnterEpoch() {
  constexpr int64_t kMinPollCount = 8;
  constexpr uint64_t kPollCountRange = 24;
  const Volume& volume = channel_.GetVolume();
  CO_ASSIGN_OR_RETURN(EpochRecord record, co_await ReadRecord());
  // The creator may have stopped, so after a random number of polls this node finishes the cut.
  for (int64_t count = record.is_sealing
                           ? kMinPollCount + volume.GetRuntime().GenerateRandom(kPollCountRange)
                           : 0;
       record.is_sealing; --count) {
    if (count == 0) {
      CountBranch("snapshot.cut_assisted");
      CO_RETURN_IF_ERROR(co_await FinishCut(record, co_await SealJournals(record)));
      break;
    }
    if (!co_await channel_.Sleep(volume.GetLatency())) {
      co_return MakeError(ErrorKind::kRevoked);
    }
    CO_ASSIGN_OR_RETURN(record, co_await ReadRecord());
  }
  // The record is damaged, and the backup lacks a cut that has therefore been cancelled.
  if (record.epoch < GetEpoch() && record.epoch == entered_epoch_) {
    co_return MakeDamageError(ErrorKind::kCorruption,
                              GetEpochAddresses(volume.GetSuperblock()).front().sector,
                              "the epoch record is older than the journal's epoch");
  }
  CO_RETURN_IF_ERROR(co_await callbacks_->enter_epoch(record.epoch));
  intents_.EndEpoch();
  entered_epoch_ = record.epoch;
  co_return Status();
}

Task<Status> EpochGate::SealJournal(Incarnation incarnation, uint32_t epoch) {
  Volume& volume = channel_.GetVolume();
  const RecordAddress address = volume.GetSuperblock().GetJournalAddress(incarnation);
  // The owner stops committing once it has noticed the cut, so this limit is for a faulty one.
  const Instant deadline = volume.GetRuntime().Now() + volume.GetSuperblock().lease_period / 4;
  do {
    CO_ASSIGN_OR_RETURN(StoredRecord<Journal> journal,
                        co_await volume.ReadPlainRecord<Journal>(address));
    if (journal.value.is_closed || journal.value.epoch >= epoch) {
      co_return Status();
    }
    Journal sealed = journal.value;
    sealed.epoch = epoch;
    CO_ASSIGN_OR_RETURN(const bool is_sealed,
                        co_await channel_.Replace(address, journal, std::move(sealed),
                                                  Priority::kMetadata, LateSwap::kTolerated));
    if (is_sealed) {
      co_return Status();
    }
    CountBranch("snapshot.seal_repeated");
  } while (volume.GetRuntime().Now() < deadline);
  co_return MakeError(EAGAIN, "the journal of incarnation {} keeps changing", incarnation);
}

Task<Status> EpochGate::SealJournals(EpochRecord record) {
  // A node that acquires its slot after read_members thus finds the cut in either record.
  CO_RETURN_IF_ERROR(co_await AdvanceBackup(record));
  CO_ASSIGN_OR_RETURN(const std::vector<Incarnation> members, co_await callbacks_->read_members());
  co_return co_await ForEachConcurrently(members, members.size(), [&](Incarnation member) {
    return SealJournal(member, record.epoch);
  });
}

Task<Status> EpochGate::FinishCut(EpochRecord record, Status seal_status) {
  if (!seal_status && !channel_.IsRevoked()) {
    spdlog::warn("cannot seal the journals for epoch {}: {}", record.epoch,
                 seal_status.error().ToString());
  }
  const Result<EpochRecord> finished = co_await EditRecord([&](EpochRecord& current) {
    if (current.epoch != record.epoch || !std::exchange(current.is_sealing, false)) {
      return false;
    }
    if (!seal_status) {
      current.last_cancelled_epoch = current.epoch;
    }
    return true;
  });
  if (channel_.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  if (finished) {
    // Otherwise a reader of the backup repeats the seals.
    std::ignore = co_await AdvanceBackup(*finished);
  }
  co_return finished || seal_status ? Status() : tl::unexpected(finished.error());
}

Task<> EpochGate::YieldToCutClaims(uint32_t epoch) {
  constexpr int kPollRoundTrips = 4;
  const Volume& volume = channel_.GetVolume();
  const ClaimKey key = claims_.GetCutKey();
  const WaitTimer timer(volume);
  co_await claims_.Refresh(volume.GetLatency() * kPollRoundTrips);
  while (GetEpoch() == epoch && (claims_.HasOwnClaim(key) || claims_.HasPeerClaim(key)) &&
         timer.GetElapsedTime() < volume.GetTiming().max_peer_priority_time &&
         co_await channel_.Sleep(volume.GetLatency() * kPollRoundTrips) && co_await ReadRecord()) {
    CountBranch("snapshot.cut_delayed");
    co_await claims_.Refresh(volume.GetLatency());
  }
}

Task<Status> EpochGate::EndEpoch(uint32_t epoch) {
  if (GetEpoch() == epoch) {
    co_await YieldToCutClaims(epoch);
  }
  CO_ASSIGN_OR_RETURN(EpochRecord record, co_await EditRecord([&](EpochRecord& current) {
                        if (current.epoch != epoch) {
                          return false;
                        }
                        // The previous cut has ended, since a transaction has committed in `epoch`.
                        ++current.epoch;
                        current.is_sealing = true;
                        return true;
                      }));
  Status seal_status;
  if (record.is_sealing && record.epoch == epoch + 1) {
    seal_status = co_await SealJournals(record);
    CO_RETURN_IF_ERROR(co_await FinishCut(record, seal_status));
    // Only the primary is sure to show a cancellation.
    CO_ASSIGN_OR_RETURN(record, co_await EditRecord([](EpochRecord&) { return false; }));
  }
  if (record.last_cancelled_epoch > epoch || (record.is_sealing && record.epoch == epoch + 1) ||
      record.epoch <= epoch) {
    CountBranch("snapshot.cut_cancelled");
    if (IsDamage(seal_status)) {
      co_return seal_status;
    }
    co_return MakeError(EAGAIN, "the cut after epoch {} was cancelled", epoch);
  }
  co_return Status();
}

Task<Status> EpochGate::EnableTreeRemovals() {
  const auto advance_state = [this](TreeRemovalState state) -> Task<Result<EpochRecord>> {
    co_return co_await EditRecord([state](EpochRecord& current) {
      return std::exchange(current.tree_removal_state, state) < state;
    });
  };
  CO_ASSIGN_OR_RETURN(EpochRecord record, co_await ReadRecord());
  if (record.tree_removal_state == TreeRemovalState::kEnabled) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(record, co_await advance_state(TreeRemovalState::kAnnounced));
  // This ends the cut that has begun `record.epoch`.
  CO_RETURN_IF_ERROR(co_await WaitUntilOpen());
  CO_RETURN_IF_ERROR(co_await EndEpoch(record.epoch));
  CO_RETURN_IF_ERROR(co_await advance_state(TreeRemovalState::kEnabled));
  co_return Status();
}

Task<Status> EpochGate::RecordUnlistedChange(uint32_t epoch) {
  if (unlisted_epoch_ < epoch) {
    CO_ASSIGN_OR_RETURN(const EpochRecord record, co_await EditRecord([&](EpochRecord& current) {
                          return std::exchange(current.last_unlisted_epoch, epoch) < epoch;
                        }));
    CO_RETURN_IF_ERROR(co_await AdvanceBackup(record));
    unlisted_epoch_ = epoch;
  }
  co_return Status();
}

}  // namespace diskbound
