// Publish: one transaction per file or per group of a restore's files, which share commits.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include "base/concurrency.h"
#include "node/api/filesystem.h"
#include "node/operations/call.h"
#include "node/operations/root_reserve.h"
#include "node/operations/small_file.h"
#include "node/operations/unnamed_file.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

Status CheckRelativePath(const std::string& path) {
  for (const absl::string_view name : absl::StrSplit(path, '/')) {
    RETURN_IF_ERROR(CheckName({name.data(), name.size()}));
  }
  return {};
}

Task<Result<Attributes>> PublishLargeFile(Filesystem& filesystem, Node& node,
                                          const Credentials& caller, InodeId directory,
                                          const NewFile& file,
                                          const std::shared_ptr<const void>& owner) {
  CO_ASSIGN_OR_RETURN(
      const EntryName entry,
      co_await RunCall<ResolvePublishPath>(node, CallType::kQuery, caller, directory, file.path));
  // The writes below are root's.
  CO_RETURN_IF_ERROR(co_await RunCall<CheckRootReserve>(node, CallType::kQuery, caller,
                                                        1 + GetBlockCount(file.data.size())));
  CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await filesystem.CreateUnnamed(
                                                   caller, entry.directory, file.mode, O_WRONLY));
  const absl::Cleanup release_file = [&] {
    filesystem.Release(opened.handle);
    filesystem.ForgetInode(opened.attributes.id);
  };
  // A write by another user would clear the set-user-ID bit of `file.mode`.
  const Credentials root;
  const WriteOptions options = {.owner = owner};
  for (size_t offset = 0; offset < file.data.size(); offset += kMaxTransferSize) {
    const size_t size = std::min(kMaxTransferSize, file.data.size() - offset);
    CO_RETURN_IF_ERROR(co_await filesystem.Write(root, opened.handle, offset,
                                                 file.data.subspan(offset, size), options));
  }
  if (file.attributes) {
    CO_RETURN_IF_ERROR(
        co_await filesystem.SetAttributes(caller, opened.attributes.id, *file.attributes));
  }
  CO_ASSIGN_OR_RETURN(const std::optional<Attributes> attributes,
                      co_await RunCall<LinkIfUnnamed>(node, CallType::kDirectoryChange, caller,
                                                      opened.attributes.id, entry, file.replaces));
  co_return attributes.value();
}

// Returns the longest prefix of `files` that may share a transaction.
std::span<const NewFile> SelectFileGroup(std::span<const NewFile> files) {
  // journal/backup.md
  constexpr size_t kMaxFileCount = 64;
  constexpr size_t kMaxDataSize = 2 << 20;
  size_t count = 0;
  for (size_t size = 0; count < std::min(files.size(), kMaxFileCount); ++count) {
    size += files[count].data.size();
    if (!files[count].attributes || !CheckName(files[count].path) || size > kMaxDataSize) {
      break;
    }
  }
  return files.first(count);
}

// After a timeout or a fatal signal, no further file of a batch starts.
template <typename Value>
Status CheckBatchMayContinue(const Result<Value>& outcome) {
  return HasErrorCode(outcome, ETIMEDOUT) || HasErrorKind(outcome, ErrorKind::kUnknownOutcome)
             ? tl::unexpected(outcome.error())
             : Status();
}

}  // namespace

Task<std::vector<Result<Attributes>>> Filesystem::Publish(const Credentials& caller,
                                                          InodeId directory,
                                                          std::span<const NewFile> files,
                                                          std::shared_ptr<const void> owner) {
  std::vector<Result<Attributes>> outcomes(files.size(), MakeError(ErrorKind::kUnavailable));
  const auto publish = [&](const NewFile& file) -> Task<Result<Attributes>> {
    CO_RETURN_IF_ERROR(CheckRelativePath(file.path));
    Result<Attributes> result = co_await RunCall<PublishSmallFile>(
        *node_, CallType::kDirectoryChange, caller, directory, file, owner);
    if (HasErrorCode(result, EFBIG)) {
      result = co_await PublishLargeFile(*this, *node_, caller, directory, file, owner);
    }
    co_return result;
  };
  // The batch is one system call, so its steps share one timeout.
  const WaitTimer timer(node_->volume);
  CallContext context = co_await GetCallContext();
  context.request_timer = &timer;
  std::vector<size_t> single_indexes;
  for (size_t index = 0; index < files.size();) {
    const std::span<const NewFile> group = SelectFileGroup(files.subspan(index));
    Result<std::vector<Attributes>> created = MakeError(EINVAL);
    if (group.size() > 1) {
      created =
          co_await RunCall<PublishFileGroup>(*node_, CallType::kDirectoryChange, caller, directory,
                                             std::vector(group.begin(), group.end()), owner)
              .WithContext(context);
    }
    if (const Status status = CheckBatchMayContinue(created); !status) {
      std::fill_n(outcomes.begin() + index, group.size(), tl::unexpected(status.error()));
      co_return outcomes;
    }
    for (size_t offset = 0; offset < std::max<size_t>(group.size(), 1); ++offset, ++index) {
      if (created) {
        outcomes[index] = (*created)[offset];
      } else {
        single_indexes.push_back(index);
      }
    }
  }
  // A file that does not start keeps its initial outcome.
  std::ignore = co_await ForEachConcurrently(
      single_indexes, Node::kMaxPublicationCount, [&](size_t index) -> Task<Status> {
        outcomes[index] = co_await publish(files[index]).WithContext(context);
        co_return CheckBatchMayContinue(outcomes[index]);
      });
  co_return outcomes;
}

}  // namespace diskbound
