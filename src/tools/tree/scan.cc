#include "tools/tree/scan.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>

#include "tools/admin/text.h"

namespace diskbound {
namespace {

// The threads mostly wait for the LUN, and a small directory takes several round trips.
constexpr size_t kScanThreadCount = 32;

// A program can rename a directory faster than a scan finds it.
constexpr int kMaxRenameCount = 100;

struct ScannedDirectory {
  // Returns the name that the subdirectory `inode_number` has got in place of `old_name`, or
  // nothing if it has left this directory.
  Result<std::optional<std::string>> FindNewName(uint64_t inode_number,
                                                 const std::string& old_name) {
    const std::scoped_lock lock(mutex);
    if (!names || (names->contains(inode_number) && names->at(inode_number) == old_name)) {
      ASSIGN_OR_RETURN(names, ListSubdirectories());
    }
    const auto found = names->find(inode_number);
    return found != names->end() ? std::optional(found->second) : std::nullopt;
  }

  [[nodiscard]] Result<absl::flat_hash_map<uint64_t, std::string>> ListSubdirectories() const {
    ASSIGN_OR_RETURN(NameReader reader, NameReader::Open(descriptor->Get(), "find it again"));
    absl::flat_hash_map<uint64_t, std::string> found;
    while (true) {
      ASSIGN_OR_RETURN(const dirent* entry, reader.ReadEntry());
      if (entry == nullptr) {
        return found;
      }
      if (entry->d_type == DT_DIR) {
        found[entry->d_ino] = entry->d_name;
      }
    }
  }

  std::shared_ptr<const OwnedDescriptor> descriptor;
  std::string path;
  std::mutex mutex;
  // The last result of ListSubdirectories.
  std::optional<absl::flat_hash_map<uint64_t, std::string>> names;
};

// Fails with ENOENT unless `name` is still the directory `inode_number`. Returns nothing for a
// mount point.
Result<std::optional<OwnedDescriptor>> OpenListedDirectory(const OwnedDescriptor& parent,
                                                           const std::string& name,
                                                           uint64_t inode_number) {
  Result<OwnedDescriptor> directory = OpenWithinMount(parent.Get(), name, O_RDONLY | O_DIRECTORY);
  if (HasErrorCode(directory, EXDEV)) {
    if (!OpenWithinMount(parent.Get(), name, O_PATH)) {
      return std::nullopt;
    }
    return MakeError(EXDEV, "it is another project, whose files the snapshot lacks");
  }
  if (!directory) {
    const int code = directory.error().code;
    return code == ENOTDIR || code == ELOOP ? MakeError(ENOENT) : tl::unexpected(directory.error());
  }
  struct statx status{};
  RETURN_IF_ERROR(
      CheckCall(statx(directory->Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status),
                "read its attributes"));
  if (status.stx_ino != inode_number) {
    return MakeError(ENOENT);
  }
  return std::move(*directory);
}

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
  using Directory = std::shared_ptr<ScannedDirectory>;

  Status ScanDirectory(OwnedDescriptor descriptor, std::string path) {
    const Directory directory = std::make_shared<ScannedDirectory>(
        std::make_shared<OwnedDescriptor>(std::move(descriptor)), std::move(path));
    return ListInBatches(tasks_, directory->descriptor,
                         std::bind_front(&Scanner::VisitBatch, this, directory));
  }

  Status ScanSubdirectory(const Directory& parent, std::string name, uint64_t inode_number) {
    Error error = MakeError(EAGAIN, "it was renamed during every attempt to open it").value();
    for (int rename_count = 0; rename_count < kMaxRenameCount; ++rename_count) {
      auto directory = OpenListedDirectory(*parent->descriptor, name, inode_number);
      if (directory) {
        return *directory ? ScanDirectory(std::move(**directory), parent->path + '/' + name)
                          : Status();
      }
      const auto new_name = HasErrorCode(directory, ENOENT)
                                ? parent->FindNewName(inode_number, name)
                                : tl::unexpected(directory.error());
      if (!new_name || !*new_name) {
        error = new_name ? Error{.code = ENOENT} : new_name.error();
        break;
      }
      name = **new_name;
    }
    ReportFailure(parent->path + '/' + name, error);
    return {};
  }

  Status VisitBatch(const Directory& directory, Result<ListedEntries> entries) {
    const std::string& path = directory->path;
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
        tasks_.Push(std::bind_front(&Scanner::ScanSubdirectory, this, directory, name,
                                    status.inode_number));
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
