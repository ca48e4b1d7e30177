#include "node/keys/key_row.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "node/keys/recall.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// The exact fingerprints beside a filter, each of which shortens that.
constexpr size_t kMaxAddedKeyCount = KeyList::kMaxExactCount / 2;

// A false match of such a key would fail a peer's call.
bool NeedsExactMatch(Key key) { return key.kind == KeyKind::kExecution; }

std::vector<uint32_t> ListFingerprints(std::span<const Key> keys) {
  std::vector<uint32_t> fingerprints(keys.size());
  std::ranges::transform(keys, fingerprints.begin(), &Key::GetFingerprint);
  return fingerprints;
}

}  // namespace

KeyReference KeySet::AddKey(Key key) {
  std::weak_ptr<Key>& entry = keys_[{key.inode.allocation_id, key.kind}];
  std::shared_ptr<Key> reference = entry.lock();
  if (!reference) {
    entry = reference = std::make_shared<Key>();
    ++addition_count_;
    recent_additions_.push_back(key);
    if (recent_additions_.size() > kMaxAddedKeyCount) {
      recent_additions_.pop_front();
    }
  }
  *reference = key;
  return reference;
}

bool KeySet::HasReference(Key key) const {
  const auto entry = keys_.find({key.inode.allocation_id, key.kind});
  return entry != keys_.end() && !entry->second.expired();
}

bool KeySet::HasRoomFor(KeyKind kind) const {
  const auto has_kind = [&](const auto& entry) {
    return entry.first.second == kind && !entry.second.expired();
  };
  return !NeedsExactMatch({.kind = kind}) ||
         std::cmp_less(std::ranges::count_if(keys_, has_kind), KeyList::kMaxExactCount);
}

std::vector<Key> KeySet::CollectKeys() {
  std::erase_if(keys_, [](const auto& entry) { return entry.second.expired(); });
  std::vector<Key> keys;
  keys.reserve(keys_.size());
  for (const auto& [id, key] : keys_) {
    keys.push_back(*key.lock());
  }
  return keys;
}

std::optional<std::vector<Key>> KeySet::ListAdditions(uint64_t count) const {
  if (addition_count_ - count > recent_additions_.size()) {
    return std::nullopt;
  }
  return std::vector(recent_additions_.end() - static_cast<ptrdiff_t>(addition_count_ - count),
                     recent_additions_.end());
}

KeyRow::KeyRow(Session& session, uint32_t row, KeySet& keys)
    : session_(session),
      row_(row),
      keys_(keys),
      sector_(session, session.GetVolume().GetSuperblock().GetKeyAddress(
                           row, session.GetMembership().GetSlotIndex())),
      mutex_(session.GetVolume().GetRuntime(), 1) {}

bool KeyRow::HasKey(const KeyList& list, Key key) const {
  const uint32_t fingerprint = key.GetFingerprint();
  if (std::ranges::count(list.fingerprints, fingerprint) > 0) {
    return true;
  }
  if (NeedsExactMatch(key) && list.fingerprints.size() < KeyList::kMaxExactCount) {
    return false;
  }
  return list.Contains(fingerprint) &&
         (list.overflow.run.count == 0 ||
          (list.overflow == overflow_.GetPointer() && overflow_.Contains(fingerprint)));
}

bool KeyRow::IsStored(Key key) const {
  if (is_unlisted_) {
    return true;
  }
  return HasOwnList() && HasKey(*stored_, key) && (!pending_ || HasKey(*pending_, key));
}

bool KeyRow::IsEmpty() const {
  return !is_unlisted_ && !is_unreliable_ && (!HasOwnList() || stored_->IsEmpty());
}

Task<Status> KeyRow::StoreKey(Key key) {
  CHECK(key.GetRow() == row_ && keys_.HasReference(key));
  if (IsStored(key)) {
    co_return Status();
  }
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (!IsStored(key)) {
    ++store_count_;
    store_time_ = session_.GetVolume().GetRuntime().Now();
    CO_RETURN_IF_ERROR(co_await Write(/*may_extend=*/true));
  }
  co_return Status();
}

Task<Status> KeyRow::Update() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  co_return co_await Write();
}

Task<Status> KeyRow::Repair() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  sector_.DiscardImage();
  co_return co_await Write();
}

Task<Status> KeyRow::ConvertToRequestList() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  CO_RETURN_IF_ERROR(co_await Load());
  stored_.reset();
  CO_ASSIGN_OR_RETURN(const bool is_swapped, co_await sector_.Replace(EncodeBody(RequestList())));
  if (!is_swapped) {
    co_return MakeError(ErrorKind::kConflict);
  }
  is_unlisted_ = true;
  // The sector already matches every key. This only keeps peers from logging it as damaged.
  session_.GetMembership().AddUnlistedKeyRow(row_);
  co_return Status();
}

