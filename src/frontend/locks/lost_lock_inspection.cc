#include "frontend/locks/lost_lock_inspection.h"

#include <unistd.h>

#include <algorithm>
#include <functional>
#include <memory>

#include "frontend/linux/helper_calls.h"
#include "frontend/linux/process_descriptors.h"

namespace diskbound {
namespace {

// EACCES, or EPERM with hidepid=1, is the error for another user's process.
bool IsAccessDenied(const Error& error) { return error.code == EACCES || error.code == EPERM; }
bool IsProcessMissing(const Error& error) { return error.code == ENOENT || error.code == ESRCH; }

// Collects the lost locks of one process and its ancestors.
class AncestryInspection {
 public:
  explicit AncestryInspection(const LostLockInspection& inspection) : inspection_(inspection) {
    for (const InspectedHandle& handle : inspection.handles) {
      inode_numbers_.insert(handle.inode_number);
    }
  }

  [[nodiscard]] LostLockSet GetLostLocks() const {
    LostLockSet lost_locks = lost_locks_;
    for (const InspectedHandle* const handle : orphan_locks_) {
      lost_locks.insert(handle->handle);
    }
    return lost_locks;
  }

  // Ancestors come first. A caller that cannot be inspected may have any lock. The same assumption
  // for others would refuse every process below a daemon of another user.
  void InspectProcess(pid_t process_id, bool is_caller) {
    const auto may_have_any_lock = [&](const Error& error) {
      return IsAccessDenied(error) ? is_caller : !IsProcessMissing(error);
    };
    if (inode_numbers_.empty()) {
      return;
    }
    if (inspection_.counts_orphans) {
      InspectOrphan(process_id);
    }
    const auto descriptors = ListDescriptors(process_id, inspection_.device, inode_numbers_);
    if (!descriptors) {
      AddLostLocks([&](const InspectedHandle& handle) {
        return may_have_any_lock(descriptors.error()) ||
               (IsAccessDenied(descriptors.error()) && IsUser(process_id, handle));
      });
    } else if (!descriptors->empty()) {
      InspectDescriptors(process_id, *descriptors);
    }
  }

  // Adds the lost locks that satisfy `predicate`, and returns whether there is one.
  bool AddLostLocks(const std::function<bool(const InspectedHandle&)>& predicate) {
    bool has_match = false;
    for (const InspectedHandle& handle : inspection_.handles) {
      if (handle.has_lost_lock && predicate(handle)) {
        lost_locks_.insert(handle.handle);
        has_match = true;
      }
    }
    return has_match;
  }

 private:
  static bool IsUser(pid_t process_id, const InspectedHandle& handle) {
    return HasThread(process_id, handle.users.opener) || HasThread(process_id, handle.users.locker);
  }

  // No request tells a mount that a lock of a previous mount has been closed.
  bool IsOpen(const InspectedHandle& lock) {
    if (lock.handle != kPreviousMountHandle) {
      return true;
    }
    const auto [entry, is_new] = is_open_by_inode_->try_emplace(lock.inode_number);
    if (is_new) {
      LostLockInspection inspection = inspection_.OmitOrphans();
      std::erase_if(inspection.handles, [&](const InspectedHandle& handle) {
        return handle.inode_number != lock.inode_number;
      });
      entry->second = !inspection.FindHolders().empty();
    }
    return entry->second;
  }

  void InspectOrphan(pid_t process_id) {
    std::optional<OrphanInspection> orphan;
    for (const InspectedHandle& handle : inspection_.handles) {
      if (!handle.has_lost_lock || !handle.users.origin.IsKnown()) {
        continue;
      }
      if (!orphan) {
        orphan.emplace(process_id);
      }
      if (orphan->MayDescendFrom(handle.users.origin, handle.users.opener) && IsOpen(handle)) {
        orphan_locks_.insert(&handle);
      }
    }
    std::erase_if(orphan_locks_,
                  [&](const InspectedHandle* lock) { return IsSuccessor(process_id, *lock); });
  }

  // Whether each descriptor that the opener of `lock` has of its file belongs to that handle. The
  // opener can have inherited only older handles.
  [[nodiscard]] bool IsOnlyHandleOfOpener(const InspectedHandle& lock) const {
    const pid_t opener = lock.users.opener;
    return lock.handle != kPreviousMountHandle && !lock.users.is_closed &&
           std::ranges::none_of(inspection_.handles, [&](const InspectedHandle& other) {
             return &other != &lock && other.inode_number == lock.inode_number &&
                    (other.handle < lock.handle || IsUser(opener, other));
           });
  }

