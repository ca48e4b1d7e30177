#include "node/paths/path_cache.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/inode/permissions.h"

namespace diskbound {
namespace {

// Whether the slot table shows a heartbeat so recent that no peer's timeout can have expired.
bool HasRecentHeartbeat(Session& session) {
  const Membership& membership = session.GetMembership();
  const Volume& volume = session.GetVolume();
  const Duration age(volume.GetRuntime().GetWallTime() -
                     membership.GetTable()[membership.GetSlotIndex()].value.statistics.wall_time);
  return std::chrono::abs(age) < volume.GetTiming().max_path_heartbeat_age;
}

}  // namespace

PathCache::PathCache(Volume& volume, DirectoryKeys& keys, EntryTimeouts& timeouts,
                     EntryReader read_entry)
    : runtime_(volume.GetRuntime()),
      max_confirmation_age_(volume.GetTiming().max_path_confirmation_age),
      keys_(keys),
      timeouts_(timeouts),
      read_entry_(std::move(read_entry)),
      confirmer_(runtime_, timeouts),
      stale_walks_(runtime_, volume.GetSuperblock().lease_period),
      resolution_mutex_(runtime_, 1) {}

void PathCache::StartSession() {
  // Sorted, because the order of a hash table differs between runs of one simulation.
  for (const auto& [id, entry] :
       std::map<InodeId, ServedEntry>(served_entries_.begin(), served_entries_.end())) {
    if (!IsConfirmed(entry)) {
      suspect_entries_.push_back(entry);
    }
  }
  served_entries_.clear();
}

std::optional<CachedEntry> PathCache::FindEntry(const Credentials& caller, const EntryName& entry,
                                                PathWalk& walk, bool allows_timeout) {
  constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  const DirectoryKeyPointer key = keys_.FindKey(entry);
  const DirectoryKeyPointer parent_key = key ? keys_.FindKey(entry.directory) : nullptr;
  if (!parent_key || !suspect_entries_.empty() || stale_walks_.MayBeStale(walk) ||
      !CheckPermission(caller, parent_key->inode, X_OK)) {
    return std::nullopt;
  }
  // Even a continued walk sends no further request if it enters another mount. So a node that may
  // soon be taken over, or may have been, answers none from memory.
  const bool is_in_doubt = !HasRecentHeartbeat(keys_.GetSession()) ||
                           confirmer_.GetConfirmedTime() < runtime_.Now() - max_confirmation_age_;
  // Without a read lease, only a later request of the same walk can confirm the answer.
  const bool has_lease = keys_.GetSession().HasReadLease();
  walk.needs_continuation = !is_in_doubt && !has_lease && !walk.is_continued;
  if (is_in_doubt || walk.needs_continuation || !TryRecordEntry(key, parent_key)) {
    walk.state = PathWalk::State::kUnconfirmed;
    return std::nullopt;
  }
  // The kernel checks no permission for a cached entry, and any walk may end there.
  const bool is_public = (parent_key->inode.mode & kSearchBits) == kSearchBits;
  const Duration age =
      key->use_time - std::max(key->acquisition_time, parent_key->acquisition_time);
  const Duration timeout = allows_timeout && has_lease && is_public && walk.thread_id != 0
                               ? timeouts_.ChooseTimeout(age)
                               : Duration::zero();
  timeouts_.RecordEntry(walk.thread_id, timeout,
                        {{{key, &key->entry_expiry}, {parent_key, &parent_key->child_expiry}}});
  if (stale_walks_.IsMarked(entry.directory)) {
    stale_walks_.MarkDirectory(key->id);
  }
  return CachedEntry{MakeAttributes(key->id, key->inode), timeout};
}

bool PathCache::TryRecordEntry(const DirectoryKeyPointer& key,
                               const DirectoryKeyPointer& parent_key) {
  constexpr size_t kMinPruneSize = 256;
  if (served_entries_.size() >= prune_size_) {
    absl::erase_if(served_entries_, [this](const auto& pair) { return IsConfirmed(pair.second); });
    prune_size_ = std::max(kMinPruneSize, served_entries_.size() * 2);
  }
  ServedEntry& entry = served_entries_[key->id];
  if (entry.key != key || entry.parent_key != parent_key) {
    if (entry.key && !IsConfirmed(entry)) {
      return false;
    }
    entry = {key, parent_key};
  }
  return true;
}

bool PathCache::HasUnconfirmedEntry(InodeId directory) const {
  const auto found = served_entries_.find(directory);
  return found != served_entries_.end() && !IsConfirmed(found->second);
}

void PathCache::ClassifyWalk(PathWalk& walk) const {
  if (walk.state == PathWalk::State::kUnchecked) {
    walk.state = HasUnconfirmedEntry(walk.directory) || HasUnconfirmedEntry(walk.other_directory)
                     ? PathWalk::State::kUnconfirmed
                     : PathWalk::State::kValid;
  }
}

bool PathCache::TryCheckWalk(PathWalk& walk) {
  if (walk.state != PathWalk::State::kValid &&
      (walk.state == PathWalk::State::kStale || !suspect_entries_.empty() ||
       stale_walks_.MayBeStale(walk))) {
    return false;
  }
  ClassifyWalk(walk);
  return true;
}

Task<Status> PathCache::CheckWalk(Session& session, PathWalk& walk) {
  if (walk.state == PathWalk::State::kStale) {
    co_return MakeError(ESTALE);
  }
  CO_RETURN_IF_ERROR(co_await ResolveSuspectEntries(session));
  if (stale_walks_.MayBeStale(walk)) {
    const Status status = co_await stale_walks_.CheckWalk(timeouts_.GetHooks(), walk);
    if (HasErrorCode(status, ESTALE)) {
      walk.state = PathWalk::State::kStale;
    }
    CO_RETURN_IF_ERROR(status);
  }
  // The entries of `session` may have become suspect in the meantime.
  if (session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  ClassifyWalk(walk);
  co_return Status();
}

Task<Status> PathCache::ConfirmWalk(Session& session, PathWalk& walk) {
  CO_RETURN_IF_ERROR(co_await confirmer_.ConfirmJournal(session));
  walk.state = PathWalk::State::kValid;
  co_return Status();
}

Task<Result<bool>> PathCache::IsUnchanged(Session& session, const ServedEntry& entry) {
  const EntryName name = {entry.parent_key->id, entry.key->name};
  const auto [parent, found] =
      co_await WhenBoth(session.GetRunner().ReadInode(name.directory), read_entry_(session, name));
  if (session.IsRevoked()) {
    co_return MakeError(ErrorKind::kRevoked);
  }
  CO_RETURN_IF_ERROR((co_await GetCallContext()).CheckNotCancelled());
  const Inode& expected = entry.parent_key->inode;
  co_return found && found->id == entry.key->id&& parent && parent->mode == expected.mode &&
      parent->uid == expected.uid && parent->gid == expected.gid;
}

// A walk through an entry starts before its expiry and gets its reply after this call. So an entry
// that is found unchanged in between was current at an instant of every such walk.
Task<Status> PathCache::ResolveSuspectEntries(Session& session) {
  constexpr size_t kConcurrency = 32;
  const Semaphore::Permit permit = co_await resolution_mutex_.Acquire();
  const std::vector<ServedEntry> entries = suspect_entries_;
  std::multimap<InodeId, InodeId> children;
  for (const ServedEntry& entry : entries) {
    co_await timeouts_.WaitForExpiry(entry.key->entry_expiry);
    children.emplace(entry.parent_key->id, entry.key->id);
  }
  std::vector<InodeId> stale_directories;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      entries, kConcurrency, [&](const ServedEntry& entry) -> Task<Status> {
        CountBranch("directory_key.entry_compared");
        CO_ASSIGN_OR_RETURN(const bool is_unchanged, co_await IsUnchanged(session, entry));
        if (!is_unchanged) {
          stale_walks_.AddEntry(entry.key->name);
          stale_directories.push_back(entry.key->id);
        }
        co_return Status();
      }));
  while (!stale_directories.empty()) {
    if (const auto child = children.extract(stale_directories.back())) {
      stale_directories.push_back(child.mapped());
    } else {
      stale_walks_.MarkDirectory(stale_directories.back());
      stale_directories.pop_back();
    }
  }
  suspect_entries_.erase(suspect_entries_.begin(), suspect_entries_.begin() + std::ssize(entries));
  co_return Status();
}

}  // namespace diskbound
