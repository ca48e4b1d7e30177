#include "tools/admin/tool_fence.h"

#include <spdlog/spdlog.h>

namespace diskbound {
namespace {

bool IsOffline(ToolKind kind) { return kind <= ToolKind::kUpgrade; }

// Whether a late write of `predecessor` could damage what `successor` leaves. Within one volume,
// the online tools create only records and labels at fixed addresses, and two upgrades make the
// same changes. Nothing may delay an eviction.
bool MustFence(ToolKind successor, ToolKind predecessor) {
  if (successor == ToolKind::kMkfs || predecessor == ToolKind::kMkfs) {
    return successor != ToolKind::kEviction;
  }
  return IsOffline(successor) && IsOffline(predecessor) &&
         (successor == ToolKind::kRepair || predecessor == ToolKind::kRepair);
}

// An offline tool also removes the entries that would stop a later mkfs, where it can.
bool ShouldFence(ToolKind successor, ToolKind predecessor) {
  return IsOffline(successor) || MustFence(successor, predecessor);
}

Status RefuseUnfencedTools(const std::vector<std::string>& descriptions) {
  if (descriptions.empty()) {
    return {};
  }
  return MakeError(EPERM,
                   "these tools are running or were interrupted, and cannot be fenced, so their "
                   "delayed writes could destroy files: {}; let them finish, or reset or power off "
                   "their hosts and then add --hosts-were-reset",
                   fmt::join(descriptions, ", "));
}

}  // namespace

Task<Status> ToolFence::RunRegistered(Task<Status> action) {
  if (const Status status = co_await FindPredecessors(); !HasErrorCode(status, EIO)) {
    CO_RETURN_IF_ERROR(status);
  }
  reservation_key_ = volume_.device.HasReservations() ? volume_.runtime.GenerateRandom() | 1 : 0;
  const Status status = co_await volume_.RunRegistered(std::move(action), reservation_key_);
  reservation_key_ = 0;
  co_return status;
}

Task<Status> ToolFence::RunListed(Task<Status> action) {
  const ToolEntry entry = {volume_.runtime.GenerateRandom(), kind_, reservation_key_,
                           process_.identity};
  const auto add_entry = [&]() -> Task<Result<ToolTable>> {
    CO_RETURN_IF_ERROR(co_await FindPredecessors());
    co_return co_await UpdateToolTable(volume_, [&](ToolTable& table) { table.AddEntry(entry); });
  };
  const Result<ToolTable> table = co_await add_entry();
  if (HasErrorCode(table, EIO) || (kind_ == ToolKind::kEviction && HasErrorCode(table, ENOSPC))) {
    co_return co_await RunUnlisted(std::move(action), table.error());
  }
  CO_RETURN_IF_ERROR(table);
  const auto run_action = [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await CheckVolumeIsUnchanged());
    CO_RETURN_IF_ERROR(co_await FencePredecessors(*table, entry.id));
    co_return co_await action;
  };
  const Status status = co_await run_action();
  // An entry that remains is safe, so the outcome of `action` stands.
  Status removal = co_await volume_.DrainUnansweredWrites();
  if (removal) {
    const std::set<uint64_t> ids = {entry.id};
    removal = co_await RemoveEntries(ids);
  }
  if (status && !removal) {
    spdlog::warn("this run stays listed as interrupted: {}", removal.error().ToString());
  }
  co_return status;
}

// One bad sector must not stop the tools that have no predecessor to fence on a usable volume.
Task<Status> ToolFence::RunUnlisted(Task<Status> action, Error table_error) {
  if (MustFence(kind_, kind_) && !were_hosts_reset_) {
    co_return MakeError(EIO,
                        "{}. It lists the tools that may still write. If no other mkfs or repair "
                        "can, add --hosts-were-reset",
                        table_error.ToString());
  }
  spdlog::warn("cannot list this run in the tool table: {}", table_error.ToString());
  CO_RETURN_IF_ERROR(co_await CheckVolumeIsUnchanged());
  co_return co_await action;
}

