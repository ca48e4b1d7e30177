#include "tools/restore/restore.h"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>
#include <future>

#include "tools/admin/text.h"
#include "tools/restore/linked_file.h"
#include "tools/restore/path_groups.h"
#include "tools/restore/pending_copy.h"

namespace diskbound {
namespace {

Status CheckTargetIsOutsideSource(const RestoreOptions& options) {
  std::error_code error;
  const auto resolve = [&](const std::string& path) {
    return (std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error) / "")
        .string();
  };
  const std::string source = resolve(options.source);
  if (!source.empty() && resolve(options.target).starts_with(source)) {
    return MakeError(EINVAL, "TARGET {} is inside SOURCE {}", QuoteText(options.target),
                     QuoteText(options.source));
  }
  return {};
}

// For an entry of an exposed directory.
Status CheckNeedsNoCopy(TargetEntry& target) {
  RETURN_IF_ERROR(target.Verify());
  return !target.NeedsCopy()
             ? Status()
             : MakeError(EPERM,
                         "a directory above it admits users whom its source does not; give that "
                         "directory the source's owner, group, mode and ACL, or rename it");
}

// Walks the tree, then restores the files that have several names, and then completes their
// directories. Only the list of all its names tells whether such a file has a copy already.
class TreeRestore {
 public:
  explicit TreeRestore(const RestoreOptions& options) : options_(options) {}

  Result<RestoreReport> Run() {
    RETURN_IF_ERROR(OpenArguments());
    std::future<void> finished = std::async(std::launch::async, [this] { RunPhases(); });
    while (finished.wait_for(std::chrono::seconds(1)) != std::future_status::ready) {
      log_.ReportProgress();
    }
    finished.get();
    return log_.GetReport();
  }

 private:
  // Opens `roots_.source`, and `roots_.target` if both are directories, or else `target_parent_`.
  Status OpenArguments() {
    ASSIGN_OR_RETURN(roots_.source.descriptor,
                     OpenDescriptor(AT_FDCWD, options_.source, O_PATH | O_NOFOLLOW,
                                    "open SOURCE " + QuoteText(options_.source)));
    ASSIGN_OR_RETURN(roots_.source.status, roots_.source.descriptor.ReadStatus());
    const bool is_directory = S_ISDIR(roots_.source.status.st_mode);
    struct stat target{};
    const bool exists = lstat(options_.target.c_str(), &target) == 0;
    if (exists ? is_directory != S_ISDIR(target.st_mode)
               : !is_directory && options_.target.ends_with('/')) {
      return MakeError(
          EINVAL,
          "only one of SOURCE {} and TARGET {} is a directory; TARGET is the path of the copy "
          "itself, and a symbolic link is followed only if a slash follows it",
          QuoteText(options_.source), QuoteText(options_.target));
    }
    if (is_directory) {
      RETURN_IF_ERROR(CheckTargetIsOutsideSource(options_));
    }
    const std::string subject = "TARGET " + QuoteText(options_.target);
    if (options_.target.empty() || (exists && is_directory)) {
      ASSIGN_OR_RETURN(roots_.target,
                       OpenDirectoryAt(AT_FDCWD, options_.target, "open " + subject));
      return CheckIsOnVolume(roots_.target);
    }
    const std::filesystem::path path =
        options_.target.substr(0, options_.target.find_last_not_of('/') + 1);
    target_name_ = path.filename();
    ASSIGN_OR_RETURN(target_parent_, OpenDirectoryAt(AT_FDCWD, path.parent_path() / ".",
                                                     "open the directory of " + subject));
    return CheckIsOnVolume(target_parent_);
  }

  Status CheckIsOnVolume(const OwnedDescriptor& directory) const {
    if (HasErrorCode(RequestVerification(directory.Get(), ""), ENOTTY)) {
      return MakeError(EINVAL, "TARGET {} is not on a Diskbound mount", QuoteText(options_.target));
    }
    return {};
  }

  void RunPhases() {
    CheckOutcome("", RestoreRoot());
    RunOnAllThreads([this] { queue_.Serve(std::bind_front(&TreeRestore::VisitEntry, this)); });
    DrainGroups(linked_files_, &TreeRestore::RestoreLinkedFile);
    DrainGroups(deferred_directories_, &TreeRestore::CompleteDeferredDirectory);
  }

