#include "node/keys/recall.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/keys/key_overflow.h"
#include "node/membership/slot_table.h"
#include "node/membership/slot_usage.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// One request to one peer.
class PeerRequest {
 public:
  PeerRequest(Session& session, PeerHolder holder, RecallRequest request)
      : session_(session), slot_(holder.slot), holder_(holder.incarnation), request_(request) {}

  // Returns whether the peer has served the request. If not, tries to add it unless it is listed.
  // Damage only delays the request, because the peer repairs its record.
  Task<Result<bool>> Poll() {
    session_.GetStatistics().awaited_incarnation = holder_;
    Result<bool> is_served =
        co_await ReadAndPost(session_.GetVolume().GetSuperblock().GetRequestListAddress(slot_));
    if (IsDamage(is_served)) {
      is_served = co_await ReadAndPostInSpareList();
    }
    if (session_.IsRevoked()) {
      co_return MakeError(ErrorKind::kRevoked);
    }
    co_return is_served.value_or(false);
  }

 private:
  Task<Result<bool>> ReadAndPostInSpareList() {
    Volume& volume = session_.GetVolume();
    const RecordAddress address = volume.GetSuperblock().GetKeyAddress(kSpareRequestListRow, slot_);
    Sector image;
    CO_RETURN_IF_ERROR(co_await volume.Read(address.sector, image));
    const auto record = DecodeRecord(image, volume.GetSuperblock().volume_key, address.sector);
    if (!record || !HasType<RequestList>(record->body)) {
      co_return false;
    }
    co_return co_await ReadAndPost(address);
  }

  // The two lists of a peer have different generations, so one does not answer for the other.
  Task<Result<bool>> ReadAndPost(RecordAddress address) {
    Volume& volume = session_.GetVolume();
    CO_ASSIGN_OR_RETURN(StoredRecord<RequestList> record,
                        co_await volume.ReadPlainRecord<RequestList>(address));
    RequestList list = record.value;
    if (list.holder > holder_) {
      co_return false;
    }
    if (list.holder < holder_) {
      list = {.holder = holder_, .generation = volume.GetRuntime().GenerateRandom()};
    }
    bool is_listed = std::ranges::count(list.requests, request_) > 0;
    if (!is_listed && listed_generation_ == list.generation) {
      co_return true;
    }
    const bool is_write_lock = request_.key.kind == KeyKind::kWriteLock;
    if (!is_listed && list.requests.size() < (is_write_lock ? RequestList::kWriteLockCapacity
                                                            : RequestList::kCapacity)) {
      CountBranch(is_write_lock ? "file.flush_requested" : "keys.recall_requested");
      list.requests.push_back(request_);
      CO_ASSIGN_OR_RETURN(is_listed,
                          co_await session_.GetChannel().Replace(
                              address, record, list, Priority::kMetadata, LateSwap::kTolerated));
    }
    listed_generation_ = is_listed ? std::optional(list.generation) : std::nullopt;
    co_return false;
  }

  Session& session_;
  const SlotIndex slot_;
  const Incarnation holder_;
  const RecallRequest request_;
  // RequestList::generation, if the record listed the request at the last poll.
  std::optional<uint64_t> listed_generation_;
};

// Sends no command for a peer that was live at the last read of the slot table.
Task<bool> MayBeLive(Session& session, PeerHolder holder) {
  if (const SlotEntry& slot = session.GetMembership().GetTable()[holder.slot];
      IsLive(slot) && slot.value.incarnation == holder.incarnation) {
    co_return true;
  }
  const Result<bool> is_closed = co_await session.GetReader().IsJournalClosed(holder.incarnation);
  co_return !is_closed.value_or(false);
}

// Returns the owner of the slot `index` if it has announced `row`, and otherwise kNoIncarnation.
Incarnation FindUnlistedOwner(Session& session, SlotIndex index, uint32_t row) {
  const Slot& slot = session.GetMembership().GetTable()[index].value;
  return (slot.unlisted_key_rows >> row & 1) != 0 ? slot.incarnation : kNoIncarnation;
}

// Whether the journal of `owner`, which had the slot `index`, is known to be closed.
Task<Result<bool>> HasOwnerEnded(Session& session, SlotIndex index, Incarnation owner) {
  const Result<bool> is_closed = co_await session.GetReader().IsJournalClosed(owner);
  if (!IsDamage(is_closed)) {
    co_return is_closed;
  }
  CO_ASSIGN_OR_RETURN(const SlotEntry slot, co_await ReadSlot(session.GetVolume(), index));
  co_return slot.value.incarnation != owner || slot.value.state == SlotState::kFree ||
      slot.value.state == SlotState::kQuarantined;
}

