// Keeps the list of a mount's locked files beyond the end of the node's process.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <set>
#include <vector>

#include "node/api/types.h"

namespace diskbound {

// A mount of this node that has ended while files were locked.
struct PreviousMount {
  // Whether the process has a descriptor of one of those files on that mount.
  [[nodiscard]] Result<bool> HasLockHolder(pid_t process_id) const;

  std::filesystem::path registry_path;
  std::string device;
  std::set<uint64_t> inode_numbers;
};

// The processes that hold locks outlive a node, and reach its next mount by path. The kernel does
// not know their locks, and a peer removes them from the volume. So the list is a file in /dev/shm,
// which like those processes lasts until the host restarts.
class LockRegistry {
 public:
  // `device` is the mount's, as FindMountDevice returns it.
  LockRegistry(uint64_t volume_key, std::string_view node_name, std::string device);
  LockRegistry(const LockRegistry&) = delete;
  LockRegistry& operator=(const LockRegistry&) = delete;
  // Removes the file unless it lists a lock.
  ~LockRegistry();

  // Also removes the lists of earlier mounts with this mount's device number, which the kernel
  // reuses only after their last descriptor has been closed. Must precede AddLock.
  [[nodiscard]] std::vector<PreviousMount> LoadPreviousMounts() const;

  Status AddLock(FileHandle handle, uint64_t inode_number);
  void RemoveLock(FileHandle handle);

 private:
  Status WriteEntry(size_t index, uint64_t inode_number);

  // The parts of the file's name that identify the node and the mount.
  const std::string node_hash_;
  const std::string device_;
  // The file is an array of inode numbers, with 0 for a free entry. The first lock creates it.
  std::string path_;
  int descriptor_ = -1;
  absl::flat_hash_map<FileHandle, size_t> entry_indexes_;
  std::vector<size_t> free_indexes_;
};

}  // namespace diskbound
