#include "node/operations/small_file.h"

#include <dirent.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/file/attachment.h"
#include "node/inode/inode_state.h"
#include "node/inode/permissions.h"
#include "node/operations/path_operations.h"
#include "node/operations/root_reserve.h"
#include "node/operations/unnamed_file.h"

namespace diskbound {
namespace {

constexpr size_t kMaxSmallFileSize = (Inode::kMaxExtentCount - 1) * kMaxExtentSize;

// Makes `transaction` write `data` and then `inode`, which is empty so far, to new blocks.
Task<Result<InodeId>> WriteSmallFile(Session& session, Transaction& transaction,
                                     std::span<const uint8_t> data, Inode& inode) {
  Allocator& allocator = session.GetAllocator();
  const uint64_t block_count = GetBlockCount(data.size()) + 1;
  CO_ASSIGN_OR_RETURN(Reservation reservation,
                      co_await allocator.Reserve(block_count, ReserveAccess::kNone));
  if (reservation.GetCount() < block_count) {
    co_return MakeError(EFBIG);
  }
  const auto take_run = [&](uint64_t max_count) {
    const BlockRun run = reservation.TakeRun(std::min(max_count, kMaxExtentBlockCount));
    allocator.ConsumeOrPutBack(transaction, run);
    return run;
  };
  for (inode.size = data.size(); !data.empty();) {
    if (inode.extents.size() == Inode::kMaxExtentCount) {
      co_return MakeError(EFBIG);
    }
    const BlockRun run = take_run(GetBlockCount(data.size()));
    const size_t size = std::min<size_t>(data.size(), run.count * kBlockSize);
    Bytes contents;
    // The inode's sector usually follows, and joins this write.
    contents.reserve(run.count * kBlockSize + kSectorSize);
    contents.assign(data.begin(), data.begin() + size);
    contents.resize(run.count * kBlockSize);
    inode.extents.push_back(
        {.file_block = inode.block_count,
         .block = run.block,
         .block_count = static_cast<uint8_t>(run.count),
         .checksum = ComputeChecksum(contents, session.GetVolume().GetSuperblock().volume_key)});
    transaction.WriteBlock(run.block, std::move(contents));
    inode.block_count += run.count;
    data = data.subspan(size);
  }
  const InodeId id = {take_run(1).block, session.GetVolume().GetRuntime().GenerateRandom() | 1};
  inode.birth_epoch = transaction.GetEpoch();
  transaction.WriteRecords(id, {EncodeBody(inode)});
  transaction.MergeLastWrites();
  ++transaction.GetAllocationLog().usage.inode_count;
  co_return id;
}

Task<Result<Attributes>> PutSmallFile(Node& node, Session& session, EntryEditor& editor,
                                      const Credentials& caller, const EntryName& entry,
                                      const LocatedEntry& located, const NewFile& file) {
  Transaction& transaction = editor.GetTransaction();
  CO_RETURN_IF_ERROR(
      co_await VacateEntry(session, transaction, caller, entry, located, file.replaces));
  Inode inode = {.mode = S_IFREG | (file.mode & ALLPERMS),
                 .has_contents_mark = node.contents_guard.ShouldMarkNewFile(session)};
  CO_ASSIGN_OR_RETURN(const AclEntries acl,
                      InitializeInode(caller, located.parent, node.GetWallTime(), inode));
  CO_RETURN_IF_ERROR(co_await AttachInheritedAcl(session, transaction, acl, inode));
  SetOnlyEntry(session, entry, inode);
  if (file.attributes) {
    CO_RETURN_IF_ERROR(ApplyChanges(caller, *file.attributes, /*has_writable_handle=*/false,
                                    node.GetWallTime(), inode));
  }
  CO_ASSIGN_OR_RETURN(const InodeId id,
                      co_await WriteSmallFile(session, transaction, file.data, inode));
  editor.Put(located.position, id, DT_REG);
  co_return MakeAttributes(id, inode);
}

}  // namespace

Task<Result<EntryName>> ResolvePublishPath(Node& node, Session& session, const Credentials& caller,
                                           InodeId directory, const std::string& path) {
  for (size_t begin = 0;;) {
    const size_t end = path.find('/', begin);
    EntryName entry = {directory, path.substr(begin, end - begin)};
    if (end == std::string::npos) {
      co_return entry;
    }
    const Result<Attributes> found = co_await LookUpEntry(node, session, caller, entry);
    if (!found) {
      co_return MapDirectoryError(found.error());
    }
    if (!S_ISDIR(found->mode)) {
      co_return MakeError(S_ISLNK(found->mode) ? ELOOP : ENOTDIR);
    }
    directory = found->id;
    begin = end + 1;
  }
}

Task<Result<Attributes>> PublishSmallFile(Node& node, Session& session, const Credentials& caller,
                                          InodeId directory, const NewFile& file,
                                          const std::shared_ptr<const void>& /*owner*/) {
  if (file.data.size() > kMaxSmallFileSize) {
    co_return MakeError(EFBIG);
  }
  CO_ASSIGN_OR_RETURN(const EntryName entry,
                      co_await ResolvePublishPath(node, session, caller, directory, file.path));
  CO_RETURN_IF_ERROR(co_await PrepareEntryChange(session, entry));
  CO_RETURN_IF_ERROR(
      co_await CheckRootReserve(node, session, caller, 1 + GetBlockCount(file.data.size())));
  const Semaphore::Permit permit = co_await node.publication_permits.Acquire();
  // A stale cached leaf would cost a compare-and-write and the data's write. The transaction
  // reports any error.
  co_await node.trie.RefreshLeaf(entry.directory, entry.name);
  Attributes attributes;
  CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    EntryEditor editor(session, node.trie, transaction);
    CO_ASSIGN_OR_RETURN(const LocatedEntry located,
                        co_await LocateEntry(node, editor, caller, entry));
    CO_ASSIGN_OR_RETURN(attributes,
                        co_await PutSmallFile(node, session, editor, caller, entry, located, file));
    co_return co_await editor.Finish();
  }));
  ++session.GetStatistics().create_count;
  session.GetStatistics().written_bytes += attributes.size;
  co_return attributes;
}

