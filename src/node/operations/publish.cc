// Publish: divides a batch into transactions.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/api/filesystem.h"
#include "node/operations/call.h"
#include "node/operations/publish_group.h"
#include "node/operations/unnamed_file.h"

namespace diskbound {
namespace {

// Files of a group share a commit, and a conflict of one removes the intents of all.
// journal/one-transaction-publish.md has the measurements.
constexpr size_t kMaxGroupFileCount = 8;
constexpr size_t kMaxConcurrentGroupCount = 8;

Status CheckRelativePath(const std::string& path) {
  for (const absl::string_view name : absl::StrSplit(path, '/')) {
    RETURN_IF_ERROR(CheckName({name.data(), name.size()}));
  }
  return {};
}

class BatchPublisher {
 public:
  BatchPublisher(Filesystem& filesystem, Node& node, const Credentials& caller, InodeId directory,
                 std::span<const NewFile> files, std::shared_ptr<const void> owner)
      : filesystem_(filesystem),
        node_(node),
        caller_(caller),
        directory_(directory),
        files_(files),
        owner_(std::move(owner)),
        outcomes_(files.size(), MakeError(ErrorKind::kUnavailable)) {}

  Task<std::vector<Result<Attributes>>> Run() {
    const std::vector<Indexes> groups = FormGroups();
    // After a timeout no further group starts, and its files keep their initial outcome.
    std::ignore = co_await ForEachConcurrently(
        groups, kMaxConcurrentGroupCount, [this](const Indexes& group) { return RunGroup(group); });
    co_return std::move(outcomes_);
  }

 private:
  using Indexes = std::vector<size_t>;

  [[nodiscard]] bool IsLarge(size_t index) const {
    return files_[index].data.size() > kMaxGroupedFileSize;
  }

  // Sorts by path, so that the files of one directory share its reads and do not conflict.
  std::vector<Indexes> FormGroups() {
    std::vector<Indexes> groups;
    Indexes small_files;
    for (size_t index = 0; index < files_.size(); ++index) {
      if (const Status status = CheckRelativePath(files_[index].path); !status) {
        outcomes_[index] = tl::unexpected(status.error());
      } else if (IsLarge(index)) {
        groups.push_back({index});
      } else {
        small_files.push_back(index);
      }
    }
    std::ranges::sort(small_files, {},
                      [this](size_t index) -> const std::string& { return files_[index].path; });
    for (size_t count = 0; count < small_files.size(); ++count) {
      (count % kMaxGroupFileCount == 0 ? groups.emplace_back() : groups.back())
          .push_back(small_files[count]);
    }
    return groups;
  }

  // Sets the outcomes of `indexes`. Fails if a call has timed out or has been abandoned.
  Task<Status> RunGroup(std::span<const size_t> indexes) {
    if (IsLarge(indexes.front())) {
      co_return co_await RunLargeFile(indexes.front());
    }
    PublishGroup group = {.directory = directory_, .owner = owner_};
    for (const size_t index : indexes) {
      group.files.push_back(files_[index]);
    }
    Result<std::vector<Result<Attributes>>> outcomes = co_await RunCall<CommitPublishGroup>(
        node_, CallType::kDirectoryChange, caller_, std::move(group));
    const Status status = CheckNotInterrupted(outcomes);
    if (!outcomes && status && indexes.size() > 1) {
      co_return co_await ForEachConcurrently(
          indexes, indexes.size(), [this](const size_t& index) { return RunGroup({&index, 1}); });
    }
    if (HasErrorCode(outcomes, EFBIG)) {
      CountBranch("publish.fragmented_file");
      co_return co_await RunLargeFile(indexes.front());
    }
    for (size_t member = 0; member < indexes.size(); ++member) {
      outcomes_[indexes[member]] =
          outcomes ? std::move((*outcomes)[member]) : tl::unexpected(outcomes.error());
    }
    co_return status;
  }

  static Status CheckNotInterrupted(const auto& result) {
    return HasErrorCode(result, ETIMEDOUT) || HasErrorKind(result, ErrorKind::kUnknownOutcome)
               ? tl::unexpected(result.error())
               : Status();
  }

  Task<Status> RunLargeFile(size_t index) {
    outcomes_[index] = co_await WriteAndLink(files_[index]);
    co_return CheckNotInterrupted(outcomes_[index]);
  }

  Task<Result<Attributes>> WriteAndLink(const NewFile& file) {
    CO_ASSIGN_OR_RETURN(const EntryName entry,
                        co_await RunCall<ResolvePublishPath>(node_, CallType::kQuery, caller_,
                                                             directory_, file.path));
    CO_ASSIGN_OR_RETURN(
        const OpenedFile opened,
        co_await filesystem_.CreateUnnamed(caller_, entry.directory, file.mode, O_WRONLY));
    const absl::Cleanup release_file = [&] {
      filesystem_.Release(opened.handle);
      filesystem_.ForgetInode(opened.attributes.id);
    };
    // A write by another user would clear the set-user-ID bit of `file.mode`.
    const Credentials root;
    const WriteOptions options = {.owner = owner_};
    for (size_t offset = 0; offset < file.data.size(); offset += kMaxTransferSize) {
      const size_t size = std::min(kMaxTransferSize, file.data.size() - offset);
      CO_RETURN_IF_ERROR(co_await filesystem_.Write(root, opened.handle, offset,
                                                    file.data.subspan(offset, size), options));
    }
    CO_ASSIGN_OR_RETURN(
        const std::optional<Attributes> attributes,
        co_await RunCall<LinkIfUnnamed>(node_, CallType::kDirectoryChange, caller_,
                                        opened.attributes.id, entry, file.replaces));
    co_return attributes.value();
  }

  Filesystem& filesystem_;
  Node& node_;
  const Credentials& caller_;
  const InodeId directory_;
  const std::span<const NewFile> files_;
  const std::shared_ptr<const void> owner_;
  std::vector<Result<Attributes>> outcomes_;
};

}  // namespace

Task<std::vector<Result<Attributes>>> Filesystem::Publish(const Credentials& caller,
                                                          InodeId directory,
                                                          std::span<const NewFile> files,
                                                          std::shared_ptr<const void> owner) {
  BatchPublisher publisher(*this, *node_, caller, directory, files, std::move(owner));
  co_return co_await publisher.Run();
}

}  // namespace diskbound
