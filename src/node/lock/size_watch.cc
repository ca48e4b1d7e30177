#include "node/lock/size_watch.h"

#include "base/concurrency.h"
#include "base/coverage.h"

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

// Like TransactionRunner::ReadInode, but follows a running commit without a delay or a second read
// of the inode.
Task<Result<Inode>> ReadInodeAfterCommit(Session& session, InodeId id) {
  constexpr int kMaxJournalReadCount = 3;
  RecordReader& reader = session.GetReader();
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer version, co_await reader.Read(id.GetAddress()));
  if (!version->is_pending) {
    co_return version->Decode<Inode>();
  }
  RecordVersion next;
  next.SetBody(version->pending_body);
  const Stamp stamp = version->stamp;
  for (int count = 0; count < kMaxJournalReadCount && next.Is<Inode>() && !next.FindInodeIntent();
       ++count) {
    const Result<StoredRecord<Journal>> journal = co_await reader.ReadJournal(stamp.incarnation);
    // A pruned transaction looks committed.
    if (!journal || stamp.sequence <= journal->value.max_pruned_sequence) {
      break;
    }
    if (journal->value.GetOutcome(stamp.sequence) == Outcome::kCommitted) {
      co_return next.Decode<Inode>();
    }
  }
  co_return co_await session.GetRunner().ReadInode(id);
}

