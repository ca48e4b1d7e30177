// The hint with which a listing pauses a directory's writers until it has two equal passes. It
// affects progress only: a writer that misses it costs the listing another pass.
#pragma once

#include "node/directory/directory_state.h"

namespace diskbound {

// The pauses of one listing.
class WriterPause {
 public:
  WriterPause(TransactionRunner& runner, InodeId directory)
      : runner_(runner), directory_(directory) {}

  // Joins a pause that is in force. Otherwise starts one, once the writers have run for three times
  // as long as the last pause took. `pass_time` is the duration of the listing's last pass.
  Task<Status> Request(Duration pass_time);
  // Ends this listing's pause, if any, and records its length, which sets the gap before the next.
  Task<> End();

 private:
  // Whether a pause may start, given the current `state`.
  bool IsDue(const DirectoryState& state, Duration pass_time);
  // Limits `length` to a quarter of the lease period, and returns it in microseconds.
  [[nodiscard]] uint32_t EncodeLength(Duration length) const;

  TransactionRunner& runner_;
  const InodeId directory_;
  std::optional<DirectoryState> seen_state_;
  Instant seen_since_{};
  std::optional<uint32_t> own_pause_id_;
  Instant start_time_{};
  int pause_count_ = 0;
};

// A node otherwise learns of a pause only from its own next change, so a pause would take effect
// only after every writer had made one more.
class PauseWatcher {
 public:
  // Reads the state of `directory` in the background, if that has been paused recently. Call it
  // during the lookup that precedes a change.
  void RefreshState(TransactionRunner& runner, InodeId directory);

 private:
  struct LastPause {
    uint32_t id = 0;
    Instant first_seen_time{};
  };

  BoundedCache<InodeId, LastPause> last_pauses_{1024};
};

// Waits while the state that this node last saw is paused. Ends a pause that has run out.
Task<Status> WaitWhilePaused(TransactionRunner& runner, InodeId directory);

}  // namespace diskbound
