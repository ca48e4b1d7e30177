#include "node/operations/publish_group.h"

#include <dirent.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/inode/permissions.h"
#include "node/operations/path_operations.h"
#include "node/operations/unnamed_file.h"

namespace diskbound {
namespace {

// Writes file data as plain writes of one attempt, and adjacent extents with one command.
class ExtentWriter {
 public:
  ExtentWriter(Session& session, Transaction& transaction, Reservation& reservation)
      : session_(session), transaction_(transaction), reservation_(reservation) {}

  BlockRun TakeRun(uint64_t max_count) {
    const BlockRun run = reservation_.TakeRun(max_count);
    Allocator::Consume(transaction_, run);
    transaction_.OnEnd(
        [&allocator = session_.GetAllocator(), run](Transaction::AttemptResult result) {
          if (result == Transaction::AttemptResult::kAborted) {
            allocator.PutBack(run);
          } else if (result == Transaction::AttemptResult::kAbortedWithStrayWrite) {
            allocator.PutBackAfterDrain(run);
          } else if (result == Transaction::AttemptResult::kAbortedWithRefusedWrite) {
            allocator.Retire(run);
          }
        });
    return run;
  }

  // Makes `data` the contents of the empty `inode`. Flush must follow the last call.
  Status AddContents(std::span<const uint8_t> data, Inode& inode) {
    inode.size = data.size();
    while (!data.empty()) {
      if (inode.extents.size() == Inode::kMaxExtentCount) {
        return MakeError(EFBIG);
      }
      const BlockRun run = TakeRun(std::min(GetBlockCount(data.size()), kMaxExtentBlockCount));
      const size_t size = std::min<size_t>(data.size(), run.count * kBlockSize);
      inode.extents.push_back({.file_block = inode.block_count,
                               .block = run.block,
                               .block_count = static_cast<uint8_t>(run.count),
                               .checksum = AppendExtent(run, data.first(size))});
      inode.block_count += run.count;
      data = data.subspan(size);
    }
    return {};
  }

  void Flush() {
    if (!contents_.empty()) {
      transaction_.WriteBlock(first_block_, std::exchange(contents_, {}));
    }
  }

 private:
  // Returns the extent's checksum.
  uint64_t AppendExtent(BlockRun run, std::span<const uint8_t> data) {
    const size_t size = run.count * kBlockSize;
    if (first_block_ + contents_.size() / kBlockSize != run.block ||
        contents_.size() + size > kMaxGroupedFileSize) {
      Flush();
      first_block_ = run.block;
      contents_.reserve(std::min(kMaxGroupedFileSize, size + reservation_.GetCount() * kBlockSize));
    }
    const size_t offset = contents_.size();
    contents_.insert(contents_.end(), data.begin(), data.end());
    contents_.resize(offset + size);
    return ComputeChecksum(std::span(contents_).subspan(offset),
                           session_.GetVolume().GetSuperblock().volume_key);
  }

  Session& session_;
  Transaction& transaction_;
  Reservation& reservation_;
  // The write that is being collected.
  BlockNumber first_block_;
  Bytes contents_;
};

class PublishOperation {
 public:
  PublishOperation(Node& node, Session& session, const Credentials& caller,
                   const PublishGroup& group)
      : node_(node), session_(session), caller_(caller), directory_(group.directory) {
    members_.reserve(group.files.size());
    for (const NewFile& file : group.files) {
      members_.push_back({file});
    }
  }

  Task<Result<std::vector<Result<Attributes>>>> Run() {
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        members_, members_.size(), [this](Member& member) { return PrepareMember(member); }));
    CO_RETURN_IF_ERROR(
        co_await session_.Run([this](Transaction& transaction) { return Attempt(transaction); }));
    std::vector<Result<Attributes>> outcomes;
    for (Member& member : members_) {
      if (member.outcome) {
        ++session_.GetStatistics().create_count;
        session_.GetStatistics().written_bytes += member.outcome->size;
      }
      outcomes.push_back(std::move(member.outcome));
    }
    co_return outcomes;
  }

 private:
  struct Member {
    // Makes a POSIX error the file's outcome. Returns any other error, which ends the attempt.
    Status RecordError(const Error& error) {
      outcome = tl::unexpected(error);
      located.reset();
      return error.kind == ErrorKind::kPosix ? Status() : tl::unexpected(error);
    }

    const NewFile& file;
    std::optional<EntryName> entry;
    // Set while the current attempt includes the file.
    std::optional<LocatedEntry> located;
    Result<Attributes> outcome;
  };

