#include "node/directory/listing.h"

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/directory/bucket_merge.h"
#include "node/directory/listing_pass.h"
#include "node/directory/writer_pause.h"
#include "node/inode/inode_state.h"
#include "node/versions/removed_directory.h"
#include "node/volume/backoff.h"

namespace diskbound {
namespace {

// The reads that a pass has in flight at most, unless it would take more than kMaxRoundTripCount
// round trips. Two passes must fit in one pause of the writers.
constexpr size_t kConcurrency = 128;
constexpr size_t kMaxConcurrency = 1024;
constexpr size_t kMaxRoundTripCount = 512;

// The largest pass that is retained for the next listing. A block takes 1 to 5 kB.
constexpr size_t kMaxRetainedBlockCount = 8192;

// Builds a pass from the versions that this node has read or committed, without any I/O.
Result<ListingPass> BuildCachedPass(RecordReader& reader, InodeId directory) {
  ListingPass pass;
  const auto add_cached = [&](RecordAddress address, const std::vector<RecordAddress>& ancestors) {
    if (const RecordVersionPointer cached = reader.FindCachedRecord(address)) {
      return pass.AddBucket(*cached, ancestors);
    }
    pass.missing.push_back(address);
    return Status();
  };
  RETURN_IF_ERROR(add_cached(directory.GetAddress(kRootBucketIndex), {}));
  for (size_t subtree_index = 0; subtree_index < pass.subtrees.size(); ++subtree_index) {
    const Subtree& subtree = pass.subtrees[subtree_index];
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      RETURN_IF_ERROR(add_cached(subtree.children.GetAddress(index), subtree.path));
    }
  }
  return pass;
}

class Lister {
 public:
  Lister(TransactionRunner& runner, HashTrie& trie, InodeId directory, WriterPause& pause)
      : runner_(runner),
        runtime_(runner.GetRuntime()),
        trie_(trie),
        directory_(directory),
        pause_(pause) {}

  Task<Result<ListingPass>> Run() {
    for (Backoff backoff(runner_.GetVolume(), /*max_factor=*/4);;) {
      CO_ASSIGN_OR_RETURN(ListingPass pass, co_await ReadSnapshot());
      CO_ASSIGN_OR_RETURN(const bool is_final, co_await AbortOldIntents(pass, backoff));
      if (is_final) {
        co_return pass;
      }
      CountBranch("listing.old_intent_committed");
    }
  }

 private:
  // Returns a pass that shows the directory at one instant.
  Task<Result<ListingPass>> ReadSnapshot() {
    // A pause costs about a dozen round trips, and a pass over a small directory one.
    constexpr int kUnpausedRetryCount = 2;
    // A request between two passes makes them less likely to agree, so most follow back to back.
    constexpr int kRequestRoundTrips = 12;
    CO_ASSIGN_OR_RETURN(const ListingPass cached, BuildCachedPass(runner_.GetReader(), directory_));
    const std::shared_ptr<const ListingPass> retained = trie_.FindLastPass(directory_);
    // Only `cached` has this node's own changes, but the record cache may have evicted parts of it.
    const ListingPass& last = retained ? *retained : cached;
    const ListingPass& expected = cached.missing.empty() ? cached : last;
    CO_ASSIGN_OR_RETURN(ListingPass previous,
                        co_await ReadPass(expected.subtrees, last.resolved_blocks));
    if (previous.leaves.count == 1 && !previous.has_resolved_entries &&
        previous.Confirms(previous)) {
      co_return previous;
    }
    if (previous.Confirms(expected)) {
      CountBranch("listing.cached_pass_confirmed");
      co_return previous;
    }
    int retry_count = 0;
    Instant next_request_time = runtime_.Now();
    for (Backoff backoff(runner_.GetVolume(), /*max_factor=*/1);;) {
      // Only a descent from the root tells a merged bucket from a damaged one.
      if (!previous.missing.empty()) {
        previous.subtrees.clear();
      }
      const Instant start = runtime_.Now();
      CO_ASSIGN_OR_RETURN(ListingPass current,
                          co_await ReadPass(previous.subtrees, previous.resolved_blocks));
      for (const RecordAddress& address : current.missing) {
        if (std::ranges::count(previous.missing, address) > 0) {
          co_return co_await ClassifyMissingRecord(runner_.GetReader(), directory_, address.sector,
                                                   "invalid directory bucket");
        }
      }
      if (current.Confirms(previous)) {
        co_return current;
      }
      CountBranch("listing.passes_differ");
      previous = std::move(current);
      if ((++retry_count > kUnpausedRetryCount || previous.subtrees.size() > kConcurrency) &&
          runtime_.Now() >= next_request_time) {
        CO_RETURN_IF_ERROR(co_await pause_.Request(runtime_.Now() - start));
        CO_RETURN_IF_ERROR(co_await backoff.Wait());
        next_request_time = runtime_.Now() + runner_.GetVolume().GetLatency() * kRequestRoundTrips;
      }
    }
  }

