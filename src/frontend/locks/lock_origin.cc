#include "frontend/locks/lock_origin.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "format/record.h"

namespace diskbound {
namespace {

uint64_t HashCgroupPath(std::string_view path) {
  return ComputeChecksum(Bytes(path.begin(), path.end()), 0);
}

// The root cgroup contains only itself, because every service is below it.
bool IsInCgroupOf(const LockOrigin& origin, std::string_view path) {
  const bool is_below = path.size() > origin.cgroup_size && path[origin.cgroup_size] == '/';
  return (path.size() == origin.cgroup_size || is_below) &&
         HashCgroupPath(path.substr(0, origin.cgroup_size)) == origin.cgroup_hash;
}

bool MayBeAncestorOf(const LockOrigin& origin, pid_t process_id) {
  return origin.ancestor_ids.back() != 0 || std::ranges::count(origin.ancestor_ids, process_id) > 0;
}

// False for a process that does not exist.
bool HasStartedBefore(const LockOrigin& origin, const ProcessStart& start) {
  // More than one clock tick allocates, and less than a wrap-around of the ids skips.
  constexpr pid_t kMaxIdDistance = 10000;
  const pid_t id_distance = origin.last_process_id - start.process_id;
  return start.process_id != 0 &&
         (start.time < origin.start_time ||
          (start.time == origin.start_time && id_distance >= 0 && id_distance < kMaxIdDistance));
}

// Moves the start time of `origin` before that of each descendant of the thread's process.
void IncludeDescendants(LockOrigin& origin, pid_t thread_id) {
  const pid_t process_id = ReadProcessId(thread_id);
  if (process_id == 0) {
    return;
  }
  for (const pid_t id : ListChildren(process_id).value_or(std::vector{process_id})) {
    if (const ProcessStart start = ReadProcessStart(id); HasStartedBefore(origin, start)) {
      origin.start_time = start.time;
      origin.last_process_id = id - 1;
    }
  }
}

// Runs in a child. Its own child waits until it is an orphan, and then writes its parent's id.
[[noreturn]] void ReportReaper(int result_descriptor) {
  const pid_t process_id = getpid();
  if (fork() == 0) {
    while (getppid() == process_id) {
      usleep(100);
    }
    const pid_t reaper_id = getppid();
    std::ignore = write(result_descriptor, &reaper_id, sizeof(reaper_id));
  }
  _exit(0);
}

pid_t ProbeReaper() {
  std::array pipe_ends{-1, -1};
  const pid_t child_id = pipe2(pipe_ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (child_id == 0) {
    ReportReaper(pipe_ends[1]);
  }
  close(pipe_ends[1]);
  pid_t reaper_id = 0;
  if (child_id > 0) {
    waitpid(child_id, nullptr, 0);
    std::ignore = read(pipe_ends[0], &reaper_id, sizeof(reaper_id));
  }
  close(pipe_ends[0]);
  return reaper_id;
}

}  // namespace

LockOrigin ReadLockOriginWithoutTime(pid_t locker_id) {
  const ProcessIds ids = ReadProcessIds(locker_id);
  const std::string cgroup = ReadCgroupPath(locker_id);
  LockOrigin origin = {.cgroup_hash = HashCgroupPath(cgroup),
                       .cgroup_size = static_cast<uint32_t>(cgroup.size()),
                       .session_id = ids.session_id,
                       .group_id = ids.group_id};
  const std::vector<pid_t> ancestry = ListAncestry(ids.process_id);
  std::copy_n(ancestry.begin(), std::min(ancestry.size(), origin.ancestor_ids.size()),
              origin.ancestor_ids.begin());
  return origin;
}

LockOrigin ReadLockOrigin(pid_t locker_id, pid_t opener_id) {
  MarkHolder(opener_id);
  MarkHolder(locker_id);
  LockOrigin origin = ReadLockOriginWithoutTime(locker_id);
  // In this order, because other threads can fork meanwhile.
  origin.start_time = ReadProcessClock();
  origin.last_process_id = ReadLastProcessId();
  IncludeDescendants(origin, locker_id);
  if (!HasThread(locker_id, opener_id)) {
    IncludeDescendants(origin, opener_id);
  }
  return origin;
}

pid_t FindOwnReaper() {
  static const pid_t reaper_id = ProbeReaper();
  return reaper_id;
}

OrphanInspection::OrphanInspection(pid_t thread_id)
    : ids_(ReadProcessIds(thread_id)),
      parent_ids_(ReadProcessIds(ids_.parent_id)),
      cgroup_(ReadCgroupPath(thread_id)),
      mark_(ReadHolderMark(ids_.process_id)) {}

bool OrphanInspection::HasForeignMark() const {
  const pid_t inherited_id = mark_.GetInheritedId(ids_.process_id);
  return inherited_id != 0 && inherited_id != ReadHolderMark(ids_.parent_id).holder_id;
}

bool OrphanInspection::MayHaveInheritedFrom(const LockOrigin& origin) const {
  // A process can leave its session only for a new one.
  return ids_.session_id == origin.session_id ||
         (ids_.session_id != parent_ids_.session_id && IsInCgroupOf(origin, cgroup_));
}

bool OrphanInspection::MayBeAdopted(const LockOrigin& origin) const {
  if (parent_ids_.is_namespace_init || ids_.parent_id == FindOwnReaper() || HasForeignMark()) {
    return true;
  }
  if (!MayBeAncestorOf(origin, ids_.parent_id)) {
    return false;
  }
  if (ReadCgroupPath(ids_.parent_id) != cgroup_ ||
      (ids_.group_id == origin.group_id && ids_.group_id != parent_ids_.group_id)) {
    return true;
  }
  // A terminal's session ends with the program that has started it.
  return ids_.session_id != parent_ids_.session_id &&
         !(ids_.session_id == ids_.process_id && ReadProcessStart(ids_.process_id).has_terminal);
}

bool OrphanInspection::MayHaveInheritedDescriptor(const LockOrigin& origin) const {
  // Kernel threads have no session.
  return ids_.process_id != 0 &&
         (ids_.session_id == origin.session_id ||
          (ids_.session_id != 0 && IsInCgroupOf(origin, cgroup_))) &&
         !HasStartedBefore(origin, ReadProcessStart(ids_.process_id));
}

bool OrphanInspection::MayDescendFrom(const LockOrigin& origin, pid_t opener_id) const {
  if (ids_.parent_id == 0 || ids_.process_id == getpid()) {
    return false;
  }
  // If the parent has exited since `ids_` was read, the process is an orphan.
  const bool has_parent_exited = parent_ids_.process_id == 0;
  const auto is_holder = [&](pid_t id) {
    return id != 0 && (id == opener_id || id == origin.ancestor_ids.front());
  };
  const bool has_mark_of_holder =
      is_holder(mark_.GetInheritedId(ids_.process_id)) || is_holder(mark_.outer_holder_id);
  if (!(has_mark_of_holder && HasForeignMark()) &&
      !(MayHaveInheritedFrom(origin) && (has_parent_exited || MayBeAdopted(origin)))) {
    return false;
  }
  // Each process descends from the leader of its session. The holder may have become one.
  const pid_t leader_id = ids_.session_id;
  if (leader_id != origin.session_id && !MayBeAncestorOf(origin, leader_id) &&
      HasStartedBefore(origin, ReadProcessStart(leader_id))) {
    return false;
  }
  return !HasStartedBefore(origin, ReadProcessStart(ids_.process_id));
}

}  // namespace diskbound
