#include "node/operations/snapshot_files.h"

#include <unistd.h>

#include "node/api/filesystem.h"
#include "node/inode/permissions.h"
#include "node/operations/call.h"

namespace diskbound {
namespace {

Task<Result<Bytes>> ReadSnapshotRange(Node& node, Session& session, InodeId id, uint64_t offset,
                                      size_t size) {
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await node.snapshots.ReadInode(id));
  const ReadLimiter::Permits permits = co_await node.data.GetLimiter().AcquirePermits(id, size);
  Readahead* readahead = node.snapshot_readaheads.Find(id);
  readahead = readahead != nullptr ? readahead : &node.snapshot_readaheads.Insert(id, {});
  const uint64_t max_distance =
      std::min<uint64_t>(node.data.GetCache().GetCapacity() / 16, kMaxReadaheadBytes);
  if (const auto range = readahead->RecordRead(offset, size, inode.size, max_distance)) {
    node.volume.GetTasks().Spawn(
        node.data.Prefetch(inode.extents, GetBlockCount(range->begin), GetBlockCount(range->end)));
  }
  CO_ASSIGN_OR_RETURN(Bytes data, co_await ReadSnapshotData(node, id, inode, offset, size));
  session.GetStatistics().read_bytes += data.size();
  co_return data;
}

}  // namespace

Task<Result<Attributes>> LookUpSnapshotEntry(Node& node, const Credentials& caller,
                                             const EntryName& entry) {
  InodeId id;
  if (IsSnapshotInode(entry.directory)) {
    CO_RETURN_IF_ERROR(CheckName(entry.name));
    CO_ASSIGN_OR_RETURN(const Inode directory, co_await node.snapshots.ReadInode(entry.directory));
    CO_RETURN_IF_ERROR(CheckPermission(caller, directory, X_OK));
    CO_ASSIGN_OR_RETURN(id, co_await node.snapshots.FindEntry(entry.directory, entry.name));
  } else {
    CO_ASSIGN_OR_RETURN(id, co_await node.snapshots.FindSnapshotDirectory(entry.directory));
  }
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await node.snapshots.ReadInode(id));
  co_return MakeAttributes(id, inode);
}

Task<Result<std::shared_ptr<const Listing>>> ListSnapshotDirectory(Node& node,
                                                                   const Credentials& caller,
                                                                   InodeId id) {
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await node.snapshots.ReadInode(id));
  CO_RETURN_IF_ERROR(CheckPermission(caller, inode, R_OK));
  CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries, co_await node.snapshots.ReadEntries(id));
  co_return std::make_shared<const Listing>(Listing{inode.parent, std::move(entries)});
}

Task<Result<Bytes>> ReadSnapshotData(Node& node, InodeId id, const Inode& inode, uint64_t offset,
                                     size_t size) {
  Bytes data(std::min<uint64_t>(size, inode.size - std::min(offset, inode.size)));
  if (const Status status = co_await node.data.Read(inode.extents, offset, data); !status) {
    co_return tl::unexpected(co_await node.snapshots.ClassifyBlockError(id, status.error()));
  }
  co_return data;
}

Task<Result<Bytes>> Filesystem::ReadSnapshotFile(InodeId id, uint64_t offset, size_t size) {
  return RunCall<ReadSnapshotRange>(*node_, CallType::kQuery, id, offset, size);
}

}  // namespace diskbound
