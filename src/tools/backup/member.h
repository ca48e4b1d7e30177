// One entry of an archive, and the paths by which backups name entries.
//
// A path is empty for the root of the tree, and otherwise has each name below it after a slash.
#pragma once

#include <algorithm>
#include <vector>

#include "tools/restore/attributes.h"

namespace diskbound {

struct DataRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct Member {
  [[nodiscard]] mode_t GetType() const { return attributes.status.st_mode & S_IFMT; }
  [[nodiscard]] bool IsHardLink() const { return !hard_link_source.empty(); }
  // The size of a regular file, with its holes.
  [[nodiscard]] uint64_t GetSize() const {
    return GetType() == S_IFREG && !IsHardLink() ? attributes.status.st_size : 0;
  }
  [[nodiscard]] std::vector<DataRange> ListDataRanges() const {
    return data_ranges.value_or(std::vector<DataRange>{{0, GetSize()}});
  }

  std::string path;
  CopiedAttributes attributes;
  // If set, the member is another name of the file at this path.
  std::string hard_link_source;
  // The file has the mark of lost writes.
  bool has_lost_writes = false;
  // Set only for a file with holes: the sorted ranges that have data.
  std::optional<std::vector<DataRange>> data_ranges;
};

// Covers the type, mode, owner, size, modification time, device number, extended attributes and
// symbolic link's target, as far as the type has them.
uint64_t ComputeAttributeHash(const Member& member);

// Returns nothing if a volume cannot store `time`.
std::optional<int64_t> ConvertToNanoseconds(const timespec& time);

// Each `path` of these two must not be empty.
inline std::string GetParentPath(const std::string& path) {
  return path.substr(0, path.rfind('/'));
}
inline std::string GetLastName(const std::string& path) { return path.substr(path.rfind('/') + 1); }

// Whether `path` is `directory` or below it.
inline bool IsWithinDirectory(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || path[directory.size()] == '/');
}

// Keys sort in the order of an archive: each directory directly before everything below it.
inline std::string ConvertPathToKey(std::string path) {
  std::ranges::replace(path, '/', '\0');
  return path;
}
inline std::string ConvertKeyToPath(std::string key) {
  std::ranges::replace(key, '\0', '/');
  return key;
}

// Returns `error` with the quoted `path` before its message.
tl::unexpected<Error> MakePathError(std::string_view path, const Error& error);

template <typename T>
Result<T> AddPathToError(std::string_view path, Result<T> result) {
  return result ? std::move(result) : MakePathError(path, result.error());
}

// Fails with EBADMSG unless `path` names an entry below the root.
Status CheckEntryPath(const std::string& path);

// Opens `path`, which can exceed PATH_MAX, below `root`. Follows no symbolic link, and enters no
// other mount.
Result<OwnedDescriptor> OpenBeneath(const OwnedDescriptor& root, std::string_view path, int flags);

}  // namespace diskbound
