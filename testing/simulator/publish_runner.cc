#include "testing/simulator/publish_runner.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

namespace diskbound {
namespace {

Task<Result<Attributes>> PublishInBatch(Filesystem& filesystem, const Credentials& caller,
                                        const Operation& operation) {
  SharedPublishCall& call = *operation.shared_call;
  const size_t index = call.files.size();
  call.files.push_back({.path = operation.entry.name,
                        .data = operation.GetPayload(),
                        .mode = operation.mode,
                        .replaces = operation.rename_mode == RenameMode::kReplace});
  if (call.files.size() == call.operation_count) {
    // An ioctl is never deferred. Payloads are static, and need no owner.
    CallContext context;
    call.outcomes =
        co_await filesystem.Publish(caller, operation.entry.directory, call.files, nullptr)
            .WithContext(context);
    call.finished.Set();
  }
  co_await call.finished.Wait();
  co_return call.outcomes[index];
}

Task<Result<Attributes>> PublishByLink(Filesystem& filesystem, const Credentials& caller,
                                       const Operation& operation) {
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await filesystem.CreateUnnamed(caller, operation.entry.directory,
                                                        operation.mode, O_WRONLY));
  const absl::Cleanup release_file = [&] {
    filesystem.Release(file.handle);
    filesystem.ForgetInode(file.attributes.id);
  };
  const std::span<const uint8_t> data = operation.GetPayload();
  const uint64_t offset = operation.offset.value_or(0);
  const WriteOptions synchronous = {.is_synchronous = true};
  CO_RETURN_IF_ERROR(
      co_await filesystem.Write(caller, file.handle, 0, data.first(offset), synchronous));
  CO_RETURN_IF_ERROR(co_await filesystem.Write(caller, file.handle, offset, data.subspan(offset)));
  co_return co_await filesystem.Link(caller, file.attributes.id, operation.entry);
}

}  // namespace

Task<Result<Attributes>> RunPublication(Filesystem& filesystem, const Credentials& caller,
                                        const Operation& operation) {
  return (operation.shared_call ? PublishInBatch : PublishByLink)(filesystem, caller, operation);
}

}  // namespace diskbound
