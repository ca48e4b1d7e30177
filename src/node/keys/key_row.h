// This node's keys in one row of the key table.
#pragma once

#include <deque>
#include <map>

#include "format/key_records.h"
#include "node/keys/key_overflow.h"
#include "node/keys/owned_sector.h"

namespace diskbound {

// Keeps a key in the table for as long as a copy exists, also under later incarnations.
using KeyReference = std::shared_ptr<const Key>;

// The keys that the node needs in one row. It outlives incarnations, and does no I/O.
class KeySet {
 public:
  // An allocation id identifies an inode, so a key can be added before its block is known.
  KeyReference AddKey(Key key);
  [[nodiscard]] bool HasReference(Key key) const;
  // Whether a further key of `kind` would get as exact a match as it needs.
  [[nodiscard]] bool HasRoomFor(KeyKind kind) const;
  // Forgets the keys without a reference, and returns the others.
  std::vector<Key> CollectKeys();
  // How often a key without a reference has got one.
  [[nodiscard]] uint64_t GetAdditionCount() const { return addition_count_; }
  // Returns the keys added since that count was `count`, or nothing if they are too many.
  [[nodiscard]] std::optional<std::vector<Key>> ListAdditions(uint64_t count) const;

 private:
  std::map<std::pair<uint64_t, KeyKind>, std::weak_ptr<Key>> keys_;
  uint64_t addition_count_ = 0;
  // The latest is last.
  std::deque<Key> recent_additions_;
};

// Stores a KeySet in one incarnation's sector, with one write at a time. If the device keeps
// refusing the sector, the row becomes unlisted: peers then recall all its keys. They also do so if
// no drain can end a plain write without an answer.
class KeyRow {
 public:
  KeyRow(Session& session, uint32_t row, KeySet& keys);

  // Whether peers find `key` in the sector, whatever the outcome of a running write.
  [[nodiscard]] bool IsStored(Key key) const;
  [[nodiscard]] bool IsEmpty() const;

  // Returns once `key`, which must have a reference, is stored.
  Task<Status> StoreKey(Key key);
  // Makes the sector hold exactly the keys with a reference.
  Task<Status> Update();
  // How often StoreKey has had to write the sector, and when it last did.
  [[nodiscard]] uint64_t GetStoreCount() const { return store_count_; }
  [[nodiscard]] Instant GetStoreTime() const { return store_time_; }
  // Like Update, but reads the sector first, and so finds damage.
  Task<Status> Repair();
  // Stores an empty RequestList in the sector, and makes the row unlisted.
  Task<Status> ConvertToRequestList();

 private:
  [[nodiscard]] bool HasOwnList() const {
    return stored_ && stored_->holder == session_.GetIncarnation();
  }
  [[nodiscard]] bool HasKey(const KeyList& list, Key key) const;
  // Requires `mutex_`. Replaces the overflow blocks if the list cannot hold the keys that they
  // lack.
  Task<> UpdateOverflow();
  [[nodiscard]] KeyList MakeList() const;
  // Adds the new keys to the list of a long row, without visiting the others. The result's filter
  // matches every key. Returns nothing if MakeList is needed.
  [[nodiscard]] std::optional<KeyList> ExtendList() const;
  // These require `mutex_`, and fail with kConflict if another attempt is needed.
  Task<Status> EndStrayWrite();
  Task<Status> Load();
  Task<Status> TryWrite(bool is_plain, bool may_extend);
  // With `may_extend`, keys without a reference may stay.
  Task<Status> Write(bool may_extend = false);

  Session& session_;
  const uint32_t row_;
  KeySet& keys_;
  OwnedSector sector_;
  KeyOverflowWriter overflow_{session_};
  Semaphore mutex_;
  // The sector's value as of the last command; nothing if it is damaged or unknown.
  std::optional<KeyList> stored_;
  // If set, `stored_` has each key that had a reference at this KeySet::GetAdditionCount.
  std::optional<uint64_t> stored_addition_count_;
  // The value of the running write.
  std::optional<KeyList> pending_;
  bool is_unlisted_ = false;
  // A plain write had no answer, and can still replace a later list.
  bool has_stray_write_ = false;
  // Such a write could not be drained, so peers recall all keys of the row. The list remains for
  // the keys that need an exact match.
  bool is_unreliable_ = false;
  uint64_t store_count_ = 0;
  Instant store_time_ = Instant::min();
};

}  // namespace diskbound
