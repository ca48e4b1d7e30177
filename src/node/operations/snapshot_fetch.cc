// Backups::FetchFiles.
#include <unistd.h>

#include "base/concurrency.h"
#include "node/api/backups.h"
#include "node/inode/permissions.h"
#include "node/operations/call.h"
#include "node/projects/fingerprint.h"

namespace diskbound {
namespace {

using backup_protocol::FetchDetail;
using backup_protocol::FetchedFile;
using backup_protocol::FetchedFiles;
using backup_protocol::FetchRequest;

struct FetchedRead {
  const SnapshotTree::NamedInode* source = nullptr;
  size_t offset = 0;
};

FetchedFile MakeFetchedFile(const SnapshotTree::NamedInode& source, uint64_t volume_key) {
  const Inode& inode = source.inode;
  return {.id = source.live_id,
          .mode = inode.mode,
          .uid = inode.uid,
          .gid = inode.gid,
          .link_count = inode.link_count,
          .device_number = inode.device_number,
          .size = inode.size,
          .allocated_bytes = inode.block_count * kBlockSize,
          .access_time = inode.access_time,
          .modification_time = inode.modification_time,
          .birth_epoch = inode.birth_epoch,
          .fingerprint = ComputeFingerprint(inode, volume_key),
          .is_nested_project = source.is_nested_project,
          .has_extended_attributes = inode.extended_attributes.block != kNoBlock ||
                                     inode.access_control_list.block != kNoBlock ||
                                     inode.has_lost_writes};
}

Task<Status> ReadFetchedData(Node& node, const Credentials& caller, InodeId directory,
                             const std::vector<SnapshotTree::NamedInode>& sources,
                             FetchedFiles& result) {
  constexpr size_t kMaxDataReadCount = 128;
  std::vector<FetchedRead> reads;
  size_t size = 0;
  for (size_t index = 0; index < sources.size(); ++index) {
    FetchedFile& file = result.files[index];
    file.has_data =
        (S_ISLNK(file.mode) ||
         (S_ISREG(file.mode) && CheckPermission(caller, sources[index].inode, R_OK))) &&
        file.size <= std::min(file.allocated_bytes, backup_protocol::kMaxFetchedBytes - size);
    if (file.has_data) {
      reads.push_back({&sources[index], std::exchange(size, size + file.size)});
    }
  }
  // The front end appends `files`.
  result.data.reserve(size + result.files.size() * sizeof(FetchedFile) + kSectorSize);
  result.data.resize(size);
  const Status status =
      co_await ForEachConcurrently(reads, kMaxDataReadCount, [&](const FetchedRead& read) {
        const Inode& inode = read.source->inode;
        return node.data.Read(inode.extents, 0,
                              std::span(result.data).subspan(read.offset, inode.size));
      });
  if (!status) {
    const Error error = co_await node.snapshots.ClassifyBlockError(directory, status.error());
    if (!IsDamage(Status(tl::unexpected(error)))) {
      co_return tl::unexpected(error);
    }
    result.data.clear();
    for (FetchedFile& file : result.files) {
      file.has_data = false;
    }
  }
  co_return Status();
}

Task<Result<FetchedFiles>> FetchSnapshotFiles(Node& node, Session& session,
                                              const Credentials& caller, InodeId directory,
                                              const FetchRequest& request) {
  if (!IsSnapshotInode(directory) || GetSnapshotIndex(directory) == kSnapshotDirectoryIndex ||
      request.detail > FetchDetail::kData) {
    co_return MakeError(EINVAL);
  }
  CO_ASSIGN_OR_RETURN(const Inode inode, co_await node.snapshots.ReadInode(directory));
  CO_RETURN_IF_ERROR(CheckPermission(caller, inode, X_OK));
  const Semaphore::Permit permit = co_await node.fetch_permits.Acquire();
  CO_ASSIGN_OR_RETURN(const std::vector<SnapshotTree::NamedInode> sources,
                      co_await node.snapshots.FindEntries(
                          directory, request.names, request.detail != FetchDetail::kExistence));
  FetchedFiles result;
  for (const SnapshotTree::NamedInode& source : sources) {
    result.files.push_back(MakeFetchedFile(source, node.volume.GetSuperblock().volume_key));
  }
  if (request.detail == FetchDetail::kData) {
    CO_RETURN_IF_ERROR(co_await ReadFetchedData(node, caller, directory, sources, result));
    session.GetStatistics().read_bytes += result.data.size();
  }
  co_return result;
}

}  // namespace

Task<Result<FetchedFiles>> Backups::FetchFiles(const Credentials& caller, InodeId directory,
                                               FetchRequest request) {
  return RunCall<FetchSnapshotFiles>(node_, CallType::kQuery, caller, directory,
                                     std::move(request));
}

}  // namespace diskbound
