#include "node/lock/stream_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include "base/coverage.h"

namespace diskbound {
namespace {

// After this many bytes a stream takes a new ticket, so that a long one cannot starve the others.
constexpr uint64_t kTurnSize = 128 << 20;
constexpr uint64_t kLongTurnSize = 1 << 30;
// Less than the largest write, so that one write which passes the leader stops the next.
constexpr size_t kMinBacklogSize = kMaxTransferSize / 2;
constexpr Duration kTurnPollInterval = std::chrono::milliseconds(50);

}  // namespace

bool StreamScheduler::HasBacklog(Session& session) const {
  return admission_.GetQueuedWriteSize() >= kMinBacklogSize || session.GetAllocator().HasWaiters();
}

bool StreamScheduler::HasLeader() const {
  const std::shared_ptr<File> leader = leader_.lock();
  return leader && leader->write_stream.IsContinuous(volume_.GetRuntime().Now());
}

bool StreamScheduler::MayShareBandwidth(Session& session, const std::shared_ptr<File>& file) {
  constexpr uint64_t kMaxClusterStreamCount = 64;
  constexpr uint64_t kMinSpacePerStream = 256 << 20;
  std::erase_if(streams_, [&](const std::weak_ptr<File>& stream) {
    const std::shared_ptr<File> other = stream.lock();
    return !other || other == file || !other->write_stream.IsContinuous(volume_.GetRuntime().Now());
  });
  streams_.push_back(file);
  // An overload affects all nodes alike.
  const uint64_t stream_count = streams_.size() * session.GetMembership().GetLiveCount();
  return stream_count <= kMaxClusterStreamCount &&
         stream_count * kMinSpacePerStream <=
             session.GetAllocator().GetSummary().available_block_count * kBlockSize;
}

bool StreamScheduler::HasUsedTurn(Session& session, const StreamTurn& turn) const {
  if (turn.byte_count < kTurnSize || turn.byte_count >= kLongTurnSize) {
    return turn.byte_count >= kTurnSize;
  }
  // Short turns leave all files unfinished, so they need room for that.
  return waiters_.size() * kLongTurnSize * session.GetMembership().GetLiveCount() <=
         session.GetAllocator().GetSummary().available_block_count * kBlockSize;
}

void StreamScheduler::NotifyFirstWaiter() {
  if (!waiters_.empty()) {
    waiters_.begin()->second->NotifyOne();
  }
}

Task<> StreamScheduler::WaitForTurn(Session& session, std::shared_ptr<File> file, size_t size) {
  if (file->write_stream.GetByteCount() < kMinLargeFileSize || file->write_stream.IsPaced()) {
    co_return;
  }
  const auto is_leader = [&] { return leader_.lock() == file; };
  StreamTurn& turn = file->stream_turn;
  if (turn.ticket == 0 || HasUsedTurn(session, turn)) {
    turn = {.ticket = ++last_ticket_};
    if (is_leader()) {
      leader_.reset();
    }
  }
  turn.byte_count += size;
  if (is_leader()) {
    co_return;
  }
  if (MayShareBandwidth(session, file) && waiters_.empty() && HasLeader()) {
    co_return;
  }
  Runtime& runtime = volume_.GetRuntime();
  WaitQueue became_first(runtime);
  const auto waiter = waiters_.emplace(turn.ticket, &became_first);
  ++file->queued_write_count;
  const absl::Cleanup remove_waiter = [&] {
    --file->queued_write_count;
    waiters_.erase(waiter);
  };
  const CallContext& call = co_await GetCallContext();
  const Instant deadline = runtime.Now() + volume_.GetTiming().max_stream_wait_time;
  while (!is_leader()) {
    const bool keeps_lock = file->buffer && file->release_state == ReleaseState::kNone;
    if (!keeps_lock || runtime.Now() >= deadline || call.IsCancelled()) {
      CountBranch("stream.wait_ended_early");
      // The kernel can send one write(2) as two requests, which must not both wait that long.
      if (runtime.Now() >= deadline) {
        file->write_stream.ResetPace();
      }
      break;
    }
    if (waiter != waiters_.begin()) {
      co_await became_first.WaitFor(kTurnPollInterval);
    } else if (!HasLeader()) {
      leader_ = file;
    } else if (HasBacklog(session) && !MayShareBandwidth(session, file)) {
      co_await admission_.WaitForWrite(kTurnPollInterval);
    } else {
      CountBranch("stream.leader_passed");
      break;
    }
  }
}

}  // namespace diskbound
