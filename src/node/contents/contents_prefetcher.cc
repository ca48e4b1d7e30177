#include "node/contents/contents_prefetcher.h"

#include <dirent.h>
#include <fcntl.h>

#include "base/coverage.h"

namespace diskbound {
namespace {

// The open that needs the key repeats a write that failed.
Task<> StorePrefetchedKey(KeyHolder& holder, Session& session, KeyReference key) {
  std::ignore = co_await holder.Acquire(session, *key);
}

}  // namespace

// The batches grow with the lookups, so a walk in any order has loaded the directory after a
// sixteenth of it, and a few lookups in a large directory load little.
Task<> ContentsPrefetcher::RecordLookup(Session& session, ContentsPointer contents,
                                        DirectoryEntry entry) {
  constexpr size_t kFilesPerLookup = 16;
  constexpr size_t kMaxBatchSize = 512;
  DirectoryContents::Prefetch& prefetch = contents->prefetch;
  ++prefetch.lookup_count;
  const Instant now = session.GetVolume().GetRuntime().Now();
  std::vector<DirectoryEntry> batch;
  const auto add_file = [&](const DirectoryEntry& file) {
    if (file.type == DT_DIR || contents_keys_.FindInode(file.inode) != nullptr) {
      return;
    }
    const auto [time, is_new] = prefetch.request_times.try_emplace(file.inode, now);
    if (is_new || now - time->second > session.GetVolume().GetTiming().contents_settle_time) {
      time->second = now;
      batch.push_back(file);
    }
  };
  add_file(entry);
  if (batch.empty()) {
    co_return;
  }
  if (!prefetch.listing && prefetch.IsEnabled()) {
    prefetch.listing = contents->GetListing();
  }
  const size_t size =
      std::min(std::exchange(prefetch.lookup_count, 0) * kFilesPerLookup, kMaxBatchSize);
  while (prefetch.listing && batch.size() < size &&
         prefetch.next_index < prefetch.listing->entries.size()) {
    add_file(prefetch.listing->entries[prefetch.next_index++]);
  }
  CountBranch("contents.inodes_prefetched");
  co_await RunAndWaitBriefly(session,
                             contents_keys_.LoadFiles(session, contents, std::move(batch)));
}

Task<> ContentsPrefetcher::LoadOpenFiles(Session& session, ContentsPointer contents) {
  std::vector<DirectoryEntry> entries;
  std::ranges::copy_if(
      contents->GetListing()->entries, std::back_inserter(entries),
      [this](const DirectoryEntry& entry) { return files_.IsOpen({entry.inode.block}); });
  return contents_keys_.LoadFiles(session, std::move(contents), std::move(entries));
}

void ContentsPrefetcher::RecordOpen(Session& session, InodeId id) {
  constexpr size_t kFilesPerOpen = 8;
  const Inode* const inode = contents_keys_.FindInode(id);
  if (inode == nullptr || !S_ISREG(inode->mode)) {
    return;
  }
  const ContentsPointer contents = contents_keys_.FindContents(inode->parent);
  if (!contents) {
    return;
  }
  DirectoryContents::Prefetch& prefetch = contents->prefetch;
  const InodeId previous = std::exchange(prefetch.last_opened_file, id);
  const size_t count = std::min(prefetch.open_count++ * kFilesPerOpen, kMaxRetainedFileCount / 3);
  if (!RetainKeys(contents->id, id) || count == 0 || !prefetch.IsEnabled()) {
    return;
  }
  if (!prefetch.order) {
    prefetch.order.emplace(contents->GetListing());
  }
  PrefetchFiles(session, prefetch.order->PredictFiles(previous, id, count));
}

void ContentsPrefetcher::PrefetchFiles(Session& session, const std::vector<InodeId>& ids) {
  constexpr uint64_t kMaxPrefetchedFileSize = 2 * kMaxExtentSize;
  uint64_t remaining_size = data_.GetCache().GetCapacity() / 8;
  // All keys are added before the first task starts, so that a row takes one write.
  std::vector<Task<>> tasks;
  for (const InodeId id : ids) {
    const Inode* const inode = contents_keys_.FindInode(id);
    if (inode == nullptr || !S_ISREG(inode->mode) ||
        inode->size > std::min(kMaxPrefetchedFileSize, remaining_size)) {
      continue;
    }
    if (KeyReference key = RetainKeys(inode->parent, id)) {
      CountBranch("contents.file_prefetched");
      remaining_size -= inode->size;
      tasks.push_back(StorePrefetchedKey(holder_, session, std::move(key)));
      tasks.push_back(data_.Prefetch(inode->extents, 0, GetBlockCount(inode->size)));
    }
  }
  for (Task<>& task : tasks) {
    session.GetChannel().GetTasks().Spawn(std::move(task));
  }
}

KeyReference ContentsPrefetcher::RetainKeys(InodeId directory, InodeId id) {
  if (std::ranges::count(retained_files_, id, &RetainedFile::id) > 0) {
    return nullptr;
  }
  if (retained_files_.size() == kMaxRetainedFileCount) {
    retained_files_.pop_front();
  }
  const KeyKind open_kind = file_keys_.NeedsSizeKey(O_RDONLY) ? KeyKind::kSize : KeyKind::kOpen;
  retained_files_.push_back(
      {directory, id, holder_.AddKey({id, open_kind}), holder_.AddKey({id, KeyKind::kPages})});
  return retained_files_.back().page_key;
}

void ContentsPrefetcher::ReleaseFileKeys(InodeId directory) {
  std::erase_if(retained_files_,
                [&](const RetainedFile& file) { return file.directory == directory; });
}

}  // namespace diskbound
