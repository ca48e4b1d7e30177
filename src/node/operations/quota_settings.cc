// SetQuota and RecountProject.
#include "node/api/projects.h"
#include "node/operations/call.h"
#include "node/operations/project_root.h"
#include "node/projects/snapshot_changes.h"

namespace diskbound {
namespace {

using project_protocol::QuotaRequest;

Task<Status> ChangeQuota(Node& node, Session& session, const Credentials& caller, InodeId root,
                         QuotaRequest request) {
  CO_RETURN_IF_ERROR(CheckProjectAdministrator(caller, "set a quota"));
  uint32_t epoch = 0;
  ProjectEntry entry;
  CO_RETURN_IF_ERROR(co_await ChangeCatalog(
      session, node.catalog,
      [&](Transaction& transaction, const Catalog& catalog, CatalogEditor& editor) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(entry, GetProjectEntry(node, catalog, root));
        epoch = transaction.GetEpoch();
        entry.max_bytes = request.sets_max_bytes ? request.max_bytes : entry.max_bytes;
        entry.max_files = request.sets_max_files ? request.max_files : entry.max_files;
        if (!entry.HasUsage()) {
          entry.requested_count_epoch = epoch + 1;
        }
        co_return co_await editor.PutProject(entry);
      }));
  // Every node reads the catalog after a cut.
  CO_RETURN_IF_ERROR(co_await session.GetRunner().GetEpochGate().EndEpoch(epoch));
  if (entry.NeedsRecount()) {
    co_await node.recounter.StartRecount(session, root);
  }
  co_return Status();
}

Task<Status> BeginRecount(Node& node, Session& session, const Credentials& caller, InodeId root) {
  CO_RETURN_IF_ERROR(CheckProjectAdministrator(caller, "recount a project"));
  CO_RETURN_IF_ERROR(
      co_await EditProjectEntry(node, session, root, [](ProjectEntry&) {}, Visibility::kInternal));
  co_return co_await node.recounter.RequestRecount(session, root, /*only_if_counted=*/false);
}

}  // namespace

Task<Status> Projects::SetQuota(const Credentials& caller, InodeId root, QuotaRequest request) {
  return RunCall<ChangeQuota>(node_, CallType::kFileChange, caller, root, request);
}

Task<Status> Projects::RecountProject(const Credentials& caller, InodeId root) {
  return RunCall<BeginRecount>(node_, CallType::kFileChange, caller, root);
}

}  // namespace diskbound
