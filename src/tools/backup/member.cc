#include "tools/backup/member.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <xxhash.h>

#include <climits>

#include "tools/admin/text.h"

namespace diskbound {

uint64_t ComputeAttributeHash(const Member& member) {
  const CopiedAttributes& attributes = member.attributes;
  const struct stat& status = attributes.status;
  const bool is_device = S_ISCHR(status.st_mode) || S_ISBLK(status.st_mode);
  std::string text = fmt::format(
      "{} {} {} {} {} {} {} {} {}", S_ISLNK(status.st_mode) ? S_IFLNK : status.st_mode,
      attributes.has_owner ? status.st_uid : 0, attributes.has_owner ? status.st_gid : 0,
      member.GetSize(), status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
      is_device ? status.st_rdev : 0, attributes.link_target.size(), attributes.link_target);
  for (const auto& [name, value] : attributes.extended_attributes) {
    text += fmt::format(" {} {} {}{}", name.size(), value.size(), name, value);
  }
  return XXH3_64bits(text.data(), text.size());
}

std::optional<int64_t> ConvertToNanoseconds(const timespec& time) {
  const __int128 nanoseconds = __int128{time.tv_sec} * 1'000'000'000 + time.tv_nsec;
  return nanoseconds > INT64_MIN && nanoseconds <= INT64_MAX ? std::optional<int64_t>(nanoseconds)
                                                             : std::nullopt;
}

tl::unexpected<Error> MakePathError(std::string_view path, const Error& error) {
  return MakeError(error.code, "{}: {}", QuoteText(path), error.ToString());
}

Status CheckEntryPath(const std::string& path) {
  const auto is_invalid = [](absl::string_view name) {
    return name.empty() || name == "." || name == ".." || name.size() > NAME_MAX;
  };
  if (path.starts_with('/')) {
    const std::vector<std::string> names = absl::StrSplit(path.substr(1), '/');
    if (std::ranges::none_of(names, is_invalid) && names.front() != ".snapshots") {
      return {};
    }
  }
  return MakeError(EBADMSG, "it has the invalid path {}", QuoteText("." + path));
}

Result<OwnedDescriptor> OpenBeneath(const OwnedDescriptor& root, std::string_view path, int flags) {
  OwnedDescriptor directory;
  int parent = root.Get();
  while (path.size() >= PATH_MAX) {
    const size_t end = path.rfind('/', PATH_MAX - 1);
    ASSIGN_OR_RETURN(directory, OpenWithinMount(parent, std::string(path.substr(1, end - 1)),
                                                O_PATH | O_DIRECTORY));
    parent = directory.Get();
    path.remove_prefix(end);
  }
  return OpenWithinMount(parent, path.empty() ? "." : std::string(path.substr(1)), flags);
}

}  // namespace diskbound
