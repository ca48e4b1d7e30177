#include "node/directory/entry_intents.h"

#include "base/coverage.h"
#include "format/deferred_intents.h"
#include "format/name_stem.h"
#include "format/root_mirror.h"

namespace diskbound {
namespace {

// RecordVersion::body may omit a cancelled intent, so this examines the image.
bool StoresIntent(const Superblock& superblock, const RecordVersion& version, Stamp stamp) {
  const RecordImage record =
      DecodeRecord(version.image, superblock.volume_key, version.address.sector).value();
  return std::ranges::count(ListDeferredIntents(record.body), stamp) > 0 ||
         std::ranges::count(ListDeferredIntents(record.previous_body.value_or(Bytes())), stamp) > 0;
}

// Removes the cancelled intent `stamp` from one record. Returns false after a miscompare.
Task<Result<bool>> TryRemoveIntent(TransactionRunner& runner, RecordVersionPointer version,
                                   Stamp stamp) {
  CO_RETURN_IF_ERROR(version->CheckWritable());
  if (version->body.empty()) {
    co_return ReportDamage(version->address.sector, "invalid directory bucket");
  }
  if (!version->Is<LeafBucket>() || !StoresIntent(runner.GetSuperblock(), *version, stamp)) {
    co_return true;
  }
  // `version->body` still has the intent if the reader has evicted its outcome.
  const Bytes body = ResolveEntryIntents(version->body, [stamp](Stamp other) {
    return other == stamp ? Outcome::kAborted : Outcome::kPending;
  });
  CO_ASSIGN_OR_RETURN(const bool is_removed, co_await runner.Overwrite(*version, body));
  if (is_removed) {
    CountBranch("deferred.entry_intent_removed");
  }
  co_return is_removed;
}

// Whether no commit of the intent `stamp` in `leaf` had been sent when this call began. A rename
// that replaces a file places an intent on that file's inode before it sends its commit.
Task<Result<bool>> IsReplacementUnstarted(RecordReader& reader, const Leaf& leaf, Stamp stamp) {
  const auto source = std::ranges::find_if(leaf.bucket.entries, [&](const DirectoryEntry& entry) {
    return entry.intent.effect == EntryEffect::kRenameToStem && entry.intent.stamp == stamp;
  });
  const DirectoryEntry* const target =
      source != leaf.bucket.entries.end() ? leaf.Find(GetStem(source->name)) : nullptr;
  if (target == nullptr) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const RecordVersionPointer inode,
                      co_await reader.Read(target->inode.GetAddress()));
  // After the inode, whose intent is also not pending once the rename has committed.
  CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await reader.ReadDeferredOutcome(stamp));
  co_return inode->Is<Inode>() && !inode->is_pending && outcome == Outcome::kPending;
}

}  // namespace

std::optional<Stamp> FindBlockingIntent(const RecordReader& reader, const Leaf& leaf,
                                        std::string_view name) {
  for (const DirectoryEntry& entry : leaf.bucket.entries) {
    if (CoversName(entry, name) && !reader.IsUnused(entry.intent.stamp)) {
      return entry.intent.stamp;
    }
  }
  return std::nullopt;
}

std::optional<Leaf> FindLeasedLeaf(TransactionRunner& runner, HashTrie& trie, InodeId directory,
                                   std::string_view name) {
  Leaf leaf = trie.FindCachedLeaf(directory, name);
  for (const DirectoryEntry& entry : leaf.bucket.entries) {
    if (CoversName(entry, name) && AllowsIntentLease(leaf.bucket, entry) &&
        runner.GetOwnIntents().HasLease(entry.intent.stamp)) {
      CountBranch("deferred.lookup_under_lease");
      return leaf;
    }
  }
  return std::nullopt;
}

Task<Result<Leaf>> FindDecidedLeaf(TransactionRunner& runner, HashTrie& trie, InodeId directory,
                                   std::string_view name) {
  trie.GetPauseWatcher().RefreshState(runner, directory);
  RecordReader& reader = runner.GetReader();
  for (Backoff backoff(runner.GetVolume(), /*max_factor=*/4);;) {
    CO_ASSIGN_OR_RETURN(Leaf leaf,
                        co_await trie.FindLeaf(directory, name, /*allows_cached=*/false));
    if (const std::optional<Stamp> stamp = FindBlockingIntent(reader, leaf, name)) {
      const Status status = co_await runner.TryDecideDeferredIntent(*stamp, backoff);
      if (HasErrorCode(status, ENOSPC)) {
        CO_ASSIGN_OR_RETURN(const bool is_unstarted,
                            co_await IsReplacementUnstarted(reader, leaf, *stamp));
        if (is_unstarted) {
          co_return leaf;
        }
      }
      CO_RETURN_IF_ERROR(status);
      leaf.version = reader.ApplyKnownOutcomes(leaf.version);
      leaf.bucket = DecodeBody<LeafBucket>(leaf.version->body).value();
      if (FindBlockingIntent(reader, leaf, name) &&
          reader.GetDeferredOutcome(*stamp) != Outcome::kAborted) {
        CountBranch("deferred.leaf_reread");
        continue;
      }
    }
    co_return leaf;
  }
}

Task<Status> RemoveEntryIntent(TransactionRunner& runner, HashTrie& trie, InodeId directory,
                               std::string name, Stamp stamp) {
  for (Backoff backoff(runner.GetVolume(), /*max_factor=*/8);;) {
    const Result<Leaf> leaf = co_await trie.FindLeaf(directory, name, /*allows_cached=*/false);
    if (!leaf) {
      co_return HasErrorCode(leaf, ENOENT) ? Status() : tl::unexpected(leaf.error());
    }
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer version,
                        co_await runner.ResolvePendingIntent(leaf->version));
    // Otherwise a split has moved the entry.
    if (DecodeBody<LeafBucket>(version->body)) {
      CO_ASSIGN_OR_RETURN(bool is_removed, co_await TryRemoveIntent(runner, version, stamp));
      if (const auto mirror_address = FindMirror(runner.GetSuperblock(), version->address);
          is_removed && mirror_address) {
        CO_ASSIGN_OR_RETURN(const RecordVersionPointer mirror,
                            co_await runner.ReadResolvedRecord(*mirror_address));
        CO_ASSIGN_OR_RETURN(is_removed, co_await TryRemoveIntent(runner, mirror, stamp));
      }
      if (is_removed) {
        co_return Status();
      }
    }
    CO_RETURN_IF_ERROR(co_await backoff.Wait());
  }
}

}  // namespace diskbound
