// GetAcl and SetAcl.
#include <sys/stat.h>

#include "node/api/filesystem.h"
#include "node/directory/directory_state.h"
#include "node/file/attachment.h"
#include "node/inode/inode_state.h"
#include "node/inode/permissions.h"
#include "node/operations/call.h"
#include "node/operations/path_operations.h"
#include "node/operations/path_walk.h"
#include "node/operations/permission_push.h"
#include "node/operations/unnamed_file.h"
#include "node/paths/directory_change.h"

namespace diskbound {
namespace {

Task<Result<std::string>> ReadAcl(Node& node, Session& session, const Credentials& caller,
                                  InodeId id, AclType type, const PathWalkPointer& walk) {
  // An unnamed file that inherits an ACL is stored at once.
  CO_ASSIGN_OR_RETURN(const auto unstored, co_await EditIfUnstored(node, id, KeepInode));
  if (unstored) {
    co_return MakeError(ENODATA);
  }
  Inode inode;
  if (const Inode* const keyed = node.contents.FindInode(id)) {
    inode = *keyed;
  } else {
    CO_ASSIGN_OR_RETURN(inode, co_await (walk ? walk->ReadPermissions(session, id)
                                              : ReadDirectoryInode(node, session, id)));
  }
  CO_RETURN_IF_ERROR(CheckNotReclaimed(inode));
  CO_ASSIGN_OR_RETURN(const AclPointer entries, FindAcl(caller, inode.access_control_list));
  if (!HasAcl(*entries, type)) {
    co_return MakeError(ENODATA);
  }
  co_return FormatAcl(*entries, type, inode.mode);
}

Task<Status> ChangeAcl(Node& node, Session& session, const Credentials& caller, InodeId id,
                       AclType type, const std::string& value) {
  CO_RETURN_IF_ERROR(co_await StoreIfUnnamed(node, id));
  DirectoryTimes times(session.GetReader());
  DirectoryChange change(node.directory_keys, session);
  bool needs_push = false;
  const auto replace = [&](Transaction& transaction, FreeMethod free_method) -> Task<Status> {
    AttachedList<AclEntry> list;
    CO_ASSIGN_OR_RETURN(list.inode, co_await transaction.Read<Inode>(id.GetAddress()));
    CO_RETURN_IF_ERROR(CheckNotReclaimed(list.inode));
    CO_ASSIGN_OR_RETURN(const AclPointer previous, FindAcl(caller, list.inode.access_control_list));
    list.entries = *previous;
    const Permissions permissions = GetPermissions(list.inode);
    CO_RETURN_IF_ERROR(ApplyAclChange(caller, type, value, list.inode, list.entries));
    needs_push =
        NeedsPermissionPush(permissions, GetPermissions(list.inode), list.entries != *previous);
    // Programs that copy a directory remove its default ACL whether or not it has one.
    if (value.empty() && list.entries == *previous) {
      co_return Status();
    }
    list.inode.change_time = AdvanceTime(list.inode.change_time, node.GetWallTime());
    CO_RETURN_IF_ERROR(co_await times.AdvancePastState(transaction, id, list.inode));
    if (S_ISDIR(list.inode.mode)) {
      change.AddDirectory(transaction, id);
    }
    if (list.entries == *previous) {
      transaction.Write(id.GetAddress(), list.inode);
      co_return Status();
    }
    co_return co_await WriteAttachedList(session, transaction, id, &Inode::access_control_list,
                                         list, free_method);
  };
  CO_RETURN_IF_ERROR(co_await RunFreeingTransaction(
      [&](TransactionBody body) { return change.Run(body); }, replace));
  if (needs_push) {
    co_await PushPermissions(node, session, id);
  }
  co_return Status();
}

}  // namespace

Task<Result<std::string>> Filesystem::GetAcl(InodeId id, AclType type, PathWalkPointer walk) {
  const Credentials root;
  return RunCall<ReadAcl>(*node_, CallType::kQuery, root, id, type, std::move(walk));
}

Task<Status> Filesystem::SetAcl(const Credentials& caller, InodeId id, AclType type,
                                std::string value) {
  return RunCall<ChangeAcl>(*node_, CallType::kFileChange, caller, id, type, std::move(value));
}

}  // namespace diskbound
