// The calls behind `diskbound events`, `locks` and `stats`.
#include "node/api/filesystem.h"
#include "node/diagnosis/event_writer.h"
#include "node/diagnosis/lock_listing.h"
#include "node/operations/call.h"

namespace diskbound {
namespace {

Task<Result<std::vector<LockDescription>>> ListFileLocks(Node& node, Session& session, InodeId id) {
  // No lock of a snapshot's file is recorded.
  if (IsSnapshotInode(id)) {
    co_return std::vector<LockDescription>();
  }
  co_return co_await DescribeLocks(session, node.advisory_locks, node.lock_queues, id);
}

}  // namespace

Task<Status> Filesystem::RecordEvents(NodeReport report, std::deque<NodeEvent>& events) {
  Session* const session = node_->sessions.GetSession();
  if (session == nullptr) {
    co_return MakeError(ErrorKind::kUnavailable);
  }
  const TaskGroup::Reference reference = session->GetChannel().GetTasks().AddReference();
  co_return co_await WriteEvents(*session, node_name_, std::move(report), events);
}

Task<Result<std::vector<LockDescription>>> Filesystem::ListLocks(InodeId id) {
  return RunCall<ListFileLocks>(*node_, CallType::kQuery, id);
}

std::vector<KindStatistics> Filesystem::GetCommandStatistics() const {
  constexpr std::array kNames = {"read", "write", "compare_and_write", "unmap"};
  std::vector<KindStatistics> result;
  for (const Volume::CommandCounts& counts : node_->volume.GetCommandCounts()) {
    result.push_back({.is_lun_command = true,
                      .name = kNames.at(result.size()),
                      .error_count = counts.error_count,
                      .byte_count = counts.byte_count,
                      .latencies = counts.latencies});
  }
  return result;
}

}  // namespace diskbound
