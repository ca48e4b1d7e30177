#include "node/directory/writer_pause.h"

#include "base/coverage.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// A listing's first pause allows for this many passes and round trips. Each further one is longer.
constexpr int kPassesPerPause = 4;
constexpr int kRoundTripsPerPause = 32;
// The writers' time between two pauses, as a multiple of the first one's length.
constexpr int kGapFactor = 3;
// Operations that have started finish first.
constexpr int kDrainRoundTrips = 4;
// Writers end a pause that its lister has not renewed for this long.
constexpr Duration kRenewalTimeout = std::chrono::seconds(1);

// Shows that the lister is alive by incrementing the pause's length, until the pause has ended or
// `length` has passed.
Task<> RenewPause(TransactionRunner& runner, InodeId directory, uint32_t pause_id,
                  Duration length) {
  const WaitTimer timer(runner.GetVolume());
  bool is_paused = true;
  while (is_paused && co_await runner.GetChannel().Sleep(kRenewalTimeout / 4) &&
         timer.GetElapsedTime() < length) {
    // The next iteration repeats a renewal that failed.
    std::ignore = co_await EditDirectoryState(runner, directory, [&](DirectoryState& state) {
      is_paused = state.is_paused && state.pause_id == pause_id;
      ++state.pause_microseconds;
      return is_paused;
    });
  }
}

// Lets the next listing pause at once. Nodes share no clock, so it could otherwise count the gap
// only from its own start.
Task<> EndGap(TransactionRunner& runner, InodeId directory, uint32_t pause_id, Duration gap) {
  if (co_await runner.GetChannel().Sleep(gap)) {
    std::ignore = co_await EditDirectoryState(runner, directory, [&](DirectoryState& state) {
      return state.pause_id == pause_id && std::exchange(state.pause_microseconds, 0) != 0;
    });
  }
}

Task<> CacheState(RecordReader& reader, InodeId directory) {
  std::ignore = co_await reader.Read(directory.GetAddress(kDirectoryStateIndex));
}

}  // namespace

Task<Status> WriterPause::Request(Duration pass_time) {
  const Volume& volume = runner_.GetVolume();
  const Duration length =
      (pass_time * kPassesPerPause + volume.GetLatency() * kRoundTripsPerPause) *
      (1 + pause_count_);
  bool is_started = false;
  CO_ASSIGN_OR_RETURN(const DirectoryState result,
                      co_await EditDirectoryState(runner_, directory_, [&](DirectoryState& state) {
                        is_started = IsDue(state, pass_time);
                        if (is_started) {
                          state.is_paused = true;
                          ++state.pause_id;
                          state.pause_microseconds = EncodeLength(length);
                        }
                        return is_started;
                      }));
  if (is_started) {
    CountBranch("listing.writers_paused");
    ++pause_count_;
    own_pause_id_ = result.pause_id;
    start_time_ = runner_.GetRuntime().Now();
    if (length > kRenewalTimeout) {
      runner_.GetTasks().Spawn(RenewPause(runner_, directory_, result.pause_id,
                                          std::chrono::microseconds(result.pause_microseconds)));
    }
    co_await runner_.GetRuntime().Sleep(volume.GetLatency() * kDrainRoundTrips);
  }
  co_return Status();
}

Task<> WriterPause::End() {
  if (!own_pause_id_) {
    co_return;
  }
  const std::chrono::microseconds length(EncodeLength(runner_.GetRuntime().Now() - start_time_));
  // Writers end a pause that has expired, so a failure only delays them.
  std::ignore = co_await EditDirectoryState(runner_, directory_, [&](DirectoryState& state) {
    if (state.pause_id != own_pause_id_ || !state.is_paused) {
      return false;
    }
    state.is_paused = false;
    state.pause_microseconds = length.count();
    return true;
  });
  runner_.GetTasks().Spawn(EndGap(runner_, directory_, *own_pause_id_, length * kGapFactor));
}

bool WriterPause::IsDue(const DirectoryState& state, Duration pass_time) {
  const Instant now = runner_.GetRuntime().Now();
  if (!seen_state_ || state.pause_id != seen_state_->pause_id ||
      state.is_paused != seen_state_->is_paused) {
    // The first state is taken to have lasted for the two passes before this call.
    seen_since_ = seen_state_ ? now : now - pass_time * 2;
    seen_state_ = state;
  }
  const Duration last_length = std::chrono::microseconds(state.pause_microseconds);
  return now - seen_since_ >= (state.is_paused ? last_length : last_length * kGapFactor);
}

uint32_t WriterPause::EncodeLength(Duration length) const {
  const Duration max_length = runner_.GetVolume().GetTiming().max_peer_priority_time;
  return std::min(length, max_length) / std::chrono::microseconds(1);
}

void PauseWatcher::RefreshState(TransactionRunner& runner, InodeId directory) {
  constexpr Duration kWatchDuration = std::chrono::seconds(30);
  const std::optional<DirectoryState> state = FindCachedState(runner.GetReader(), directory);
  if (!state || state->pause_id == 0) {
    return;
  }
  const Instant now = runner.GetRuntime().Now();
  const LastPause* last = last_pauses_.Find(directory);
  if (last == nullptr || last->id != state->pause_id) {
    last = &last_pauses_.Insert(directory, {state->pause_id, now});
  }
  if (now - last->first_seen_time < kWatchDuration) {
    runner.GetTasks().Spawn(CacheState(runner.GetReader(), directory));
  }
}

Task<Status> WaitWhilePaused(TransactionRunner& runner, InodeId directory) {
  const std::optional<DirectoryState> seen = FindCachedState(runner.GetReader(), directory);
  if (!seen || !seen->is_paused) {
    co_return Status();
  }
  CountBranch("directory.writer_paused");
  uint32_t pause_microseconds = seen->pause_microseconds;
  Duration renewal_time{};
  for (Backoff backoff(runner.GetVolume(), /*max_factor=*/8);;) {
    const Result<DirectoryState> state =
        co_await EditDirectoryState(runner, directory, [&](DirectoryState& current) {
          const Duration wait_time = backoff.GetElapsedTime();
          if (std::exchange(pause_microseconds, current.pause_microseconds) !=
              current.pause_microseconds) {
            renewal_time = wait_time;
          }
          const bool has_expired = wait_time > std::chrono::microseconds(pause_microseconds) ||
                                   wait_time - renewal_time > kRenewalTimeout;
          return current.pause_id == seen->pause_id && has_expired &&
                 std::exchange(current.is_paused, false);
        });
    // The operation itself reports whatever is wrong with the directory.
    if (!state || !state->is_paused || state->pause_id != seen->pause_id) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

}  // namespace diskbound