  void RunOnAllThreads(const std::function<void()>& function) const {
    std::vector<std::future<void>> threads;
    threads.reserve(options_.thread_count);
    while (threads.size() < options_.thread_count) {
      threads.push_back(std::async(std::launch::async, function));
    }
    for (std::future<void>& thread : threads) {
      thread.get();
    }
  }

  void DrainGroups(PathGroups& groups,
                   void (TreeRestore::*visit)(const std::vector<std::string>&)) {
    const auto visit_batch = [&](const PathGroups::Batch& batch) {
      // Neighbours are in the same directory, which takes one new name at a time. A prime stride
      // above the batch's size visits each index once.
      constexpr size_t kStride = 2'654'435'761;
      std::atomic<size_t> next_step = 0;
      RunOnAllThreads([&] {
        for (size_t step = next_step++; step < batch.size() && !log_.HasFatalError();
             step = next_step++) {
          (this->*visit)(batch[step * kStride % batch.size()]);
        }
      });
    };
    if (!log_.HasFatalError() && !CheckOutcome("", groups.Drain(visit_batch))) {
      has_link_failure_ = true;
    }
  }

  // Returns whether `status` is a success, and otherwise reports it.
  bool CheckOutcome(const std::string& path, const Status& status) {
    if (!status) {
      log_.ReportFailure(path, status.error());
      if (log_.HasFatalError()) {
        queue_.Stop();
      }
    }
    return status.has_value();
  }

  // Separate copies of a file's names could not be linked later, since a restore keeps intact
  // files.
  Status CheckNoLinksAreOmitted(const TargetEntry& target) const {
    const struct stat& source = roots_.source.status;
    if (S_ISDIR(source.st_mode) || source.st_nlink <= 1 || options_.splits_links ||
        !target.NeedsCopy()) {
      return {};
    }
    return MakeError(EINVAL,
                     "its source has {} hard links; restore a directory that contains all of them, "
                     "or pass --split-links for a separate copy",
                     source.st_nlink);
  }

  Status RestoreRoot() {
    bool is_new = false;
    if (target_name_.empty()) {
      log_.CountName(&RestoreReport::kept_count);
    } else {
      TargetEntry target = {target_parent_.Get(), target_name_};
      if (!S_ISREG(roots_.source.status.st_mode)) {
        // Damage elsewhere in the parent is no failure of this restore.
        std::ignore = RemoveAbandonedCopies(target.directory);
      }
      RETURN_IF_ERROR(target.Verify());
      RETURN_IF_ERROR(CheckNoLinksAreOmitted(target));
      ASSIGN_OR_RETURN(const auto copy, restorer_.RestoreByCopy(roots_.source, target));
      if (!S_ISDIR(roots_.source.status.st_mode)) {
        return {};
      }
      is_new = copy.has_value();
      ASSIGN_OR_RETURN(roots_.target,
                       OpenDirectoryAt(target.directory, target.name, "open the target"));
    }
    ASSIGN_OR_RETURN(roots_.target_status, roots_.target.ReadStatus());
    ASSIGN_OR_RETURN(std::unique_ptr<DirectoryPair> root, roots_.OpenPath(""));
    root->is_new = is_new;
    return QueueDirectory(std::move(root), std::nullopt);
  }

  Status QueueDirectory(std::unique_ptr<DirectoryPair> pair, std::optional<Exposure> parent) {
    ASSIGN_OR_RETURN(pair->exposure, FindExposure(pair->source, pair->target, parent, options_));
    if (!pair->is_new) {
      const int target = pair->target.Get();
      pair->has_failure = !CheckOutcome(pair->path, CheckDirectoryIsIntact(target).and_then([&] {
        return RemoveAbandonedCopies(target);
      }));
    }
    ASSIGN_OR_RETURN(pair->reader,
                     NameReader::Open(pair->source.descriptor.Get(), "list the source"));
    // The thread that finishes the last entry releases the last reference.
    queue_.Add({pair.release(), [this](DirectoryPair* released) {
                  const std::unique_ptr<DirectoryPair> finished(released);
                  if (!log_.HasFatalError()) {
                    CheckOutcome(finished->path, FinishDirectory(*finished));
                  }
                }});
    return {};
  }

