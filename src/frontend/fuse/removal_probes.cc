#include "frontend/fuse/removal_probes.h"

#include <sys/stat.h>

#include "frontend/fuse/replies.h"
#include "protocol/admin_protocol.h"

namespace diskbound {
namespace {

using admin_protocol::GetDirectoryProbeName;
using admin_protocol::GetFileProbeName;

Result<WriteIntent*> FindProbedIntent(Request& request, fuse_ino_t parent, std::string_view name) {
  WriteIntent* const intent = request.GetMount().write_intents.Find(request.GetThreadId());
  if (intent == nullptr || intent->directory != request.GetInode(parent) ||
      (name != GetFileProbeName() && name != GetDirectoryProbeName())) {
    return MakeError(ENAMETOOLONG);
  }
  return intent;
}

}  // namespace

Status LookUpRemovalProbe(Request& request, fuse_ino_t parent, std::string_view name) {
  ASSIGN_OR_RETURN(const WriteIntent* const intent, FindProbedIntent(request, parent, name));
  const bool is_file = name == GetFileProbeName();
  // The block's inode is the directory, so no record has either allocation id.
  const InodeId id = {intent->directory.block, intent->directory.allocation_id ^ (is_file ? 1 : 3)};
  ReplyWithEntry(request, parent,
                 {.id = id,
                  .mode = static_cast<uint32_t>(is_file ? S_IFREG : S_IFDIR),
                  .uid = request.GetCaller().uid,
                  .gid = request.GetCaller().gid,
                  .link_count = 1});
  return {};
}

Status RecordRemovalProbe(Request& request, fuse_ino_t parent, std::string_view name) {
  ASSIGN_OR_RETURN(WriteIntent* const intent, FindProbedIntent(request, parent, name));
  (name == GetFileProbeName() ? intent->may_remove_files : intent->may_remove_directories) = true;
  return MakeError(ENOENT);
}

}  // namespace diskbound
