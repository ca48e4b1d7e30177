// Also VerifyEntry.
#include "node/operations/verification.h"

#include <dirent.h>

#include "base/concurrency.h"
#include "node/file/checksum_mismatch.h"
#include "node/operations/call.h"
#include "node/operations/isolation.h"

namespace diskbound {
namespace {

using repair_protocol::EntryState;

constexpr size_t kExtentsPerVerificationStep = 256;
constexpr size_t kVerificationConcurrency = 16;

using BlockCheck = absl::FunctionRef<Task<Status>(const Inode&)>;

// Returns the inode `id` if `check` meets damage in the blocks of its current version in each of
// kDamageAttemptCount attempts.
Task<Result<std::optional<Inode>>> FindDamagedVersion(Session& session, InodeId id,
                                                      BlockCheck check) {
  for (int attempt = 1;; ++attempt) {
    std::optional<Inode> failed_inode;
    const auto run_check = [&](const Inode& inode) -> Task<Status> {
      const Status status = co_await check(inode);
      failed_inode = status ? std::nullopt : std::optional(inode);
      co_return status;
    };
    const Result<Inode> result = co_await ReadInodeAndBlocks(session, id, run_check);
    if (!IsDamage(result) || !failed_inode) {
      CO_RETURN_IF_ERROR(result);
      co_return std::nullopt;
    }
    if (attempt == kDamageAttemptCount) {
      co_return failed_inode;
    }
    co_await session.GetChannel().Sleep(session.GetVolume().GetTiming().min_commit_retry_delay);
  }
}

Task<Status> VerifyBlocks(Volume& volume, BlockNumber block, size_t count, uint64_t checksum) {
  Bytes bytes(count * kBlockSize);
  co_return co_await ReadChecked(volume, block, checksum, bytes, Priority::kData);
}

struct VerificationStep {
  FileVerification result;
  // Set if the file has further extents.
  std::optional<uint64_t> next_file_block;
};

// Verifies some extents from `first_file_block` on, and after the last extent the attachments.
Task<Result<VerificationStep>> RunVerificationStep(Node& node, Session& session, InodeId id,
                                                   uint64_t first_file_block) {
  ExtentList extents;
  bool has_attachment = false;
  const auto check_data = [&](const Inode& inode) -> Task<Status> {
    has_attachment = !ListAttachments(inode).empty();
    extents.clear();
    DataReader uncached_reader(node.volume);
    CO_RETURN_IF_ERROR(co_await uncached_reader.FindExtents(
        inode.extents, first_file_block, UINT64_MAX, extents, kExtentsPerVerificationStep));
    co_return co_await ForEachConcurrently(
        extents, kVerificationConcurrency, [&](const Extent& extent) {
          return VerifyBlocks(node.volume, extent.block, extent.block_count, extent.checksum);
        });
  };
  const auto check_attachments = [&](const Inode& inode) -> Task<Status> {
    for (const Attachment& attachment : ListAttachments(inode)) {
      CO_RETURN_IF_ERROR(
          co_await VerifyBlocks(node.volume, attachment.block, 1, attachment.checksum));
    }
    co_return Status();
  };
  VerificationStep step;
  CO_ASSIGN_OR_RETURN(std::optional<Inode> damaged,
                      co_await FindDamagedVersion(session, id, check_data));
  if (damaged) {
    step.result = {EntryState::kDamagedFile, *damaged};
  } else if (extents.size() == kExtentsPerVerificationStep) {
    step.next_file_block = extents.back().file_block + extents.back().block_count;
  } else if (has_attachment) {
    CO_ASSIGN_OR_RETURN(damaged, co_await FindDamagedVersion(session, id, check_attachments));
    if (damaged) {
      step.result = {EntryState::kDamagedAttachment, *damaged};
    }
  }
  co_return step;
}

Task<Result<EntryState>> ClassifyIntactFile(Node& node, Session& session, InodeId id) {
  CO_ASSIGN_OR_RETURN(Inode inode, co_await session.GetRunner().ReadInode(id));
  CO_RETURN_IF_ERROR(co_await node.lost_writes.ResolveVoidLock(session, id, inode));
  co_return inode.has_lost_writes ? EntryState::kMarkedFile : EntryState::kIntactFile;
}

Task<Result<EntryState>> VerifyFile(Node& node, InodeId id) {
  CO_ASSIGN_OR_RETURN(const FileVerification verification, co_await VerifyFileBlocks(node, id));
  if (verification.state != EntryState::kIntactFile) {
    co_return verification.state;
  }
  co_return co_await RunCall<ClassifyIntactFile>(node, CallType::kQuery, id);
}

}  // namespace

Task<Result<FileVerification>> VerifyFileBlocks(Node& node, InodeId id) {
  VerificationStep step = {.next_file_block = 0};
  while (step.next_file_block) {
    CO_ASSIGN_OR_RETURN(step, co_await RunCall<RunVerificationStep>(node, CallType::kQuery, id,
                                                                    *step.next_file_block));
  }
  co_return step.result;
}

Task<Result<repair_protocol::EntryState>> Filesystem::VerifyEntry(const Credentials& caller,
                                                                  EntryName entry) {
  if (entry.name == ".") {
    CO_ASSIGN_OR_RETURN(const bool is_damaged,
                        co_await IsDirectoryDamaged(*node_, entry.directory));
    co_return is_damaged ? EntryState::kDamagedDirectory : EntryState::kDirectory;
  }
  // An inode is also unreadable if it was deleted after the lookup.
  for (std::optional<InodeId> unreadable_id;;) {
    const Result<DirectoryEntry> found =
        co_await RunCall<FindExistingEntry>(*node_, CallType::kQuery, caller, entry);
    if (HasErrorCode(found, ENOENT)) {
      co_return EntryState::kMissing;
    }
    CO_RETURN_IF_ERROR(found);
    if (found->type == DT_DIR) {
      co_return EntryState::kDirectory;
    }
    if (found->inode == unreadable_id) {
      co_return EntryState::kDamagedFile;
    }
    const Result<EntryState> result = co_await VerifyFile(*node_, found->inode);
    if (!IsDamage(result) && !HasErrorCode(result, ESTALE)) {
      co_return result;
    }
    unreadable_id = found->inode;
  }
}

}  // namespace diskbound
