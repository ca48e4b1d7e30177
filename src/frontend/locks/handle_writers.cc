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

// Whether the thread's process, or an ancestor, may have received a descriptor of the handle. Below
// the opener, only a process that is older than the handle counts: the others inherit it.
bool MayHaveReceivedDescriptor(pid_t thread_id, const HandleHolders::OpenerState& opener,
                               const std::function<bool(pid_t)>& has_had_descriptor) {
  const std::vector<pid_t> ancestry = ListAncestry(ReadProcessId(thread_id));
  if (opener.ancestry.empty()) {
    return false;
  }
  const auto opener_position = std::ranges::find(ancestry, opener.ancestry.front());
  return opener_position == ancestry.end() ||
         std::any_of(ancestry.begin(), opener_position, [&](pid_t id) {
           const ProcessStart start = ReadProcessStart(id);
           return start.process_id != 0 && start.time < opener.open_time && has_had_descriptor(id);
         });
}

// Whether the process has the descriptor of a lost lock that its parent lacks.
bool MayHaveReceivedLock(const LostLockInspection& inspection, pid_t process_id) {
  const LostLockInspection descriptors = inspection.OmitOrphans();
  return descriptors.FindLostLocks(0, {process_id}) !=
         descriptors.FindLostLocks(0, {ReadProcessIds(process_id).parent_id});
}

}  // namespace

void HandleHolders::ExpireRecentProcesses() {
  // Short enough that no thread id is reused meanwhile.
  constexpr Duration kMaxAncestryAge = std::chrono::milliseconds(200);
  if (runtime_.Now() >= ancestry_expiry_time_) {
    recent_process_ids_.clear();
    recent_origins_.clear();
    ancestry_expiry_time_ = runtime_.Now() + kMaxAncestryAge;
  }
}

std::vector<pid_t> HandleHolders::GetRecentAncestry(pid_t thread_id) {
  ExpireRecentProcesses();
  std::vector<pid_t> ancestry;
  // A process id that is reused during the walk could form a cycle.
  for (pid_t id = thread_id; id != 0 && std::ranges::count(ancestry, id) == 0;) {
    const auto [entry, is_new] = recent_process_ids_.try_emplace(id);
    if (is_new) {
      entry->second = ReadProcessIds(id);
    }
    ancestry.push_back(entry->second.process_id != 0 ? entry->second.process_id : id);
    id = entry->second.parent_id;
  }
  return ancestry;
}

Task<HandleHolders::OpenerState> HandleHolders::InspectOpener(pid_t thread_id, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY) {
    co_return OpenerState();
  }
  // The opener can pass the descriptor on and exit, as a daemon's first process does.
  OpenerState opener = {.thread_id = thread_id,
                        .ancestry = GetRecentAncestry(thread_id),
                        .open_time = ReadProcessClock(),
                        .close_numbers = filesystem_.GetLockCloseNumbers()};
  opener.had_lost_lock = co_await HasLostLock(thread_id);
  co_return opener;
}

void HandleHolders::SetOpenerState(InodeId file, FileHandle handle, OpenerState opener) {
  if (const auto entry = writable_handles_.find({file, handle}); entry != writable_handles_.end()) {
    entry->second.opener = std::move(opener);
  }
}

void HandleHolders::RecordFormerUser(HandleKey handle, pid_t thread_id) {
  constexpr size_t kMinPruneThreshold = 64;
  const auto entry = writable_handles_.find(handle);
  if (entry == writable_handles_.end() || thread_id == 0 ||
      thread_id == entry->second.opener.thread_id) {
    return;
  }
  WritableHandle& writable = entry->second;
  if (writable.former_users.size() >= std::max(writable.prune_threshold, kMinPruneThreshold)) {
    std::erase_if(writable.former_users,
                  [](const auto& user) { return ReadProcessId(user.first) == 0; });
    std::erase_if(writable.closer_ids,
                  [&](pid_t id) { return !writable.former_users.contains(id); });
    writable.prune_threshold = 2 * writable.former_users.size();
  }
  const std::vector<pid_t> ancestry = GetRecentAncestry(thread_id);
  writable.closer_ids.insert(ancestry.front());
  for (const pid_t id : ancestry) {
    writable.former_users[id] = newest_handle_;
  }
}

Task<> HandleHolders::RecordMappings(HandleKey handle, pid_t thread_id) {
  // execve(2) blocks the read while it closes descriptors, and has removed all mappings by then.
  constexpr Duration kMappingReadTimeout = std::chrono::seconds(1);
  const LostLockSet lost_locks = ListLostLocks();
  const auto entry = writable_handles_.find(handle);
  const bool is_mappable = entry != writable_handles_.end() && entry->second.mappable_node_id != 0;
  if (lost_locks.empty() || !(is_mappable || lost_locks.contains(handle.second))) {
    co_return;
  }
  // munmap(2) hides the mapping before its writeback.
  std::function<Result<std::set<uint64_t>>()> inspect =
      std::bind_front(ListSharedMappings, thread_id, device_);
  const auto files = co_await inspector_.RunFunction(std::move(inspect), kMappingReadTimeout);
  for (auto& [key, writable] : writable_handles_) {
    if (files && *files && (*files)->contains(key.first.block.GetValue())) {
      writable.mapper_ids.insert(ReadProcessId(thread_id));
    }
  }
}

