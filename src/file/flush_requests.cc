#include "file/flush_requests.h"

#include "runtime/coverage.h"

namespace diskbound {
namespace {

// Many times a holder's poll interval, and short enough for the calls that queue in the kernel.
Duration GetResponseTimeout(const Volume& volume) {
  return std::chrono::milliseconds(1200) + volume.GetLatency() * 16;
}

}  // namespace

Duration FlushRequester::RecordBacklog(const Volume& volume, Incarnation holder,
                                       const BareRecord<FlushRequests>& record) {
  const Instant now = volume.GetRuntime().Now() - volume.GetOutageTime();
  const Backlog* const previous = backlogs_.Find(holder);
  // Peers only append to the record, and its owner only empties it. After a long gap between
  // two reads, it may have been emptied and refilled.
  const bool is_unserved = previous != nullptr && !previous->record.value.inodes.empty() &&
                           (record.image == previous->record.image ||
                            (record.value.inodes.size() > previous->record.value.inodes.size() &&
                             now - previous->read_time < GetResponseTimeout(volume) / 4));
  return now - backlogs_.Insert(holder, {record, is_unserved ? previous->start_time : now, now})
                   .start_time;
}

Task<Status> FlushRequester::RequestFlush(Session& session, Incarnation holder, InodeId id) {
  if (session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  session.GetStatistics().awaited_incarnation = holder;
  CO_ASSIGN_OR_RETURN(const std::optional<uint32_t> slot,
                      co_await session.GetMembership().FindSlot(holder));
  if (!slot) {
    co_return Status();
  }
  const RecordAddress address = session.GetVolume().GetSuperblock().GetFlushRequestsAddress(*slot);
  // If the record is damaged, the holder still releases the lock when it gets old.
  Result<BareRecord<FlushRequests>> record =
      co_await session.GetVolume().ReadBare<FlushRequests>(address);
  if (record &&
      RecordBacklog(session.GetVolume(), holder, *record) >
          GetResponseTimeout(session.GetVolume()) &&
      (co_await GetCallContext()).HoldsDirectoryLock()) {
    CountBranch("file.holder_unresponsive");
    co_return MakeError(ErrorKind::kUnavailable);
  }
  if (!record || std::ranges::count(record->value.inodes, InodeBlock{id.block}) > 0 ||
      record->value.inodes.size() >= FlushRequests::kCapacity) {
    co_return Status();
  }
  CountBranch("file.flush_requested");
  FlushRequests requests = record->value;
  requests.inodes.push_back({id.block});
  std::ignore = co_await session.GetChannel().Replace(address, *record, std::move(requests));
  co_return session.IsRevoked() ? MakeError(ErrorKind::kRevoked) : Status();
}

Task<Status> ServeFlushRequests(Session& session, absl::FunctionRef<void(uint64_t)> serve) {
  Volume& volume = session.GetVolume();
  const RecordAddress address =
      volume.GetSuperblock().GetFlushRequestsAddress(session.GetMembership().GetSlotIndex());
  CO_ASSIGN_OR_RETURN(BareRecord<FlushRequests> record,
                      co_await volume.ReadBare<FlushRequests>(address));
  if (record.value.inodes.empty()) {
    co_return Status();
  }
  for (const InodeBlock& inode : record.value.inodes) {
    serve(inode.block);
  }
  CO_RETURN_IF_ERROR(co_await session.GetChannel().Replace(address, record, FlushRequests()));
  co_return Status();
}

}  // namespace diskbound