  Status Defer(PathGroups& groups, const SourceFile& source, const std::string& path) {
    const std::scoped_lock lock(groups_mutex_);
    return groups.Add({source.status.st_dev, source.status.st_ino}, path);
  }

  Status FinishDirectory(const DirectoryPair& pair) {
    if (pair.has_deferred_links && !pair.has_failure) {
      return Defer(deferred_directories_, pair.source, pair.path);
    }
    ASSIGN_OR_RETURN(const CopiedAttributes attributes,
                     ReadCopiedAttributes(pair.source.descriptor, pair.source.status, options_));
    return CompleteDirectory(pair.target, attributes, /*has_all_entries=*/!pair.has_failure);
  }

  void CompleteDeferredDirectory(const std::vector<std::string>& paths) {
    for (const std::string& path : paths) {
      CheckOutcome(
          path, roots_.OpenPath(path).and_then([this](const std::unique_ptr<DirectoryPair>& pair) {
            pair->has_failure = has_link_failure_.load();
            return FinishDirectory(*pair);
          }));
    }
  }

  void VisitEntry(DirectoryPair& parent, const Result<std::string>& name) {
    const std::string path = name ? parent.path + "/" + *name : parent.path;
    const Status status = name.and_then([&](const std::string& value) {
      return RestoreEntry(parent, {parent.target.Get(), value, path});
    });
    if (!CheckOutcome(path, status)) {
      parent.has_failure = true;
    }
  }

  Status RestoreEntry(DirectoryPair& parent, TargetEntry target) {
    ASSIGN_OR_RETURN(SourceFile source,
                     SourceFile::Open(parent.source.descriptor.Get(), target.name));
    const bool is_directory = S_ISDIR(source.status.st_mode);
    if (parent.exposure.is_exposed) {
      RETURN_IF_ERROR(CheckNeedsNoCopy(target));
    }
    if (!is_directory && source.status.st_nlink > 1) {
      parent.has_deferred_links = true;
      return Defer(linked_files_, source, target.path);
    }
    ASSIGN_OR_RETURN(const bool is_target, roots_.IsTarget(source));
    if (is_directory && is_target) {
      return MakeError(EINVAL, "its source is TARGET itself");
    }
    if (!parent.is_new && !parent.exposure.is_exposed) {
      RETURN_IF_ERROR(target.Verify());
    }
    ASSIGN_OR_RETURN(const auto copy, restorer_.RestoreByCopy(source, target));
    if (!is_directory) {
      return {};
    }
    auto pair = std::make_unique<DirectoryPair>();
    pair->path = target.path;
    pair->source = std::move(source);
    pair->is_new = copy.has_value();
    Result<OwnedDescriptor> opened = roots_.OpenTargetDirectory(target.directory, target.name);
    // The name has been kept as a file or a symbolic link.
    if (HasErrorCode(opened, ENOTDIR)) {
      return {};
    }
    ASSIGN_OR_RETURN(pair->target, std::move(opened));
    return QueueDirectory(std::move(pair), parent.exposure);
  }

  void RestoreLinkedFile(const std::vector<std::string>& paths) {
    if (!LinkedFile(roots_, options_, log_).RestoreNames(paths)) {
      has_link_failure_ = true;
    }
  }

  const RestoreOptions& options_;
  RestoreLog log_{options_};
  EntryRestorer restorer_{options_, log_};
  TreeRoots roots_;
  // Unset if TARGET is an existing directory.
  OwnedDescriptor target_parent_;
  std::string target_name_;
  std::mutex groups_mutex_;
  PathGroups linked_files_;
  PathGroups deferred_directories_;
  std::atomic<bool> has_link_failure_ = false;
  // Last, because the release of its directories uses the other members.
  DirectoryQueue queue_{options_.thread_count};
};

}  // namespace

Result<RestoreReport> RestoreTree(const RestoreOptions& options) {
  return TreeRestore(options).Run();
}

}  // namespace diskbound