Task<LostLockSet> HandleHolders::FindLocksOfUser(pid_t thread_id, HandleKey handle) {
  const auto entry = writable_handles_.find(handle);
  if (entry == writable_handles_.end()) {
    co_return LostLockSet();
  }
  const std::vector<pid_t> ancestry = entry->second.opener.ancestry;
  LostLockSet lost_locks = co_await FindLostLocks(thread_id, ancestry, kPageInspectionTimeout);
  if (RemoveNewerLocks(lost_locks, handle.second)) {
    lost_locks.merge(
        co_await FindLostLocks(thread_id, OmitAncestors(ancestry), kPageInspectionTimeout));
  }
  lost_locks.merge(co_await FindLocksOfSenders(thread_id, handle));
  co_return lost_locks;
}

Task<LostLockSet> HandleHolders::FindLocksOfSenders(pid_t thread_id, HandleKey handle) {
  const auto entry = writable_handles_.find(handle);
  if (entry == writable_handles_.end() || thread_id == 0 ||
      thread_id == entry->second.opener.thread_id) {
    co_return LostLockSet();
  }
  const WritableHandle writable = entry->second;
  const auto has_descriptor = [device = device_,
                               inode_number = handle.first.block.GetValue()](pid_t process_id) {
    const auto descriptors = ListDescriptors(process_id, device, {inode_number});
    return descriptors && !descriptors->empty();
  };
  std::function<bool()> inspect = [=] {
    return MayHaveReceivedDescriptor(thread_id, writable.opener, [&](pid_t id) {
      return writable.closer_ids.contains(id) || has_descriptor(id);
    });
  };
  if (!(co_await inspector_.RunFunction(std::move(inspect))).value_or(true)) {
    co_return LostLockSet();
  }
  // In this order, because a holder can close its descriptor meanwhile.
  LostLockSet lost_locks = co_await FindLocksOfHolders(ScanScope::kAllProcesses, has_descriptor);
  lost_locks.merge(co_await FindLocksOfFormerUsers(handle));
  co_return lost_locks;
}

