#include "node/operations/root_reserve.h"

#include <linux/capability.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "base/peer_wait.h"
#include "node/inode/permissions.h"
#include "node/operations/space_checks.h"
#include "node/quota/count_space.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// Closer to the reserve than this, a node reads its peers' journals.
constexpr uint64_t kMarginBlockCount = 4'000'000'000 / kBlockSize;
// The allowances of all nodes add up to this fraction of the reserve.
constexpr uint64_t kAllowancesPerReserve = 16;

// Returns how many available blocks `caller` needs in order to use `block_count`, or nothing if
// the check can be omitted.
std::optional<uint64_t> GetRequiredBlockCount(Node& node, Session& session,
                                              const Credentials& caller, uint64_t block_count) {
  // More than a node writes between two heartbeats.
  constexpr uint64_t kAmpleBlockCount = 16'000'000'000 / kBlockSize;
  const Instant now = node.volume.GetRuntime().Now();
  const Allocator& allocator = session.GetAllocator();
  const uint64_t reserve = GetRootReserveSize(allocator.GetCapacity());
  if (caller.uid == 0 || reserve == 0 ||
      (now < node.ample_space_end && block_count < kAmpleBlockCount)) {
    return std::nullopt;
  }
  if (allocator.GetSummary().available_block_count > reserve + kAmpleBlockCount) {
    node.ample_space_end = now + node.volume.GetTiming().heartbeat_interval;
  }
  return reserve + block_count;
}

// Like GetRequiredBlockCount, but also returns nothing if `caller` can have the blocks now.
std::optional<uint64_t> FindShortage(Node& node, Session& session, const Credentials& caller,
                                     uint64_t block_count) {
  const std::optional<uint64_t> required_count =
      GetRequiredBlockCount(node, session, caller, block_count);
  const bool is_short =
      required_count &&
      session.GetAllocator().GetSummary().available_block_count < *required_count &&
      !HasCapability(caller, CAP_SYS_RESOURCE);
  return is_short ? required_count : std::nullopt;
}

// Whether an existing inode gets its first extended attribute or ACL.
bool AddsAttributeBlock(const Transaction& transaction) {
  bool adds_block = false;
  transaction.VisitRecords([&](const RecordChange& record) {
    const std::optional<Inode> before = DecodeBody<Inode>(record.GetOldBody());
    const std::optional<Inode> after = DecodeBody<Inode>(record.GetNewBody());
    for (const auto field : {&Inode::extended_attributes, &Inode::access_control_list}) {
      adds_block |= before && after && ((*before).*field).block == kNoBlock &&
                    ((*after).*field).block != kNoBlock;
    }
  });
  return adds_block;
}

// Returns true once the available space has not grown for several grace periods, each at least a
// heartbeat interval long, in which no node was being recovered. Returns false once `wait_ended`
// is set or the call is cancelled.
Task<bool> DetectStagnation(Session& session, Event& wait_ended) {
  constexpr int kMaxRoundCount = 5;
  const CallContext& call = co_await GetCallContext();
  Membership& membership = session.GetMembership();
  const auto is_recovering = [](const SlotEntry& slot) {
    return slot.value.state == SlotState::kRecovering;
  };
  uint64_t max_available_count = session.GetAllocator().GetSummary().available_block_count;
  std::optional<GracePeriod> grace_period;
  for (int round_count = 0; round_count < kMaxRoundCount;) {
    if (co_await wait_ended.WaitFor(session.GetVolume().GetTiming().heartbeat_interval) ||
        call.IsCancelled()) {
      co_return false;
    }
    const uint64_t available_count = session.GetAllocator().GetSummary().available_block_count;
    if (available_count > max_available_count ||
        std::ranges::any_of(membership.GetTable(), is_recovering)) {
      max_available_count = std::max(max_available_count, available_count);
      round_count = 0;
      grace_period.reset();
    }
    if (!grace_period || membership.HasEnded(*grace_period)) {
      round_count += grace_period ? 1 : 0;
      grace_period = co_await membership.StartGracePeriod();
    }
  }
  co_return true;
}

