#include "node/operations/permission_push.h"

#include <sys/stat.h>

#include "format/slot_area.h"
#include "node/api/filesystem.h"
#include "node/keys/recall.h"
#include "node/operations/call.h"

namespace diskbound {
namespace {

Task<Result<PathKey>> StoreOpenKey(Node& node, Session& session, InodeId id) {
  co_return co_await node.keys.Acquire(session, {id, KeyKind::kOpen});
}

// A write-only create stores no key. Returns the peer that has created `id`, unless its heartbeats
// show that it has closed the file.
Task<Result<std::optional<PeerHolder>>> FindOpenCreator(Node& node, Session& session, InodeId id) {
  std::optional<Inode> inode = node.FindCachedInode(id);
  if (!inode) {
    CO_ASSIGN_OR_RETURN(inode, co_await session.GetRunner().ReadInode(id));
  }
  const Incarnation creator = inode->creator;
  if (creator == kNoIncarnation || creator == session.GetIncarnation()) {
    co_return std::nullopt;
  }
  Membership& membership = session.GetMembership();
  const auto get_owner = [](const SlotEntry& entry) { return entry.value.incarnation; };
  if (std::ranges::count(membership.GetTable(), creator, get_owner) == 0) {
    CO_ASSIGN_OR_RETURN(const bool has_ended,
                        co_await session.GetReader().IsJournalClosed(creator));
    if (has_ended) {
      co_return std::nullopt;
    }
  }
  CO_ASSIGN_OR_RETURN(const std::optional<SlotIndex> index, co_await membership.FindSlot(creator));
  if (!index) {
    co_return std::nullopt;
  }
  const Slot slot = membership.GetTable()[*index].value;
  // The last table can predate the creator's mount.
  if (slot.incarnation == creator && slot.state != SlotState::kLive) {
    co_return std::nullopt;
  }
  bool may_be_open =
      slot.incarnation != creator ||
      static_cast<int32_t>(inode->creator_report_number - slot.heartbeat_count) > 0 ||
      std::ranges::count(slot.open_inodes, kPinningMarker) > 0 ||
      std::ranges::count(slot.open_inodes, id.block, &InodeBlock::block) > 0;
  if (!may_be_open && slot.open_list_version != 0) {
    const auto open_files = co_await membership.ReadOpenFiles();
    may_be_open = !open_files || open_files->contains(id.block);
  }
  co_return may_be_open ? std::optional(PeerHolder{*index, creator, /*is_unlisted=*/true})
                        : std::nullopt;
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
  const std::optional<PeerHolder> creator =
      (co_await FindOpenCreator(node, session, id)).value_or(std::nullopt);
  if (creator && std::ranges::count(holders, creator->incarnation, &PeerHolder::incarnation) == 0) {
    holders.push_back(*creator);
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
