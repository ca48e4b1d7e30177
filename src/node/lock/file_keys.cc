#include "node/lock/file_keys.h"

#include <fcntl.h>

#include <set>

#include "base/concurrency.h"
#include "format/slot_state.h"
#include "node/session/kernel_pages_key.h"

namespace diskbound {
namespace {

bool HasPageKey(const File& file) { return file.page_key != nullptr; }

Task<> DropPagesOfFiles(CacheHooks& hooks, std::vector<InodeId> ids,
                        std::shared_ptr<Event> has_ended) {
  // Each drop takes a thread and polls. The front end expires the pages behind blocked ones.
  constexpr size_t kMaxDropCount = 64;
  std::ignore = co_await ForEachConcurrently(ids, kMaxDropCount, [&](InodeId id) -> Task<Status> {
    co_await hooks.DropPages(id);
    co_return Status();
  });
  has_ended->Set();
}

// For each slot, its progress and whether its owner is silent.
using PeerStates = std::vector<std::pair<std::pair<Incarnation, int>, bool>>;

PeerStates GetPeerStates(const Membership& membership) {
  // Rare under load, and long before a takeover frees the peer's write locks.
  constexpr int kSilentHeartbeatCount = 4;
  PeerStates states;
  for (const SlotIndex index : membership.GetTable().GetIndexes()) {
    const SlotEntry& slot = membership.GetTable()[index];
    states.emplace_back(GetSlotProgress(slot.value),
                        index != membership.GetSlotIndex() && IsLive(slot) &&
                            membership.GetMissedHeartbeatCount(index) >= kSilentHeartbeatCount);
  }
  return states;
}

}  // namespace

FileKeys::FileKeys(KeyHolder& keys, const OpenFiles& files) : keys_(keys), files_(files) {
  for (const KeyKind kind : {KeyKind::kSize, KeyKind::kPages, KeyKind::kFollower}) {
    keys.SetHandler(kind, [this](Session& session, Key key) {
      if (const std::shared_ptr<File> file = files_.FindFile(key.inode);
          file && key.kind == KeyKind::kSize) {
        size_watches_.RecordRecall(session, file);
      }
      return RefreshCache(session, key);
    });
  }
}

Task<> FileKeys::DropPagesBeforeTakeover(Session& session) {
  Volume& volume = session.GetVolume();
  session.GetChannel().GetTasks().Spawn(RunPageExpiryExtensions(session));
  while (co_await session.GetChannel().Sleep(volume.GetSuperblock().GetHeartbeatInterval())) {
    if (HavePagesExpired(session) && hooks_ != nullptr && std::exchange(has_new_pages_, false)) {
      StartDrops(volume);
    }
    may_have_pages_ = may_have_pages_ && files_.HasOpenFile(HasPageKey);
    ReleaseUnusedKernelPagesKey(volume);
  }
}

Task<> FileKeys::DropPagesBeforeRejoin(Session& session) {
  if (hooks_ == nullptr || !MayKernelCacheAnyFile()) {
    co_return;
  }
  Volume& volume = session.GetVolume();
  const std::shared_ptr<Event> has_ended = StartDrops(volume);
  co_await hooks_->ExpireSizes();
  // A drop can wait for a size update that waits for the next session.
  const Duration timeout =
      std::max(session.GetMembership().GetOverdueTime() - volume.GetRuntime().Now(),
               volume.GetTiming().heartbeat_interval);
  co_await has_ended->WaitFor(timeout);
}

Task<> FileKeys::RefreshSizesAfterPeerFailures(Session& session) {
  constexpr size_t kConcurrency = 16;
  Membership& membership = session.GetMembership();
  PeerStates states = GetPeerStates(membership);
  std::set<InodeId> pending_ids;
  const auto refresh_size = [&](InodeId id) -> Task<Status> {
    const Status status = co_await RefreshSizeIfOutdated(session, id);
    if (!HasErrorKind(status, ErrorKind::kUnavailable)) {
      pending_ids.erase(id);
    }
    co_return session.IsRevoked() ? MakeError(ErrorKind::kRevoked) : Status();
  };
  while (co_await membership.WaitForHeartbeat()) {
    if (PeerStates current_states = GetPeerStates(membership); current_states != states) {
      states = std::move(current_states);
      for (const std::shared_ptr<File>& file : files_.ListOpenFiles()) {
        pending_ids.insert(file->id);
      }
    }
    const std::vector<InodeId> ids(pending_ids.begin(), pending_ids.end());
    std::ignore = co_await ForEachConcurrently(ids, kConcurrency, refresh_size);
  }
}

Task<Status> FileKeys::RefreshSizeIfOutdated(Session& session, InodeId id) {
  const std::shared_ptr<File> file = files_.FindFile(id);
  if (!file || !file->size_key) {
    co_return Status();
  }
  // An aborted inode looks damaged. A committed one needs the refresh, so the caller repeats it.
  if (file->has_pending_create) {
    co_return MakeError(ErrorKind::kUnavailable);
  }
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await ReadAttributesWithoutMutex(session, file));
  if (hooks_ == nullptr || hooks_->HasCachedSize(id, attributes.size)) {
    co_return Status();
  }
  co_return co_await RefreshCache(session, {id, KeyKind::kSize});
}