// Polls the inode of `file` until its size has another version than `size_version`. Returns nothing
// after a failure, without the size key, or Timing::size_watch_duration after `change_time`.
Task<std::optional<Inode>> WaitForSizeChange(Session& session, const File& file,
                                             std::optional<uint32_t> size_version,
                                             Instant change_time) {
  // A poll delays the writer by at most this fraction of the time since its previous change.
  constexpr int kIdleTimeDivisor = 16;
  const Volume& volume = session.GetVolume();
  const Timing& timing = volume.GetTiming();
  // The writer's next intent follows its read of the last receipt.
  Duration delay = volume.GetLatency() / 2;
  while (co_await session.GetChannel().Sleep(delay)) {
    Result<Inode> inode = co_await ReadInodeAfterCommit(session, file.id);
    const Duration idle_time = volume.GetRuntime().Now() - change_time;
    if (!inode || !file.size_key || idle_time >= timing.size_watch_duration) {
      break;
    }
    if (GetSizeVersion(inode->size_change_count) != size_version) {
      co_return std::move(*inode);
    }
    delay = std::min(idle_time / kIdleTimeDivisor,
                     std::clamp(volume.GetLatency() * kMaxWatchPollFactor,
                                timing.min_lock_poll_interval, timing.key_poll_interval));
  }
  co_return std::nullopt;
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

Task<> SizeWatches::RunWatch(Session& session, std::shared_ptr<File> file) {
  const Runtime& runtime = session.GetVolume().GetRuntime();
  std::vector<KeyReference> receipt;
  std::optional<uint32_t> size_version;
  for (Instant change_time = runtime.Now();;) {
    std::optional<Inode> inode;
    const auto wait_for_size = [&]() -> Task<std::optional<uint64_t>> {
      inode = co_await WaitForSizeChange(session, *file, size_version, change_time);
      co_return inode ? std::optional(inode->size) : std::nullopt;
    };
    Status status = co_await handler_(session, *file, wait_for_size);
    if (status && inode) {
      size_version = GetSizeVersion(inode->size_change_count);
      status = co_await StoreReceipt(session, file->id, *size_version, receipt);
    }
    if (!status || !inode) {
      break;
    }
    // This node's own writes do not show that a peer still writes.
    change_time = file->buffer ? change_time : runtime.Now();
  }
  file->size_watch.is_running = false;
  --watch_count_;
}

Task<Status> SizeWatches::StoreReceipt(Session& session, InodeId id, uint32_t size_count,
                                       std::vector<KeyReference>& receipt) {
  receipt.clear();
  for (const Key key : MakeReceiptKeys(id, size_count)) {
    receipt.push_back(keys_.AddKey(key));
  }
  // One write stores both keys, and removes the previous receipt.
  CO_RETURN_IF_ERROR(co_await keys_.Acquire(session, *receipt.front()));
  co_return Status();
}

// Overlapping reads of the key lists of a few slots, which end with the last owner of this object.
struct ReceiptWaiter::Polls {
  const SlotRange slots;
  WaitQueue changed;
  size_t running_count = 0;
  // Of the last read that has ended, until WaitForReceipts takes it.
  std::optional<Result<std::vector<PeerHolder>>> holders{};
};

void ReceiptWaiter::StartPolling() {
  if (file_.size_watch.watcher_slots.empty()) {
    return;
  }
  const auto [first, last] = std::ranges::minmax(file_.size_watch.watcher_slots);
  const SlotRange slots = {first.GetValue(), last.GetValue() + 1};
  if (!polls_ || slots.begin < polls_->slots.begin || slots.end > polls_->slots.end) {
    polls_ = std::make_shared<Polls>(slots, WaitQueue(session_.GetVolume().GetRuntime()));
    session_.GetChannel().GetTasks().Spawn(RunPolls(session_, {file_.id, KeyKind::kSize}, polls_));
  }
}

Task<> ReceiptWaiter::RunPolls(Session& session, Key key, std::weak_ptr<Polls> weak_polls) {
  constexpr int kPollsPerRoundTrip = 4;
  // A poll adds at most this fraction to a long wait.
  constexpr int kWaitTimeDivisor = 8;
  const Volume& volume = session.GetVolume();
  const Instant start_time = volume.GetRuntime().Now();
  while (co_await session.GetChannel().Sleep(
      std::max(volume.GetLatency() / kPollsPerRoundTrip,
               (volume.GetRuntime().Now() - start_time) / kWaitTimeDivisor))) {
    const std::shared_ptr<Polls> polls = weak_polls.lock();
    if (!polls) {
      break;
    }
    if (std::cmp_less_equal(polls->running_count, kPollsPerRoundTrip)) {
      ++polls->running_count;
      session.GetChannel().GetTasks().Spawn(RunPoll(session, key, polls->slots, polls));
    }
  }
}

Task<> ReceiptWaiter::RunPoll(Session& session, Key key, SlotRange slots,
                              std::weak_ptr<Polls> weak_polls) {
  CallContext context;
  context.is_foreground = true;
  auto holders = co_await FindHolders(session, key, KeyKind::kFollower, slots).WithContext(context);
  if (const std::shared_ptr<Polls> polls = weak_polls.lock()) {
    --polls->running_count;
    polls->holders = std::move(holders);
    polls->changed.NotifyAll();
  }
}

Task<Status> ReceiptWaiter::WaitForReceipts(std::vector<PeerHolder> watchers) {
  if (watchers.empty()) {
    co_return Status();
  }
  const Volume& volume = session_.GetVolume();
  std::vector<SlotIndex>& slots = file_.size_watch.watcher_slots;
  slots.resize(watchers.size());
  std::ranges::transform(watchers, slots.begin(), &PeerHolder::slot);
  StartPolling();
  const Instant deadline = volume.GetRuntime().Now() + volume.GetTiming().key_poll_interval +
                           volume.GetLatency() * 2 * kMaxWatchPollFactor;
  while (!watchers.empty() && volume.GetRuntime().Now() < deadline) {
    if (!polls_->holders) {
      co_await polls_->changed.WaitFor(deadline - volume.GetRuntime().Now());
      continue;
    }
    CO_ASSIGN_OR_RETURN(std::vector<PeerHolder> holders,
                        *std::exchange(polls_->holders, std::nullopt));
    std::erase_if(holders, [&](const PeerHolder& holder) {
      return HasReceipt(holder, file_.id, size_count_) ||
             std::ranges::count(watchers, holder.incarnation, &PeerHolder::incarnation) == 0;
    });
    watchers = std::move(holders);
  }
  polls_ = nullptr;
  co_return co_await RecallHolders(session_, {file_.id, KeyKind::kSize}, std::move(watchers));
}

Task<Status> ReceiptWaiter::RecallUnlessReceived(std::vector<PeerHolder> holders) {
  const InodeId id = file_.id;
  std::vector<PeerHolder> watchers;
  std::vector<PeerHolder> others;
  for (PeerHolder& holder : holders) {
    if (HasReceipt(holder, id, size_count_)) {
      CountBranch("file.size_receipt_found");
    } else {
      const bool is_watching = HasReceipt(holder, id, size_count_ - 2 * kMaxSizeDistance);
      (is_watching ? watchers : others).push_back(std::move(holder));
    }
  }
  const auto [wait_status, recall_status] =
      co_await WhenBoth(WaitForReceipts(std::move(watchers)),
                        RecallHolders(session_, {id, KeyKind::kSize}, std::move(others)));
  co_return wait_status ? recall_status : wait_status;
}

}  // namespace diskbound
