// AcquirePathKey, SetPathHandler and FindDirectoryEntry.
#include "node/operations/path_keys.h"

#include "base/concurrency.h"
#include "node/api/filesystem.h"
#include "node/directory/listing.h"
#include "node/keys/recall.h"
#include "node/operations/call.h"
#include "node/operations/path_operations.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

Task<> RunPathRecall(Session& session, Key key, PeerHolder holder,
                     std::shared_ptr<Event> is_finished) {
  std::ignore = co_await RecallHolders(session, key, std::vector(1, holder));
  is_finished->Set();
}

// Returns 0 if the slot is unreadable.
Task<int64_t> ReadHeartbeatTime(Volume& volume, SlotIndex index) {
  const auto slot = co_await volume.ReadPlainRecord<Slot>(Superblock::GetSlotAddress(index));
  co_return slot ? slot->value.statistics.wall_time : 0;
}

// The rename has committed, and holds the kernel's locks. So it waits for no takeover.
Task<Status> RecallResponsiveHolder(Session& session, Key key, PeerHolder holder) {
  constexpr Duration kMinPollInterval = std::chrono::milliseconds(1200);
  Volume& volume = session.GetVolume();
  const Timing timing = volume.GetTiming();
  const Duration poll_interval = std::max(kMinPollInterval, timing.heartbeat_interval * 15 / 8);
  const Instant deadline = volume.GetRuntime().Now() + timing.lease_period;
  const auto is_finished = std::make_shared<Event>(volume.GetRuntime());
  session.GetChannel().GetTasks().Spawn(RunPathRecall(session, key, holder, is_finished));
  std::optional<int64_t> previous_time;
  do {
    const int64_t heartbeat_time = co_await ReadHeartbeatTime(volume, holder.slot);
    if (std::exchange(previous_time, heartbeat_time) == heartbeat_time) {
      break;
    }
  } while (!co_await is_finished->WaitFor(poll_interval) &&
           volume.GetRuntime().Now() + poll_interval < deadline);
  co_return Status();
}

Task<Result<PathKey>> StorePathKey(Node& node, Session& session, InodeId id) {
  co_return co_await node.keys.Acquire(session, {id, KeyKind::kPath});
}

}  // namespace

Task<Result<EntryName>> SearchParent(Node& node, Session& session, InodeId id,
                                     const std::optional<EntryName>& hint) {
  if (hint) {
    const Credentials root;
    const Result<Attributes> found = co_await LookUpEntry(node, session, root, *hint);
    if (found && found->id == id) {
      co_return *hint;
    }
  }
  for (Backoff backoff(node.volume);;) {
    CO_ASSIGN_OR_RETURN(const Inode inode, co_await session.GetRunner().ReadInode(id));
    if (inode.link_count == 0) {
      co_return MakeError(ENOENT);
    }
    CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries,
                        co_await ReadEntries(session, node.trie, inode.parent));
    if (const auto entry = std::ranges::find(entries, id, &DirectoryEntry::inode);
        entry != entries.end()) {
      co_return EntryName{inode.parent, entry->name};
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

Task<> RecallPathKey(Session& session, InodeId id) {
  const Key key = {id, KeyKind::kPath};
  const auto holders = (co_await FindHolders(session, key)).value_or(std::vector<PeerHolder>());
  std::ignore = co_await ForEachConcurrently(holders, holders.size(), [&](PeerHolder holder) {
    return RecallResponsiveHolder(session, key, holder);
  });
}

Task<Result<PathKey>> Filesystem::AcquirePathKey(InodeId id) {
  return RunCall<StorePathKey>(*node_, CallType::kQuery, id);
}

void Filesystem::SetPathHandler(std::function<Task<Status>(InodeId)> handler) {
  node_->keys.SetHandler(
      KeyKind::kPath,
      [handler = std::move(handler)](Session& /*session*/, Key key) { return handler(key.inode); });
}

Task<Result<EntryName>> Filesystem::FindDirectoryEntry(InodeId id, std::optional<EntryName> hint) {
  return RunCall<SearchParent>(*node_, CallType::kQuery, id, std::move(hint));
}

}  // namespace diskbound
