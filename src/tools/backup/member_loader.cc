#include "tools/backup/member_loader.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <unistd.h>

#include "tools/restore/node_requests.h"

namespace diskbound {
namespace {

struct stat ConvertFetchedToStatus(const FetchedFile& file) {
  struct stat status{};
  status.st_mode = file.mode;
  status.st_uid = file.uid;
  status.st_gid = file.gid;
  status.st_rdev = file.device_number;
  status.st_size = file.size;
  status.st_atim = absl::ToTimespec(absl::FromUnixNanos(file.access_time));
  status.st_mtim = absl::ToTimespec(absl::FromUnixNanos(file.modification_time));
  return status;
}

Result<std::vector<DataRange>> FindDataRanges(const OwnedDescriptor& file, off_t size) {
  std::vector<DataRange> ranges;
  for (off_t end = 0; end < size;) {
    const off_t start = lseek(file.Get(), end, SEEK_DATA);
    if (start < 0 && errno == ENXIO) {
      break;
    }
    end = start < 0 ? start : lseek(file.Get(), start, SEEK_HOLE);
    RETURN_IF_ERROR(CheckCall(end, "find its holes"));
    ranges.push_back({static_cast<uint64_t>(start), static_cast<uint64_t>(end - start)});
  }
  return ranges;
}

// For a file whose data the fetch has not returned.
Status LoadFileData(const OwnedDescriptor& file, const FetchedFile& fetched, LoadedMember& loaded) {
  Member& member = loaded.member;
  if (fetched.allocated_bytes < fetched.size) {
    ASSIGN_OR_RETURN(member.data_ranges, FindDataRanges(file, fetched.size));
  }
  if (std::min(fetched.allocated_bytes, fetched.size) > kMaxLoadedSize) {
    return {};
  }
  for (const DataRange& range : member.ListDataRanges()) {
    loaded.data.resize(loaded.data.size() + range.size);
    RETURN_IF_ERROR(ReadExactly(file, range.offset, std::span(loaded.data).last(range.size)));
  }
  return {};
}

// Adds what the fetch has not returned, through ordinary calls.
Status CompleteLoadedMember(const SnapshotSource& snapshot, const FetchedFile& fetched,
                            LoadedMember& loaded) {
  Member& member = loaded.member;
  ASSIGN_OR_RETURN(member, LoadMemberAttributes(snapshot, member.path, fetched));
  if (S_ISLNK(fetched.mode) && fetched.has_data) {
    member.attributes.link_target = std::exchange(loaded.data, {});
  }
  if (S_ISREG(fetched.mode) && fetched.has_extended_attributes) {
    ASSIGN_OR_RETURN(const OwnedDescriptor file, snapshot.OpenEntry(member.path, O_PATH));
    ASSIGN_OR_RETURN(member.has_lost_writes,
                     AddPathToError(snapshot.Describe(member.path), HasLostWrites(file)));
  }
  if (!S_ISREG(fetched.mode) || fetched.has_data) {
    return {};
  }
  ASSIGN_OR_RETURN(const OwnedDescriptor file, OpenMemberData(snapshot, member.path));
  return AddPathToError(snapshot.Describe(member.path), LoadFileData(file, fetched, loaded));
}

}  // namespace

Result<Member> LoadMemberAttributes(const SnapshotSource& snapshot, const std::string& path,
                                    const FetchedFile& fetched) {
  Member member = {.path = path, .attributes = {.status = ConvertFetchedToStatus(fetched)}};
  if (fetched.has_extended_attributes || (S_ISLNK(fetched.mode) && !fetched.has_data)) {
    ASSIGN_OR_RETURN(const OwnedDescriptor file, snapshot.OpenEntry(path, O_PATH | O_NOFOLLOW));
    ASSIGN_OR_RETURN(member.attributes,
                     AddPathToError(snapshot.Describe(path),
                                    ReadCopiedAttributes(file, member.attributes.status, {})));
  }
  return member;
}

Result<OwnedDescriptor> OpenMemberData(const SnapshotSource& snapshot, const std::string& path) {
  // The page cache would only lose its other contents.
  return snapshot.OpenEntry(path, O_RDONLY | O_DIRECT);
}

Result<std::vector<LoadedMember>> LoadMembers(const SnapshotSource& snapshot,
                                              const std::vector<PlannedMember>& planned) {
  std::vector<std::string> names;
  bool needs_data = false;
  for (const PlannedMember& member : planned) {
    names.push_back(member.path.empty() ? "." : GetLastName(member.path));
    needs_data |= member.type != S_IFDIR && member.hard_link_source.empty();
  }
  ASSIGN_OR_RETURN(const FetchedFiles fetched,
                   snapshot.Fetch(GetParentPath(planned.front().path), names,
                                  needs_data ? FetchDetail::kData : FetchDetail::kAttributes));
  std::string_view data(reinterpret_cast<const char*>(fetched.data.data()), fetched.data.size());
  std::vector<LoadedMember> members(planned.size());
  for (size_t index = 0; index < planned.size(); ++index) {
    const FetchedFile& file = fetched.files.at(index);
    CHECK((file.mode & S_IFMT) == planned[index].type);
    LoadedMember& loaded = members[index];
    loaded = {.member = {.path = planned[index].path,
                         .attributes = {.status = ConvertFetchedToStatus(file)},
                         .hard_link_source = planned[index].hard_link_source},
              .data = std::string(data.substr(0, file.has_data ? file.size : 0)),
              .is_nested_project = file.is_nested_project};
    data.remove_prefix(loaded.data.size());
    if (!loaded.member.IsHardLink()) {
      RETURN_IF_ERROR(CompleteLoadedMember(snapshot, file, loaded));
    }
  }
  return members;
}

}  // namespace diskbound
