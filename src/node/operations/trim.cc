// `diskbound trim`.
#include "node/api/filesystem.h"
#include "node/inode/permissions.h"
#include "node/operations/call.h"

namespace diskbound {
namespace {

Task<Result<trim_protocol::Step>> TrimGroups(Node& /*node*/, Session& session,
                                             const Credentials& caller, uint64_t first_group) {
  if (!IsAdministrator(caller)) {
    co_return MakeError(EPERM);
  }
  // Not the caller's context, whose cancellation would keep the blocks from being freed again.
  CallContext context;
  context.label = "trim";
  co_return co_await session.GetAllocator().TrimFreeSpace(first_group).WithContext(context);
}

}  // namespace

Task<Result<trim_protocol::Step>> Filesystem::TrimFreeSpace(const Credentials& caller,
                                                            uint64_t first_group) {
  return RunCall<TrimGroups>(*node_, CallType::kQuery, caller, first_group);
}

}  // namespace diskbound
