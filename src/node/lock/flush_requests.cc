#include "node/lock/flush_requests.h"

#include "base/coverage.h"

namespace diskbound {
namespace {

// Many times a holder's poll interval, and short enough for the calls that queue in the kernel.
constexpr Duration kResponseTimeout = std::chrono::milliseconds(1200);

// The time in which a healthy `holder` commits a small file. Each call waits for this long, because
// a holder that cannot commit one file may be able to commit the others.
Duration GetMinWaitTime(Session& session, Incarnation holder) {
  const Duration latency = session.GetReader().GetClaims().GetPeerLatency(holder);
  const bool is_unresponsive = latency == Duration::zero();
  return is_unresponsive ? latency
                         : std::min(std::chrono::milliseconds(20) + latency * 12, kResponseTimeout);
}

Instant GetTimeWithoutOutages(const Volume& volume) {
  return volume.GetRuntime().Now() - volume.GetOutageTime();
}

bool ListsInode(const FlushRequests& requests, InodeId id) {
  return std::ranges::count(requests.inodes, InodeBlock{id.block}) > 0;
}

Task<Result<FlushRequestResult>> AddFlushRequest(Session& session, Incarnation holder, InodeId id) {
  CO_ASSIGN_OR_RETURN(const std::optional<SlotIndex> slot,
                      co_await session.GetMembership().FindSlot(holder));
  if (!slot) {
    co_return FlushRequestResult();
  }
  const RecordAddress address = session.GetVolume().GetSuperblock().GetFlushRequestsAddress(*slot);
  // If the record is damaged, the holder still releases the lock when it gets old.
  Result<StoredRecord<FlushRequests>> record =
      co_await session.GetVolume().ReadPlainRecord<FlushRequests>(address);
  if (!record) {
    co_return FlushRequestResult();
  }
  FlushRequestResult result = {record->value, ListsInode(record->value, id)};
  if (result.is_listed || record->value.inodes.size() >= FlushRequests::kCapacity) {
    co_return result;
  }
  CountBranch("file.flush_requested");
  FlushRequests requests = record->value;
  requests.inodes.push_back({id.block});
  std::ignore = co_await session.GetChannel().Replace(address, *record, std::move(requests));
  if (session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  result.is_listed = ListsInode(record->value, id);
  co_return result;
}

}  // namespace

void FlushRequester::RecordLookup(const Volume& volume, InodeId id) {
  lookup_times_.Insert(id, GetTimeWithoutOutages(volume));
}

Task<Instant> FlushRequester::GetOldestRequestTime(Session& session, InodeId id, const Inode& inode,
                                                   const FlushRequestResult& result) {
  OpenRequest request = {id, inode.lock_epoch, GetTimeWithoutOutages(session.GetVolume())};
  if (const OpenRequest* const found = open_requests_.Find(inode.writer)) {
    const OpenRequest oldest = *found;
    Result<Inode> current = inode;
    if (oldest.id != id) {
      current = co_await session.GetReader().ReadValue<Inode>(oldest.id.GetAddress());
    }
    const bool is_acknowledged = oldest.was_listed && result.previous_requests &&
                                 !ListsInode(*result.previous_requests, oldest.id);
    if (!is_acknowledged && current && current->writer == inode.writer &&
        current->lock_epoch == oldest.lock_epoch) {
      if (oldest.was_listed || oldest.id != id) {
        co_return oldest.start_time;
      }
      request = oldest;
    }
  }
  request.was_listed = result.is_listed;
  open_requests_.Insert(inode.writer, request);
  co_return request.start_time;
}

Task<Status> FlushRequester::RequestFlush(Session& session, InodeId id, const Inode& inode,
                                          Duration wait_time, InodeLock inode_lock) {
  if (session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  const Incarnation holder = inode.writer;
  session.GetStatistics().awaited_incarnation = holder;
  CO_ASSIGN_OR_RETURN(const FlushRequestResult result,
                      co_await AddFlushRequest(session, holder, id));
  const bool holds_directory_lock = (co_await GetCallContext()).HoldsDirectoryLock();
  if (!holds_directory_lock && inode_lock == InodeLock::kNotHeld) {
    co_return Status();
  }
  const Volume& volume = session.GetVolume();
  const Instant request_time = co_await GetOldestRequestTime(session, id, inode, result);
  const Instant* const lookup_time = lookup_times_.Find(id);
  if ((holds_directory_lock || (lookup_time != nullptr && *lookup_time > request_time)) &&
      GetTimeWithoutOutages(volume) - request_time > kResponseTimeout + volume.GetLatency() * 16 &&
      wait_time > GetMinWaitTime(session, holder)) {
    CountBranch("file.holder_unresponsive");
    co_return MakeError(ErrorKind::kUnavailable);
  }
  co_return Status();
}

Task<Status> ServeFlushRequests(Session& session, absl::FunctionRef<bool(BlockNumber)> serve) {
  Volume& volume = session.GetVolume();
  const RecordAddress address =
      volume.GetSuperblock().GetFlushRequestsAddress(session.GetMembership().GetSlotIndex());
  CO_ASSIGN_OR_RETURN(StoredRecord<FlushRequests> record,
                      co_await volume.ReadPlainRecord<FlushRequests>(address));
  FlushRequests remaining;
  for (const InodeBlock& inode : record.value.inodes) {
    if (!serve(inode.block)) {
      remaining.inodes.push_back(inode);
    }
  }
  if (remaining.inodes.size() < record.value.inodes.size()) {
    CO_RETURN_IF_ERROR(
        co_await session.GetChannel().Replace(address, record, std::move(remaining)));
  }
  co_return Status();
}

}  // namespace diskbound