std::vector<InodeId> FileKeys::ListFilesWithPages() const {
  std::vector<InodeId> ids;
  for (const std::shared_ptr<File>& file : files_.ListOpenFiles(HasPageKey)) {
    ids.push_back(file->id);
  }
  return ids;
}

std::shared_ptr<Event> FileKeys::StartDrops(Volume& volume) {
  auto has_ended = std::make_shared<Event>(volume.GetRuntime());
  // Not a task of the session, because a page's writeback may wait for the next one.
  volume.GetTasks().Spawn(DropPagesOfFiles(*hooks_, ListFilesWithPages(), has_ended));
  return has_ended;
}

Task<Status> FileKeys::AcquireKernelPagesKey(Session& session, bool needs_confirmation) {
  const Volume& volume = session.GetVolume();
  kernel_pages_release_time_ = volume.GetRuntime().Now() + volume.GetSuperblock().lease_period;
  if (kernel_pages_holder_ == session.GetIncarnation() && !needs_confirmation) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(KeyReference reference, co_await keys_.Acquire(session, kKernelPagesKey));
  CO_RETURN_IF_ERROR(co_await ExtendPageExpiry(session));
  kernel_pages_key_ = std::move(reference);
  kernel_pages_holder_ = session.GetIncarnation();
  co_return Status();
}

Task<Status> FileKeys::ExtendPageExpiry(Session& session) {
  CO_ASSIGN_OR_RETURN(const Instant expiry_time, co_await ConfirmKernelPagesKey(session));
  page_expiry_time_ = std::max(page_expiry_time_, expiry_time);
  co_return Status();
}

Task<> FileKeys::RunPageExpiryExtensions(Session& session) {
  do {
    if (kernel_pages_holder_ == session.GetIncarnation()) {
      // After a failure, the pages expire unless a later attempt succeeds.
      std::ignore = co_await ExtendPageExpiry(session);
    } else if (MayKernelCacheAnyFile()) {
      // Sizes stay cached across a rejoin.
      std::ignore = co_await AcquireKernelPagesKey(session);
    }
  } while (co_await session.GetChannel().Sleep(session.GetVolume().GetTiming().heartbeat_interval));
}

bool FileKeys::MayKernelCacheAnyFile() const {
  return files_.HasOpenFile([](const File& file) { return file.size_key || file.page_key; });
}

Instant FileKeys::GetPageExpiryTime(Session& session) const {
  const bool has_key = kernel_pages_holder_ == session.GetIncarnation();
  return may_have_pages_ && has_key ? page_expiry_time_ : session.GetMembership().GetOverdueTime();
}

bool FileKeys::HavePagesExpired(Session& session) const {
  return session.GetVolume().GetRuntime().Now() > GetPageExpiryTime(session);
}

void FileKeys::ReleaseUnusedKernelPagesKey(const Volume& volume) {
  const Instant now = volume.GetRuntime().Now();
  if (!kernel_pages_key_ || now < kernel_pages_release_time_) {
    return;
  }
  kernel_pages_release_time_ = now + volume.GetSuperblock().lease_period;
  if (!MayKernelCacheAnyFile()) {
    kernel_pages_key_ = nullptr;
    kernel_pages_holder_ = kNoIncarnation;
  }
}

bool FileKeys::TryAdmitPages(Session& session) {
  const bool is_admitted = !session.IsRevoked() && !HavePagesExpired(session);
  has_new_pages_ |= is_admitted;
  return is_admitted;
}

bool FileKeys::NeedsSizeKey(int flags) const {
  return hooks_ != nullptr && (flags & (O_ACCMODE | O_APPEND)) != O_WRONLY;
}

