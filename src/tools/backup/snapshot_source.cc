#include "tools/backup/snapshot_source.h"

#include <fcntl.h>

#include <filesystem>

#include "tools/admin/node_client.h"
#include "tools/admin/text.h"

namespace diskbound {
namespace {

Result<FetchedFiles> DecodeFetchedFiles(Bytes bytes) {
  const auto take_suffix = [&](size_t size) {
    const auto start = bytes.end() - std::min(size, bytes.size());
    Bytes suffix(start, bytes.end());
    bytes.erase(start, bytes.end());
    return suffix;
  };
  ASSIGN_OR_RETURN(const auto size,
                   admin_protocol::DecodeValue<uint32_t>(take_suffix(sizeof(uint32_t))));
  ASSIGN_OR_RETURN(auto fetched, admin_protocol::DecodeValue<FetchedFiles>(take_suffix(size)));
  fetched.data = std::move(bytes);
  return fetched;
}

}  // namespace

Result<SnapshotSource> SnapshotSource::Open(const SnapshotPath& path) {
  ASSIGN_OR_RETURN(const auto project, GetProject(path.directory, {.includes_snapshots = true}));
  const auto found =
      std::ranges::find(project.snapshots, path.name, &project_protocol::SnapshotInfo::name);
  if (found == project.snapshots.end()) {
    return MakeError(ENOENT, "{} has no snapshot {}", QuoteText(path.directory),
                     QuoteText(path.name));
  }
  SnapshotSource source;
  source.path_ = path;
  source.info_ = *found;
  const std::string contents = path.GetContentsPath();
  ASSIGN_OR_RETURN(source.root_,
                   AddPathToError(contents, OpenDescriptor(AT_FDCWD, contents, O_PATH, "open it")));
  // An id can name only one snapshot of a project, but a name can be reused.
  ASSIGN_OR_RETURN(const auto again, GetProject(path.directory, {.includes_snapshots = true}));
  if (std::ranges::count(again.snapshots, found->id, &project_protocol::SnapshotInfo::id) == 0) {
    return MakeError(ENOENT, "{} has been deleted", QuoteText(contents));
  }
  return source;
}

Result<OwnedDescriptor> SnapshotSource::OpenEntry(const std::string& path, int flags) const {
  return AddPathToError(Describe(path), OpenBeneath(root_, path, flags));
}

Result<FetchedFiles> SnapshotSource::Fetch(const std::string& directory,
                                           const std::vector<std::string>& names,
                                           FetchDetail detail) const {
  ASSIGN_OR_RETURN(const OwnedDescriptor descriptor, OpenEntry(directory, O_RDONLY | O_DIRECTORY));
  const backup_protocol::FetchRequest request = {detail, names};
  return AddPathToError(Describe(directory),
                        QueryNode(descriptor.Get(), backup_protocol::kFetchFiles,
                                  admin_protocol::EncodeValue(request))
                            .and_then(DecodeFetchedFiles));
}

Result<backup_protocol::ChangeHints> SnapshotSource::ListChangeHints(
    const SnapshotSource& other) const {
  const backup_protocol::ChangeRequest request = {info_.id, other.info_.id};
  return CallNode(path_.directory, backup_protocol::kListChangeHints, NodeAccess::kQuery,
                  admin_protocol::EncodeValue(request))
      .and_then(admin_protocol::DecodeValue<backup_protocol::ChangeHints>);
}

Result<SnapshotSource> OpenSiblingSnapshot(const SnapshotSource& snapshot,
                                           const std::string& text) {
  const std::string& directory = snapshot.GetPath().directory;
  const bool is_bare_name = text.find_first_of("@/") == std::string::npos;
  ASSIGN_OR_RETURN(const SnapshotPath path,
                   ParseSnapshotPath(is_bare_name ? "@" + text : text, directory));
  if (std::error_code error; !std::filesystem::equivalent(path.directory, directory, error)) {
    return MakeError(EINVAL, "{} is not a snapshot of {}", QuoteText(text), QuoteText(directory));
  }
  return SnapshotSource::Open(path);
}

}  // namespace diskbound
