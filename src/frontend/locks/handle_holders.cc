#include "frontend/locks/handle_holders.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <ranges>

#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

constexpr Duration kPreviousMountPollInterval = std::chrono::milliseconds(200);

void ReplaceThreadByProcess(pid_t& id) {
  if (const pid_t process_id = ReadProcessId(id)) {
    id = process_id;
  }
}

// A handle that has survived the takeover waits for the lock, and a guess must not refuse its user
// if that is known to have no other.
bool IsAmbiguous(const HandleUsers& users, bool has_failed) {
  const bool may_guess = has_failed || users.has_several_descriptions;
  return users.is_closed &&
         users.inherited_lock >= (may_guess ? InheritedLock::kUnknown : InheritedLock::kFound);
}

}  // namespace

void HandleHolders::Attach(std::optional<std::string> device, std::string_view node_name,
                           uint64_t lun_id) {
  device_ = std::move(device);
  registry_ = std::make_unique<LockRegistry>(filesystem_.GetSuperblock().volume_key, node_name,
                                             device_.value_or(""), lun_id);
  previous_mounts_ = registry_->LoadPreviousMounts();
  // A lock request repeats this, and reports the error.
  std::ignore = registry_->CreateFile();
  runtime_.Spawn(WatchPreviousMounts());
}

Task<> HandleHolders::WatchPreviousMounts() {
  for (; HasPreviousMounts(); previous_mounts_.pop_back()) {
    for (pid_t holder_id = 0;;) {
      std::function<pid_t()> find_holder =
          std::bind_front(&PreviousMount::FindHolder, previous_mounts_.back(), holder_id);
      holder_id =
          (co_await inspector_.RunFunction(std::move(find_holder), Duration::max())).value();
      if (holder_id == 0) {
        break;
      }
      co_await runtime_.Sleep(kPreviousMountPollInterval);
    }
    co_await WriteBackDependentPages(kPreviousMountHandle);
    unlink(previous_mounts_.back().registry_path.c_str());
  }
}

void HandleHolders::RecordOpen(KernelInode inode, FileHandle handle, pid_t thread_id, int flags) {
  users_[{inode.id, handle}] = {.opener = thread_id, .locker = thread_id, .node_id = inode.node_id};
  newest_handle_ = std::max(newest_handle_, handle);
  std::ignore = UpdateRegistry(inode.id, handle);
  if (const int access_mode = flags & O_ACCMODE; access_mode != O_RDONLY) {
    writable_handles_[{inode.id, handle}] = {.mappable_node_id =
                                                 access_mode == O_RDWR ? inode.node_id : 0};
  }
}

Task<HandleHolders::InheritanceCheck> HandleHolders::CheckInheritance(InodeId file,
                                                                      pid_t thread_id) {
  InheritanceCheck check = {.lock_gain_count = lock_gain_count_};
  if (const auto first = users_.lower_bound({file, 0}); first == users_.end() ||
                                                        first->first.first != file ||
                                                        !registry_->HasEntry(first->first.second)) {
    co_return check;
  }
  LostLockInspection inspection = {
      .device = device_, .handles = ListHandles(file), .counts_orphans = false};
  const bool has_lost_lock =
      std::ranges::any_of(inspection.handles, &InspectedHandle::has_lost_lock);
  for (InspectedHandle& handle : inspection.handles) {
    const HandleUsers& users = handle.users;
    const bool has_intact_lock = users.lock_gain_number != 0 && !handle.has_lost_lock;
    if (has_intact_lock && !IsKnownUser(file, handle.handle, thread_id)) {
      // The inspection cannot tell two locks apart, so it looks for intact ones only before a loss.
      handle.has_lost_lock = !has_lost_lock;
      check.result = has_lost_lock ? InheritedLock::kUnknown : check.result;
    } else if (IsAmbiguous(users, /*has_failed=*/true) &&
               IsKnownUser(file, handle.handle, thread_id)) {
      check.result = InheritedLock::kUnknown;
    }
  }
  if (std::ranges::any_of(inspection.handles, &InspectedHandle::has_lost_lock)) {
    std::function<LostLockSet()> inspect = std::bind_front(
        &LostLockInspection::FindLostLocks, std::move(inspection), thread_id, std::vector<pid_t>());
    const std::optional<LostLockSet> locks = co_await inspector_.RunFunction(std::move(inspect));
    check.result = !locks           ? InheritedLock::kUnknown
                   : locks->empty() ? check.result
                                    : InheritedLock::kFound;
  }
  co_return check;
}