Task<Status> FileKeys::AcquireSizeKey(Session& session, std::shared_ptr<File> file) {
  const Key key = {file->id, KeyKind::kSize};
  CO_ASSIGN_OR_RETURN(file->size_key, co_await keys_.Acquire(session, key));
  // A damaged slot must not fail the open. RunPageExpiryExtensions repeats the attempt.
  std::ignore = co_await AcquireKernelPagesKey(session);
  co_return Status();
}

Task<Status> FileKeys::AcquirePageKey(Session& session, std::shared_ptr<File> file) {
  const Key key = {file->id, KeyKind::kPages};
  CO_ASSIGN_OR_RETURN(file->page_key, co_await keys_.Acquire(session, key));
  CO_RETURN_IF_ERROR(
      co_await AcquireKernelPagesKey(session, /*needs_confirmation=*/!may_have_pages_));
  may_have_pages_ = true;
  co_return Status();
}

Task<> FileKeys::AcquireContentKey(Session& session, std::shared_ptr<File> file) {
  const Key key = {file->id, KeyKind::kPages};
  Result<KeyReference> reference = co_await keys_.Acquire(session, key);
  if (reference && file->handle_count > 0 && !file->contents.HasKey(session)) {
    file->contents.SetKey(session, std::move(*reference));
  }
}

Task<Status> FileKeys::AcquireFollowerKeys(Session& session, File& file) {
  // The open key prevents reclamation, and receives changes of the owner. One write stores both.
  std::vector<KeyReference> references = {keys_.AddKey({file.id, KeyKind::kOpen}),
                                          keys_.AddKey({file.id, KeyKind::kFollower})};
  for (const KeyReference& reference : references) {
    CO_RETURN_IF_ERROR(co_await keys_.Acquire(session, *reference));
  }
  if (file.handle_count > 0) {
    file.follower_keys = std::move(references);
  }
  co_return Status();
}

Task<Status> FileKeys::RefreshCache(Session& session, Key key) {
  const std::shared_ptr<File> file = files_.FindFile(key.inode);
  if (!file) {
    co_return Status();
  }
  if (key.kind == KeyKind::kPages) {
    file->contents.DropKey();
  }
  ++file->refresh_count;
  // The pages of the write lock's holder are current, and their writeback can wait for a truncation
  // that is pushing its size to the requester.
  if (hooks_ != nullptr && file->page_key && (key.kind == KeyKind::kPages || !file->buffer)) {
    co_await hooks_->DropPages(file->id);
  }
  if (hooks_ == nullptr) {
    co_return Status();
  }
  const auto read_attributes = [&] { return ReadAttributesWithoutMutex(session, file); };
  const SizeKeySuspension suspension = {
      .acquire_follower_keys = [&] { return AcquireFollowerKeys(session, *file); },
      .release_size_key = [&] { file->size_key = nullptr; }};
  const Status status =
      co_await (key.kind == KeyKind::kSize
                    ? hooks_->SetSizeOrSuspendKey(file->id, read_attributes, suspension)
                    : hooks_->SetSize(file->id, read_attributes));
  // A file that was reclaimed after this node's takeover has no size.
  co_return HasErrorCode(status, ESTALE) ? Status() : status;
}

Task<Status> FileKeys::FollowSize(Session& session, File& file,
                                  CacheHooks::SizeWaiter wait_for_size) {
  std::optional<uint64_t> size;
  const auto wait_for_size_without_pages = [&]() -> Task<std::optional<uint64_t>> {
    size = co_await wait_for_size();
    co_return file.page_key ? std::nullopt : size;
  };
  if (hooks_ != nullptr && co_await hooks_->TryRaiseSize(file.id, wait_for_size_without_pages)) {
    ++file.refresh_count;
    co_return Status();
  }
  co_return size ? co_await RefreshCache(session, {file.id, KeyKind::kSize}) : Status();
}

Task<Result<Attributes>> ReadAttributesWithoutMutex(Session& session, std::shared_ptr<File> file) {
  while (!file->buffer) {
    const uint64_t lock_count = file->lock_count;
    CO_ASSIGN_OR_RETURN(const Inode inode, co_await session.GetRunner().ReadInode(file->id));
    // Otherwise this node may have changed the size during the read.
    if (file->lock_count == lock_count) {
      co_return MakeAttributes(file->id, inode);
    }
  }
  co_return MakeAttributes(file->id, file->GetBufferedInode());
}

}  // namespace diskbound
