// Finds the orphans that may descend from a lock's holder. /proc shows only the current parent of a
// process, and not whether that has adopted it. journal/orphans-of-lock-holders.md has the options.
#pragma once

#include <sys/types.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include "frontend/linux/process_descriptors.h"
#include "frontend/locks/holder_mark.h"

namespace diskbound {

// What the descendants of a lock's holder inherit. A LockRegistry stores it, so it has no padding.
struct LockOrigin {
  bool operator==(const LockOrigin&) const = default;
  [[nodiscard]] bool IsKnown() const { return ancestor_ids.front() != 0; }

  // No process that descended from the holder at the lock request, or has since, started before
  // `start_time`. Within that clock tick, its id follows `last_process_id`.
  std::chrono::milliseconds start_time{};
  // Of the path of the holder's cgroup.
  uint64_t cgroup_hash = 0;
  uint32_t cgroup_size = 0;
  pid_t last_process_id = 0;
  pid_t session_id = 0;
  pid_t group_id = 0;
  // The locker and its ancestors, followed by zeros. Without a zero, any process may be one.
  std::array<pid_t, 16> ancestor_ids{};
};

// For the first lock request on a handle that `opener_id` has opened. Marks the processes of
// both threads as holders. Blocks while a child of either is in execve(2).
LockOrigin ReadLockOrigin(pid_t locker_id, pid_t opener_id);
// Like ReadLockOrigin, but does not block, and allows for descendants of any age.
LockOrigin ReadLockOriginWithoutTime(pid_t locker_id);

// Returns the process that adopts the orphans of this one, or 0. The first call forks twice, so it
// should precede the start of threads and the opening of devices.
pid_t FindOwnReaper();

// Compares one process, but not its ancestors, with the origins of locks.
class OrphanInspection {
 public:
  explicit OrphanInspection(pid_t thread_id);

  // Whether the parent may have adopted the process from the holder's descendants. If nothing else
  // excludes that, it blocks while the process is in execve(2). `opener_id` is the process that has
  // opened the lock's handle.
  [[nodiscard]] bool MayDescendFrom(const LockOrigin& origin, pid_t opener_id) const;
  // Whether the process, whatever its parent, may have inherited a descriptor from the holder.
  [[nodiscard]] bool MayHaveInheritedDescriptor(const LockOrigin& origin) const;

 private:
  [[nodiscard]] bool MayHaveInheritedFrom(const LockOrigin& origin) const;
  // The parent adopts orphans, or the process shows that its parent may not have forked it.
  [[nodiscard]] bool MayBeAdopted(const LockOrigin& origin) const;
  // Whether the process has inherited a mark that its parent lacks.
  [[nodiscard]] bool HasForeignMark() const;

  ProcessIds ids_;
  ProcessIds parent_ids_;
  std::string cgroup_;
  HolderMark mark_;
};

}  // namespace diskbound