Task<Status> KeyRow::EndStrayWrite() {
  if (session_.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  const Status status = co_await session_.GetVolume().GetDevice().DrainOwnCommands();
  if (HasErrorKind(status, ErrorKind::kCannotDrain)) {
    CountBranch("keys.row_unreliable");
    CO_RETURN_IF_ERROR(co_await AnnounceUnlistedRow(session_, row_));
    spdlog::warn("peers now recall all keys of row {}: {}", row_, status.error().ToString());
    is_unreliable_ = true;
  } else if (!status) {
    co_return MakeError(ErrorKind::kConflict);
  }
  CountBranch("keys.stray_write_ended");
  has_stray_write_ = false;
  co_return Status();
}

Task<Status> KeyRow::Load() {
  CHECK(!mutex_.IsAvailable() && !pending_);
  stored_addition_count_.reset();
  if (has_stray_write_) {
    CO_RETURN_IF_ERROR(co_await EndStrayWrite());
  }
  CO_RETURN_IF_ERROR(co_await sector_.Read());
  stored_ = sector_.Decode<KeyList>();
  // A damaged sector does not show a later owner. While the journal is open there is none, so the
  // image predates anything that such an owner writes.
  if (!stored_ || stored_->holder > session_.GetIncarnation()) {
    CountBranch("keys.ownership_confirmed");
    if (const Status status = co_await session_.ConfirmJournal(); !status) {
      sector_.DiscardImage();
      co_return status;
    }
  }
  co_return Status();
}

Task<> KeyRow::UpdateOverflow() {
  const std::vector<Key> keys = keys_.CollectKeys();
  if (keys.size() <= KeyList::kCapacity || session_.GetMembership().IsUnderUrgentPressure()) {
    overflow_.Release();
    co_return;
  }
  const auto is_new = [this](Key key) { return !overflow_.Contains(key.GetFingerprint()); };
  const size_t exact_count =
      std::ranges::count_if(keys, [&](Key key) { return is_new(key) || NeedsExactMatch(key); });
  if (exact_count > kMaxAddedKeyCount && std::ranges::any_of(keys, is_new)) {
    co_await overflow_.Store(ListFingerprints(keys));
  }
}

KeyList KeyRow::MakeList() const {
  const std::vector<Key> keys = keys_.CollectKeys();
  std::vector<Key> exact_keys;
  std::ranges::copy_if(keys, std::back_inserter(exact_keys), [this](Key key) {
    return NeedsExactMatch(key) || !overflow_.Contains(key.GetFingerprint());
  });
  KeyOverflow overflow = overflow_.GetPointer();
  // Keys can have been added during the write of the overflow blocks.
  if (overflow.run.count == 0 || exact_keys.size() >= KeyList::kMaxExactCount) {
    overflow = {};
    std::erase_if(exact_keys, std::not_fn(NeedsExactMatch));
  }
  KeyList list = KeyList::Make(session_.GetIncarnation(), ListFingerprints(keys),
                               ListFingerprints(exact_keys), overflow);
  list.is_kept_while_unlisted = is_unreliable_;
  return list;
}

std::optional<KeyList> KeyRow::ExtendList() const {
  // A shorter row has a useful filter, and takes little time.
  constexpr size_t kMinOverflowBlockCount = 2;
  const KeyOverflow overflow = overflow_.GetPointer();
  if (!stored_ || !stored_addition_count_ || stored_->overflow != overflow ||
      overflow.run.count < kMinOverflowBlockCount) {
    return std::nullopt;
  }
  const std::optional<std::vector<Key>> keys = keys_.ListAdditions(*stored_addition_count_);
  if (!keys || stored_->fingerprints.size() + keys->size() > kMaxAddedKeyCount) {
    return std::nullopt;
  }
  CountBranch("keys.list_extended");
  KeyList list = *stored_;
  std::ranges::copy(ListFingerprints(*keys), std::back_inserter(list.fingerprints));
  list.filter.assign(list.filter.size() - keys->size() * sizeof(uint32_t), UINT8_MAX);
  return list;
}

Task<Status> KeyRow::TryWrite(bool is_plain, bool may_extend) {
  // IsStored accounts for only one running write.
  CHECK(!mutex_.IsAvailable() && !pending_ && !is_unlisted_);
  if (!sector_.HasImage()) {
    CO_RETURN_IF_ERROR(co_await Load());
  }
  std::optional<KeyList> list = may_extend ? ExtendList() : std::nullopt;
  if (!list) {
    co_await UpdateOverflow();
    list = MakeList();
  }
  // A failed write resets `stored_`, and Load this count.
  stored_addition_count_ = keys_.GetAdditionCount();
  if (stored_ && (list == stored_ || (list->IsEmpty() && stored_->IsEmpty()))) {
    co_return Status();
  }
  pending_ = std::move(list);
  is_plain &= !is_unreliable_;
  Task<Result<bool>> write =
      is_plain ? sector_.Overwrite(EncodeBody(*pending_)) : sector_.Replace(EncodeBody(*pending_));
  const Result<bool> is_written = co_await std::move(write);
  stored_ = std::exchange(pending_, std::nullopt);
  if (!is_written.value_or(false)) {
    stored_.reset();
    CO_RETURN_IF_ERROR(is_written);
    has_stray_write_ = is_plain;
    co_return MakeError(ErrorKind::kConflict);
  }
  co_return Status();
}

Task<Status> KeyRow::Write(bool may_extend) {
  // The slot gets no other owner until a fence or a drain has ended a plain write.
  bool is_plain = session_.GetRunner().GetOwnIntents().AllowsInodeIntents();
  for (Backoff backoff(session_.GetVolume()); !is_unlisted_;) {
    const Status status = co_await TryWrite(is_plain, may_extend);
    // A full thin pool may refuse only plain writes.
    if (HasErrorCode(status, ENOSPC) && std::exchange(is_plain, false)) {
      continue;
    }
    if (IsDamage(status) && sector_.IsUnusable()) {
      CountBranch("keys.row_unlisted");
      CO_RETURN_IF_ERROR(co_await AnnounceUnlistedRow(session_, row_));
      spdlog::warn("the key list of row {} is unusable, so peers recall all keys of that row",
                   row_);
      is_unlisted_ = true;
    } else if (IsDamage(status) || HasErrorKind(status, ErrorKind::kConflict)) {
      CO_RETURN_IF_ERROR(co_await backoff.Wait());
    } else {
      co_return status;
    }
  }
  co_return Status();
}

}  // namespace diskbound
