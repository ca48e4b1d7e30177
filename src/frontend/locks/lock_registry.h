// Keeps the list of a mount's locked files beyond the end of the node's process.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "frontend/locks/lost_lock_inspection.h"

namespace diskbound {

// The processes that hold locks outlive a node, and reach its next mount by path. The kernel does
// not know their locks, and a peer removes them from the volume. So the list is a file in /dev/shm,
// which like those processes lasts until the host restarts. The file also tells the next mount the
// device of a killed one.
class LockRegistry {
 public:
  // A handle of a file that has been locked. Those without a lock explain other descriptors.
  struct Entry {
    bool operator==(const Entry&) const = default;

    uint64_t inode_number = 0;
    pid_t opener = 0;
    pid_t locker = 0;
    // Each is 0 or 1, without padding.
    uint32_t has_lock = 0;
    uint32_t is_ambiguous = 0;
    // Release 0.4.0 stored only the fields above, in a file whose name has no LUN id.
    LockOrigin origin{};
    GrantedLock last_lock{};
  };

  // `device` is the mount's, as FindMountDevice returns it. `lun_id` is from BlockDevice::GetLunId.
  LockRegistry(uint64_t volume_key, std::string_view node_name, std::string device = "",
               uint64_t lun_id = 0);
  LockRegistry(const LockRegistry&) = delete;
  LockRegistry& operator=(const LockRegistry&) = delete;
  // Removes the file unless it lists a lock.
  ~LockRegistry();

  // Returns the volume's ended mounts that have this node name or list a lock, and the running
  // ones with this node name and LUN. A running mount of a copy of the LUN keeps its locks. An
  // ended one counts, because a LUN's id can change with its address. Also removes the lists of
  // earlier mounts with this mount's device number, which the kernel reuses only after their last
  // descriptor has been closed. Must precede SetEntry.
  [[nodiscard]] std::vector<PreviousMount> LoadPreviousMounts() const;
  // Returns the devices of those previous mounts whose node process has ended, unless
  // RecordInvalidatedPages has been called for them.
  [[nodiscard]] std::set<std::string> ListEndedMountDevices() const;
  // Records that the kernel has no page of the ended mount on `device`. Any process may call it.
  static void RecordInvalidatedPages(const std::string& device);
  // Does nothing if the file exists.
  Status CreateFile();

  [[nodiscard]] bool IsEmpty() const { return entry_indexes_.empty(); }
  [[nodiscard]] bool HasEntry(FileHandle handle) const { return entry_indexes_.contains(handle); }
  Status SetEntry(FileHandle handle, const Entry& entry);
  void RemoveEntry(FileHandle handle);

 private:
  Status WriteEntry(size_t index, const Entry& entry);

  // The parts of the file's name that identify the volume, the LUN, the node and the mount.
  const std::string volume_hash_;
  const std::string lun_prefix_;
  const std::string node_hash_;
  const std::string device_;
  // The file is a copy of `entries_`, with zeros for a free entry. This process holds its flock.
  std::string path_;
  int descriptor_ = -1;
  std::vector<Entry> entries_;
  absl::flat_hash_map<FileHandle, size_t> entry_indexes_;
  std::vector<size_t> free_indexes_;
};

}  // namespace diskbound