// Allocator::WaitForFreeBlocks gives ENOSPC only once no free is pending, which never happens
// while root keeps replacing files within the reserve.
Task<Status> WaitForPendingFrees(Session& session, uint64_t block_count) {
  CallContext wait_context;
  Event wait_ended(session.GetVolume().GetRuntime());
  const auto wait = [&]() -> Task<Status> {
    const Status status =
        co_await session.GetAllocator().WaitForFreeBlocks(block_count).WithContext(wait_context);
    wait_ended.Set();
    co_return status;
  };
  const auto cancel_wait = [&]() -> Task<bool> {
    const bool is_stagnant = co_await DetectStagnation(session, wait_ended);
    wait_context.Cancel();
    co_return is_stagnant;
  };
  const std::pair<Status, bool> results = co_await WhenBoth(wait(), cancel_wait());
  if (results.second && HasErrorKind(results.first, ErrorKind::kUnavailable)) {
    CountBranch("root_reserve.no_progress");
    co_return MakeError(ENOSPC);
  }
  co_return results.first;
}

// Like WaitForPendingFrees, and also releases and awaits the blocks that recounts retain.
Task<Status> WaitForAvailableBlocks(Session& session, uint64_t block_count) {
  const CallContext& call = co_await GetCallContext();
  // Starts after the first wait, which may include a takeover.
  std::optional<WaitTimer> timer;
  const auto release_snapshots = [&] {
    const uint64_t available_count = session.GetAllocator().GetSummary().available_block_count;
    return ReleaseCountSnapshots(session, block_count - std::min(block_count, available_count));
  };
  // A deletion that ends during a wait may have no pending free yet when that wait decides.
  for (bool was_deleting = co_await release_snapshots();;) {
    const Status status = co_await WaitForPendingFrees(session, block_count);
    if (!timer) {
      timer.emplace(session.GetVolume());
    }
    if (!HasErrorCode(status, ENOSPC) ||
        timer->GetElapsedTime() >= session.GetVolume().GetTiming().lease_period / 2) {
      co_return status;
    }
    const bool is_deleting = co_await release_snapshots();
    if (!std::exchange(was_deleting, is_deleting) && !is_deleting) {
      co_return status;
    }
    CountBranch("root_reserve.recount_awaited");
    std::ignore = co_await session.GetMembership().WaitForHeartbeat();
    CO_RETURN_IF_ERROR(session.IsRevoked() ? MakeError(ErrorKind::kRevoked)
                                           : call.CheckNotCancelled());
  }
}

uint64_t CountPeers(Session& session) {
  return std::max<uint64_t>(session.GetMembership().GetLiveCount(), 1) - 1;
}

// Whether the peers' heartbeats are recent enough to show that `required_count` blocks are
// available.
bool IsSummarySufficient(Session& session, uint64_t required_count) {
  return CountPeers(session) == 0 || session.GetAllocator().GetSummary().available_block_count >
                                         required_count + kMarginBlockCount;
}

bool HasAllowance(const Node& node, uint64_t block_count) {
  return node.volume.GetRuntime().Now() < node.reserve_allowance.end_time &&
         block_count <= node.reserve_allowance.block_count;
}

// Returns the available blocks, less what peers have committed since their last heartbeats.
Task<Result<uint64_t>> ReadAvailableCount(Session& session) {
  constexpr size_t kMaxReadCount = 64;
  auto count = static_cast<int64_t>(session.GetAllocator().GetSummary().available_block_count);
  std::vector<std::pair<Incarnation, int64_t>> reports;
  for (const SlotEntry& slot : session.GetMembership().GetTable()) {
    if (IsLive(slot) && slot.value.incarnation != session.GetIncarnation()) {
      reports.emplace_back(slot.value.incarnation, slot.value.usage.block_count);
    }
  }
  const auto read_peer = [&](const std::pair<Incarnation, int64_t>& report) -> Task<Status> {
    const auto journal = co_await session.GetReader().ReadJournal(report.first);
    count -= journal ? journal->value.usage.block_count - report.second : 0;
    co_return IsDamage(journal) ? Status() : journal.map([](const auto&) {});
  };
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(reports, kMaxReadCount, read_peer));
  co_return std::max<int64_t>(count, 0);
}