Task<Result<std::vector<Attributes>>> PublishFileGroup(
    Node& node, Session& session, const Credentials& caller, InodeId directory,
    const std::vector<NewFile>& files, const std::shared_ptr<const void>& /*owner*/) {
  // The first may use stale cached leaves. Each conflict places and removes all intents.
  constexpr int kMaxAttemptCount = 2;
  std::vector<std::pair<EntryName, LocatedEntry>> entries;
  uint64_t block_count = 0;
  for (const NewFile& file : files) {
    if (file.data.size() > kMaxSmallFileSize) {
      co_return MakeError(EFBIG);
    }
    entries.emplace_back().first = {directory, file.path};
    block_count += 1 + GetBlockCount(file.data.size());
  }
  CO_RETURN_IF_ERROR(co_await CheckRootReserve(node, session, caller, block_count));
  const Semaphore::Permit turn = co_await node.GetFileGroupMutex(directory).Acquire();
  CO_RETURN_IF_ERROR(co_await PrepareEntryChange(session, entries.front().first));
  const Semaphore::Permit permit = co_await node.publication_permits.Acquire();
  std::vector<Attributes> attributes(files.size());
  CO_RETURN_IF_ERROR(co_await session.Run([&](Transaction& transaction) -> Task<Status> {
    if (transaction.GetAttempt() >= kMaxAttemptCount) {
      co_return MakeError(EBUSY);
    }
    EntryEditor editor(session, node.trie, transaction);
    CO_RETURN_IF_ERROR(
        co_await ForEachConcurrently(entries, entries.size(), [&](auto& entry) -> Task<Status> {
          CO_ASSIGN_OR_RETURN(entry.second,
                              co_await LocateEntry(node, editor, caller, entry.first));
          co_return entry.second.position.entry ? MakeError(EEXIST) : Status();
        }));
    for (size_t index = 0; index < files.size(); ++index) {
      const auto& [entry, located] = entries[index];
      CO_ASSIGN_OR_RETURN(attributes[index], co_await PutSmallFile(node, session, editor, caller,
                                                                   entry, located, files[index]));
    }
    co_return co_await editor.Finish();
  }));
  CountBranch("publish.group_committed");
  for (const Attributes& file : attributes) {
    ++session.GetStatistics().create_count;
    session.GetStatistics().written_bytes += file.size;
  }
  co_return attributes;
}

}  // namespace diskbound
