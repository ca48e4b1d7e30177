#include "node/contents/contents_keys.h"

#include "base/coverage.h"
#include "node/contents/marking.h"

namespace diskbound {
namespace {

Task<> RunAndSetEvent(Task<> task, std::shared_ptr<Event> has_ended) {
  co_await std::move(task);
  has_ended->Set();
}

}  // namespace

Task<> RunAndWaitBriefly(Session& session, Task<> task) {
  constexpr int kMaxRoundTripCount = 64;
  const Volume& volume = session.GetVolume();
  const auto has_ended = std::make_shared<Event>(volume.GetRuntime());
  session.GetChannel().GetTasks().Spawn(RunAndSetEvent(std::move(task), has_ended));
  co_await has_ended->WaitFor(
      std::min(volume.GetLatency() * kMaxRoundTripCount, volume.GetTiming().key_poll_interval));
}

ContentsKeys::ContentsKeys(Volume& volume, KeyHolder& holder, Callbacks callbacks)
    : volume_(volume), holder_(holder), callbacks_(std::move(callbacks)) {
  holder_.SetHandler(KeyKind::kContents, [this](Session& /*session*/, Key key) -> Task<Status> {
    CountBranch("contents.recalled");
    DropKey(key.inode, DropReason::kConflict);
    co_return Status();
  });
}

void ContentsKeys::StartSession(Session& session) {
  DropAllKeys();
  session_ = &session;
  session.GetChannel().GetTasks().Spawn(DropUnusedKeys(session));
}

bool ContentsKeys::IsValid(const DirectoryContents& contents) const {
  return contents.state == DirectoryContents::State::kValid &&
         session_->GetReadLeaseStart() == contents.lease_start;
}

bool ContentsKeys::IsUnchanged(const ContentsPointer& contents, uint64_t generation) {
  return FindContents(contents->id) == contents && contents->generation == generation;
}

ContentsPointer ContentsKeys::FindContents(InodeId directory) {
  const auto found = directories_.find(directory);
  if (found == directories_.end() || !IsValid(*found->second) ||
      running_change_counts_.contains(directory)) {
    return nullptr;
  }
  found->second->use_time = volume_.GetRuntime().Now();
  return found->second;
}

const Inode* ContentsKeys::FindInode(InodeId id) {
  if (const auto file = files_.find(id); file != files_.end()) {
    return FindContents(file->second->parent) ? file->second.get() : nullptr;
  }
  const ContentsPointer contents = FindContents(id);
  return contents ? &contents->inode : nullptr;
}

Task<ContentsPointer> ContentsKeys::LoadTimes(Session& session, InodeId directory) {
  const ContentsPointer contents = FindContents(directory);
  if (contents && !contents->times) {
    const uint64_t generation = contents->generation;
    const Result<DirectoryState> state = co_await MarkDirectoryState(session, directory);
    if (!state || !IsUnchanged(contents, generation)) {
      co_return nullptr;
    }
    contents->times = *state;
  }
  co_return contents;
}

Task<> ContentsKeys::LoadFiles(Session& session, ContentsPointer contents,
                               std::vector<DirectoryEntry> entries) {
  if (FindContents(contents->id) != contents) {
    co_return;
  }
  const uint64_t generation = contents->generation;
  std::vector<InodeId> files;
  for (const DirectoryEntry& entry : entries) {
    if (contents->entries.FindEntry(entry.name) == entry) {
      files.push_back(entry.inode);
    }
  }
  std::map<InodeId, Inode> inodes = co_await MarkFiles(session, contents->id, files);
  if (IsUnchanged(contents, generation)) {
    for (auto& [id, inode] : inodes) {
      files_[id] = std::make_unique<const Inode>(std::move(inode));
    }
  }
}

Task<> ContentsKeys::RecordLookup(Session& session, InodeId directory) {
  if (const std::optional<ContentsPolicy::Plan> plan = policy_.RecordLookup(directory)) {
    co_await RunPlan(session, directory, *plan);
  }
}

Task<> ContentsKeys::RecordListing(Session& session, InodeId directory, size_t entry_count) {
  if (const auto plan = policy_.RecordListing(directory, entry_count)) {
    co_await RunPlan(session, directory, *plan);
  }
}

Task<> ContentsKeys::RunPlan(Session& session, InodeId directory, ContentsPolicy::Plan plan) {
  const std::optional<Instant> lease_start = session.GetReadLeaseStart();
  const bool is_changing = running_change_counts_.contains(directory);
  if (!lease_start || is_changing || directories_.contains(directory)) {
    co_return;
  }
  const auto contents = std::make_shared<DirectoryContents>(
      DirectoryContents{directory, nullptr, *lease_start, volume_.GetRuntime().Now()});
  contents->prefetch.is_listed = plan.is_listed;
  directories_[directory] = contents;
  co_await RunAndWaitBriefly(session, AcquireKey(session, contents, plan));
}

Task<Status> ContentsKeys::StoreKeyAndMark(Session& session, DirectoryContents& contents,
                                           const ContentsPolicy::Plan& plan) {
  DirectoryMarker marker(session, contents.id, plan);
  CO_RETURN_IF_ERROR(co_await marker.CheckEligibility());
  if (contents.state == DirectoryContents::State::kDropped) {
    co_return Status();
  }
  const Key key = {contents.id, KeyKind::kContents};
  contents.key = holder_.AddKey(key);
  CO_RETURN_IF_ERROR(co_await holder_.Acquire(session, key));
  co_return co_await marker.MarkDirectory(contents.inode, contents.entries);
}

Task<> ContentsKeys::AcquireKey(Session& session, ContentsPointer contents,
                                ContentsPolicy::Plan plan) {
  const Status status = co_await StoreKeyAndMark(session, *contents, plan);
  if (contents->state == DirectoryContents::State::kDropped) {
    co_return;
  }
  if (!status) {
    CountBranch("contents.abandoned");
    const DropReason other_reason =
        HasErrorCode(status, EFBIG) ? DropReason::kUnprofitable : DropReason::kConflict;
    DropKey(contents->id, HasErrorCode(status, EBUSY) ? DropReason::kUnsettled : other_reason);
    co_return;
  }
  CountBranch("contents.acquired");
  contents->state = DirectoryContents::State::kValid;
  contents->use_time = volume_.GetRuntime().Now();
  constexpr size_t kMaxEntriesPerDenseLookup = 8;
  contents->prefetch.has_dense_lookups =
      contents->entries.GetSize() <= plan.score * kMaxEntriesPerDenseLookup;
  entry_count_ += contents->entries.GetSize();
  EnforceLimits();
  co_await callbacks_.on_acquired(session, contents);
}

ContentsPointer ContentsKeys::BeginChange(InodeId directory) {
  ++running_change_counts_[directory];
  const auto found = directories_.find(directory);
  if (found == directories_.end() || !IsValid(*found->second)) {
    DropKey(directory, DropReason::kConflict);
    return nullptr;
  }
  ++found->second->generation;
  return found->second;
}

void ContentsKeys::EndChange(InodeId directory) {
  if (--running_change_counts_.at(directory) == 0) {
    running_change_counts_.erase(directory);
  }
}

void ContentsKeys::ReplaceLeaf(DirectoryContents& contents, const RecordVersion& original,
                               const RecordVersion& changed) {
  if (contents.state != DirectoryContents::State::kValid) {
    return;
  }
  // Transactions can end out of order, and a merge replaces leaves without a recall.
  if (!contents.entries.HasLeaf(original.address.sector, original.body)) {
    DropKey(contents.id, DropReason::kNeutral);
    return;
  }
  CountBranch("contents.leaf_replaced");
  entry_count_ -= contents.entries.GetSize();
  for (const InodeId removed : contents.entries.SetLeaf(changed.address.sector, changed.body)) {
    DropFile(removed);
    contents.prefetch.request_times.erase(removed);
  }
  entry_count_ += contents.entries.GetSize();
  EnforceLimits();
}

void ContentsKeys::DropTimes(InodeId directory) {
  if (const auto found = directories_.find(directory); found != directories_.end()) {
    found->second->times.reset();
    found->second->generation += 1;
  }
}

void ContentsKeys::DropKey(InodeId directory, DropReason reason) {
  const auto element = directories_.extract(directory);
  if (!element) {
    return;
  }
  DirectoryContents& contents = *element.mapped();
  if (contents.state == DirectoryContents::State::kValid) {
    entry_count_ -= contents.entries.GetSize();
    for (const auto& [name, target] : contents.entries.GetTargets()) {
      DropFile(target.inode);
    }
  }
  contents.state = DirectoryContents::State::kDropped;
  contents.key = nullptr;
  policy_.RecordDrop(directory, reason);
  callbacks_.on_dropped(directory);
}

void ContentsKeys::EnforceLimits() {
  while (directories_.size() > kMaxContentsKeyCount || entry_count_ > kMaxCachedEntryCount) {
    const auto get_use_time = [](const auto& element) { return element.second->use_time; };
    const auto [id, contents] = *std::ranges::min_element(directories_, {}, get_use_time);
    DropKey(id, contents->prefetch.IsEnabled() ? DropReason::kNeutral : DropReason::kUnprofitable);
  }
}

void ContentsKeys::DropAllKeys() {
  while (!directories_.empty()) {
    DropKey(directories_.begin()->first, DropReason::kNeutral);
  }
}

Task<> ContentsKeys::DropUnusedKeys(Session& session) {
  const Timing& timing = volume_.GetTiming();
  while (co_await session.GetChannel().Sleep(timing.heartbeat_interval)) {
    for (const auto& [id, contents] : std::map(directories_)) {
      if (contents->lease_start != session.GetReadLeaseStart() ||
          volume_.GetRuntime().Now() - contents->use_time > timing.contents_idle_timeout) {
        DropKey(id, DropReason::kNeutral);
      }
    }
  }
  if (session_ == &session) {
    DropAllKeys();
  }
}

}  // namespace diskbound