// Takes `block_count` blocks from the node's allowance, which it renews if necessary. Returns false
// if fewer than `required_count` blocks are available.
Task<Result<bool>> TakeAllowance(Node& node, Session& session, uint64_t block_count,
                                 uint64_t required_count) {
  ReserveAllowance& allowance = node.reserve_allowance;
  const Semaphore::Permit permit =
      HasAllowance(node, block_count) ? nullptr : co_await allowance.mutex.Acquire();
  if (HasAllowance(node, block_count)) {
    allowance.block_count -= block_count;
    co_return true;
  }
  CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
  CountBranch("root_reserve.journals_read");
  CO_ASSIGN_OR_RETURN(const uint64_t available_count, co_await ReadAvailableCount(session));
  const uint64_t share = GetRootReserveSize(session.GetAllocator().GetCapacity()) /
                         kAllowancesPerReserve / (CountPeers(session) + 1);
  allowance.block_count =
      std::min(share, available_count - std::min(available_count, required_count));
  allowance.end_time = node.volume.GetRuntime().Now() + node.volume.GetTiming().heartbeat_interval;
  co_return available_count >= required_count;
}

}  // namespace

Task<Status> CheckRootReserve(Node& node, Session& session, const Credentials& caller,
                              uint64_t block_count) {
  const std::optional<uint64_t> required_count =
      GetRequiredBlockCount(node, session, caller, block_count);
  while (required_count) {
    bool has_space = session.GetAllocator().GetSummary().available_block_count >= *required_count;
    if (has_space && !IsSummarySufficient(session, *required_count)) {
      CO_ASSIGN_OR_RETURN(has_space,
                          co_await TakeAllowance(node, session, block_count, *required_count));
    }
    if (has_space || HasCapability(caller, CAP_SYS_RESOURCE)) {
      break;
    }
    // A deferral releases the kernel's lock of the directory, in which root can still create files.
    CO_RETURN_IF_ERROR(co_await WaitForPeer(WaitForAvailableBlocks(session, *required_count)));
  }
  co_return Status();
}

Task<Status> CheckRootReserveForCommit(Node& node, Session& session, Transaction& transaction) {
  const CallContext& call = co_await GetCallContext();
  const auto caller = node.changing_callers.find(&call);
  if (caller == node.changing_callers.end() || !transaction.IsVisible() ||
      transaction.GetVersioning() == Transaction::Versioning::kRemoval) {
    co_return Status();
  }
  const std::optional<uint64_t> required_count = FindShortage(node, session, *caller->second, 1);
  if (!required_count ||
      (transaction.GetAllocationLog().copy_count == 0 && !AddsAttributeBlock(transaction))) {
    co_return Status();
  }
  // The attempt must not keep its blocks during the wait.
  transaction.GetRecalls().tasks.push_back(WaitForAvailableBlocks(session, *required_count));
  co_return MakeError(ErrorKind::kUnavailable);
}

Task<Status> CheckRootReserveForWrite(Node& node, Session& session, const Credentials& caller,
                                      uint64_t block_count) {
  const std::optional<uint64_t> required_count =
      GetRequiredBlockCount(node, session, caller, block_count);
  if (!required_count) {
    co_return Status();
  }
  const uint64_t available_count = session.GetAllocator().GetSummary().available_block_count;
  const uint64_t buffered_count = node.locks.GetBufferedBlocks().GetAddedCount();
  // No node sees the buffered writes of another, so near the reserve each commits them before it
  // takes another allowance.
  constexpr uint64_t kPeerBufferBlockCount = (256 << 20) / kBlockSize;
  const uint64_t peer_block_count =
      IsSummarySufficient(session, *required_count) || HasAllowance(node, block_count)
          ? 0
          : CountPeers(session) * kPeerBufferBlockCount;
  if (buffered_count > 0 && available_count < *required_count + buffered_count + peer_block_count &&
      !HasCapability(caller, CAP_SYS_RESOURCE)) {
    CO_RETURN_IF_ERROR(co_await CommitSelectedWrites(node, session, {WriteSelection::Kind::kAll}));
  }
  co_return co_await CheckRootReserve(node, session, caller, block_count);
}

}  // namespace diskbound