// Like ReadSlot, but returns a damaged slot that no node has used as free.
Task<Result<SlotEntry>> ReadHolderSlot(Session& session, SlotIndex index) {
  Result<SlotEntry> slot = co_await ReadSlot(session.GetVolume(), index);
  if (!IsDamage(slot) ||
      session.GetMembership().GetTable()[index].value.incarnation != kNoIncarnation) {
    co_return slot;
  }
  CO_ASSIGN_OR_RETURN(const bool is_unused, co_await IsSlotUnused(session.GetVolume(), index));
  if (is_unused) {
    co_return SlotEntry();
  }
  co_return slot;
}

Task<Status> FindHoldersInRun(Session& session, Key key, Key other_key, KeyRowRun run,
                              std::vector<PeerHolder>& holders) {
  Volume& volume = session.GetVolume();
  std::vector<Sector> images(run.slot_count);
  CO_RETURN_IF_ERROR(co_await volume.ReadSectors(run.sector, images));
  for (uint32_t index = 0; index < run.slot_count; ++index) {
    PeerHolder holder = {.slot = run.first_slot + index};
    const Incarnation unlisted_owner = FindUnlistedOwner(session, holder.slot, key.GetRow());
    if (unlisted_owner != kNoIncarnation) {
      // After that journal's end, the slot may have an owner that the table does not show yet.
      CO_ASSIGN_OR_RETURN(const bool is_closed,
                          co_await HasOwnerEnded(session, holder.slot, unlisted_owner));
      holder.is_unlisted = !is_closed;
    }
    if (holder.is_unlisted) {
      holder.incarnation = unlisted_owner;
      const auto record =
          DecodeRecord(images[index], volume.GetSuperblock().volume_key, run.sector + index);
      const auto list = record ? DecodeBody<KeyList>(record->body) : std::nullopt;
      holder.is_exact_match = list && list->is_kept_while_unlisted &&
                              list->holder == unlisted_owner &&
                              std::ranges::count(list->fingerprints, key.GetFingerprint()) > 0;
    } else if (const auto list =
                   volume.DecodePlainRecord<KeyList>({run.sector + index}, images[index]);
               !list) {
      CountBranch("keys.damaged_list_met");
      CO_ASSIGN_OR_RETURN(const SlotEntry slot, co_await ReadHolderSlot(session, holder.slot));
      holder.incarnation = slot.value.incarnation;
    } else if (list->holder != session.GetIncarnation() &&
               (list->Contains(key.GetFingerprint()) ||
                list->Contains(other_key.GetFingerprint()))) {
      holder.has_key = co_await MayContainKey(volume, *list, key);
      if (holder.has_key ||
          (other_key != key && co_await MayContainKey(volume, *list, other_key))) {
        holder.incarnation = list->holder;
      }
      holder.is_exact_match = std::ranges::count(list->fingerprints, key.GetFingerprint()) > 0;
      holder.fingerprints = list->fingerprints;
    }
    if (holder.incarnation == kNoIncarnation || holder.incarnation == session.GetIncarnation()) {
      continue;
    }
    if (co_await MayBeLive(session, holder)) {
      holders.push_back(holder);
    }
  }
  co_return Status();
}

// Whether `holder` is known to have removed `key` or to have been taken over.
Task<bool> HasLostKey(Session& session, Key key, PeerHolder holder) {
  if (holder.is_unlisted) {
    co_return (co_await session.GetReader().IsJournalClosed(holder.incarnation)).value_or(false);
  }
  Volume& volume = session.GetVolume();
  const auto [is_closed, list] =
      co_await WhenBoth(session.GetReader().IsJournalClosed(holder.incarnation),
                        volume.ReadPlainRecord<KeyList>(
                            volume.GetSuperblock().GetKeyAddress(key.GetRow(), holder.slot)));
  co_return is_closed.value_or(false) ||
      (list && !list->value.Contains(key.GetFingerprint()) &&
       !list->value.Contains(GetSuccessorKey(key).GetFingerprint()));
}