  // Whether the opener of `lock` still has its open file description, and `descriptor` has another.
  [[nodiscard]] bool DiffersFromLock(const ProcessDescriptor& descriptor,
                                     const InspectedHandle& lock) const {
    if (!IsOnlyHandleOfOpener(lock)) {
      return false;
    }
    const auto is_different = [&](const ProcessDescriptor& original) {
      // The opener can reuse `original.number` for another file before the comparison.
      return IsDifferentDescription(original, descriptor) &&
             ReadDescriptor(original.process_id, original.number, inspection_.device,
                            {lock.inode_number})
                 .value_or(std::nullopt)
                 .has_value();
    };
    const auto originals =
        ListDescriptors(lock.users.opener, inspection_.device, {lock.inode_number});
    return originals && !originals->empty() && std::ranges::all_of(*originals, is_different);
  }

  // Whether the process has an intact lock that conflicts with `lost_lock`. No worker of that
  // lock's holder could have taken it while that was intact.
  [[nodiscard]] bool IsSuccessor(pid_t process_id, const InspectedHandle& lost_lock) const {
    const LostLockInspection& mount =
        inspection_.current_mount != nullptr ? *inspection_.current_mount : inspection_;
    bool is_user = false;
    bool has_conflict = false;
    bool has_other_lock = false;
    for (const InspectedHandle& handle : mount.handles) {
      if (handle.inode_number != lost_lock.inode_number || handle.has_lost_lock) {
        continue;
      }
      const bool has_lock = handle.users.lock_gain_number != 0;
      const bool is_conflicting =
          has_lock && handle.users.last_lock.ConflictsWith(lost_lock.users.last_lock);
      if (IsUser(process_id, handle)) {
        if (is_conflicting) {
          return true;
        }
        is_user = true;
      }
      has_conflict |= is_conflicting;
      has_other_lock |= has_lock && !is_conflicting;
    }
    // An inherited descriptor may belong to any of the locks.
    if (is_user || !has_conflict || has_other_lock) {
      return false;
    }
    const auto descriptors = ListDescriptors(process_id, mount.device, {lost_lock.inode_number});
    return descriptors && !descriptors->empty();
  }

  void InspectDescriptors(pid_t process_id, const std::vector<ProcessDescriptor>& descriptors) {
    // Each intact handle explains one descriptor.
    std::set<const InspectedHandle*> matched_handles;
    for (const ProcessDescriptor& descriptor : descriptors) {
      const auto is_same_description = [&](const ProcessDescriptor& intact) {
        return IsSameDescription(intact, descriptor);
      };
      const uint64_t node_id =
          ReadNodeId(fmt::format("/proc/{}/fd/{}", descriptor.process_id, descriptor.number));
      const auto is_same_file = [&](const InspectedHandle& handle) {
        return handle.inode_number == descriptor.inode_number &&
               (node_id == 0 || handle.users.node_id == 0 || handle.users.node_id == node_id);
      };
      const auto is_used_handle = [&](const InspectedHandle& handle) {
        return is_same_file(handle) && IsUser(process_id, handle);
      };
      const auto is_own_handle = [&](const InspectedHandle& handle) {
        return is_used_handle(handle) && !handle.users.is_closed_after_failure;
      };
      if (std::ranges::any_of(intact_descriptors_, is_same_description) ||
          AddLostLocks(is_own_handle)) {
        continue;
      }
      // A process that has closed a descriptor of each handle may have kept that of the lost lock.
      const bool has_used_lost_lock =
          std::ranges::any_of(inspection_.handles, [&](const InspectedHandle& handle) {
            return handle.has_lost_lock && is_used_handle(handle);
          });
      const auto intact_handle =
          std::ranges::find_if(inspection_.handles, [&](const InspectedHandle& handle) {
            return !handle.has_lost_lock && !handle.is_ambiguous &&
                   !(has_used_lost_lock && handle.users.is_closed) &&
                   !matched_handles.contains(&handle) && is_used_handle(handle);
          });
      if (intact_handle == inspection_.handles.end()) {
        const bool has_intact_lock =
            std::ranges::any_of(inspection_.handles, [&](const InspectedHandle& handle) {
              return is_same_file(handle) && !handle.has_lost_lock &&
                     handle.users.lock_gain_number != 0;
            });
        AddLostLocks([&](const InspectedHandle& handle) {
          return is_same_file(handle) && !(has_intact_lock && DiffersFromLock(descriptor, handle));
        });
      } else {
        matched_handles.insert(&*intact_handle);
        intact_descriptors_.push_back(descriptor);
      }
    }
  }

