// Creates the members of an archive in one directory. Each replaces an existing entry other than a
// directory, and is durable on return. Errors start with the member's path.
#pragma once

#include "tools/backup/member.h"

namespace diskbound {

// Passes the data of a file to its argument, in order and without the holes.
using DataWriter = std::function<Status(uint64_t offset, std::string_view data)>;
using DataSource = std::function<Status(const DataWriter&)>;

struct BufferedMember {
  // Whether PublishMembers takes it.
  [[nodiscard]] bool IsPlainFile() const {
    return member.GetType() == S_IFREG && !member.IsHardLink() && !member.data_ranges &&
           member.attributes.extended_attributes.empty();
  }

  Member member;
  // The ranges of Member::ListDataRanges, one after the other.
  std::string data;
};

// For any member but a directory or a hard link.
Status CreateMember(const OwnedDescriptor& directory, const Member& member,
                    const DataSource& read_data);
Status CreateBufferedMember(const OwnedDescriptor& directory, const BufferedMember& buffered);

// Like CreateBufferedMember for each, in one call of base/publish_protocol.h.
Status PublishMembers(const OwnedDescriptor& directory,
                      const std::vector<const BufferedMember*>& files);

// `staging` is for RunWithSuspendedMark.
Status CreateHardLink(const OwnedDescriptor& root, const OwnedDescriptor& staging,
                      const OwnedDescriptor& directory, const Member& member);

// Lets the caller add entries to an existing directory, which inherit no ACL.
Status PrepareExistingDirectory(const OwnedDescriptor& directory);

// Gives `directory` exactly the attributes of `member`. Unless `is_new`, it may have others.
Status ApplyDirectoryAttributes(const OwnedDescriptor& directory, const Member& member,
                                bool is_new);

}  // namespace diskbound
