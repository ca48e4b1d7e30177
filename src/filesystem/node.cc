#include "filesystem/node.h"

#include <sys/stat.h>

#include "directory/bucket_merge.h"
#include "directory/directory_state.h"

namespace diskbound {

Node::Node(Runtime& runtime, BlockDevice& device, const Superblock& superblock, const Host& host,
           std::string node_name)
    : admission(runtime, device),
      volume(runtime, admission, superblock),
      reader(volume),
      trie(volume, reader),
      data(volume),
      sessions(volume, reader, host, std::move(node_name),
               {.session = {.collect_open_files = [this] { return files.CollectOpenFiles(); },
                            .request_commits = [this] { locks.StartCommits(); }},
                .on_revoked =
                    [this] {
                      locks.DiscardAll();
                      advisory_locks.DiscardAll();
                    }}),
      files(runtime),
      locks(runtime, data, files),
      advisory_locks(runtime) {}

Attributes MakeAttributes(InodeId id, const Inode& inode) {
  return {.id = id,
          .mode = inode.mode,
          .uid = inode.uid,
          .gid = inode.gid,
          .link_count = inode.link_count,
          .device_number = inode.device_number,
          .size = inode.size,
          .block_count = inode.block_count,
          .access_time = inode.access_time,
          .modification_time = inode.modification_time,
          .change_time = inode.change_time};
}

std::shared_ptr<const WriteBuffer> FindWriteBuffer(const Node& node, InodeId id) {
  const std::shared_ptr<File> file = node.files.FindFile(id);
  return file ? file->buffer : nullptr;
}

Status CheckName(std::string_view name) {
  if (name.size() > kMaxNameSize) {
    return MakeError(ENAMETOOLONG);
  }
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return MakeError(EINVAL);
  }
  return {};
}

Task<Result<Inode>> ReadEntryInode(Transaction& transaction, InodeId id) {
  Result<Inode> inode = co_await transaction.Read<Inode>(id.GetAddress());
  // The transaction is repeated unless the entry is still there afterwards.
  if (HasErrorCode(inode, ESTALE) || (inode && inode->link_count == 0)) {
    co_return MakeError(EIO, "damage at sector {}: a directory entry points to no linked inode",
                        id.GetAddress().sector);
  }
  co_return inode;
}

Task<Status> DropLink(Session& session, Transaction& transaction, InodeId id, Inode inode) {
  if (S_ISDIR(inode.mode)) {
    CO_RETURN_IF_ERROR(co_await CloseTrie(session.GetRunner(), transaction, id));
  }
  inode.change_time =
      AdvanceTime(inode.change_time, session.GetVolume().GetRuntime().GetWallTime());
  if (--inode.link_count == 0) {
    transaction.GetLedger().orphans.push_back({id.block});
  }
  transaction.Write(id.GetAddress(), inode);
  co_return Status();
}

Task<Status> TruncateFile(Node& node, Session& session, InodeId id, uint64_t size, bool releases,
                          InodeEdit edit) {
  const std::shared_ptr<File> file = node.files.GetFile(id);
  const Semaphore::Permit permit = co_await file->mutex.Acquire();
  CO_RETURN_IF_ERROR(co_await node.locks.Acquire(session, file));
  CO_RETURN_IF_ERROR(co_await node.locks.CommitThen(*file, releases, [&](WriteBuffer& buffer) {
    return buffer.PublishHole(size, kMaxFileSize, size, releases, edit);
  }));
  if (size == 0) {
    node.files.ForgetLoss(id);
  }
  co_return Status();
}

}  // namespace diskbound
