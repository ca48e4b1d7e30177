// What /proc reports about the descriptors and mounts of a process. None of it sends a request to a
// FUSE filesystem.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace diskbound {

struct ProcessDescriptor {
  pid_t process_id = 0;
  int number = 0;
  uint64_t inode_number = 0;
  bool is_read_write = false;
  uint64_t mount_id = 0;
};

// Returns "MAJOR:MINOR" of the topmost mount at `mount_point`.
std::optional<std::string> FindMountDevice(const std::string& mount_point);

// Returns `thread_id`, its parent process, and so on to the root of this PID namespace.
std::vector<pid_t> ListAncestry(pid_t thread_id);
struct ProcessIds {
  pid_t process_id = 0;
  pid_t parent_id = 0;
  pid_t session_id = 0;
  pid_t group_id = 0;
  // The process has the id 1 in its own PID namespace.
  bool is_namespace_init = false;
};
// All are 0 if the thread does not exist.
ProcessIds ReadProcessIds(pid_t thread_id);
std::vector<pid_t> ListThreads(pid_t process_id);
// Returns the children of all threads, or nothing if the kernel does not list them.
std::optional<std::vector<pid_t>> ListChildren(pid_t process_id);
// Returns the id that the kernel has last given to a process or thread.
pid_t ReadLastProcessId();
// Returns the thread's path in the unified hierarchy, or "" if it has none.
std::string ReadCgroupPath(pid_t thread_id);
// `process_id` may be any thread of its process.
bool HasThread(pid_t process_id, pid_t thread_id);
// Whether this process may not read the thread's descriptors and mappings. May block.
bool IsTraceDenied(pid_t thread_id);
// False once the thread has begun to exit, from when /proc shows no descriptors of it.
bool HasDescriptorTable(pid_t thread_id);
// Returns 0 if the thread does not exist.
pid_t ReadProcessId(pid_t thread_id);
struct ProcessStart {
  // 0 if it is unknown.
  pid_t process_id = 0;
  // Since the boot.
  std::chrono::milliseconds time{};
  bool has_terminal = false;
};
// Blocks while the process is in execve(2).
ProcessStart ReadProcessStart(pid_t thread_id);
// Returns the ProcessStart::time of a process that starts now.
std::chrono::milliseconds ReadProcessClock();
// Returns the processes of this PID namespace.
std::vector<pid_t> ListProcesses();
// By process id, the inode number of the directory in /proc, which changes if the id is reused.
using ProcessInodes = std::map<pid_t, uint64_t>;
ProcessInodes ListProcessInodes();

// Returns the descriptors that may be on `device`, which can be unmounted or disconnected.
std::vector<int> ListDescriptorNumbers(pid_t process_id, const std::string& device);
// Returns the descriptors, other than O_PATH ones, of the files `inode_numbers` on `device`.
// Without `device`, every mount counts.
Result<std::vector<ProcessDescriptor>> ListDescriptors(pid_t process_id,
                                                       const std::optional<std::string>& device,
                                                       const std::set<uint64_t>& inode_numbers);
// Like ListDescriptors, but reads only the descriptor `number`.
Result<std::optional<ProcessDescriptor>> ReadDescriptor(pid_t process_id, int number,
                                                        const std::optional<std::string>& device,
                                                        const std::set<uint64_t>& inode_numbers);

// Returns the inode numbers of the process's shared mappings on `device`, or on all devices without
// it. Blocks while the process changes its mappings, which may itself wait for a request.
Result<std::set<uint64_t>> ListSharedMappings(pid_t process_id,
                                              const std::optional<std::string>& device);

// Whether the kernel holds an flock or fcntl lock of `inode_number` on `device`, or on any device
// without it.
bool HasLocalLock(const std::optional<std::string>& device, uint64_t inode_number);

// Whether both are known to refer to one open file description. Blocks while either process is in
// execve(2), which may itself wait for a FLUSH request.
bool IsSameDescription(const ProcessDescriptor& first, const ProcessDescriptor& second);
// Whether they are known to refer to two. Blocks likewise.
bool IsDifferentDescription(const ProcessDescriptor& first, const ProcessDescriptor& second);

}  // namespace diskbound