void HandleHolders::SetInheritedLock(InodeId file, FileHandle handle,
                                     const InheritanceCheck& check) {
  const auto entry = users_.find({file, handle});
  if (entry == users_.end()) {
    return;
  }
  const bool has_newer_lock =
      lock_gain_count_ != check.lock_gain_count &&
      std::any_of(users_.lower_bound({file, 0}), entry, [&](const auto& other) {
        return other.second.lock_gain_number > check.lock_gain_count;
      });
  entry->second.inherited_lock =
      std::max(check.result, has_newer_lock ? InheritedLock::kUnknown : InheritedLock::kNone);
}

Task<LockOrigin> HandleHolders::GetRecentOrigin(pid_t locker_id, pid_t opener_id) {
  ExpireRecentProcesses();
  const std::pair ids(locker_id, opener_id);
  if (const auto entry = recent_origins_.find(ids); entry != recent_origins_.end()) {
    co_return entry->second;
  }
  // A child can wait in execve(2) for this node, which can wait for a failed peer.
  constexpr Duration kOriginReadTimeout = std::chrono::milliseconds(100);
  std::function<LockOrigin()> read = std::bind_front(ReadLockOrigin, locker_id, opener_id);
  const std::optional<LockOrigin> origin =
      co_await inspector_.RunFunction(std::move(read), kOriginReadTimeout);
  co_return recent_origins_[ids] = origin ? *origin : ReadLockOriginWithoutTime(locker_id);
}

Task<> HandleHolders::RecordLockRequest(InodeId file, FileHandle handle, pid_t thread_id) {
  if (!users_.at({file, handle}).origin.IsKnown()) {
    const LockOrigin origin = co_await GetRecentOrigin(thread_id, users_.at({file, handle}).opener);
    if (LockOrigin& recorded = users_.at({file, handle}).origin; !recorded.IsKnown()) {
      recorded = origin;
    }
  }
  pid_t& locker = users_.at({file, handle}).locker;
  if (std::exchange(locker, thread_id) != thread_id) {
    ReplaceThreadByProcess(locker);
  }
  const pid_t opener = users_.at({file, handle}).opener;
  const bool has_older_handle = users_.lower_bound({file, 0})->first.second != handle;
  // CheckInheritance inspects the opener of each handle that is opened after a loss.
  if (!has_older_handle || HasThread(opener, thread_id) ||
      std::ranges::count(filesystem_.GetLostLocks() | std::views::values, file) > 0) {
    co_return;
  }
  std::function<bool()> inspect =
      std::bind_front(HasSeveralDescriptions, opener, thread_id, device_, file.block.GetValue());
  const bool result = (co_await inspector_.RunFunction(std::move(inspect))).value_or(true);
  if (const auto entry = users_.find({file, handle}); entry != users_.end()) {
    entry->second.has_several_descriptions |= result;
  }
}

