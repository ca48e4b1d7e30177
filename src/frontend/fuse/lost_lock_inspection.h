// Finds out from /proc which processes may rely on a lost lock.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace diskbound {

// The threads that are known to have had a descriptor of one handle. A thread outside this PID
// namespace has the id 0.
struct HandleUsers {
  bool operator==(const HandleUsers&) const = default;

  pid_t opener = 0;
  // The last thread that requested a lock, or `opener`.
  pid_t locker = 0;
  // One of the two has closed a descriptor since the handle failed.
  bool is_closed_after_failure = false;
  bool has_requested_lock = false;
  // The handle was opened with O_RDWR, as a shared writable mapping requires.
  bool may_have_mapping = false;
};

// An open handle of a file on which a lock has been lost.
struct InspectedHandle {
  bool operator==(const InspectedHandle&) const = default;

  uint64_t inode_number = 0;
  bool has_lost_lock = false;
  HandleUsers users;
};

// /proc shows the file of a descriptor, but not its handle. So a descriptor of a lost lock's file
// counts as that lock's, unless its process or an ancestor that shares it has opened or locked
// another handle of the file. journal/lost-locks.md has the alternatives.
struct LostLockInspection {
  // Whether the thread's process or one of its ancestors has a descriptor with a lost lock.
  [[nodiscard]] bool HasLostLock(pid_t thread_id) const;
  // Whether a process with a lost lock may have a mapping of the file `inode_number`, which the
  // threads `openers` have opened. It does not read /proc/PID/maps: that blocks during a munmap(2),
  // which may itself wait for a writeback.
  [[nodiscard]] bool MayMapperHaveLostLock(uint64_t inode_number,
                                           const std::vector<pid_t>& openers) const;

  // The mount's, if it is known.
  std::optional<std::string> device;
  std::vector<InspectedHandle> handles;
};

}  // namespace diskbound
