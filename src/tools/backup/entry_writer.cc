#include "tools/backup/entry_writer.h"

#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>

#include "base/publish_protocol.h"
#include "tools/backup/received_marks.h"
#include "tools/backup/tree_operations.h"
#include "tools/restore/pending_copy.h"

namespace diskbound {
namespace {

// Calls `add_name`, and if the name exists, removes it and calls again.
Status ReplaceEntryName(const OwnedDescriptor& directory, const std::string& name,
                        const std::function<Status()>& add_name) {
  if (Status status = add_name(); !HasErrorCode(status, EEXIST)) {
    return status;
  }
  RETURN_IF_ERROR(CheckCall(unlinkat(directory.Get(), name.c_str(), 0), "replace it"));
  return add_name();
}

Status WriteMemberData(const OwnedDescriptor& file, uint64_t size, const DataSource& read_data) {
  uint64_t end = 0;
  RETURN_IF_ERROR(read_data([&](uint64_t offset, std::string_view data) {
    end = offset + data.size();
    return WriteExactly(file, offset, data, "write it");
  }));
  return end == size ? Status() : CheckCall(ftruncate(file.Get(), size), "extend it");
}

std::string EncodePublishBatch(const std::vector<const BufferedMember*>& files) {
  namespace protocol = publish_protocol;
  std::string batch(sizeof(protocol::BatchHeader), '\0');
  const auto append = [&](const auto& structure) {
    batch.append(reinterpret_cast<const char*>(&structure), sizeof(structure));
  };
  for (const BufferedMember* file : files) {
    const std::string name = GetLastName(file->member.path);
    const struct stat& status = file->member.attributes.status;
    const bool has_owner = file->member.attributes.has_owner;
    append(protocol::FileHeader{.path_size = static_cast<uint32_t>(name.size()),
                                .data_size = static_cast<uint32_t>(file->data.size()),
                                .mode = status.st_mode & ALLPERMS,
                                .flags = protocol::kReplaceFlag | protocol::kAttributesFlag});
    append(protocol::FileAttributes{has_owner ? status.st_uid : UINT32_MAX,
                                    has_owner ? status.st_gid : UINT32_MAX,
                                    ConvertToNanoseconds(status.st_atim).value(),
                                    ConvertToNanoseconds(status.st_mtim).value()});
    batch += name;
    batch += file->data;
  }
  const protocol::BatchHeader header = {static_cast<uint32_t>(batch.size()),
                                        static_cast<uint32_t>(files.size())};
  std::memcpy(batch.data(), &header, sizeof(header));
  return batch;
}

Result<publish_protocol::Outcomes> SendPublishBatch(const OwnedDescriptor& directory,
                                                    const std::string& batch) {
  constexpr std::string_view kAction = "create its files";
  ASSIGN_OR_RETURN(const OwnedDescriptor channel,
                   OpenDescriptor(directory.Get(), ".", O_TMPFILE | O_EXCL | O_WRONLY, kAction));
  RETURN_IF_ERROR(CheckCall(ioctl(channel.Get(), publish_protocol::kOpenChannelCommand), kAction));
  RETURN_IF_ERROR(WriteExactly(channel, 0, batch, kAction));
  publish_protocol::Outcomes outcomes{};
  RETURN_IF_ERROR(
      CheckCall(ioctl(channel.Get(), publish_protocol::kCommitCommand, outcomes.data()), kAction));
  return outcomes;
}

}  // namespace

Status CreateMember(const OwnedDescriptor& directory, const Member& member,
                    const DataSource& read_data) {
  const std::string name = GetLastName(member.path);
  PendingCopy copy(directory.Get(), kReceivePrefix);
  const Status status = copy.Create(member.attributes, [&](const OwnedDescriptor& file) {
    return WriteMemberData(file, member.GetSize(), read_data);
  });
  return AddPathToError("." + member.path, status.and_then([&] {
    return ReplaceEntryName(directory, name, [&] { return copy.Publish(name); });
  }));
}

Status CreateBufferedMember(const OwnedDescriptor& directory, const BufferedMember& buffered) {
  return CreateMember(directory, buffered.member, [&](const DataWriter& write) -> Status {
    std::string_view data = buffered.data;
    for (const DataRange& range : buffered.member.ListDataRanges()) {
      RETURN_IF_ERROR(write(range.offset, data.substr(0, range.size)));
      data.remove_prefix(range.size);
    }
    return {};
  });
}

Status PublishMembers(const OwnedDescriptor& directory,
                      const std::vector<const BufferedMember*>& files) {
  if (files.empty()) {
    return {};
  }
  const auto outcomes = SendPublishBatch(directory, EncodePublishBatch(files));
  for (size_t index = 0; index < files.size(); ++index) {
    // The node refuses a batch in a directory whose path exceeds PATH_MAX, and a name that a nested
    // mount has. Single calls succeed then, and otherwise describe the error.
    if (!outcomes || outcomes->at(index) != 0) {
      RETURN_IF_ERROR(CreateBufferedMember(directory, *files[index]));
    }
  }
  return {};
}

Status CreateHardLink(const OwnedDescriptor& root, const OwnedDescriptor& staging,
                      const OwnedDescriptor& directory, const Member& member) {
  const std::string name = GetLastName(member.path);
  const std::string& source_path = member.hard_link_source;
  const auto create = [&]() -> Status {
    const std::string source_name = GetLastName(source_path);
    ASSIGN_OR_RETURN(const OwnedDescriptor parent,
                     OpenBeneath(root, GetParentPath(source_path), O_PATH | O_DIRECTORY));
    ASSIGN_OR_RETURN(const OwnedDescriptor source,
                     OpenWithinMount(parent.Get(), source_name, O_PATH | O_NOFOLLOW));
    return RunWithSuspendedMark(staging, parent, source_name, PathSide::kResult, source_path, [&] {
      return ReplaceEntryName(directory, name,
                              [&] { return AddLink(source, directory.Get(), name); });
    });
  };
  return AddPathToError("." + member.path, create());
}

Status PrepareExistingDirectory(const OwnedDescriptor& directory) {
  RETURN_IF_ERROR(MakeDirectoryWritable(directory));
  if (removexattr(directory.GetPath().c_str(), kDefaultAclName) < 0 && errno != ENODATA &&
      errno != EOPNOTSUPP) {
    return MakeCallError("remove its default ACL");
  }
  return {};
}

Status ApplyDirectoryAttributes(const OwnedDescriptor& directory, const Member& member,
                                bool is_new) {
  const auto apply = [&]() -> Status {
    const std::string path = directory.GetPath();
    ASSIGN_OR_RETURN(const std::vector<std::string> names,
                     is_new ? std::vector<std::string>() : ListAttributeNames(path));
    for (const std::string& name : names) {
      RETURN_IF_ERROR(
          CheckCall(removexattr(path.c_str(), name.c_str()), "remove an extended attribute"));
    }
    ASSIGN_OR_RETURN(const struct stat current, directory.ReadStatus());
    RETURN_IF_ERROR(ApplyAttributes(directory, current, member.attributes));
    return ApplyTimes(directory, member.attributes.status);
  };
  return AddPathToError("." + member.path, apply());
}

}  // namespace diskbound
