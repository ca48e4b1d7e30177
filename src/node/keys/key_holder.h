// The holder's side of keys: the interface of this directory, together with recall.h.
#pragma once

#include <deque>
#include <set>

#include "node/keys/key_row.h"
#include "node/keys/request_server.h"

namespace diskbound {

// A key as it was when KeyHolder::FindStoredKey returned it.
struct StoredKey {
  KeyReference reference;
  Incarnation holder;
  uint64_t recall_count = 0;
};

// A node stores a key before it reads what it will cache. Whoever changes that object first makes
// the change visible, by a commit, a write lock or an intent, and then calls RecallKey. So either
// the holder's read sees the change, or the recall finds the key and runs the holder's handler.
//
// A takeover voids the keys. The next incarnation stores those that still have a reference, and
// then runs their handlers, because it may have missed recalls.
class KeyHolder {
 public:
  // `handler` serves the recalls of keys of `kind` that have a reference, and all requests for
  // write locks. It must not wait for a peer. If it drops the last reference, the key leaves the
  // table before the recall returns.
  void SetHandler(KeyKind kind, RecallHandler handler) { handlers_[kind] = std::move(handler); }

  // Must precede every other use of `session`. Restores `urgent_keys` before the others.
  void StartSession(Session& session, const std::set<Key>& urgent_keys = {});

  // Returns once peers find `key`: at once if they already do, and otherwise after one
  // compare-and-write, which concurrent calls for its row share. A key without a reference leaves
  // the table at the next heartbeat, recall or write of its row.
  Task<Result<KeyReference>> Acquire(Session& session, Key key);
  // Like Acquire, but the key is only stored by the next write of its row.
  [[nodiscard]] KeyReference AddKey(Key key) { return sets_[key.GetRow()].AddKey(key); }

  // Returns `key` if peers find it now. Sends no command.
  std::optional<StoredKey> FindStoredKey(const Session& session, Key key);
  // Whether `key` has been neither recalled nor voided since. Can be false without a reason.
  [[nodiscard]] bool IsUnrecalled(const Session& session, const StoredKey& key) const;

  // Reads the requests now. Without this call, they are read ten times per heartbeat interval while
  // the node has keys, and otherwise once.
  void StartPoll();

 private:
  struct SessionState {
    Session& session;
    std::deque<KeyRow> rows;
    // For the slot's RequestList, and for the spare one once that exists.
    std::vector<std::shared_ptr<RequestServer>> servers;
    // Limit the running attempts of RestoreKey. No kind waits behind the many keys of another.
    std::map<KeyKind, Semaphore> restoration_permits;
  };
  using StatePointer = std::shared_ptr<SessionState>;

  Task<Status> CallHandler(Session& session, Key key);
  Task<Status> ServeRecall(StatePointer state, Key key);
  // Stores `key` of an earlier incarnation, and runs its handler.
  Task<> RestoreKey(StatePointer state, Key key);
  void StartServer(const StatePointer& state, RecordAddress address);
  static Task<> RunServer(StatePointer state, std::shared_ptr<RequestServer> server);
  // Starts a second server if the sector of the first is unusable.
  Task<> MaybeStartSpareServer(StatePointer state);
  // Reads the rows, and then removes unused keys at each heartbeat.
  Task<> RunSweeper(StatePointer state);

  std::map<KeyKind, RecallHandler> handlers_;
  std::array<KeySet, kKeyRowCount> sets_;
  // By row.
  std::array<uint64_t, kKeyRowCount> recall_counts_{};
  std::weak_ptr<SessionState> state_;
};

}  // namespace diskbound