Status HandleHolders::UpdateRegistry(InodeId file, FileHandle handle) {
  auto entry = users_.lower_bound({file, 0});
  if (!registry_->HasEntry(entry->first.second) && !filesystem_.HasLock(handle)) {
    return {};
  }
  // A handle's opener has been inspected only for the locks that existed at its open.
  InheritedLock min_inherited_lock = InheritedLock::kNone;
  for (; entry != users_.end() && entry->first.first == file; ++entry) {
    auto& [key, users] = *entry;
    users.inherited_lock = std::max(users.inherited_lock, min_inherited_lock);
    const bool has_lock = filesystem_.HasLock(key.second);
    if (!has_lock) {
      users.lock_gain_number = 0;
    } else if (users.lock_gain_number == 0) {
      users.lock_gain_number = ++lock_gain_count_;
      min_inherited_lock = InheritedLock::kUnknown;
    }
    if (!registry_->HasEntry(key.second)) {
      ReplaceThreadByProcess(users.opener);
      ReplaceThreadByProcess(users.locker);
    }
    RETURN_IF_ERROR(registry_->SetEntry(
        key.second,
        {file.block.GetValue(), users.opener, users.locker, has_lock ? 1U : 0U,
         IsAmbiguous(users, /*has_failed=*/true) ? 1U : 0U, users.origin, users.last_lock}));
  }
  return {};
}

void HandleHolders::RecordLockChange(InodeId file, const FileLock& lock) {
  const GrantedLock change = {lock.range.first_offset, lock.range.last_offset,
                              static_cast<uint32_t>(lock.range.kind),
                              static_cast<uint32_t>(lock.range.mode)};
  GrantedLock& last_lock = users_.at({file, lock.handle}).last_lock;
  if (lock.range.mode != LockMode::kUnlocked || change.Overlaps(last_lock)) {
    last_lock = change;
  }
}

void HandleHolders::RecordRangeLock(InodeId file, FileHandle handle, bool may_have_range_lock) {
  users_.at({file, handle}).may_have_range_lock = may_have_range_lock;
}

bool HandleHolders::IsKnownUser(InodeId file, FileHandle handle, pid_t thread_id) const {
  const HandleUsers& users = users_.at({file, handle});
  return HasThread(users.opener, thread_id) || HasThread(users.locker, thread_id);
}

void HandleHolders::RecordClose(InodeId file, FileHandle handle, pid_t thread_id) {
  users_.at({file, handle}).is_closed |= IsKnownUser(file, handle, thread_id);
}

Task<> HandleHolders::RecordCloseAfterFailure(InodeId file, FileHandle handle, pid_t thread_id) {
  // The process may have received the descriptor after its page reads, and /proc no longer shows
  // it.
  if (filesystem_.GetLostLocks().contains(handle)) {
    const pid_t process_id = ReadProcessId(thread_id);
    for (auto& [key, writable] : writable_handles_) {
      if (writable.mapper_ids.contains(process_id)) {
        writable.mapper_locks.insert(handle);
      }
    }
  }
  co_await WriteBackDependentPages(handle);
  users_.at({file, handle}).is_closed_after_failure |= IsKnownUser(file, handle, thread_id);
}

void HandleHolders::RecordRelease(InodeId file, FileHandle handle) {
  users_.erase({file, handle});
  writable_handles_.erase({file, handle});
  registry_->RemoveEntry(handle);
}

LostLockSet HandleHolders::ListLostLocks() const {
  LostLockSet lost_locks;
  for (const auto& [handle, file] : filesystem_.GetLostLocks()) {
    if (users_.contains({file, handle})) {
      lost_locks.insert(handle);
    }
  }
  if (HasPreviousMounts()) {
    lost_locks.insert(kPreviousMountHandle);
  }
  return lost_locks;
}

std::vector<InspectedHandle> HandleHolders::ListHandles(InodeId file) const {
  std::vector<InspectedHandle> handles;
  for (auto entry = users_.lower_bound({file, 0});
       entry != users_.end() && entry->first.first == file; ++entry) {
    const FileHandle handle = entry->first.second;
    handles.push_back({file.block.GetValue(), filesystem_.GetLostLocks().contains(handle),
                       entry->second, handle,
                       IsAmbiguous(entry->second, filesystem_.HasFailed(handle))});
  }
  return handles;
}

