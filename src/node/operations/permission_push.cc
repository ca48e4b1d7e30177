#include "node/operations/permission_push.h"

#include <sys/stat.h>

#include "node/api/filesystem.h"
#include "node/keys/recall.h"
#include "node/operations/call.h"

namespace diskbound {
namespace {

Task<Result<PathKey>> StoreOpenKey(Node& node, Session& session, InodeId id) {
  co_return co_await node.keys.Acquire(session, {id, KeyKind::kOpen});
}

}  // namespace

bool NeedsPermissionPush(const Permissions& previous, const Permissions& next,
                         bool changes_acl_entries) {
  const bool has_acl = previous.access_control_list.block != kNoBlock;
  const uint32_t used_bits = (has_acl ? ACCESSPERMS : 0) | (S_ISDIR(next.mode) ? S_ISVTX : 0);
  return (S_ISREG(next.mode) || S_ISDIR(next.mode)) &&
         (previous.uid != next.uid || previous.gid != next.gid || changes_acl_entries ||
          ((previous.mode ^ next.mode) & used_bits) != 0);
}

Task<> PushPermissions(Node& node, Session& session, InodeId id) {
  if (node.file_keys.GetHooks() == nullptr) {
    co_return;
  }
  // A recall of the size key itself would drop pages.
  const Key key = {id, KeyKind::kOpen};
  std::vector<PeerHolder> holders;
  for (const PeerHolder& holder :
       (co_await FindHolders(session, key, KeyKind::kSize)).value_or(std::vector<PeerHolder>())) {
    holders.push_back({holder.slot, holder.incarnation, /*is_unlisted=*/true});
  }
  CallContext& call = co_await GetCallContext();
  call.is_pushing_result = true;
  std::ignore = co_await RecallHolders(session, key, std::move(holders));
  call.is_pushing_result = false;
}

Task<Result<PathKey>> Filesystem::AcquireOpenKey(InodeId directory) {
  return RunCall<StoreOpenKey>(*node_, CallType::kQuery, directory);
}

void Filesystem::SetOwnerHandler(std::function<Task<Status>(InodeId)> handler) {
  node_->keys.SetHandler(
      KeyKind::kOpen,
      [handler = std::move(handler)](Session& /*session*/, Key key) { return handler(key.inode); });
}

}  // namespace diskbound
