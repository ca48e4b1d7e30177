#include "node/lock/file_keys.h"

#include <fcntl.h>

#include "node/lock/flushed_inode.h"

namespace diskbound {

FileKeys::FileKeys(KeyHolder& keys, const OpenFiles& files) : keys_(keys), files_(files) {
  for (const KeyKind kind : {KeyKind::kSize, KeyKind::kPages}) {
    keys.SetHandler(kind, [this](Session& session, Key key) { return RefreshCache(session, key); });
  }
}

Task<> FileKeys::DropPagesBeforeTakeover(Session& session) {
  Volume& volume = session.GetVolume();
  for (bool is_live = true; is_live;) {
    is_live = co_await session.GetChannel().Sleep(volume.GetSuperblock().GetHeartbeatInterval());
    const bool is_needed = !is_live || session.GetMembership().IsRenewalOverdue();
    if (!is_needed || hooks_ == nullptr || !std::exchange(has_new_pages_, false)) {
      continue;
    }
    for (const std::shared_ptr<File>& file : files_.ListOpenFiles()) {
      // After the session's end, writable pages are retired instead.
      if (file->page_key && (is_live || !file->HasWritablePages())) {
        // Not a task of the session, because a page's writeback may wait for the next one.
        volume.GetTasks().Spawn(hooks_->DropPages(file->id));
      }
    }
  }
}

bool FileKeys::TryAdmitPages(Session& session) {
  const bool is_admitted = !session.IsRevoked() && !session.GetMembership().IsRenewalOverdue();
  has_new_pages_ |= is_admitted;
  return is_admitted;
}

bool FileKeys::NeedsSizeKey(int flags) const {
  return hooks_ != nullptr && (flags & (O_ACCMODE | O_APPEND)) != O_WRONLY;
}

Task<Status> FileKeys::AcquireSizeKey(Session& session, std::shared_ptr<File> file) {
  const Key key = {file->id, KeyKind::kSize};
  CO_ASSIGN_OR_RETURN(file->size_key, co_await keys_.Acquire(session, key));
  co_return Status();
}

Task<Status> FileKeys::AcquirePageKey(Session& session, std::shared_ptr<File> file) {
  const Key key = {file->id, KeyKind::kPages};
  CO_ASSIGN_OR_RETURN(file->page_key, co_await keys_.Acquire(session, key));
  co_return Status();
}

Task<> FileKeys::AcquireContentKey(Session& session, std::shared_ptr<File> file) {
  const Key key = {file->id, KeyKind::kPages};
  Result<KeyReference> reference = co_await keys_.Acquire(session, key);
  if (reference && file->handle_count > 0 && !file->contents.HasKey(session)) {
    file->contents.SetKey(session, std::move(*reference));
  }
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
  const Status status =
      co_await hooks_->SetSize(file->id, [&] { return ReadAttributesWithoutMutex(session, file); });
  // A file that was reclaimed after this node's takeover has no size.
  co_return HasErrorCode(status, ESTALE) ? Status() : status;
}

Task<Result<Inode>> ReadInodeUnderSizeKey(Session& session, const File& file) {
  for (;;) {
    const uint64_t refresh_count = file.refresh_count;
    CO_ASSIGN_OR_RETURN(Inode inode, co_await ReadFlushedInode(session, file.id));
    if (file.refresh_count == refresh_count) {
      co_return inode;
    }
  }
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
