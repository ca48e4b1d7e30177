// The ioctl commands of the client library and of `diskbound`.
#include "base/bulk_protocol.h"
#include "base/publish_protocol.h"
#include "base/repair_protocol.h"
#include "frontend/fuse/admin_operations.h"
#include "frontend/fuse/bulk_operations.h"
#include "frontend/fuse/dispatch.h"
#include "frontend/fuse/flag_operations.h"
#include "frontend/linux/mount_table.h"

namespace diskbound {
namespace {

Task<Status> OpenPublishChannel(Request& request, fuse_ino_t node_id, FileHandle handle) {
  MountState& mount = request.GetMount();
  const std::optional<InodeId> directory =
      mount.filesystem.FindUnnamedFileDirectory(request.GetInode(node_id));
  if (!directory) {
    co_return MakeError(EINVAL);
  }
  const uint32_t umask = mount.filesystem.GetUnnamedFileUmask(request.GetInode(node_id));
  const auto read_names = std::bind_front(ReadNestedMountNames, request.GetThreadId(),
                                          mount.holders.GetDevice().value_or(""),
                                          request.GetInode(node_id).block.GetValue());
  CO_ASSIGN_OR_RETURN(MountNames names,
                      (co_await mount.workers.RunFunction(read_names))
                          .value_or(MakeError(ErrorKind::kUnavailable,
                                              "reading the mounts of a publisher timed out")));
  mount.publish_channels.OpenChannel(handle, *directory, umask, std::move(names));
  request.Reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return Status();
}

Task<Status> CommitPublishBatch(Request& request, FileHandle handle) {
  PublishChannels& channels = request.GetMount().publish_channels;
  if (!channels.IsChannel(handle)) {
    co_return MakeError(EINVAL);
  }
  CO_ASSIGN_OR_RETURN(const std::vector<uint16_t> codes,
                      co_await channels.Commit(handle, request.GetCaller(), request.GetThreadId()));
  request.Reply(fuse_reply_ioctl, 0, codes.data(), codes.size() * sizeof(uint16_t));
  co_return Status();
}

Task<Status> TrimFreeSpace(Request& request, uint64_t first_group) {
  CO_ASSIGN_OR_RETURN(
      const trim_protocol::Step step,
      co_await request.GetFilesystem().TrimFreeSpace(request.GetCaller(), first_group));
  request.Reply(fuse_reply_ioctl, 0, &step, sizeof(step));
  co_return Status();
}

// `command` is an int or an unsigned int, depending on the version of libfuse.
template <typename Command>
void DispatchIoctl(fuse_req_t request, fuse_ino_t node_id, Command command, void* /*address*/,
                   fuse_file_info* file, unsigned flags, const void* input, size_t input_size,
                   size_t /*output_size*/) {
  if (trim_protocol::Step step;
      static_cast<uint32_t>(command) == trim_protocol::kCommand && input_size == sizeof(step)) {
    std::memcpy(&step, input, sizeof(step));
    SpawnRequest<TrimFreeSpace>(request, step.next_group);
    return;
  }
  if (DispatchFlagCommand(request, node_id, command,
                          {static_cast<const char*>(input), input_size})) {
    return;
  }
  if ((flags & FUSE_IOCTL_DIR) != 0 &&
      static_cast<uint32_t>(command) == repair_protocol::kVerifyCommand) {
    SpawnRequest<VerifyNamedEntry>(request, node_id,
                                   std::string(static_cast<const char*>(input), input_size));
    return;
  }
  if ((flags & FUSE_IOCTL_DIR) != 0 && static_cast<uint32_t>(command) == admin_protocol::kCommand) {
    DispatchAdminCommand(request, node_id, file->fh, {static_cast<const char*>(input), input_size});
    return;
  }
  if ((flags & FUSE_IOCTL_DIR) != 0 &&
      static_cast<uint32_t>(command) == bulk_protocol::kListCommand) {
    SpawnRequest<ListWithAttributes>(request, node_id, file->fh,
                                     std::string(static_cast<const char*>(input), input_size));
    return;
  }
  switch ((flags & FUSE_IOCTL_DIR) != 0 ? 0 : static_cast<uint32_t>(command)) {
    case publish_protocol::kOpenChannelCommand:
    case publish_protocol::kOpenMaskingChannelCommand:
      SpawnRequest<OpenPublishChannel>(request, node_id, file->fh);
      break;
    case publish_protocol::kCommitCommand:
      SpawnRequest<CommitPublishBatch>(request, file->fh);
      break;
    case repair_protocol::kCommand:
      SpawnRequest<RepairNamedEntry>(request, node_id,
                                     std::string(static_cast<const char*>(input), input_size));
      break;
    default:
      fuse_reply_err(request, ENOTTY);
  }
}

}  // namespace

void AddPublishOperations(fuse_lowlevel_ops& operations) { operations.ioctl = DispatchIoctl; }

}  // namespace diskbound
