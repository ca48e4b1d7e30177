#include "tools/restore/node_requests.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>

namespace diskbound {
namespace {

// A name that this truncates is still too long for the node.
repair_protocol::Text EncodeEntryName(const std::string& name) {
  repair_protocol::Text text{};
  name.copy(text.data(), text.size() - 1);
  return text;
}

}  // namespace

tl::unexpected<Error> MakeDamagedAttachmentError() {
  return MakeError(repair_protocol::kDamagedAttachmentError,
                   "its extended attributes or its lock table are damaged, and its data is intact; "
                   "replace it with a copy of itself, or delete it and restore it");
}

Result<std::string> RequestRepair(int directory, const std::string& name) {
  struct statfs filesystem{};
  if (fstatfs(directory, &filesystem) == 0 && filesystem.f_type != FUSE_SUPER_MAGIC) {
    return MakeError(ENOTTY);
  }
  ASSIGN_OR_RETURN(const OwnedDescriptor channel,
                   OpenDescriptor(directory, ".", O_TMPFILE | O_WRONLY, "write to its directory"));
  repair_protocol::Text text = EncodeEntryName(name);
  if (ioctl(channel.Get(), repair_protocol::kCommand, text.data()) >= 0) {
    return std::string(text.begin(), std::ranges::find(text, '\0'));
  }
  switch (errno) {
    case repair_protocol::kDamagedAttachmentError:
      return MakeDamagedAttachmentError();
    case EBUSY:
      return MakeError(EBUSY, "it is damaged, and a program keeps changing it; stop that program");
    default:
      return MakeCallError("repair it");
  }
}

Result<repair_protocol::EntryState> RequestVerification(int directory, const std::string& name) {
  const int state = ioctl(directory, repair_protocol::kVerifyCommand, EncodeEntryName(name).data());
  // A FUSE filesystem without any ioctl gives ENOSYS.
  if (state < 0 && (errno == ENOTTY || errno == ENOSYS)) {
    return MakeError(ENOTTY, "TARGET is not on a Diskbound mount");
  }
  RETURN_IF_ERROR(CheckCall(state, "verify the target"));
  return static_cast<repair_protocol::EntryState>(state);
}

Status CheckNoLostWrites(const OwnedDescriptor& file, std::string_view subject) {
  constexpr const char* kAttributeName = "user.diskbound.lost_writes";
  if (getxattr(file.GetPath().c_str(), kAttributeName, nullptr, 0) >= 0) {
    return MakeError(EIO,
                     "{} may have lost unsynced writes; delete it, or accept its contents with "
                     "setfattr -x {} FILE, and repeat the restore",
                     subject, kAttributeName);
  }
  // EACCES: the caller may not read the file. ENOENT and ESTALE: a peer has deleted it.
  if (errno == ENODATA || errno == EOPNOTSUPP || errno == EACCES || errno == ENOENT ||
      errno == ESTALE) {
    return {};
  }
  return MakeCallError("check for lost writes");
}

}  // namespace diskbound