Task<Status> ToolFence::FindPredecessors() {
  CO_ASSIGN_OR_RETURN(const ToolTable table, co_await ReadToolTable(volume_));
  std::vector<std::string> unfenceable_tools;
  for (const ToolEntry& entry : table.entries) {
    const bool is_new = predecessor_ids_.insert(entry.id).second;
    if (is_new && ShouldFence(kind_, entry.kind) && process_.drain_ended_tool) {
      if (co_await process_.drain_ended_tool(entry.identity)) {
        drained_ids_.insert(entry.id);
      }
    }
    const bool can_be_preempted = volume_.device.HasReservations() && entry.reservation_key != 0;
    if (MustFence(kind_, entry.kind) && !can_be_preempted && !drained_ids_.contains(entry.id)) {
      unfenceable_tools.push_back(entry.ToString());
    }
  }
  co_return were_hosts_reset_ ? Status() : RefuseUnfencedTools(unfenceable_tools);
}

// Any mkfs that finishes after this read has found this tool's entry.
Task<Status> ToolFence::CheckVolumeIsUnchanged() {
  bool has_readable_sector = false;
  for (const SectorNumber sector : {kSuperblockSector, kSuperblockCopySector}) {
    const Result<Sector> bytes = co_await volume_.ReadSector(sector);
    if (HasErrorCode(bytes, EIO)) {
      continue;
    }
    CO_RETURN_IF_ERROR(bytes);
    has_readable_sector = true;
    if (const Result<Superblock> current = DecodeSuperblock(*bytes)) {
      co_return current->uuid == expected_superblock_.uuid
          ? Status()
          : MakeError(ESTALE, "the device was formatted after this command started");
    }
  }
  if (has_readable_sector || (kind_ == ToolKind::kMkfs && were_hosts_reset_)) {
    co_return Status();
  }
  co_return MakeError(
      EIO, "cannot read the superblock in sector {} or {}{}", kSuperblockSector,
      kSuperblockCopySector,
      kind_ == ToolKind::kMkfs ? "; if no host uses the device, add --hosts-were-reset" : "");
}

Task<Status> ToolFence::FencePredecessors(ToolTable table, uint64_t own_id) {
  std::set<uint64_t> fenced_ids;
  std::vector<std::string> unfenced_tools;
  for (const ToolEntry& entry : table.entries) {
    if (entry.id == own_id || !ShouldFence(kind_, entry.kind)) {
      continue;
    }
    if (!predecessor_ids_.contains(entry.id)) {
      co_return MakeError(EBUSY, "the volume is in use: {} has started", entry.ToString());
    }
    bool is_fenced =
        drained_ids_.contains(entry.id) || (were_hosts_reset_ && MustFence(kind_, entry.kind));
    if (volume_.device.HasReservations() && entry.reservation_key != 0) {
      const Status status = co_await volume_.device.PreemptAndAbort(entry.reservation_key);
      if (!HasErrorKind(status, ErrorKind::kKeyAlreadyRemoved)) {
        CO_RETURN_IF_ERROR(status);
        is_fenced = true;
      }
    }
    if (is_fenced) {
      fenced_ids.insert(entry.id);
    } else if (MustFence(kind_, entry.kind)) {
      unfenced_tools.push_back(entry.ToString());
    }
  }
  CO_RETURN_IF_ERROR(co_await RemoveEntries(fenced_ids));
  co_return RefuseUnfencedTools(unfenced_tools);
}

Task<Status> ToolFence::RemoveEntries(std::set<uint64_t> ids) {
  if (!ids.empty()) {
    CO_RETURN_IF_ERROR(co_await UpdateToolTable(volume_, [&](ToolTable& table) {
      std::erase_if(table.entries, [&](const ToolEntry& entry) { return ids.contains(entry.id); });
    }));
  }
  co_return Status();
}

}  // namespace diskbound
