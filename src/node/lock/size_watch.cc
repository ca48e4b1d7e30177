#include "node/lock/size_watch.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// Each watch polls, whereas all requests share one poll.
constexpr size_t kMaxWatchCount = 4;
constexpr uint32_t kMinRecallCount = 4;
// The longest interval between a watch's polls, in multiples of the device's latency.
constexpr int kMaxWatchPollFactor = 12;
// A writer looks for the receipts of this many earlier and later sizes.
constexpr uint32_t kMaxSizeDistance = 8;

// The count that the commit of the size has stored, before any commit has recorded its push.
uint32_t GetSizeVersion(uint32_t size_count) { return (size_count - 1) | 1; }

// A false match would end a push early, so a receipt consists of two fingerprints.
std::array<Key, 2> MakeReceiptKeys(InodeId id, uint32_t size_count) {
  const auto make_key = [&](uint32_t multiplier) {
    const uint64_t hash = static_cast<uint32_t>(GetSizeVersion(size_count) * multiplier);
    return Key{{id.block, id.allocation_id + (hash << 32)}, KeyKind::kSizeReceipt};
  };
  return {make_key(0x9e3779b1), make_key(0x85ebca6b)};
}

// Whether `holder` has a receipt for one of the kMaxSizeDistance sizes from `first_size_count` on.
bool HasReceipt(const PeerHolder& holder, InodeId id, uint32_t first_size_count) {
  const auto is_listed = [&](Key key) {
    return std::ranges::count(holder.fingerprints, key.GetFingerprint()) > 0;
  };
  for (uint32_t index = 0; index < kMaxSizeDistance; ++index) {
    if (std::ranges::all_of(MakeReceiptKeys(id, first_size_count + 2 * index), is_listed)) {
      return true;
    }
  }
  return false;
}

Task<Status> WaitForReceipts(Session& session, Key key, uint32_t size_count,
                             std::vector<PeerHolder> watchers) {
  const Volume& volume = session.GetVolume();
  const Duration timeout =
      volume.GetTiming().key_poll_interval + volume.GetLatency() * 2 * kMaxWatchPollFactor;
  for (Backoff backoff(volume, /*max_factor=*/2);
       !watchers.empty() && backoff.GetElapsedTime() < timeout;) {
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
    CO_ASSIGN_OR_RETURN(std::vector<PeerHolder> holders,
                        co_await FindHolders(session, key, KeyKind::kFollower));
    std::erase_if(holders, [&](const PeerHolder& holder) {
      return HasReceipt(holder, key.inode, size_count) ||
             std::ranges::count(watchers, holder.incarnation, &PeerHolder::incarnation) == 0;
    });
    watchers = std::move(holders);
  }
  co_return co_await RecallHolders(session, key, std::move(watchers));
}

}  // namespace

void SizeWatches::RecordRecall(Session& session, const std::shared_ptr<File>& file) {
  const Volume& volume = session.GetVolume();
  const Instant now = volume.GetRuntime().Now();
  SizeWatchState& state = file->size_watch;
  const bool is_frequent =
      now - std::exchange(state.recall_time, now) < volume.GetTiming().size_watch_duration;
  state.recall_count = is_frequent ? state.recall_count + 1 : 1;
  if (state.recall_count >= kMinRecallCount && file->size_key && watch_count_ < kMaxWatchCount &&
      !state.is_running && !session.IsRevoked()) {
    CountBranch("file.size_watch_started");
    state.is_running = true;
    ++watch_count_;
    session.GetChannel().GetTasks().Spawn(RunWatch(session, file));
  }
}

Task<> SizeWatches::RunWatch(Session& session, std::weak_ptr<File> weak_file) {
  const Volume& volume = session.GetVolume();
  const Timing& timing = volume.GetTiming();
  std::vector<KeyReference> receipt;
  std::optional<uint32_t> size_version;
  Instant change_time = volume.GetRuntime().Now();
  while (const std::shared_ptr<File> file = weak_file.lock()) {
    const Result<Inode> inode = co_await session.GetRunner().ReadInode(file->id);
    if (!inode || !file->size_key) {
      break;
    }
    if (const uint32_t version = GetSizeVersion(inode->size_change_count);
        std::exchange(size_version, version) != version) {
      if (const Status status = co_await StoreReceipt(session, file->id, version, receipt);
          !status) {
        break;
      }
      // This node's own writes do not show that a peer still writes.
      change_time = file->buffer ? change_time : volume.GetRuntime().Now();
    }
    const Duration idle_time = volume.GetRuntime().Now() - change_time;
    const Duration max_interval =
        std::clamp(volume.GetLatency() * kMaxWatchPollFactor, timing.min_lock_poll_interval,
                   timing.key_poll_interval);
    if (idle_time >= timing.size_watch_duration ||
        !co_await session.GetChannel().Sleep(
            std::min(std::max(volume.GetLatency() * 2, idle_time / 16), max_interval))) {
      break;
    }
  }
  if (const std::shared_ptr<File> file = weak_file.lock()) {
    file->size_watch.is_running = false;
  }
  --watch_count_;
}

Task<Status> SizeWatches::StoreReceipt(Session& session, InodeId id, uint32_t size_count,
                                       std::vector<KeyReference>& receipt) {
  CO_RETURN_IF_ERROR(co_await handler_(session, id));
  receipt.clear();
  for (const Key key : MakeReceiptKeys(id, size_count)) {
    receipt.push_back(keys_.AddKey(key));
  }
  // One write stores both keys, and removes the previous receipt.
  CO_RETURN_IF_ERROR(co_await keys_.Acquire(session, *receipt.front()));
  co_return Status();
}

Task<Status> RecallUnlessReceived(Session& session, InodeId id, uint32_t size_count,
                                  std::vector<PeerHolder> holders) {
  const Key key = {id, KeyKind::kSize};
  std::vector<PeerHolder> watchers;
  std::vector<PeerHolder> others;
  for (PeerHolder& holder : holders) {
    if (HasReceipt(holder, id, size_count)) {
      CountBranch("file.size_receipt_found");
    } else {
      const bool is_watching = HasReceipt(holder, id, size_count - 2 * kMaxSizeDistance);
      (is_watching ? watchers : others).push_back(std::move(holder));
    }
  }
  const auto [wait_status, recall_status] =
      co_await WhenBoth(WaitForReceipts(session, key, size_count, std::move(watchers)),
                        RecallHolders(session, key, std::move(others)));
  co_return wait_status ? recall_status : wait_status;
}

}  // namespace diskbound
