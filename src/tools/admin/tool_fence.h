// Keeps a paused or interrupted tool from writing after its successor (journal/tool-fencing.md).
#pragma once

#include <set>

#include "tools/admin/tool_table.h"

namespace diskbound {

struct ToolProcess {
  ToolIdentity identity;
  // Returns true if that process ran on this host and has ended, once its commands have ended too.
  std::function<Task<bool>(ToolIdentity)> drain_ended_tool;
};

// A tool's writes depend on no journal: they are plain, or expect contents that a file can have.
// So a tool is in the ToolTable from before its first write until its last has ended, and a tool
// whose results those writes could damage first fences it: it drains a process that has ended on
// its own host, and preempts the key of any other. If it can do neither, it fails with EPERM.
class ToolFence {
 public:
  // All writes go through `volume`. mkfs passes the superblock that it replaces, if there is one.
  // With `were_hosts_reset`, the operator confirms that no tool which cannot be fenced can write.
  ToolFence(const AdminVolume& volume, ToolKind kind, bool were_hosts_reset, ToolProcess process,
            const Superblock* replaced_superblock = nullptr)
      : volume_(volume),
        kind_(kind),
        were_hosts_reset_(were_hosts_reset),
        process_(std::move(process)),
        expected_superblock_(replaced_superblock != nullptr ? *replaced_superblock
                                                            : volume.superblock) {}

  // Runs `action` as a listed tool with a registration of its own.
  Task<Status> Run(Task<Status> action) { return RunRegistered(RunListed(std::move(action))); }

  // AdminVolume::RunRegistered, for an `action` that calls RunListed.
  Task<Status> RunRegistered(Task<Status> action);
  // For a caller that has registered `key` itself.
  void SetReservationKey(uint64_t key) { reservation_key_ = key; }

  // Lists this tool, fences its predecessors and runs `action`. Fails with ESTALE if the device
  // holds another volume by then, and with EBUSY if a conflicting tool starts at the same time.
  Task<Status> RunListed(Task<Status> action);

 private:
  // Writes nothing. A registration would admit the commands of this host's earlier processes, so
  // this drains them first.
  Task<Status> FindPredecessors();
  Task<Status> RunUnlisted(Task<Status> action, Error table_error);
  Task<Status> CheckVolumeIsUnchanged();
  Task<Status> FencePredecessors(ToolTable table, uint64_t own_id);
  Task<Status> RemoveEntries(std::set<uint64_t> ids);

  const AdminVolume& volume_;
  const ToolKind kind_;
  const bool were_hosts_reset_;
  const ToolProcess process_;
  const Superblock& expected_superblock_;
  uint64_t reservation_key_ = 0;
  std::set<uint64_t> predecessor_ids_;
  std::set<uint64_t> drained_ids_;
};

}  // namespace diskbound
