// The methods of HandleHolders that determine on whose behalf a handle is written.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>

#include "base/process_status.h"
#include "frontend/linux/process_descriptors.h"
#include "frontend/locks/handle_holders.h"

namespace diskbound {
namespace {

// Ends a deadlock with an execve(2) that waits for the inspected page.
constexpr Duration kPageInspectionTimeout = std::chrono::seconds(30);

// A former ancestor of the opener of `handle` counts only for the locks that were open before it.
// Removes the others, and returns whether there was one. The opener may still have those.
bool RemoveNewerLocks(LostLockSet& lost_locks, FileHandle handle) {
  return std::erase_if(lost_locks, [&](FileHandle lock) {
           return lock > handle && lock != kPreviousMountHandle;
         }) > 0;
}

// Returns the opener's id. An inspection adds its current ancestors.
std::vector<pid_t> OmitAncestors(std::vector<pid_t> ancestry) {
  ancestry.resize(std::min<size_t>(ancestry.size(), 1));
  return ancestry;
}

}  // namespace

std::vector<pid_t> HandleHolders::GetRecentAncestry(pid_t thread_id) {
  // Short enough that no thread id is reused meanwhile.
  constexpr Duration kMaxAncestryAge = std::chrono::milliseconds(200);
  if (runtime_.Now() >= ancestry_expiry_time_) {
    recent_ancestries_.clear();
    ancestry_expiry_time_ = runtime_.Now() + kMaxAncestryAge;
  }
  const auto [entry, is_new] = recent_ancestries_.try_emplace(thread_id);
  if (is_new) {
    entry->second = ListAncestry(ReadProcessId(thread_id));
  }
  return entry->second;
}

Task<HandleHolders::OpenerState> HandleHolders::InspectOpener(pid_t thread_id, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY) {
    co_return OpenerState();
  }
  OpenerState opener = {.close_numbers = filesystem_.GetLockCloseNumbers()};
  // The opener can pass the descriptor on and exit, as a daemon's first process does.
  if (!registry_->IsEmpty() || HasPreviousMounts()) {
    opener.ancestry = GetRecentAncestry(thread_id);
    opener.had_lost_lock = co_await HasLostLock(thread_id);
  } else {
    // The thread can exit before its process takes a lock.
    const pid_t process_id = ReadProcessId(thread_id);
    opener.ancestry = {process_id != 0 ? process_id : thread_id};
  }
  co_return opener;
}

void HandleHolders::SetOpenerState(InodeId file, FileHandle handle, OpenerState opener) {
  if (const auto entry = writable_handles_.find({file, handle}); entry != writable_handles_.end()) {
    entry->second.opener = std::move(opener);
  }
}

void HandleHolders::AttributeWrite(HandleKey handle, pid_t thread_id, Credentials& caller) {
  const auto entry = writable_handles_.find(handle);
  if (entry == writable_handles_.end()) {
    return;
  }
  const OpenerState& opener = entry->second.opener;
  // A kernel thread is refused even after the lost lock has been closed.
  caller.lock_close_number = opener.close_numbers.last;
  caller.may_have_lock_of_previous_mount |= opener.had_lost_lock;
  const WriteArrival arrival = {.thread_id = thread_id,
                                .handle = handle,
                                .lock_close_number = filesystem_.GetLockCloseNumbers().last,
                                .has_previous_mounts = HasPreviousMounts()};
  caller.has_lost_lock = [this, arrival](const LostLocks& /*lost_locks*/) {
    return MayWriterHaveLostLock(arrival);
  };
}

Task<bool> HandleHolders::MayWriterHaveLostLock(WriteArrival arrival) {
  const auto entry = writable_handles_.find(arrival.handle);
  if (entry == writable_handles_.end()) {
    // Only a cancelled call outlasts its handle.
    co_return true;
  }
  const OpenerState opener = entry->second.opener;
  // A loop device has a cache of its own, which can keep a holder's writes for any time.
  const bool may_have_served_holder =
      opener.had_lost_lock ||
      opener.close_numbers.loss_count != filesystem_.GetLockCloseNumbers().loss_count;
  if (may_have_served_holder) {
    if (co_await IsKernelThread(arrival.thread_id)) {
      co_return true;
    }
  }
  LostLockSet open_locks =
      co_await FindLostLocksOfTransfer(arrival.thread_id, arrival.handle, opener.ancestry);
  if (RemoveNewerLocks(open_locks, arrival.handle.second)) {
    open_locks.merge(co_await FindLostLocksOfTransfer(arrival.thread_id, arrival.handle,
                                                      OmitAncestors(opener.ancestry)));
  }
  // If the thread has exited, each lost lock that was closed since the arrival counts too.
  const bool has_closed_lock =
      filesystem_.GetLockCloseNumbers().last_lost > arrival.lock_close_number ||
      (arrival.has_previous_mounts && !HasPreviousMounts());
  co_return !open_locks.empty() || (has_closed_lock && !HasDescriptorTable(arrival.thread_id));
}

Task<bool> HandleHolders::IsKernelThread(pid_t thread_id) {
  // Kernel threads have no session, unlike nearly all processes.
  if (getsid(thread_id) > 0) {
    co_return false;
  }
  std::function<bool()> inspect = [thread_id] {
    const auto status = ReadProcessStatus(fmt::format("/proc/{}", thread_id));
    return status && status->is_kernel_thread;
  };
  // Only execve(2) blocks the read.
  co_return (co_await inspector_.RunFunction(std::move(inspect))).value_or(false);
}