LostLockInspection HandleHolders::MakeInspection() const {
  const LostLocks& lost_locks = filesystem_.GetLostLocks();
  std::set<InodeId> files;
  for (const FileHandle handle : ListLostLocks()) {
    if (handle != kPreviousMountHandle) {
      files.insert(lost_locks.at(handle));
    }
  }
  for (const PreviousMount& mount : previous_mounts_) {
    for (const InspectedHandle& handle : mount.handles) {
      const InodeId first_id = {.block = BlockNumber(handle.inode_number)};
      if (const auto entry = users_.lower_bound({first_id, 0});
          entry != users_.end() && entry->first.first.block == first_id.block) {
        files.insert(entry->first.first);
      }
    }
  }
  LostLockInspection inspection = {.device = device_, .previous_mounts = previous_mounts_};
  for (const InodeId file : files) {
    std::ranges::copy(ListHandles(file), std::back_inserter(inspection.handles));
  }
  return inspection;
}

bool HandleHolders::HasNewClose(const LostLockInspection& inspection) const {
  const LostLocks& lost_locks = filesystem_.GetLostLocks();
  return std::ranges::any_of(inspection.handles, [&](const InspectedHandle& handle) {
    if (handle.users.is_closed || !lost_locks.contains(handle.handle)) {
      return false;
    }
    const auto entry = users_.find({lost_locks.at(handle.handle), handle.handle});
    return entry != users_.end() && entry->second.is_closed;
  });
}

Task<LostLockSet> HandleHolders::RunInspection(InspectionFunction inspect, Duration timeout) {
  constexpr int kMaxInspectionCount = 8;
  // A descriptor that was opened during an inspection looks like a lost lock's, and takes another.
  for (int count = 1; !ListLostLocks().empty(); ++count) {
    const LostLockInspection inspection = MakeInspection();
    std::function<LostLockSet()> job = std::bind_front(inspect, inspection);
    std::optional<LostLockSet> lost_locks =
        co_await inspector_.RunFunction(std::move(job), timeout);
    if (!lost_locks) {
      break;
    }
    if (HasNewClose(inspection)) {
      continue;
    }
    if (lost_locks->empty() || MakeInspection().handles == inspection.handles ||
        count >= kMaxInspectionCount) {
      co_return std::move(*lost_locks);
    }
  }
  co_return ListLostLocks();
}

Task<LostLockSet> HandleHolders::FindLostLocks(pid_t thread_id, std::vector<pid_t> related_ids,
                                               Duration timeout) {
  return RunInspection(
      [thread_id, ids = std::move(related_ids)](const LostLockInspection& inspection) {
        return inspection.FindLostLocks(thread_id, ids);
      },
      timeout);
}

Task<LostLockSet> HandleHolders::FindLostLocksOfTransfer(pid_t thread_id, HandleKey handle,
                                                         std::vector<pid_t> related_ids) {
  const auto entry = users_.find(handle);
  if (entry == users_.end()) {
    return FindLostLocks(thread_id);
  }
  return RunInspection(
      [thread_id, opener = entry->second.opener, inode_number = handle.first.block.GetValue(),
       ids = std::move(related_ids)](const LostLockInspection& inspection) {
        return inspection.FindLostLocksOfTransfer(thread_id, opener, inode_number, ids);
      },
      Duration::max());
}

Task<bool> HandleHolders::HasLostLock(pid_t thread_id) {
  co_return !(co_await FindLostLocks(thread_id)).empty();
}

Task<Status> HandleHolders::CheckReader(InodeId file, FileHandle read_handle, pid_t thread_id) {
  LostLockSet range_locks;
  for (const auto& [handle, locked_file] : filesystem_.GetLostLocks()) {
    if (const auto entry = users_.find({file, handle});
        entry != users_.end() && entry->second.may_have_range_lock) {
      range_locks.insert(handle);
    }
  }
  if (!range_locks.empty()) {
    for (const FileHandle lock :
         co_await FindLostLocksOfTransfer(thread_id, HandleKey(file, read_handle))) {
      if (range_locks.contains(lock)) {
        co_return MakeError(ENOLCK, "the reader of inode {} has lost its fcntl lock", file.block);
      }
    }
  }
  co_return Status();
}

}  // namespace diskbound
