// Serves protocol/backup_protocol.h.
#include "frontend/fuse/admin_operations.h"
#include "node/api/authority.h"
#include "node/api/backups.h"

namespace diskbound {
namespace {

// A result stays in memory until its caller has read it or closed the directory.
Status CheckUnreadResults(Request& request) {
  constexpr size_t kMaxUnreadBytes = 512 << 20;
  size_t size = 0;
  for (const auto& [handle, result] : request.GetMount().admin_results) {
    size += result.size();
  }
  return size <= kMaxUnreadBytes || IsRoot(request.GetCaller())
             ? Status()
             : MakeError(ENOBUFS, "programs have not read {} bytes of the node's results", size);
}

Task<Result<Bytes>> ServeFileFetch(Request& request, KernelInode directory, Bytes argument) {
  CO_ASSIGN_OR_RETURN(auto fetch,
                      admin_protocol::DecodeValue<backup_protocol::FetchRequest>(argument));
  CO_ASSIGN_OR_RETURN(backup_protocol::FetchedFiles fetched,
                      co_await Backups(request.GetFilesystem())
                          .FetchFiles(request.GetCaller(), directory.id, std::move(fetch)));
  CO_RETURN_IF_ERROR(CheckUnreadResults(request));
  const Authority& authority = *request.GetCaller().authority;
  for (backup_protocol::FetchedFile& file : fetched.files) {
    file.uid = authority.uid_map.GetVisibleId(file.uid);
    file.gid = authority.gid_map.GetVisibleId(file.gid);
  }
  Bytes result = std::move(fetched.data);
  const size_t data_size = result.size();
  Encoder encoder(result);
  encoder(fetched);
  encoder(static_cast<uint32_t>(result.size() - data_size));
  co_return result;
}

Task<Result<Bytes>> ServeChangeHints(Request& request, KernelInode root, Bytes argument) {
  CO_ASSIGN_OR_RETURN(const auto snapshots,
                      admin_protocol::DecodeValue<backup_protocol::ChangeRequest>(argument));
  CO_ASSIGN_OR_RETURN(const backup_protocol::ChangeHints hints,
                      co_await Backups(request.GetFilesystem())
                          .ListChangeHints(request.GetCaller(), root.id, snapshots));
  CO_RETURN_IF_ERROR(CheckUnreadResults(request));
  co_return admin_protocol::EncodeValue(hints);
}

}  // namespace

void AddBackupHandlers(AdminHandlers& handlers) {
  handlers[backup_protocol::kFetchFiles] = {ServeFileFetch};
  handlers[backup_protocol::kListChangeHints] = {ServeChangeHints};
}

}  // namespace diskbound
