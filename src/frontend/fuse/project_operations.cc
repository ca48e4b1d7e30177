// Serves protocol/project_protocol.h.
#include "format/snapshot_ids.h"
#include "frontend/fuse/admin_operations.h"
#include "node/api/projects.h"

namespace diskbound {
namespace {

template <typename Value>
Result<Bytes> EncodeResult(const Result<Value>& result) {
  return result.map([](const auto&... value) {
    Bytes bytes;
    ((bytes = admin_protocol::EncodeValue(value)), ...);
    return bytes;
  });
}

template <auto Method, typename... Argument>
Task<Result<Bytes>> CallProjects(Request& request, KernelInode subject, Bytes bytes) {
  const InodeId directory = subject.id;
  if (IsSnapshotInode(directory)) {
    co_return MakeError(EINVAL, "a directory of a snapshot; expected one of a project");
  }
  Projects projects(request.GetFilesystem());
  if constexpr (sizeof...(Argument) == 0) {
    co_return EncodeResult(co_await (projects.*Method)(request.GetCaller(), directory));
  } else {
    CO_ASSIGN_OR_RETURN(auto argument, admin_protocol::DecodeValue<Argument...>(bytes));
    co_return EncodeResult(co_await (projects.*Method)(request.GetCaller(), directory, argument));
  }
}

}  // namespace

void AddProjectHandlers(AdminHandlers& handlers) {
  namespace protocol = project_protocol;
  const auto add_change = [&](admin_protocol::Operation operation, auto run) {
    handlers[operation] = {.run = run, .changes_volume = true};
  };
  handlers[protocol::kListProjects] = {
      CallProjects<&Projects::ListProjects, protocol::ListRequest>};
  add_change(protocol::kCreateProject, CallProjects<&Projects::CreateProject>);
  add_change(protocol::kDeleteProject, CallProjects<&Projects::DeleteProject>);
  add_change(protocol::kSetSchedule, CallProjects<&Projects::SetSchedule, protocol::Schedule>);
  add_change(protocol::kCreateSnapshot,
             CallProjects<&Projects::CreateSnapshot, protocol::SnapshotRequest>);
  add_change(protocol::kDeleteSnapshot,
             CallProjects<&Projects::DeleteSnapshot, protocol::SnapshotRequest>);
  add_change(protocol::kSetQuota, CallProjects<&Projects::SetQuota, protocol::QuotaRequest>);
  add_change(protocol::kRecountProject, CallProjects<&Projects::RecountProject>);
  add_change(protocol::kSetHold, CallProjects<&Projects::SetHold, protocol::HoldRequest>);
}

}  // namespace diskbound
