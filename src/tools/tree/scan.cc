#include "tools/tree/scan.h"

#include <fcntl.h>

#include "tools/admin/text.h"

namespace diskbound {
namespace {

// The threads mostly wait for the LUN, and a small directory takes several round trips.
constexpr size_t kScanThreadCount = 32;

class Scanner {
 public:
  explicit Scanner(const ScanCallbacks& callbacks) : callbacks_(callbacks) {}

  Status Run(OwnedDescriptor root) {
    RETURN_IF_ERROR(ScanDirectory(std::move(root), ""));
    return tasks_.Run(kScanThreadCount, [this] {
      const std::scoped_lock lock(mutex_);
      callbacks_.report_progress();
    });
  }

 private:
  using Directory = std::shared_ptr<const OwnedDescriptor>;

  Status ScanDirectory(OwnedDescriptor descriptor, std::string path) {
    const Directory directory = std::make_shared<OwnedDescriptor>(std::move(descriptor));
    return ListInBatches(tasks_, directory,
                         std::bind_front(&Scanner::VisitBatch, this, directory, std::move(path)));
  }

  Status ScanSubdirectory(const Directory& parent, const std::string& path) {
    Result<OwnedDescriptor> directory =
        OpenWithinMount(parent->Get(), path.substr(path.rfind('/') + 1), O_RDONLY | O_DIRECTORY);
    if (directory) {
      return ScanDirectory(std::move(*directory), path);
    }
    // The name is a mount point, or is no longer a directory.
    if (const int code = directory.error().code;
        code != EXDEV && code != ENOTDIR && code != ELOOP) {
      ReportFailure(path, directory.error());
    }
    return {};
  }

  Status VisitBatch(const Directory& directory, const std::string& path,
                    Result<ListedEntries> entries) {
    if (!entries) {
      if (path.empty()) {
        return tl::unexpected(entries.error());
      }
      ReportFailure(path, entries.error());
      return {};
    }
    for (const auto& [name, status] : *entries) {
      if (status.error != 0) {
        errno = status.error;
        const Error error = MakeCallError("read its attributes").value();
        ReportFailure(fmt::format("{}/{}", path, name), error);
      } else if (S_ISDIR(status.mode)) {
        tasks_.Push(std::bind_front(&Scanner::ScanSubdirectory, this, directory,
                                    fmt::format("{}/{}", path, name)));
      }
    }
    std::erase_if(*entries, [](const ListedEntry& entry) { return entry.status.error != 0; });
    const std::scoped_lock lock(mutex_);
    return callbacks_.visit(path, *entries);
  }

  void ReportFailure(const std::string& path, const Error& error) {
    if (error.code != ENOENT) {
      const std::scoped_lock lock(mutex_);
      callbacks_.report_failure(path, error);
    }
  }

  const ScanCallbacks& callbacks_;
  TaskStack tasks_;
  std::mutex mutex_;
};

}  // namespace

Status ScanTree(const std::string& root, const ScanCallbacks& callbacks) {
  const Status status = OpenDescriptor(AT_FDCWD, root, O_RDONLY | O_DIRECTORY, "open it")
                            .and_then([&](OwnedDescriptor opened) {
                              return Scanner(callbacks).Run(std::move(opened));
                            });
  if (!status) {
    return MakeError(status.error().code, "{}: {}", QuoteText(root), status.error().ToString());
  }
  return {};
}

}  // namespace diskbound
