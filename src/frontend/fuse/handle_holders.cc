#include "frontend/fuse/handle_holders.h"

#include <fcntl.h>

namespace diskbound {

void HandleHolders::RecordOpen(InodeId file, FileHandle handle, pid_t thread_id, int flags) {
  users_[{file, handle}] = {
      .opener = thread_id, .locker = thread_id, .may_have_mapping = (flags & O_ACCMODE) == O_RDWR};
}

void HandleHolders::RecordLockRequest(InodeId file, FileHandle handle, pid_t thread_id) {
  HandleUsers& users = users_.at({file, handle});
  users.locker = thread_id;
  users.has_requested_lock = true;
}

void HandleHolders::RecordCloseAfterFailure(InodeId file, FileHandle handle, pid_t thread_id) {
  HandleUsers& users = users_.at({file, handle});
  users.is_closed_after_failure |= thread_id == users.opener || thread_id == users.locker;
}

void HandleHolders::RecordRelease(InodeId file, FileHandle handle) { users_.erase({file, handle}); }

bool HandleHolders::HasRequestedLock(InodeId file, FileHandle handle) const {
  return users_.at({file, handle}).has_requested_lock;
}

std::set<InodeId> HandleHolders::ListMappableFiles() const {
  std::set<InodeId> files;
  for (const auto& [key, users] : users_) {
    if (users.may_have_mapping) {
      files.insert(key.first);
    }
  }
  return files;
}

Task<bool> HandleHolders::HasLostLock(pid_t thread_id, LostLocks lost_locks) {
  return RunInspection(std::move(lost_locks), [thread_id](const LostLockInspection& inspection) {
    return inspection.HasLostLock(thread_id);
  });
}

Task<bool> HandleHolders::MayMapperHaveLostLock(InodeId file, LostLocks lost_locks) {
  // The kernel writes a page back through any mapped handle of its file.
  std::vector<pid_t> openers;
  for (auto entry = users_.lower_bound({file, 0});
       entry != users_.end() && entry->first.first == file; ++entry) {
    if (entry->second.may_have_mapping) {
      openers.push_back(entry->second.opener);
    }
  }
  return RunInspection(std::move(lost_locks),
                       [file, openers](const LostLockInspection& inspection) {
                         return inspection.MayMapperHaveLostLock(file.block.GetValue(), openers);
                       });
}

Task<bool> HandleHolders::RunInspection(LostLocks lost_locks,
                                        std::function<bool(const LostLockInspection&)> inspect) {
  constexpr int kMaxInspectionCount = 8;
  const auto collect_handles = [&] {
    std::set<InodeId> files;
    for (const auto& [handle, file] : lost_locks) {
      if (users_.contains({file, handle})) {
        files.insert(file);
      }
    }
    std::vector<InspectedHandle> handles;
    for (const InodeId file : files) {
      for (auto entry = users_.lower_bound({file, 0});
           entry != users_.end() && entry->first.first == file; ++entry) {
        handles.push_back(
            {file.block.GetValue(), lost_locks.contains(entry->first.second), entry->second});
      }
    }
    return handles;
  };
  // A descriptor that was opened during an inspection looks like a lost lock's, and takes another.
  std::vector<InspectedHandle> handles = collect_handles();
  for (int count = 1; !handles.empty(); ++count) {
    std::function<bool()> function = std::bind_front(inspect, LostLockInspection{device_, handles});
    if (!(co_await inspector_.RunFunction(std::move(function), Duration::max())).value()) {
      break;
    }
    const std::vector<InspectedHandle> inspected = std::exchange(handles, collect_handles());
    if (handles == inspected || count == kMaxInspectionCount) {
      co_return true;
    }
  }
  co_return false;
}

}  // namespace diskbound