  Task<Status> PrepareMember(Member& member) {
    Result<EntryName> entry =
        co_await ResolvePublishPath(node_, session_, caller_, directory_, member.file.path);
    if (!entry) {
      co_return member.RecordError(entry.error());
    }
    // Different paths can lead to one entry while a peer moves a directory.
    if (std::ranges::any_of(members_, [&](const Member& other) {
          return other.entry && other.entry->directory == entry->directory &&
                 other.entry->name == entry->name;
        })) {
      co_return MakeError(EAGAIN);
    }
    member.entry = *entry;
    CO_RETURN_IF_ERROR(co_await PrepareEntryChange(session_, *entry));
    // A stale cached leaf would cost the intents of all files. The attempt reports any error.
    std::ignore =
        co_await node_.trie.FindLeaf(entry->directory, entry->name, /*allows_cached=*/false);
    co_return Status();
  }

  Task<Status> LocateMember(EntryEditor& editor, Member& member) {
    if (!member.entry) {
      co_return Status();
    }
    Result<LocatedEntry> located = co_await LocateEntry(node_, editor, caller_, *member.entry);
    if (!located) {
      co_return member.RecordError(located.error());
    }
    if (const auto& replaced = located->position.entry; replaced && member.file.replaces) {
      CO_RETURN_IF_ERROR(co_await ReadEntryInode(editor.GetTransaction(), replaced->inode));
    }
    member.located = std::move(*located);
    co_return Status();
  }

  Task<Status> Attempt(Transaction& transaction) {
    if (transaction.GetAttempt() > 0 && members_.size() > 1) {
      CountBranch("publish.group_split");
      co_return MakeError(EAGAIN);
    }
    EntryEditor editor(session_, node_.trie, transaction);
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        members_, members_.size(), [&](Member& member) { return LocateMember(editor, member); }));
    uint64_t block_count = 0;
    // One at a time, because two of the entries may be links of one inode.
    for (Member& member : members_) {
      if (member.located) {
        const Status status = co_await VacateEntry(session_, transaction, caller_, *member.located,
                                                   member.file.replaces);
        CO_RETURN_IF_ERROR(status ? status : member.RecordError(status.error()));
        block_count += status ? 1 + GetBlockCount(member.file.data.size()) : 0;
      }
    }
    if (block_count == 0) {
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(Reservation reservation, co_await session_.GetAllocator().Reserve(
                                                     block_count, ReserveAccess::kNone));
    if (reservation.GetCount() < block_count) {
      co_return MakeError(EFBIG);
    }
    CO_RETURN_IF_ERROR(WriteFiles(editor, reservation));
    co_return co_await editor.Finish();
  }

  Status WriteFiles(EntryEditor& editor, Reservation& reservation) {
    Transaction& transaction = editor.GetTransaction();
    ExtentWriter writer(session_, transaction, reservation);
    std::vector<std::pair<Member*, Inode>> inodes;
    for (Member& member : members_) {
      if (member.located) {
        Inode inode = {.mode = S_IFREG | (member.file.mode & ALLPERMS)};
        InitializeInode(caller_, member.located->parent, node_.GetWallTime(), inode);
        RETURN_IF_ERROR(writer.AddContents(member.file.data, inode));
        inodes.emplace_back(&member, std::move(inode));
      }
    }
    writer.Flush();
    for (const auto& [member, inode] : inodes) {
      const InodeId id = {writer.TakeRun(1).block, node_.volume.GetRuntime().GenerateRandom() | 1};
      transaction.WriteRecords(id, {EncodeBody(inode)});
      ++transaction.GetAllocationLog().usage.inode_count;
      editor.Put(member->located.value().position, id, DT_REG);
      member->outcome = MakeAttributes(id, inode);
    }
    return {};
  }

  Node& node_;
  Session& session_;
  const Credentials& caller_;
  const InodeId directory_;
  std::vector<Member> members_;
};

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
    CO_RETURN_IF_ERROR(HasErrorCode(found, ESTALE) ? MakeError(ENOENT) : found);
    if (!S_ISDIR(found->mode)) {
      co_return MakeError(S_ISLNK(found->mode) ? ELOOP : ENOTDIR);
    }
    directory = found->id;
    begin = end + 1;
  }
}

Task<Result<std::vector<Result<Attributes>>>> CommitPublishGroup(Node& node, Session& session,
                                                                 const Credentials& caller,
                                                                 const PublishGroup& group) {
  PublishOperation operation(node, session, caller, group);
  co_return co_await operation.Run();
}

}  // namespace diskbound
