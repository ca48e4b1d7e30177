#include "frontend/fuse/handle_holders.h"

#include <asio/post.hpp>

#include "base/synchronization.h"
#include "frontend/fuse/process_descriptors.h"

namespace diskbound {
namespace {

// An open handle of a file on which a lock has been lost.
struct InspectedHandle {
  bool operator==(const InspectedHandle&) const = default;

  uint64_t inode_number = 0;
  bool has_lost_lock = false;
  HandleHolders::Users users;
};

// Examines one thread and its ancestors.
class AncestryInspection {
 public:
  AncestryInspection(std::string device, std::vector<InspectedHandle> handles)
      : device_(std::move(device)), handles_(std::move(handles)) {
    for (const InspectedHandle& handle : handles_) {
      inode_numbers_.insert(handle.inode_number);
    }
  }

  bool FindLostLock(pid_t thread_id) {
    if (thread_id == 0) {
      return std::ranges::any_of(handles_, [](const InspectedHandle& handle) {
        return handle.has_lost_lock && (handle.users.opener == 0 || handle.users.locker == 0);
      });
    }
    const std::vector<pid_t> ancestry = ListAncestry(thread_id);
    return std::any_of(ancestry.rbegin(), ancestry.rend(),
                       [this](pid_t process_id) { return InspectProcess(process_id); });
  }

 private:
  // Returns whether the process may have a descriptor with a lost lock. Its ancestors come first.
  bool InspectProcess(pid_t process_id) {
    const auto descriptors = ListDescriptors(process_id, device_, inode_numbers_);
    if (descriptors && descriptors->empty()) {
      return false;
    }
    // The inode numbers of the handles that this process has used.
    std::set<uint64_t> lost_files;
    std::multiset<uint64_t> intact_files;
    for (const auto& [inode_number, has_lost_lock, users] : handles_) {
      if (!HasThread(process_id, users.opener) && !HasThread(process_id, users.locker)) {
        continue;
      }
      if (!has_lost_lock) {
        intact_files.insert(inode_number);
      } else if (!users.is_closed_after_failure || !descriptors) {
        lost_files.insert(inode_number);
      }
    }
    if (!descriptors) {
      // EACCES: another user's process. ENOENT: it has exited.
      return !lost_files.empty() ||
             (!HasErrorCode(descriptors, EACCES) && !HasErrorCode(descriptors, ENOENT));
    }
    for (const ProcessDescriptor& descriptor : *descriptors) {
      if (std::ranges::any_of(intact_descriptors_, [&](const ProcessDescriptor& intact) {
            return IsSameDescription(intact, descriptor);
          })) {
        continue;
      }
      if (lost_files.contains(descriptor.inode_number) ||
          intact_files.extract(descriptor.inode_number).empty()) {
        return true;
      }
      intact_descriptors_.push_back(descriptor);
    }
    return false;
  }

  const std::string device_;
  const std::vector<InspectedHandle> handles_;
  std::set<uint64_t> inode_numbers_;
  std::vector<ProcessDescriptor> intact_descriptors_;
};

// Runs `function` on `pool`.
Task<bool> RunOnPool(EventLoop& loop, asio::thread_pool& pool, std::function<bool()> function) {
  Event is_finished(loop);
  bool result = false;
  // Only the loop's thread uses this frame, and the loop does not run after it has destroyed tasks.
  asio::post(pool, [&, &context = loop.GetContext(), function = std::move(function)] {
    asio::post(context, [&, value = function()] {
      result = value;
      is_finished.Set();
    });
  });
  co_await is_finished.Wait();
  co_return result;
}

}  // namespace

void HandleHolders::RecordOpen(InodeId file, FileHandle handle, pid_t thread_id) {
  users_[{file.block, handle}] = {.opener = thread_id, .locker = thread_id};
}

void HandleHolders::RecordLockRequest(InodeId file, FileHandle handle, pid_t thread_id) {
  users_.at({file.block, handle}).locker = thread_id;
}

void HandleHolders::RecordCloseAfterFailure(InodeId file, FileHandle handle, pid_t thread_id) {
  Users& users = users_.at({file.block, handle});
  users.is_closed_after_failure |= thread_id == users.opener || thread_id == users.locker;
}

void HandleHolders::RecordRelease(InodeId file, FileHandle handle) {
  users_.erase({file.block, handle});
}

pid_t HandleHolders::GetOpener(InodeId file, FileHandle handle) const {
  return users_.at({file.block, handle}).opener;
}

Task<bool> HandleHolders::HasLostLock(pid_t thread_id, LostLocks lost_locks) {
  constexpr int kMaxInspectionCount = 8;
  if (!inspector_) {
    inspector_ = std::make_unique<asio::thread_pool>(1);
  }
  const auto collect_handles = [&] {
    std::set<BlockNumber> inode_numbers;
    for (const auto& [handle, file] : lost_locks) {
      if (users_.contains({file.block, handle})) {
        inode_numbers.insert(file.block);
      }
    }
    std::vector<InspectedHandle> handles;
    for (const BlockNumber number : inode_numbers) {
      for (auto entry = users_.lower_bound({number, 0});
           entry != users_.end() && entry->first.first == number; ++entry) {
        handles.push_back(
            {number.GetValue(), lost_locks.contains(entry->first.second), entry->second});
      }
    }
    return handles;
  };
  // A descriptor that was opened during an inspection looks like a lost lock's, and takes another.
  std::vector<InspectedHandle> handles = collect_handles();
  for (int count = 1; !handles.empty(); ++count) {
    std::function<bool()> inspect = [device = device_, handles, thread_id] {
      return AncestryInspection(device, handles).FindLostLock(thread_id);
    };
    if (!co_await RunOnPool(loop_, *inspector_, std::move(inspect))) {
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
