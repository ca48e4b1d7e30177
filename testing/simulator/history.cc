#include "testing/simulator/history.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "testing/simulator/random.h"

namespace diskbound {
namespace {

constexpr std::array kTypeNames = {
    "lookup",   "list",      "get_attributes", "change_owner", "change_mode", "access",
    "getxattr", "listxattr", "setxattr",       "removexattr",  "create",      "publish",
    "mkdir",    "symlink",   "readlink",       "link",         "unlink",      "rmdir",
    "rename",   "open",      "read",           "write",        "truncate",    "sync",
    "flush",    "allocate",  "set_lock",       "test_lock"};

// Free of zeros, so that a hole never passes for data.
Bytes GeneratePayloadPool() {
  Bytes pool(2 * kMaxTransferSize);
  Random(0).FillBytes(pool);
  std::ranges::replace(pool, 0, 1);
  return pool;
}

Tick FindTick(const std::map<Incarnation, Tick>& ticks, Incarnation incarnation) {
  const auto found = ticks.find(incarnation);
  return found == ticks.end() ? kNever : found->second;
}

std::string FormatEntry(const EntryName& entry) {
  return fmt::format("{}/{:.8}", entry.directory.block, entry.name);
}

std::string FormatArguments(const Operation& operation) {
  std::string text;
  for (const EntryName* entry : {&operation.entry, &operation.target}) {
    text += entry->name.empty() ? "" : " " + FormatEntry(*entry);
  }
  if (operation.inode != InodeId()) {
    text += fmt::format(" inode={}", operation.inode.block);
  }
  if (operation.type == OperationType::kRename || operation.type == OperationType::kPublish) {
    text += fmt::format(" mode={}", static_cast<int>(operation.rename_mode));
  }
  if (operation.type == OperationType::kChangeMode) {
    text += fmt::format(" mode={:#o}", operation.mode);
  }
  if (const LockRange& lock = operation.lock; operation.type >= OperationType::kSetLock) {
    text += fmt::format(" kind={} mode={} range={}-{}", static_cast<int>(lock.kind),
                        static_cast<int>(lock.mode), lock.first_offset, lock.last_offset);
  }
  text += operation.caller == 0 ? "" : fmt::format(" caller={}", operation.caller);
  text += operation.attribute_name.empty() ? "" : " " + operation.attribute_name;
  text += operation.flags == 0 ? "" : fmt::format(" flags={:#o}", operation.flags);
  text += operation.opener == nullptr ? "" : fmt::format(" opener=#{}", operation.opener->id);
  text += operation.offset ? fmt::format(" offset={}", *operation.offset) : "";
  return text + (operation.size == 0 ? "" : fmt::format(" size={}", operation.size));
}

std::string FormatResult(const Operation& operation) {
  if (operation.return_tick == kNever) {
    return "no reply";
  }
  if (operation.error != 0) {
    return strerrorname_np(operation.error);
  }
  std::string text = operation.has_lock_conflict ? "conflict" : "ok";
  if (const Attributes& attributes = operation.attributes; attributes.id != InodeId()) {
    text += fmt::format(" inode={} links={} uid={} mode={:#o} size={}", attributes.id.block,
                        attributes.link_count, attributes.uid, attributes.mode, attributes.size);
  }
  for (const DirectoryEntry& entry : operation.listing.entries) {
    text += fmt::format(" {:.8}={}", entry.name, entry.inode.block);
  }
  return text + (operation.data.empty() ? "" : fmt::format(" {} bytes", operation.data.size()));
}

}  // namespace

bool Operation::MayChangeInode() const {
  using enum OperationType;
  constexpr std::array kTypes = {kChangeOwner, kChangeMode, kSetExtendedAttribute,
                                 kRemoveExtendedAttribute};
  return std::ranges::count(kTypes, type) > 0;
}

bool Operation::MayChangeNamespace() const {
  using enum OperationType;
  constexpr std::array kTypes = {kCreate, kPublish, kMakeDirectory,   kMakeSymlink,
                                 kLink,   kUnlink,  kRemoveDirectory, kRename};
  return MayChangeInode() || std::ranges::count(kTypes, type) > 0;
}

bool Operation::IsDurabilityBarrier() const {
  using enum OperationType;
  return type == kSync || type == kRename || type == kLink;
}

bool Operation::IsQuery() const {
  using enum OperationType;
  constexpr std::array kFileChanges = {kWrite, kSync, kFlush, kAllocate, kSetLock};
  return !MayChangeNamespace() && !IsTruncation() && std::ranges::count(kFileChanges, type) == 0;
}

bool Operation::IsSynchronousWrite() const {
  return type == OperationType::kWrite && (opener->flags & O_DSYNC) != 0;
}

bool Operation::IsTruncation() const {
  return type == OperationType::kTruncate || (flags & O_TRUNC) != 0;
}

CommittedValues Operation::GetRequestedValues() const {
  switch (type) {
    case OperationType::kChangeOwner:
      return {.uid = id};
    case OperationType::kChangeMode:
      return {.mode = mode};
    case OperationType::kSetExtendedAttribute:
      return {.extended_attribute = Bytes(GetPayload().begin(), GetPayload().end())};
    default:
      return {};
  }
}

std::span<const uint8_t> Operation::GetPayload() const {
  static const Bytes pool = GeneratePayloadPool();
  return std::span(pool).subspan(Random(id).GenerateBelow(kMaxTransferSize), size);
}

std::string Operation::ToString() const {
  return fmt::format("#{} node {} incarnation {} {}{} -> {}", id, node_index, incarnation,
                     kTypeNames.at(static_cast<size_t>(type)), FormatArguments(*this),
                     FormatResult(*this));
}

tl::unexpected<Error> MakeViolation(const char* description, const Operation& operation) {
  return MakeError(EPROTO, "{}: {}", description, operation.ToString());
}

Tick History::GetFailureTick(Incarnation incarnation) const {
  return FindTick(failure_ticks, incarnation);
}

Tick History::GetCloseTick(Incarnation incarnation) const {
  return FindTick(journal_close_ticks, incarnation);
}

Tick History::GetExpiryTick(const Operation& operation) const {
  return operation.return_tick != kNever
             ? operation.return_tick
             : std::max(GetCloseTick(operation.incarnation), operation.invocation_tick + 1);
}

bool History::MayHaveDiscardedWrites(const Operation& operation, Instant start, Instant end) const {
  const auto affects_commit = [&](const auto& entry) {
    const auto& [refusal, interval] = entry;
    return refusal.process_id == operation.process_id && MayAffect(interval, start, end) &&
           refusal.use != SectorUse::kMembership && refusal.use != SectorUse::kKeys &&
           refusal.use != SectorUse::kDirectory && refusal.use != SectorUse::kUsage &&
           (refusal.use != SectorUse::kFileInode || refusal.block == operation.inode.block);
  };
  return HasFaultBetween(start, end) &&
         (!supports_drain || std::ranges::any_of(refusals, affects_commit));
}

bool History::HasFaultBetween(Instant start, Instant end, std::optional<size_t> node_index) const {
  return std::ranges::any_of(faults, [&](const Interval& fault) {
    return MayAffect(fault, start, end) &&
           (!node_index || !fault.node_index || fault.node_index == node_index);
  });
}

Duration History::GetLocalFaultDuration(const Operation& operation) const {
  Duration total{};
  Instant counted_end = operation.invocation_time;
  for (const Interval& fault : faults) {
    const Instant start = std::max(fault.start, counted_end);
    const Instant end = std::min(fault.end, operation.return_time);
    if (start < end && fault.node_index.value_or(operation.node_index) == operation.node_index) {
      total += end - start;
      counted_end = end;
    }
  }
  return total;
}

}  // namespace diskbound
