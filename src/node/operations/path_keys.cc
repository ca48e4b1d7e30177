// AcquirePathKey, SetPathHandler and FindDirectoryEntry.
#include "node/operations/path_keys.h"

#include "node/api/filesystem.h"
#include "node/directory/listing.h"
#include "node/keys/recall.h"
#include "node/operations/call.h"
#include "node/operations/path_operations.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

Task<> RunPathRecall(Session& session, InodeId id, std::shared_ptr<Event> is_finished) {
  std::ignore = co_await RecallKey(session, {id, KeyKind::kPath});
  is_finished->Set();
}

Task<Result<PathKey>> StorePathKey(Node& node, Session& session, InodeId id) {
  co_return co_await node.keys.Acquire(session, {id, KeyKind::kPath});
}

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
                        co_await ReadEntries(session.GetRunner(), node.trie, inode.parent));
    if (const auto entry = std::ranges::find(entries, id, &DirectoryEntry::inode);
        entry != entries.end()) {
      co_return EntryName{inode.parent, entry->name};
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

}  // namespace

Task<> RecallPathKey(Session& session, InodeId id) {
  constexpr Duration kMaxWaitTime = std::chrono::milliseconds(1200);
  const auto is_finished = std::make_shared<Event>(session.GetVolume().GetRuntime());
  session.GetChannel().GetTasks().Spawn(RunPathRecall(session, id, is_finished));
  co_await is_finished->WaitFor(kMaxWaitTime);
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
