#include "frontend/fuse/admin_operations.h"

#include "frontend/fuse/dispatch.h"
#include "frontend/linux/mount_table.h"

namespace diskbound {
namespace {

using admin_protocol::Message;
using admin_protocol::Operation;

// The kernel resolves no name of the tree, so the removal would include what a mount hides or makes
// read-only.
Task<Status> CheckTreeHasNoMount(Request& request, fuse_ino_t directory, std::string name) {
  MountState& mount = request.GetMount();
  const std::optional<std::string> parent = mount.node_ids.FindPath(directory);
  if (!parent) {
    co_return MakeError(ESTALE, "the path of its parent directory is unknown");
  }
  const auto check = std::bind_front(CheckNoMountInTree, request.GetThreadId(),
                                     mount.holders.GetDevice().value_or(""), *parent + name);
  co_return (co_await mount.workers.RunFunction(check))
      .value_or(MakeError(ErrorKind::kUnavailable, "reading the mount points timed out"));
}

Task<Result<Bytes>> RemoveTree(Request& request, KernelInode directory, Bytes argument) {
  const EntryName entry = {directory.id, std::string(argument.begin(), argument.end())};
  CO_RETURN_IF_ERROR(CheckName(entry.name));
  CO_RETURN_IF_ERROR(co_await CheckTreeHasNoMount(request, directory.node_id, entry.name));
  CO_RETURN_IF_ERROR(co_await request.GetFilesystem().RemoveTree(request.GetCaller(), entry));
  co_return Bytes();
}

AdminHandlers CreateAdminHandlers() {
  AdminHandlers handlers;
  handlers[admin_protocol::kRemoveTree] = {.run = RemoveTree, .changes_volume = true};
  AddBackupHandlers(handlers);
  AddProjectHandlers(handlers);
  return handlers;
}

Status TakeWriteIntent(Request& request, fuse_ino_t node_id, Operation operation) {
  auto& intents = request.GetMount().write_intents;
  const WriteIntent* const found = intents.Find(request.GetThreadId());
  const WriteIntent intent = found != nullptr ? *found : WriteIntent();
  intents.Erase(request.GetThreadId());
  if (intent.directory != request.GetInode(node_id)) {
    return MakeError(EROFS);
  }
  if (operation == admin_protocol::kRemoveTree &&
      !(intent.may_remove_files && intent.may_remove_directories)) {
    return MakeError(EACCES);
  }
  return {};
}

Task<Result<Bytes>> RunAdminOperation(Request& request, fuse_ino_t node_id,
                                      const Message& message) {
  static const AdminHandlers kHandlers = CreateAdminHandlers();
  const auto handler = kHandlers.find(message.operation);
  if (handler == kHandlers.end()) {
    co_return MakeError(EOPNOTSUPP, "the node does not know operation {}; it runs another release",
                        fmt::underlying(message.operation));
  }
  if (handler->second.changes_volume) {
    CO_RETURN_IF_ERROR(TakeWriteIntent(request, node_id, message.operation));
  }
  const std::span argument = std::span(message.data).first(message.size);
  co_return co_await handler->second.run(request, request.GetKernelInode(node_id),
                                         Bytes(argument.begin(), argument.end()));
}

// Copies the result on `handle` from `message.offset` on into `message`. Returns the reply's size.
Result<size_t> CopyResultPart(MountState& mount, uint64_t handle, Message& message) {
  const auto result = mount.admin_results.find(handle);
  if (result == mount.admin_results.end() || message.offset > result->second.size()) {
    return MakeError(EINVAL);
  }
  message.total_size = result->second.size();
  message.size = std::min(message.data.size(), message.total_size - message.offset);
  std::ranges::copy(std::span(result->second).subspan(message.offset, message.size),
                    message.data.begin());
  if (message.offset + message.size == message.total_size) {
    mount.admin_results.erase(result);
  }
  return offsetof(Message, data) + message.size;
}

Task<Status> RunAdminCommand(Request& request, fuse_ino_t node_id, uint64_t handle,
                             std::unique_ptr<Message> message) {
  Result<Bytes> result = co_await RunAdminOperation(request, node_id, *message);
  *message = {.error_code = result ? 0 : result.error().code};
  if (!result) {
    const std::string text = result.error().ToString();
    result = Bytes(text.begin(), text.end());
  }
  request.GetMount().admin_results[handle] = std::move(*result);
  CO_ASSIGN_OR_RETURN(const size_t size, CopyResultPart(request.GetMount(), handle, *message));
  request.Reply(fuse_reply_ioctl, 0, message.get(), size);
  co_return Status();
}

}  // namespace

void DispatchAdminCommand(fuse_req_t request, fuse_ino_t node_id, uint64_t handle,
                          std::string_view input) {
  auto message = std::make_unique<Message>();
  std::memcpy(message.get(), input.data(), std::min(input.size(), sizeof(Message)));
  const bool is_valid = message->size <= message->data.size();
  if (is_valid && message->operation != Operation::kContinue) {
    SpawnRequest<RunAdminCommand>(request, node_id, handle, std::move(message));
    return;
  }
  // A further part of a result needs no Request, which would read the caller's authority again.
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  if (const auto size = is_valid ? CopyResultPart(mount, handle, *message) : MakeError(EINVAL)) {
    fuse_reply_ioctl(request, 0, message.get(), *size);
  } else {
    fuse_reply_err(request, size.error().code);
  }
}

}  // namespace diskbound
