#include "frontend/fuse/flag_operations.h"

#include <linux/fs.h>

#include <cstring>

#include "frontend/fuse/dispatch.h"

namespace diskbound {
namespace {

// The flags' bits in one of Linux's two interfaces. The argument of either starts with 32 of them.
struct FlagEncoding {
  uint32_t immutable_bit = 0;
  uint32_t append_only_bit = 0;
  size_t argument_size = 0;
};

constexpr FlagEncoding kFlagsEncoding = {FS_IMMUTABLE_FL, FS_APPEND_FL, sizeof(uint32_t)};
constexpr FlagEncoding kFsxattrEncoding = {FS_XFLAG_IMMUTABLE, FS_XFLAG_APPEND, sizeof(fsxattr)};

Task<Status> GetFlags(Request& request, fuse_ino_t node_id, FlagEncoding encoding) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await request.GetFilesystem().GetPermissions(request.GetInode(node_id)));
  const fsxattr output = {.fsx_xflags =
                              (attributes.flags.is_immutable ? encoding.immutable_bit : 0) |
                              (attributes.flags.is_append_only ? encoding.append_only_bit : 0)};
  request.Reply(fuse_reply_ioctl, 0, &output, encoding.argument_size);
  co_return Status();
}

Task<Status> SetFlags(Request& request, fuse_ino_t node_id, FlagEncoding encoding,
                      std::string input) {
  fsxattr values{};
  std::memcpy(&values, input.data(), std::min(input.size(), encoding.argument_size));
  if ((values.fsx_xflags & ~(encoding.immutable_bit | encoding.append_only_bit)) != 0 ||
      values.fsx_extsize != 0 || values.fsx_projid != 0 || values.fsx_cowextsize != 0) {
    co_return MakeError(EOPNOTSUPP);
  }
  const AttributeChanges changes = {
      .flags = ProtectionFlags{(values.fsx_xflags & encoding.immutable_bit) != 0,
                               (values.fsx_xflags & encoding.append_only_bit) != 0}};
  MountState& mount = request.GetMount();
  const InodeId id = request.GetInode(node_id);
  mount.kernel_cache.RecordInodeLock(request.GetKernelInode(node_id));
  CO_RETURN_IF_ERROR(co_await mount.filesystem.SetAttributes(request.GetCaller(), id, changes));
  // Taking the write lock has removed the writable pages of peers, but not those of this kernel.
  if (values.fsx_xflags != 0) {
    CO_RETURN_IF_ERROR(ConvertTimeoutToIoError(
        co_await mount.kernel_cache.WriteBackPagesWithTimeout(id), "chattr"));
  }
  request.Reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return Status();
}

}  // namespace

bool DispatchFlagCommand(fuse_req_t request, fuse_ino_t node_id, uint32_t command,
                         std::string_view input) {
  const FlagEncoding encoding =
      command == FS_IOC_GETFLAGS || command == FS_IOC_SETFLAGS ? kFlagsEncoding : kFsxattrEncoding;
  switch (command) {
    case FS_IOC_GETFLAGS:
    case FS_IOC_FSGETXATTR:
      SpawnRequest<GetFlags>(request, node_id, encoding);
      return true;
    case FS_IOC_SETFLAGS:
    case FS_IOC_FSSETXATTR:
      SpawnRequest<SetFlags>(request, node_id, encoding, std::string(input));
      return true;
    default:
      return false;
  }
}

}  // namespace diskbound