Task<Status> RecallHolder(Session& session, Key key, PeerHolder holder) {
  CHECK(key.kind != KeyKind::kWriteLock && holder.incarnation != kNoIncarnation);
  Volume& volume = session.GetVolume();
  const auto nonce = static_cast<uint32_t>(volume.GetRuntime().GenerateRandom());
  const Duration response_time = volume.GetTiming().key_poll_interval;
  PeerRequest request(session, holder, {key, nonce});
  for (Backoff backoff(volume, kWaiterPollFactor);;) {
    CO_ASSIGN_OR_RETURN(const bool is_served, co_await request.Poll());
    if (is_served) {
      co_return Status();
    }
    if (backoff.GetElapsedTime() > response_time) {
      if (co_await HasLostKey(session, key, holder)) {
        co_return Status();
      }
      co_await volume.GetRuntime().Sleep(std::min(backoff.GetElapsedTime() / 16, response_time));
    }
    CO_RETURN_IF_ERROR(co_await backoff.WaitWithinCallDeadline());
  }
}

}  // namespace

Task<Result<std::vector<PeerHolder>>> FindHolders(Session& session, Key key,
                                                  std::optional<KeyKind> other_kind,
                                                  SlotRange slots) {
  const Key other_key = {key.inode, other_kind.value_or(key.kind)};
  std::vector<PeerHolder> holders;
  std::vector<KeyRowRun> runs = session.GetVolume().GetSuperblock().GetKeyRowRuns(key.GetRow());
  for (KeyRowRun& run : runs) {
    const uint32_t first = run.first_slot.GetValue();
    const uint32_t begin = std::max(first, slots.begin);
    const uint32_t end = std::max(begin, std::min(first + run.slot_count, slots.end));
    run = {run.sector + (begin - first), SlotIndex(begin), end - begin};
  }
  std::erase_if(runs, [](const KeyRowRun& run) { return run.slot_count == 0; });
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(runs, runs.size(), [&](KeyRowRun run) {
    return FindHoldersInRun(session, key, other_key, run, holders);
  }));
  co_return holders;
}

Task<Status> RecallHolders(Session& session, Key key, std::vector<PeerHolder> holders) {
  co_return co_await ForEachConcurrently(holders, holders.size(), [&](PeerHolder holder) {
    return RecallHolder(session, key, holder);
  });
}

Task<Status> RecallKey(Session& session, Key key) {
  CO_ASSIGN_OR_RETURN(std::vector<PeerHolder> holders, co_await FindHolders(session, key));
  co_return co_await RecallHolders(session, key, std::move(holders));
}

Task<Status> AnnounceUnlistedRow(Session& session, uint32_t row) {
  Volume& volume = session.GetVolume();
  Membership& membership = session.GetMembership();
  membership.AddUnlistedKeyRow(row);
  for (Backoff backoff(volume, /*max_factor=*/256);;) {
    const Result<StoredRecord<Slot>> slot = co_await volume.ReadPlainRecord<Slot>(
        Superblock::GetSlotAddress(membership.GetSlotIndex()));
    // The error may be transient. The backup would not do, since peers may still read the slot.
    if (!IsDamage(slot)) {
      CO_RETURN_IF_ERROR(slot);
    }
    if (session.IsRevoked()) {
      co_return MakeError(ErrorKind::kRevoked);
    }
    if (slot && (slot->value.unlisted_key_rows >> row & 1) != 0) {
      break;
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
  // A node that this table lacks reads its first one later.
  CO_ASSIGN_OR_RETURN(const SlotTable table, co_await ReadSlotTable(volume));
  std::vector<PeerHolder> peers;
  for (const SlotIndex index : table.GetIndexes()) {
    const Slot& slot = table[index].value;
    if ((slot.state == SlotState::kLive || slot.state == SlotState::kRecovering) &&
        index != membership.GetSlotIndex()) {
      peers.push_back({index, slot.incarnation, /*is_unlisted=*/true});
    }
  }
  co_return co_await RecallHolders(session, kSlotTableKey, std::move(peers));
}

Task<Status> RequestWriteLock(Session& session, InodeId id, Incarnation holder) {
  if (session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  CO_ASSIGN_OR_RETURN(const std::optional<SlotIndex> slot,
                      co_await session.GetMembership().FindSlot(holder));
  if (slot) {
    PeerRequest request(session, {*slot, holder}, {.key = {id, KeyKind::kWriteLock}});
    CO_RETURN_IF_ERROR(co_await request.Poll());
  }
  co_return Status();
}

}  // namespace diskbound