  // A call that has timed out can have a commit in flight, which must not land after this listing
  // has omitted it. Only an intent that is older than the listing can be such a call's, so the
  // others need no abort. Returns false if one of them has committed since `pass` or is still
  // pending.
  Task<Result<bool>> AbortOldIntents(const ListingPass& pass, Backoff& backoff) {
    RecordReader& reader = runner_.GetReader();
    std::map<Incarnation, std::vector<Stamp>> stamps_by_owner;
    for (const Stamp stamp : pass.pending_intents) {
      if (old_intents_.value().contains(stamp)) {
        stamps_by_owner[stamp.incarnation].push_back(stamp);
      }
    }
    bool is_final = true;
    const auto abort_intents = [&](const auto& owner_and_stamps) -> Task<Status> {
      for (const Stamp stamp : owner_and_stamps.second) {
        CO_RETURN_IF_ERROR(co_await runner_.TryDecideDeferredIntent(stamp, backoff));
        is_final &= reader.IsUnused(stamp) || reader.GetDeferredOutcome(stamp) == Outcome::kAborted;
      }
      co_return Status();
    };
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(stamps_by_owner, kConcurrency, abort_intents));
    co_return is_final;
  }

  // Reads the journals of the deferred intents in `pass.undecided_leaves`, and adds those leaves.
  Task<Status> AddUndecidedLeaves(ListingPass& pass) {
    RecordReader& reader = runner_.GetReader();
    std::map<Incarnation, std::vector<Stamp>> stamps_by_owner;
    for (const RecordVersionPointer& leaf : pass.undecided_leaves) {
      for (const Stamp stamp : leaf->deferred_intents) {
        if (reader.IsUnused(stamp)) {
          pass.pending_intents.insert(stamp);
        } else if (reader.GetDeferredOutcome(stamp) == Outcome::kPending) {
          stamps_by_owner[stamp.incarnation].push_back(stamp);
        }
      }
    }
    const auto read_outcomes = [&](const auto& owner_and_stamps) -> Task<Status> {
      const Result<StoredRecord<Journal>> journal =
          co_await reader.ReadJournal(owner_and_stamps.first);
      for (const Stamp stamp : owner_and_stamps.second) {
        if (!journal) {
          // The backup may decide it.
          CO_RETURN_IF_ERROR(co_await reader.ReadDeferredOutcome(stamp));
        } else if (reader.RecordDeferredOutcome(stamp, journal->value) == Outcome::kPending) {
          pass.pending_intents.insert(stamp);
        }
      }
      co_return Status();
    };
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(stamps_by_owner, kConcurrency, read_outcomes));
    for (RecordVersionPointer& leaf : std::exchange(pass.undecided_leaves, {})) {
      leaf = reader.ApplyKnownOutcomes(std::move(leaf), committed_intents_);
      for (const Stamp stamp : leaf->deferred_intents) {
        if (!pass.pending_intents.contains(stamp) &&
            reader.GetDeferredOutcome(stamp) != Outcome::kAborted) {
          pass.unknown_intents.push_back(stamp);
        }
      }
      CO_RETURN_IF_ERROR(AddDecidedBucket(leaf, {}, pass));
    }
    for (const Stamp stamp : pass.unknown_intents) {
      if (reader.GetDeferredOutcome(stamp) == Outcome::kCommitted) {
        committed_intents_.insert(stamp);
      }
    }
    co_return Status();
  }

  // Reads the root and the blocks of `expected` at once, and then descends into any others. A block
  // of `expected` that has left the trie holds no bucket, because a merge leaves tombstones.
  Task<Result<ListingPass>> ReadPass(const std::deque<Subtree>& expected,
                                     const ResolvedBlocks& known_blocks) {
    ListingPass pass;
    pass.resolved_blocks.reserve(expected.size());
    const auto [root_status, status] =
        co_await WhenBoth(ReadRoot(pass), ReadSubtrees(expected, known_blocks, pass));
    CO_RETURN_IF_ERROR(root_status);
    CO_RETURN_IF_ERROR(status);
    absl::flat_hash_set<BlockPointer> expected_blocks;
    for (const Subtree& subtree : expected) {
      expected_blocks.insert(subtree.children);
    }
    for (size_t index = 0; index < pass.subtrees.size();) {
      std::deque<Subtree> level;
      for (; index < pass.subtrees.size(); ++index) {
        if (!expected_blocks.contains(pass.subtrees[index].children)) {
          level.push_back(pass.subtrees[index]);
        }
      }
      CO_RETURN_IF_ERROR(co_await ReadSubtrees(level, known_blocks, pass));
    }
    if (!pass.undecided_leaves.empty()) {
      CO_RETURN_IF_ERROR(co_await AddUndecidedLeaves(pass));
    }
    if (!old_intents_ && pass.missing.empty()) {
      old_intents_ = pass.pending_intents;
    }
    co_return pass;
  }

  Task<Status> ReadRoot(ListingPass& pass) {
    CO_ASSIGN_OR_RETURN(
        const RecordVersionPointer root,
        co_await runner_.ReadResolvedRecord(directory_.GetAddress(kRootBucketIndex)));
    if (!root->Is<LeafBucket>() && !DecodeBody<InteriorBucket>(root->body)) {
      co_return tl::unexpected(co_await trie_.ClassifyMissingRoot(directory_));
    }
    co_return AddBucket(root, {}, pass);
  }

  Task<Status> ReadSubtrees(const std::deque<Subtree>& subtrees, const ResolvedBlocks& known_blocks,
                            ListingPass& pass) {
    return ForEachConcurrently(
        subtrees, std::clamp(subtrees.size() / kMaxRoundTripCount, kConcurrency, kMaxConcurrency),
        [this, &known_blocks, &pass](const Subtree& subtree) {
          const auto known = known_blocks.find(subtree.children);
          return ReadSubtree(subtree, known != known_blocks.end() ? known->second : nullptr, pass);
        });
  }

  // `known_block` is from an earlier pass, or null.
  Task<Status> ReadSubtree(const Subtree& subtree, std::shared_ptr<const ResolvedBlock> known_block,
                           ListingPass& pass) {
    const auto is_unchanged = [&known_block](std::span<const Sector> images) {
      return known_block && known_block->HasImages(images);
    };
    CO_ASSIGN_OR_RETURN(std::vector<RecordVersionPointer> children,
                        co_await runner_.GetReader().ReadRange(subtree.children.GetAddress(),
                                                               kSectorsPerBlock, is_unchanged));
    if (children.empty()) {
      co_return pass.AddBlock(subtree, known_block);
    }
    bool is_empty = true;
    for (RecordVersionPointer& child : children) {
      if (child->is_pending) {
        CO_ASSIGN_OR_RETURN(child, co_await runner_.ResolvePendingIntent(child));
      }
      CO_RETURN_IF_ERROR(AddBucket(child, subtree.path, pass));
      is_empty = is_empty && IsEmptyLeaf(*child);
    }
    if (is_empty) {
      pass.mergeable.push_back(subtree.path);
    }
    co_return Status();
  }

  Status AddBucket(const RecordVersionPointer& bucket, const std::vector<RecordAddress>& ancestors,
                   ListingPass& pass) {
    if (!bucket->deferred_intents.empty() && bucket->Is<LeafBucket>()) {
      pass.undecided_leaves.push_back(bucket);
      return {};
    }
    return AddDecidedBucket(bucket, ancestors, pass);
  }

  // The cached bucket serves the next listing, and saves a lookup of its entries a round trip.
  Status AddDecidedBucket(const RecordVersionPointer& bucket,
                          const std::vector<RecordAddress>& ancestors, ListingPass& pass) {
    runner_.GetReader().CacheRecord(bucket);
    pass.CollectBucket(bucket);
    pass.has_resolved_entries |= bucket->Is<LeafBucket>() && bucket->has_resolved_entries;
    return pass.AddBucket(*bucket, ancestors);
  }

  TransactionRunner& runner_;
  Runtime& runtime_;
  HashTrie& trie_;
  const InodeId directory_;
  WriterPause& pause_;
  // ListingPass::pending_intents of the first complete pass.
  std::optional<std::set<Stamp, std::greater<>>> old_intents_;
  // Their journals showed them as committed before the current pass began. A large directory has
  // more of them than the reader caches.
  absl::flat_hash_set<Stamp> committed_intents_;
};

}  // namespace

Task<Result<std::vector<DirectoryEntry>>> ReadEntries(Session& session, HashTrie& trie,
                                                      InodeId directory) {
  TransactionRunner& runner = session.GetRunner();
  WriterPause pause(runner, directory);
  Lister lister(runner, trie, directory, pause);
  Result<ListingPass> pass = co_await lister.Run();
  co_await pause.End();
  if (!pass) {
    co_return MapDirectoryError(pass.error());
  }
  // Left behind by a node that ended between a removal and its merge.
  for (const std::vector<RecordAddress>& path : pass->mergeable) {
    runner.GetTasks().Spawn(MergeEmptyBuckets(session, path));
  }
  CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                      co_await pass->DecodeEntries(runner.GetRuntime()));
  // A smaller directory takes one round trip for a pass, and little time in the record cache.
  if (pass->subtrees.size() > kConcurrency && pass->subtrees.size() <= kMaxRetainedBlockCount) {
    trie.SetLastPass(directory, std::make_shared<const ListingPass>(std::move(*pass)));
  } else if (trie.FindLastPass(directory)) {
    trie.SetLastPass(directory, nullptr);
  }
  co_return entries;
}

}  // namespace diskbound
