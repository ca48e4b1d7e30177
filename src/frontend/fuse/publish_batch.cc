#include "frontend/fuse/publish_batch.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <cstring>
#include <filesystem>

#include "base/publish_protocol.h"

namespace diskbound {
namespace {

using publish_protocol::BatchHeader;
using publish_protocol::FileHeader;

Result<std::span<const uint8_t>> TakeBatchBytes(std::span<const uint8_t>& input, size_t size) {
  if (input.size() < size) {
    return MakeError(EINVAL);
  }
  return std::exchange(input, input.subspan(size)).first(size);
}

template <typename Header>
Result<Header> TakeBatchHeader(std::span<const uint8_t>& input) {
  ASSIGN_OR_RETURN(const auto bytes, TakeBatchBytes(input, sizeof(Header)));
  Header header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  return header;
}

Result<NewFile> TakeBatchFile(std::span<const uint8_t>& input) {
  ASSIGN_OR_RETURN(const FileHeader header, TakeBatchHeader<FileHeader>(input));
  if ((header.flags & ~publish_protocol::kReplaceFlag) != 0 || (header.mode & ~ALLPERMS) != 0 ||
      header.path_size >= PATH_MAX) {
    return MakeError(EINVAL);
  }
  ASSIGN_OR_RETURN(const auto path, TakeBatchBytes(input, header.path_size));
  ASSIGN_OR_RETURN(const auto data, TakeBatchBytes(input, header.data_size));
  return NewFile{.path = {path.begin(), path.end()},
                 .data = data,
                 .mode = header.mode,
                 .replaces = header.flags != 0};
}

}  // namespace

Result<size_t> ParseBatchSize(std::span<const uint8_t> prefix) {
  ASSIGN_OR_RETURN(const BatchHeader header, TakeBatchHeader<BatchHeader>(prefix));
  if (header.size > publish_protocol::kMaxBatchSize ||
      header.file_count > publish_protocol::kMaxFileCount) {
    return MakeError(E2BIG);
  }
  return header.size;
}

Result<std::vector<NewFile>> ParseBatch(std::span<const uint8_t> batch) {
  ASSIGN_OR_RETURN(const size_t size, ParseBatchSize(batch));
  if (size != batch.size()) {
    return MakeError(EINVAL);
  }
  ASSIGN_OR_RETURN(const BatchHeader header, TakeBatchHeader<BatchHeader>(batch));
  std::vector<NewFile> files(header.file_count);
  absl::flat_hash_set<std::string_view> paths;
  size_t data_size = 0;
  for (NewFile& file : files) {
    ASSIGN_OR_RETURN(file, TakeBatchFile(batch));
    data_size += file.data.size();
    // Files are published in no particular order, so either one could win.
    if (!paths.insert(file.path).second) {
      return MakeError(EINVAL);
    }
  }
  if (!batch.empty() || data_size > publish_protocol::kMaxDataSize) {
    return MakeError(batch.empty() ? E2BIG : EINVAL);
  }
  return files;
}

std::vector<std::filesystem::path> ParseNestedMountPoints(const std::string& mount_info) {
  constexpr size_t kParentIdIndex = 1;
  constexpr size_t kMountPointIndex = 4;
  std::map<std::string, std::string> volume_mount_points;
  // By mount id.
  std::map<std::string, std::vector<std::string>> mounts;
  for (const absl::string_view line : absl::StrSplit(mount_info, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const size_t type_index = std::ranges::find(fields, "-") - fields.begin() + 1;
    if (type_index > kMountPointIndex && type_index < fields.size()) {
      if (fields[type_index].ends_with(".diskbound")) {
        volume_mount_points[fields.front()] = fields[kMountPointIndex];
      }
      mounts[fields.front()] = fields;
    }
  }
  std::vector<std::filesystem::path> paths;
  for (const auto& [id, fields] : mounts) {
    const auto parent = volume_mount_points.find(fields[kParentIdIndex]);
    // After chroot(2) the table omits the mount of the root directory, which may be a volume's.
    const bool is_nested =
        parent != volume_mount_points.end()
            ? parent->second != fields[kMountPointIndex]
            : !mounts.contains(fields[kParentIdIndex]) && fields[kMountPointIndex] != "/";
    absl::string_view escaped_path = fields[kMountPointIndex];
    if (parent != volume_mount_points.end()) {
      absl::ConsumePrefix(&escaped_path, parent->second);
    }
    if (std::string path; is_nested && absl::CUnescape(escaped_path, &path)) {
      paths.emplace_back(path);
    }
  }
  return paths;
}

std::set<std::string, std::less<>> ParseNestedMountNames(const std::string& mount_info) {
  std::set<std::string, std::less<>> names;
  for (const std::filesystem::path& path : ParseNestedMountPoints(mount_info)) {
    names.insert(path.filename());
  }
  return names;
}

}  // namespace diskbound