std::vector<HandleHolders::WritableHandle*> HandleHolders::ListMappableHandles(KernelInode inode) {
  std::vector<WritableHandle*> handles;
  for (auto entry = writable_handles_.lower_bound({inode.id, 0});
       entry != writable_handles_.end() && entry->first.first == inode.id; ++entry) {
    if (entry->second.mappable_node_id == inode.node_id) {
      handles.push_back(&entry->second);
    }
  }
  return handles;
}

Task<std::optional<std::map<pid_t, LostLockSet>>> HandleHolders::ScanHolders() {
  const Semaphore::Permit permit = co_await scan_mutex_.Acquire();
  for (;;) {
    const LostLockInspection inspection = MakeInspection();
    if (std::exchange(scanned_handles_, inspection.handles) != inspection.handles) {
      other_processes_.clear();
    }
    std::function<HolderScan()> job =
        std::bind_front(&LostLockInspection::ScanProcesses, inspection, other_processes_);
    std::optional<HolderScan> scan =
        co_await inspector_.RunFunction(std::move(job), kPageInspectionTimeout);
    if (!scan) {
      co_return std::nullopt;
    }
    if (!HasNewClose(inspection)) {
      other_processes_ = std::move(scan->other_processes);
      co_return std::move(scan->holders);
    }
  }
}

Task<LostLockSet> HandleHolders::FindLocksOfMappers(InodeId file) {
  auto holders = co_await ScanHolders();
  if (!holders) {
    co_return ListLostLocks();
  }
  LostLockSet mapper_locks;
  for (auto& [process_id, lost_locks] : *holders) {
    std::function<bool()> inspect =
        std::bind_front(MayStoreToFile, process_id, device_, file.block.GetValue());
    // The timeout ends a deadlock with a page fault of that process.
    if ((co_await inspector_.RunFunction(std::move(inspect))).value_or(true)) {
      mapper_locks.merge(lost_locks);
    }
  }
  co_return mapper_locks;
}

Task<> HandleHolders::InspectMappers(KernelInode inode, FileHandle read_handle, pid_t thread_id) {
  const LostLockSet lost_locks = ListLostLocks();
  const auto has_all_locks = [&](const WritableHandle* handle) {
    return std::ranges::includes(handle->mapper_locks, lost_locks);
  };
  if (lost_locks.empty() || std::ranges::all_of(ListMappableHandles(inode), has_all_locks)) {
    co_return;
  }
  LostLockSet mapper_locks = co_await FindLocksOfMappers(inode.id);
  // The scan omits a reader that cannot be inspected, or that has received a lost lock since.
  if (const auto entry = writable_handles_.find({inode.id, read_handle});
      entry != writable_handles_.end()) {
    entry->second.page_reader_ids.insert(ReadProcessId(thread_id));
    const std::vector<pid_t> ancestry = entry->second.opener.ancestry;
    LostLockSet user_locks = co_await FindLostLocks(thread_id, ancestry, kPageInspectionTimeout);
    if (RemoveNewerLocks(user_locks, read_handle)) {
      user_locks.merge(
          co_await FindLostLocks(thread_id, OmitAncestors(ancestry), kPageInspectionTimeout));
    }
    mapper_locks.merge(user_locks);
  }
  for (WritableHandle* const handle : ListMappableHandles(inode)) {
    handle->mapper_locks.insert(mapper_locks.begin(), mapper_locks.end());
  }
}

Task<bool> HandleHolders::MayMapperHaveLostLock(KernelInode inode) {
  const LostLockSet lost_locks = ListLostLocks();
  std::vector<pid_t> user_ids;
  std::vector<pid_t> related_ids;
  FileHandle newest_handle = 0;
  for (auto entry = writable_handles_.lower_bound({inode.id, 0});
       entry != writable_handles_.end() && entry->first.first == inode.id; ++entry) {
    const WritableHandle& handle = entry->second;
    if (handle.mappable_node_id != inode.node_id) {
      continue;
    }
    if (std::ranges::find_first_of(lost_locks, handle.mapper_locks) != lost_locks.end()) {
      co_return true;
    }
    std::ranges::copy(handle.page_reader_ids, std::back_inserter(user_ids));
    std::ranges::copy(OmitAncestors(handle.opener.ancestry), std::back_inserter(user_ids));
    std::ranges::copy(handle.opener.ancestry, std::back_inserter(related_ids));
    newest_handle = entry->first.second;
  }
  std::ranges::copy(user_ids, std::back_inserter(related_ids));
  // A process can receive the descriptor of a lost lock after its last page read.
  LostLockSet user_locks =
      co_await FindLostLocks(/*thread_id=*/0, std::move(related_ids), kPageInspectionTimeout);
  if (RemoveNewerLocks(user_locks, newest_handle)) {
    user_locks.merge(
        co_await FindLostLocks(/*thread_id=*/0, std::move(user_ids), kPageInspectionTimeout));
  }
  co_return !user_locks.empty();
}

Task<> HandleHolders::WriteBackDependentPages(FileHandle lost_lock) {
  std::set<InodeId> files;
  for (const auto& [key, handle] : writable_handles_) {
    if (handle.mapper_locks.contains(lost_lock)) {
      files.insert(key.first);
    }
  }
  for (const InodeId file : files) {
    // A failed writeback marks the file and fails its handles.
    std::ignore = co_await cache_.WriteBackPages(file, InodeLock::kNotHeld);
  }
}

}  // namespace diskbound
