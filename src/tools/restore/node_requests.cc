#include "tools/restore/node_requests.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>

namespace diskbound {
namespace {

constexpr const char* kLostWritesName = "user.diskbound.lost_writes";

// A name that this truncates is still too long for the node.
repair_protocol::Text EncodeEntryName(const std::string& name) {
  repair_protocol::Text text{};
  name.copy(text.data(), text.size() - 1);
  return text;
}

}  // namespace

tl::unexpected<Error> MakeDamagedAttachmentError() {
  return MakeError(repair_protocol::kDamagedAttachmentError,
                   "its extended attributes, its ACL or its lock table are damaged, and its data "
                   "is intact; replace it with a copy of itself, or delete it and restore it");
}

tl::unexpected<Error> MakeLostWritesError(std::string_view subject) {
  return MakeError(EIO,
                   "{} may have lost unsynced writes; delete it, or accept its contents with "
                   "setfattr -x {} FILE (from a snapshot, with cp), and repeat the restore",
                   subject, kLostWritesName);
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
    case repair_protocol::kProjectRootError:
      return MakeError(
          EXDEV, "it is the damaged root of a project, which needs `diskbound fsck --repair`");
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

Status CheckDirectoryIsIntact(int directory) {
  ASSIGN_OR_RETURN(const repair_protocol::EntryState state, RequestVerification(directory, "."));
  if (state == repair_protocol::EntryState::kDamagedDirectory) {
    return MakeError(
        EIO, "it is a damaged directory; run `diskbound repair` on it, and repeat the restore");
  }
  return {};
}

Result<bool> HasLostWrites(const OwnedDescriptor& file) {
  if (getxattr(file.GetPath().c_str(), kLostWritesName, nullptr, 0) >= 0) {
    return true;
  }
  // ENOENT and ESTALE: a peer has deleted it.
  if (errno == ENODATA || errno == EOPNOTSUPP || errno == ENOENT || errno == ESTALE) {
    return false;
  }
  return MakeCallError("check for lost writes");
}

Status MarkLostWrites(const OwnedDescriptor& file) {
  constexpr std::string_view kValue = "restore";
  return CheckCall(
      setxattr(file.GetPath().c_str(), kLostWritesName, kValue.data(), kValue.size(), 0),
      "mark it");
}

Status ClearLostWrites(const OwnedDescriptor& file) {
  return CheckCall(removexattr(file.GetPath().c_str(), kLostWritesName), "clear its mark");
}

}  // namespace diskbound