  const LostLockInspection& inspection_;
  std::set<uint64_t> inode_numbers_;
  std::vector<ProcessDescriptor> intact_descriptors_;
  LostLockSet lost_locks_;
  // The lost locks from whose holders an inspected process may descend as an orphan.
  std::set<const InspectedHandle*> orphan_locks_;
  // The results of IsOpen, which the copies of this object share.
  std::shared_ptr<std::map<uint64_t, bool>> is_open_by_inode_ =
      std::make_shared<std::map<uint64_t, bool>>();
};

LostLockInspection MakePreviousMountInspection(const PreviousMount& mount,
                                               const LostLockInspection& current_mount) {
  return access(mount.registry_path.c_str(), F_OK) == 0
             ? LostLockInspection{mount.device,
                                  mount.handles,
                                  {},
                                  current_mount.counts_orphans,
                                  &current_mount}
             : LostLockInspection();
}

// Returns `inspection`, and one for each of its previous mounts.
std::vector<LostLockInspection> ListMountInspections(const LostLockInspection& inspection) {
  std::vector<LostLockInspection> inspections = {inspection};
  for (const PreviousMount& mount : inspection.previous_mounts) {
    inspections.push_back(MakePreviousMountInspection(mount, inspection));
  }
  return inspections;
}

}  // namespace

LostLockInspection LostLockInspection::OmitOrphans() const {
  LostLockInspection inspection = *this;
  inspection.counts_orphans = false;
  return inspection;
}

LostLockSet LostLockInspection::FindLostLocks(pid_t thread_id,
                                              const std::vector<pid_t>& related_ids) const {
  LostLockSet lost_locks;
  std::set<pid_t> inspected_ids;
  const auto inspect_ancestry = [&](pid_t first_id) {
    AncestryInspection inspection(*this);
    for (std::vector<pid_t> ancestry = ListAncestry(first_id); !ancestry.empty();
         ancestry.pop_back()) {
      inspection.InspectProcess(ancestry.back(), /*is_caller=*/ancestry.back() == thread_id);
      inspected_ids.insert(ancestry.back());
    }
    lost_locks.merge(inspection.GetLostLocks());
  };
  inspect_ancestry(thread_id);
  for (const pid_t id : related_ids) {
    if (!inspected_ids.contains(id)) {
      inspect_ancestry(id);
    }
  }
  for (const PreviousMount& mount : previous_mounts) {
    lost_locks.merge(
        MakePreviousMountInspection(mount, *this).FindLostLocks(thread_id, related_ids));
  }
  return lost_locks;
}

LostLockSet LostLockInspection::FindLostLocksOfTransfer(
    pid_t thread_id, pid_t opener, uint64_t inode_number,
    const std::vector<pid_t>& related_ids) const {
  // Each thread is tested after its inspection, during which it can exit.
  LostLockSet lost_locks = FindLostLocks(thread_id, related_ids);
  if (HasDescriptorTable(thread_id)) {
    return lost_locks;
  }
  lost_locks.merge(FindLostLocks(opener));
  const bool has_opener_exited = !HasDescriptorTable(opener);
  const auto may_share_handle = [&](pid_t process_id) {
    const auto descriptors = ListDescriptors(process_id, device, {inode_number});
    return has_opener_exited || !descriptors || !descriptors->empty() ||
           std::ranges::any_of(ListAncestry(process_id),
                               [&](pid_t id) { return HasThread(id, opener); });
  };
  for (const LostLockInspection& inspection : ListMountInspections(*this)) {
    for (auto& [process_id, locks] : inspection.FindHolders()) {
      if (may_share_handle(process_id)) {
        lost_locks.merge(locks);
      }
    }
    LostLockSet held_locks;
    for (auto& [process_id, locks] : inspection.OmitOrphans().FindHolders()) {
      held_locks.merge(locks);
    }
    // /proc shows no descriptors of an exiting holder, which may have sent the transfer.
    for (const InspectedHandle& handle : inspection.handles) {
      if (handle.has_lost_lock &&
          (!held_locks.contains(handle.handle) || !HasDescriptorTable(handle.users.locker))) {
        lost_locks.insert(handle.handle);
      }
    }
  }
  return lost_locks;
}

pid_t PreviousMount::FindHolder(pid_t candidate_id) const {
  const LostLockInspection no_mount = {.counts_orphans = false};
  const LostLockInspection inspection = MakePreviousMountInspection(*this, no_mount);
  if (candidate_id != 0 && !inspection.FindLostLocks(candidate_id).empty()) {
    return candidate_id;
  }
  const std::map<pid_t, LostLockSet> holders = inspection.FindHolders();
  if (!holders.empty()) {
    return holders.begin()->first;
  }
  // Such a process is refused as a caller for as long as the previous mount counts.
  const auto may_be_untraceable_holder = [&](pid_t process_id) {
    return IsTraceDenied(process_id) &&
           std::ranges::any_of(inspection.handles, [&](const InspectedHandle& handle) {
             return handle.has_lost_lock && handle.users.origin.IsKnown() &&
                    OrphanInspection(process_id).MayHaveInheritedDescriptor(handle.users.origin);
           });
  };
  const std::vector<pid_t> process_ids = ListProcesses();
  const auto holder = std::ranges::find_if(process_ids, may_be_untraceable_holder);
  return holder == process_ids.end() ? 0 : *holder;
}

std::map<pid_t, LostLockSet> LostLockInspection::FindHolders(
    const ProcessInodes& skipped_processes) const {
  if (handles.empty()) {
    return {};
  }
  // Each process continues a copy of its parent's inspection.
  std::map<pid_t, AncestryInspection> inspections = {{0, AncestryInspection(*this)}};
  std::map<pid_t, LostLockSet> holders;
  // The second pass finds the children of holders that have exited during the first.
  for (int pass = 0; pass < 2; ++pass) {
    for (const pid_t process_id : ListProcesses()) {
      if (skipped_processes.contains(process_id)) {
        continue;
      }
      // The process and its ancestors up to `id`, which has been inspected unless an id that was
      // reused during the walk has formed a cycle.
      std::vector<pid_t> new_ids;
      pid_t id = process_id;
      while (!inspections.contains(id) && std::ranges::count(new_ids, id) == 0) {
        new_ids.push_back(std::exchange(id, ReadProcessIds(id).parent_id));
      }
      for (pid_t parent_id = inspections.contains(id) ? id : 0; !new_ids.empty();
           new_ids.pop_back()) {
        const pid_t new_id = new_ids.back();
        inspections.try_emplace(new_id, inspections.at(std::exchange(parent_id, new_id)))
            .first->second.InspectProcess(new_id, /*is_caller=*/false);
      }
      if (const LostLockSet locks = inspections.at(process_id).GetLostLocks(); !locks.empty()) {
        holders[process_id] = locks;
      }
    }
  }
  return holders;
}

HolderScan LostLockInspection::ScanProcesses(const ProcessInodes& other_processes) const {
  HolderScan scan = {.other_processes = ListProcessInodes()};
  ProcessInodes skipped_processes;
  std::ranges::set_intersection(other_processes, scan.other_processes,
                                std::inserter(skipped_processes, skipped_processes.end()));
  for (const LostLockInspection& inspection : ListMountInspections(*this)) {
    for (auto& [process_id, locks] : inspection.FindHolders(skipped_processes)) {
      scan.holders[process_id].merge(locks);
      scan.other_processes.erase(process_id);
    }
  }
  return scan;
}

bool HasSeveralDescriptions(pid_t first_id, pid_t second_id,
                            const std::optional<std::string>& device, uint64_t inode_number) {
  std::vector<ProcessDescriptor> descriptors;
  for (const pid_t id : {first_id, second_id}) {
    if (const auto listed = ListDescriptors(id, device, {inode_number})) {
      descriptors.insert(descriptors.end(), listed->begin(), listed->end());
    }
  }
  return std::ranges::adjacent_find(descriptors, std::not_fn(IsSameDescription)) !=
         descriptors.end();
}

bool MayStoreToFile(pid_t process_id, const std::optional<std::string>& device,
                    uint64_t inode_number) {
  // In this order, because a descriptor can become a mapping.
  const auto descriptors = ListDescriptors(process_id, device, {inode_number});
  if (!descriptors) {
    return !IsProcessMissing(descriptors.error());
  }
  if (std::ranges::any_of(*descriptors, &ProcessDescriptor::is_read_write)) {
    return true;
  }
  const Result<std::set<uint64_t>> files = ListSharedMappings(process_id, device);
  return files ? files->contains(inode_number) : !IsProcessMissing(files.error());
}

}  // namespace diskbound
