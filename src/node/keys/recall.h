// The requester's side of keys and write locks. Calls fail with kRevoked once `session` has ended.
#pragma once

#include "format/key_records.h"
#include "node/session/session.h"

namespace diskbound {

// The longest interval at which a node polls for the answer to a request, in multiples of the
// device's latency.
inline constexpr int kWaiterPollFactor = 8;

// The slots [begin, end).
struct SlotRange {
  uint32_t begin = 0;
  uint32_t end = UINT32_MAX;
};

struct PeerHolder {
  SlotIndex slot;
  Incarnation incarnation;
  // The peer's KeyList does not show whether it holds the key.
  bool is_unlisted = false;
  // Its KeyList has the key's fingerprint, and not only a filter that matches it.
  bool is_exact_match = false;
  // False if its KeyList matches only the key of `other_kind`.
  bool has_key = true;
  // KeyList::fingerprints, if the list is valid.
  std::vector<uint32_t> fingerprints{};
};

// Reads the row of `key`, and returns every live peer that had stored it before the call. A damaged
// sector matches every key, and so does a row in Slot::unlisted_key_rows. With `other_kind`, the
// result includes the holders of that key of the same inode. It omits the peers outside `slots`.
Task<Result<std::vector<PeerHolder>>> FindHolders(Session& session, Key key,
                                                  std::optional<KeyKind> other_kind = std::nullopt,
                                                  SlotRange slots = {});

// Returns once each of `holders` has run its handler for `key` from start to end during this call,
// has removed the key, or has been taken over. Fails with kUnavailable after a lease period.
Task<Status> RecallHolders(Session& session, Key key, std::vector<PeerHolder> holders);

// Both steps. It costs one read if no peer holds `key`, and ignores this node's own key.
Task<Status> RecallKey(Session& session, Key key);

// Returns once FindHolders on every node reports this incarnation for all keys of `row`, whatever
// its sector holds. That takes a few heartbeat intervals.
Task<Status> AnnounceUnlistedRow(Session& session, uint32_t row);

// Asks `holder` to commit and release the write lock of `id`, without waiting. A request can be
// dropped, so the caller repeats it until the inode changes.
Task<Status> RequestWriteLock(Session& session, InodeId id, Incarnation holder);

}  // namespace diskbound
