// Finds out from /proc which processes may rely on a lost lock.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "frontend/linux/process_descriptors.h"
#include "frontend/locks/lock_origin.h"
#include "node/api/types.h"

namespace diskbound {

// The handles of lost locks.
using LostLockSet = std::set<FileHandle>;
// Stands for all locks of previous mounts.
inline constexpr FileHandle kPreviousMountHandle = UINT64_MAX;

// What is known about an older handle's lock, of which the opener of a handle may have inherited a
// descriptor. In ascending order of suspicion.
enum class InheritedLock : uint8_t { kNone, kUnknown, kFound };

// A LockRange without padding, for a LockRegistry.
struct GrantedLock {
  bool operator==(const GrantedLock&) const = default;
  [[nodiscard]] bool Overlaps(const GrantedLock& other) const {
    return kind == other.kind && first_offset <= other.last_offset &&
           other.first_offset <= last_offset;
  }
  [[nodiscard]] bool ConflictsWith(const GrantedLock& other) const {
    const auto [weaker_mode, stronger_mode] = std::minmax(mode, other.mode);
    return Overlaps(other) && weaker_mode != static_cast<uint32_t>(LockMode::kUnlocked) &&
           stronger_mode == static_cast<uint32_t>(LockMode::kExclusive);
  }

  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
  uint32_t kind = 0;
  uint32_t mode = static_cast<uint32_t>(LockMode::kUnlocked);
};

// The threads that are known to have had a descriptor of one handle. A thread outside this PID
// namespace has the id 0. Once the file is locked, each is replaced by its process, which outlives
// it.
struct HandleUsers {
  bool operator==(const HandleUsers&) const = default;

  pid_t opener = 0;
  // The last thread that requested a lock, or `opener`.
  pid_t locker = 0;
  // One of the two has closed a descriptor, and has done so since the handle failed.
  bool is_closed = false;
  bool is_closed_after_failure = false;
  // An fcntl lock has been requested, and the whole file has not been unlocked since.
  bool may_have_range_lock = false;
  // Of the kernel inode that `opener` has opened, or 0 if it is unknown.
  uint64_t node_id = 0;
  InheritedLock inherited_lock = InheritedLock::kNone;
  // The result of HasSeveralDescriptions for `opener` and a `locker` in another process.
  bool has_several_descriptions = false;
  // Orders the times at which handles have gained a lock. 0 while this one has none.
  uint64_t lock_gain_number = 0;
  // Known from the first lock request on.
  LockOrigin origin{};
  // The result of the last lock request, unless a part of it has been unlocked since.
  GrantedLock last_lock{};
};

// An open handle of a file on which a lock has been lost.
struct InspectedHandle {
  bool operator==(const InspectedHandle&) const = default;

  uint64_t inode_number = 0;
  bool has_lost_lock = false;
  HandleUsers users;
  FileHandle handle = 0;
  // Its users may have passed it to a child, and kept only an inherited descriptor of a lock.
  bool is_ambiguous = false;
};

// A mount of this node that has ended while files were locked.
struct PreviousMount {
  // Returns a process that has one of its locks, or 0. Tries `candidate_id` first.
  [[nodiscard]] pid_t FindHolder(pid_t candidate_id) const;

  // Of its LockRegistry. Another mount removes the file when it gets the same `device`.
  std::string registry_path;
  std::string device;
  std::vector<InspectedHandle> handles;
};

// All processes, divided by whether they have a lost lock.
struct HolderScan {
  std::map<pid_t, LostLockSet> holders;
  ProcessInodes other_processes;
};

// /proc shows the kernel inode of a descriptor, but not its handle. So a descriptor of a lost
// lock's kernel inode counts as that lock's, unless its process or an ancestor that shares it has
// opened or locked another handle of that inode, or the inode has an intact lock and the
// descriptor differs from that of the lost lock's opener. journal/lost-locks.md has the
// alternatives.
struct LostLockInspection {
  // Returns a copy in which no process has a lock merely as an orphan.
  [[nodiscard]] LostLockInspection OmitOrphans() const;
  // Returns the lost locks of which the thread's process or an ancestor may have a descriptor, or
  // from whose holder one of them may descend as an orphan.
  // Adds those of `related_ids`, as far as they can be inspected. `thread_id` may be 0.
  [[nodiscard]] LostLockSet FindLostLocks(pid_t thread_id,
                                          const std::vector<pid_t>& related_ids = {}) const;
  // Likewise for the sender of a read or write, which can outlive its thread. It then has the locks
  // of every process that may share the handle, which `opener` has opened on `inode_number`, and
  // those of exited processes.
  [[nodiscard]] LostLockSet FindLostLocksOfTransfer(pid_t thread_id, pid_t opener,
                                                    uint64_t inode_number,
                                                    const std::vector<pid_t>& related_ids) const;
  // Returns the processes that have a lost lock of `handles`, as far as they can be inspected.
  [[nodiscard]] std::map<pid_t, LostLockSet> FindHolders(
      const ProcessInodes& skipped_processes = {}) const;
  // Includes `previous_mounts`. `other_processes`, from an earlier scan, are not inspected again.
  [[nodiscard]] HolderScan ScanProcesses(const ProcessInodes& other_processes) const;

  // The mount's, if it is known.
  std::optional<std::string> device;
  std::vector<InspectedHandle> handles;
  std::vector<PreviousMount> previous_mounts{};
  bool counts_orphans = true;
  // In the inspection of a previous mount, that of the current one. It also lists the handles of
  // the previous mounts' locked files.
  const LostLockInspection* current_mount = nullptr;
};

// Whether the two threads together have more than one open file description of `inode_number`.
bool HasSeveralDescriptions(pid_t first_id, pid_t second_id,
                            const std::optional<std::string>& device, uint64_t inode_number);

// Whether the process may have mapped `inode_number` on `device` shared, or has it open with
// O_RDWR. Blocks as ListSharedMappings does.
bool MayStoreToFile(pid_t process_id, const std::optional<std::string>& device,
                    uint64_t inode_number);

}  // namespace diskbound