Task<LostLockSet> HandleHolders::FindLocksOfFormerUsers(HandleKey handle) {
  LostLockSet lost_locks;
  const auto entry = writable_handles_.find(handle);
  if (entry == writable_handles_.end()) {
    co_return lost_locks;
  }
  // An ancestor of a closer counts only for the locks that were open at that time.
  std::map<FileHandle, std::vector<pid_t>> ids_by_newest_handle;
  for (const auto& [id, newest_handle] : entry->second.former_users) {
    const bool is_closer = entry->second.closer_ids.contains(id);
    ids_by_newest_handle[is_closer ? kPreviousMountHandle : newest_handle].push_back(id);
  }
  for (auto& [newest_handle, ids] : ids_by_newest_handle) {
    LostLockSet locks =
        co_await FindLostLocks(/*thread_id=*/0, std::move(ids), kPageInspectionTimeout);
    RemoveNewerLocks(locks, newest_handle);
    lost_locks.merge(locks);
  }
  co_return lost_locks;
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
  if (open_locks.empty() && !ListLostLocks().empty()) {
    open_locks = co_await FindLocksOfSenders(arrival.thread_id, arrival.handle);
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

Task<std::optional<std::map<pid_t, LostLockSet>>> HandleHolders::ScanHolders(ScanScope scope) {
  const uint64_t initial_scan_count = scan_count_;
  const Semaphore::Permit permit = co_await scan_mutex_.Acquire();
  // The writebacks of one msync(2) arrive together, and share a scan that has started since.
  if (full_scan_number_ > initial_scan_count && scanned_handles_ == MakeInspection().handles) {
    co_return full_scan_holders_;
  }
  for (;;) {
    const LostLockInspection inspection = MakeInspection();
    if (std::exchange(scanned_handles_, inspection.handles) != inspection.handles ||
        scope == ScanScope::kAllProcesses) {
      other_processes_.clear();
      full_scan_number_ = 0;
    }
    const uint64_t scan_number = ++scan_count_;
    std::function<HolderScan()> job =
        std::bind_front(&LostLockInspection::ScanProcesses, inspection, other_processes_);
    std::optional<HolderScan> scan =
        co_await inspector_.RunFunction(std::move(job), kPageInspectionTimeout);
    if (!scan) {
      co_return std::nullopt;
    }
    if (!HasNewClose(inspection)) {
      if (other_processes_.empty()) {
        full_scan_number_ = scan_number;
        full_scan_holders_ = scan->holders;
      }
      other_processes_ = std::move(scan->other_processes);
      co_return std::move(scan->holders);
    }
  }
}

Task<LostLockSet> HandleHolders::FindLocksOfHolders(ScanScope scope,
                                                    std::function<bool(pid_t)> predicate,
                                                    std::set<pid_t>* holder_ids) {
  auto holders = co_await ScanHolders(scope);
  if (!holders) {
    co_return ListLostLocks();
  }
  LostLockSet matching_locks;
  for (auto& [process_id, lost_locks] : *holders) {
    if (holder_ids != nullptr) {
      holder_ids->insert(process_id);
    }
    std::function<bool()> inspect = std::bind_front(predicate, process_id);
    // The timeout ends a deadlock with a page fault of that process.
    if ((co_await inspector_.RunFunction(std::move(inspect))).value_or(true)) {
      matching_locks.merge(lost_locks);
    }
  }
  co_return matching_locks;
}

Task<LostLockSet> HandleHolders::FindLocksOfMappers(KernelInode inode) {
  std::set<pid_t> inspected_ids;
  std::set<pid_t> closer_ids;
  auto open_time = std::chrono::milliseconds::max();
  for (const WritableHandle* const handle : ListMappableHandles(inode)) {
    inspected_ids.insert(handle->inspected_holder_ids.begin(), handle->inspected_holder_ids.end());
    closer_ids.insert(handle->closer_ids.begin(), handle->closer_ids.end());
    open_time = std::min(open_time, handle->opener.open_time);
  }
  // munmap(2) hides a mapping before its writeback. So a process that has become a holder since the
  // page reads counts if it has had a descriptor of the file, or can have inherited a mapping.
  return FindLocksOfHolders(ScanScope::kAllProcesses, [=, inspection = MakeInspection()](pid_t id) {
    return MayStoreToFile(id, inspection.device, inode.id.block.GetValue()) ||
           (!inspected_ids.contains(id) &&
            (closer_ids.contains(id) ||
             (MayHaveReceivedLock(inspection, id) && ReadProcessStart(id).time >= open_time)));
  });
}

Task<> HandleHolders::InspectMappers(KernelInode inode, FileHandle read_handle, pid_t thread_id) {
  const LostLockSet lost_locks = ListLostLocks();
  const auto has_all_locks = [&](const WritableHandle* handle) {
    return std::ranges::includes(handle->mapper_locks, lost_locks);
  };
  if (lost_locks.empty() || std::ranges::all_of(ListMappableHandles(inode), has_all_locks)) {
    co_return;
  }
  std::function<bool(pid_t)> may_store = [device = device_, inode](pid_t process_id) {
    return MayStoreToFile(process_id, device, inode.id.block.GetValue());
  };
  std::set<pid_t> holder_ids;
  LostLockSet mapper_locks = co_await FindLocksOfHolders(ScanScope::kUnclearedProcesses,
                                                         std::move(may_store), &holder_ids);
  // The scan omits a reader that cannot be inspected, or that has received a lost lock since.
  if (const auto entry = writable_handles_.find({inode.id, read_handle});
      entry != writable_handles_.end()) {
    entry->second.mapper_ids.insert(ReadProcessId(thread_id));
    mapper_locks.merge(co_await FindLocksOfUser(thread_id, HandleKey(inode.id, read_handle)));
  }
  for (WritableHandle* const handle : ListMappableHandles(inode)) {
    handle->mapper_locks.insert(mapper_locks.begin(), mapper_locks.end());
    handle->inspected_holder_ids = holder_ids;
  }
}

Task<bool> HandleHolders::MayMapperHaveLostLock(KernelInode inode) {
  const LostLockSet lost_locks = ListLostLocks();
  std::set<pid_t> mapper_ids;
  std::vector<HandleKey> handles;
  for (auto entry = writable_handles_.lower_bound({inode.id, 0});
       entry != writable_handles_.end() && entry->first.first == inode.id; ++entry) {
    const WritableHandle& handle = entry->second;
    if (handle.mappable_node_id != inode.node_id) {
      continue;
    }
    if (std::ranges::find_first_of(lost_locks, handle.mapper_locks) != lost_locks.end()) {
      co_return true;
    }
    mapper_ids.insert(handle.mapper_ids.begin(), handle.mapper_ids.end());
    handles.push_back(entry->first);
  }
  if (!(co_await FindLocksOfMappers(inode)).empty()) {
    co_return true;
  }
  for (const HandleKey& handle : handles) {
    if (!(co_await FindLocksOfUser(/*thread_id=*/0, handle)).empty()) {
      co_return true;
    }
  }
  // A process can receive the descriptor of a lost lock after the last page read.
  std::vector<pid_t> related_ids(mapper_ids.begin(), mapper_ids.end());
  co_return !(
      co_await FindLostLocks(/*thread_id=*/0, std::move(related_ids), kPageInspectionTimeout))
      .empty();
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
