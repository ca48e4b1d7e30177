#include "node/preservation/copy_on_write.h"

#include "base/concurrency.h"
#include "base/coverage.h"
#include "format/deferred_intents.h"
#include "format/rebuild_marks.h"
#include "node/directory/directory_state.h"
#include "node/directory/entry_editor.h"
#include "node/session/garbage_inode.h"
#include "node/space/root_reserve_size.h"
#include "node/versions/epoch_reader.h"

namespace diskbound {
namespace {

static_assert(kMaxSnapshotEpochCount < RecordCopy::kMaxOlderCopyCount);

InodeId GetBlockPointer(RecordAddress address) {
  return {GetContainingBlock(address.sector), address.allocation_id};
}

// Whether a snapshot could tell the values of `change`, which is no inode's, apart.
bool ChangesDirectoryRecord(const RecordChange& change) {
  if (const auto state = DecodeBody<DirectoryState>(change.GetOldBody())) {
    const auto changed = DecodeBody<DirectoryState>(change.GetNewBody());
    return !changed || changed->modification_time != state->modification_time ||
           changed->change_time != state->change_time;
  }
  if (IsSeal(change.GetOldBody()) != IsSeal(change.GetNewBody())) {
    return true;
  }
  // Any other tombstone reads as an empty leaf.
  if (change.changed->Is<Tombstone>() && change.GetOldBody() == EncodeBody(LeafBucket())) {
    return false;
  }
  return (change.original->Is<LeafBucket>() || change.original->Is<InteriorBucket>()) &&
         change.GetOldBody() != change.GetNewBody();
}

// Returns the epoch from which snapshots cannot tell the values of `change` apart. The change
// belongs to `epoch`, and satisfies ChangesDirectoryRecord.
uint32_t GetDifferenceEnd(const RecordChange& change, uint32_t epoch) {
  if (!change.changed->Is<Tombstone>() || IsSeal(change.GetNewBody())) {
    return epoch;
  }
  const std::optional<LeafBucket> leaf = DecodeBody<LeafBucket>(change.GetOldBody());
  if (!leaf || !leaf->entries.empty()) {
    return epoch;
  }
  uint32_t end_epoch = 0;
  for (const DirectoryEntry& entry : leaf->removed_entries) {
    end_epoch = std::max(end_epoch, GetRemovalEpoch(entry));
  }
  return end_epoch;
}

// The work of PreserveVersions in one attempt.
class CopyPlan {
 public:
  CopyPlan(HashTrie& trie, Session& session, Transaction& transaction)
      : trie_(trie),
        session_(session),
        coverage_(session.GetCoverage()),
        transaction_(transaction),
        epoch_(transaction.GetEpoch()) {}

  Task<Status> Run() {
    std::vector<RecordChange> changes;
    std::set<InodeId> directories;
    transaction_.VisitRecords([&](const RecordChange& change) {
      if (change.directory == transaction_.GetRemovedTree()) {
        return;
      }
      if (change.changed && !change.GetOldBody().empty() && change.original->tag.epoch < epoch_) {
        changes.push_back(change);
      }
      if (change.directory != InodeId()) {
        directories.insert(change.directory);
      }
    });
    for (const RecordChange& change : changes) {
      CO_RETURN_IF_ERROR(co_await PlanChange(change));
    }
    for (const InodeId directory : directories) {
      CO_RETURN_IF_ERROR(co_await PlanTimeUpdate(directory));
    }
    if (!copies_.empty()) {
      CO_ASSIGN_OR_RETURN(const bool has_blocks, co_await AllocateBlocks());
      if (!has_blocks) {
        co_return co_await RemoveInPlace();
      }
      CO_RETURN_IF_ERROR(co_await WriteCopies());
    }
    std::ranges::for_each(changes, DropRemovedEntries);
    co_return Status();
  }

 private:
  struct PlannedCopy {
    // `changed` is null for a directory's state, whose times the transaction would advance late.
    RecordChange change;
    InodeId directory;
    ProjectMembership membership;
    uint32_t birth_epoch = 0;
    BlockPointer block;
    RecordCopy contents;
  };

  // Adds `copy` if a snapshot covers its version. Returns whether it does.
  bool AddIfCovered(PlannedCopy copy) {
    if (!coverage_.FindNewestEpoch(copy.membership, copy.birth_epoch, epoch_)) {
      return false;
    }
    copies_.push_back(std::move(copy));
    return true;
  }

  Task<Status> PlanChange(const RecordChange& change) {
    const RecordVersion& original = *change.original;
    if (const std::optional<Inode> inode = DecodeBody<Inode>(original.body)) {
      co_return co_await PlanInodeChange(change, *inode);
    }
    if (coverage_.MayCover(original.tag.epoch) && ChangesDirectoryRecord(change)) {
      const InodeId directory = original.Is<DirectoryState>()   ? GetBlockPointer(original.address)
                                : change.directory != InodeId() ? change.directory
                                                                : change.owner;
      CO_ASSIGN_OR_RETURN(const ProjectMembership membership,
                          co_await coverage_.ResolveDirectory(directory));
      if (coverage_.FindNewestEpoch(membership, original.tag.epoch,
                                    GetDifferenceEnd(change, epoch_))) {
        copies_.push_back({change, directory, membership, original.tag.epoch});
      }
    }
    co_return Status();
  }

  // Whether the transaction changes a leaf of `directory` that has had an entry for the inode `id`.
  [[nodiscard]] bool ChangesEntry(InodeId directory, InodeId id) const {
    bool is_found = false;
    transaction_.VisitRecords([&](const RecordChange& change) {
      if (directory != InodeId() && change.directory == directory) {
        const LeafBucket leaf = DecodeBody<LeafBucket>(change.GetOldBody()).value_or(LeafBucket());
        is_found |= std::ranges::count(leaf.entries, id, &DirectoryEntry::inode) > 0;
      }
    });
    return is_found;
  }

  bool ReserveRemovalBlocks() {
    // For the inode, the leaf and the directory's state.
    constexpr uint64_t kRemovalCopyCount = 3;
    Allocator& allocator = session_.GetAllocator();
    if (!removal_blocks_ && !allocator.NeedsRefill(kRemovalCopyCount)) {
      removal_blocks_.emplace(allocator.ReserveAvailable(kRemovalCopyCount));
    }
    return removal_blocks_.has_value();
  }

  // A mere load from a mapping can take a write lock, so its copy must neither use root's reserve
  // nor wait for space.
  bool MayCopyForLock() {
    // More than the peers write before their next heartbeats.
    constexpr uint64_t kAmpleBlockCount = 16'000'000'000 / kBlockSize;
    const Allocator& allocator = session_.GetAllocator();
    const SpaceSummary summary = allocator.GetSummary();
    const uint64_t reserve = GetRootReserveSize(allocator.GetCapacity());
    return summary.available_block_count > reserve + summary.pool_block_count + kAmpleBlockCount ||
           (summary.available_block_count > reserve && ReserveRemovalBlocks());
  }

  Task<Status> PlanInodeChange(const RecordChange& change, const Inode& inode) {
    const uint32_t birth_epoch = std::max(change.original->tag.epoch, inode.birth_epoch);
    if (inode.mode == 0 || !coverage_.MayCover(birth_epoch)) {
      co_return Status();
    }
    Inode changed = DecodeBody<Inode>(change.GetNewBody()).value_or(Inode());
    const InodeId id = GetBlockPointer(change.original->address);
    // The change time is optional after the last unlink, and needs a copy. So it advances only for
    // an open file, and if that cannot make the unlink wait for space.
    const bool is_last_unlink = inode.link_count == 1 && changed.link_count == 0;
    if (is_last_unlink && !(session_.IsOpen(id) && ReserveRemovalBlocks())) {
      changed.change_time = inode.change_time;
    }
    Inode visible = GetSnapshotFields(changed);
    // A new mark must not wait for space. Without a copy, the snapshots show it too.
    if (visible.has_lost_writes && !session_.GetAllocator().ExpectsSpace(1)) {
      visible.has_lost_writes = inode.has_lost_writes;
    }
    const bool is_visible = visible != GetSnapshotFields(inode);
    // The lock becomes a mark if its holder dies, and the change hints need a copy to show that.
    const bool takes_lock = changed.writer != kNoIncarnation && changed.writer != inode.writer;
    if (!is_visible && !is_last_unlink && !takes_lock) {
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(const ProjectMembership membership,
                        co_await coverage_.ResolveInode(id, inode, ChangesEntry(inode.parent, id)));
    if (is_visible || (takes_lock && MayCopyForLock())) {
      AddIfCovered({change, membership.has_confirmed_parent ? inode.parent : InodeId(), membership,
                    birth_epoch});
    } else if (coverage_.FindNewestEpoch(membership, birth_epoch, epoch_)) {
      if (takes_lock) {
        const Status status =
            co_await session_.GetRunner().GetEpochGate().RecordUnlistedChange(epoch_);
        // No cut succeeds until a repair, which records the same.
        co_return IsDamage(status) ? Status() : status;
      }
      change.changed->SetBody(EncodeBody(changed));
    }
    co_return Status();
  }

  // A late intent cannot allocate, so the first change of a covered state is an ordinary one.
  Task<Status> PlanTimeUpdate(InodeId directory) {
    const RecordAddress address = directory.GetAddress(kDirectoryStateIndex);
    // Tags only advance, so any earlier version that is not covered proves that of the current one.
    const RecordVersionPointer cached = session_.GetReader().FindCachedRecord(address);
    const uint32_t min_birth_epoch = cached ? cached->tag.epoch : 0;
    if (!transaction_.HasLateStep(address) || !coverage_.MayCover(min_birth_epoch)) {
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(const ProjectMembership membership,
                        co_await coverage_.ResolveDirectory(directory));
    if (!coverage_.FindNewestEpoch(membership, min_birth_epoch, epoch_)) {
      co_return Status();
    }
    const Result<RecordVersionPointer> version =
        co_await session_.GetRunner().ReadResolvedRecord(address);
    if (IsDamage(version) || (version && !(*version)->Is<DirectoryState>())) {
      // As without a snapshot, the change commits and the times stay.
      transaction_.CancelLateStep(address);
      co_return Status();
    }
    CO_RETURN_IF_ERROR(version);
    AddIfCovered({{*version}, directory, membership, (*version)->tag.epoch});
    co_return Status();
  }

  // Returns the covered leaf, if the transaction may remove its entry without a copy.
  [[nodiscard]] const PlannedCopy* FindRemovalLeaf() const {
    const auto is_leaf = [](const PlannedCopy& copy) {
      return copy.change.directory != InodeId() && copy.change.changed->Is<LeafBucket>();
    };
    const auto found = std::ranges::find_if(copies_, is_leaf);
    return found != copies_.end() ? &*found : nullptr;
  }
  [[nodiscard]] bool MayRemoveInPlace() const {
    return transaction_.GetVersioning() == Transaction::Versioning::kRemoval &&
           std::ranges::all_of(copies_, [&](const PlannedCopy& copy) {
             return !copy.change.changed || &copy == FindRemovalLeaf();
           });
  }

  // Returns false if the volume is full and RemoveInPlace applies.
  Task<Result<bool>> AllocateBlocks() {
    Allocator& allocator = session_.GetAllocator();
    // The loop below reserves these again without suspending.
    removal_blocks_.reset();
    // ENOSPC takes a grace period, so it is not awaited on a volume that looks full.
    if (MayRemoveInPlace() && !allocator.ExpectsSpace(copies_.size())) {
      co_return false;
    }
    // The wait would include this removal's own frees, and so time out.
    if (transaction_.GetRemovedTree() && !allocator.ExpectsSpace(copies_.size())) {
      co_return MakeError(ENOSPC);
    }
    for (PlannedCopy& copy : copies_) {
      // No block may be taken unless all are used.
      Result<Reservation> reservation =
          co_await allocator.Reserve(1, GetRetentionAccess(transaction_));
      if (IsOutOfBlocks(reservation) && MayRemoveInPlace()) {
        co_return false;
      }
      if (IsOutOfBlocks(reservation) && (co_await coverage_.Refresh()).value_or(false)) {
        co_return MakeError(ErrorKind::kRestart);
      }
      CO_ASSIGN_OR_RETURN(Reservation block, std::move(reservation));
      reservations_.push_back(std::move(block));
      copy.block.allocation_id = session_.GetVolume().GetRuntime().GenerateRandom() | 1;
    }
    co_return true;
  }

  Task<Status> RemoveInPlace() {
    for (const PlannedCopy& copy : copies_) {
      if (!copy.change.changed) {
        transaction_.CancelLateStep(copy.change.original->address);
      }
    }
    const PlannedCopy* const copy = FindRemovalLeaf();
    if (copy == nullptr) {
      co_return Status();
    }
    CountBranch("snapshot.removed_in_place");
    CO_RETURN_IF_ERROR(co_await session_.GetRunner().GetEpochGate().RecordUnlistedChange(epoch_));
    LeafBucket leaf = DecodeBody<LeafBucket>(copy->change.GetOldBody()).value();
    const LeafBucket remainder = DecodeBody<LeafBucket>(copy->change.GetNewBody()).value();
    CHECK(leaf.entries.size() == remainder.entries.size() + 1);
    leaf.RemoveInPlace(
        std::ranges::mismatch(leaf.entries, remainder.entries).in1 - leaf.entries.begin(), epoch_);
    copy->change.changed->SetBody(EncodeBody(leaf));
    co_return Status();
  }

  // Returns the value of `version` at the last cut.
  Task<Result<Bytes>> ResolveBody(const RecordVersion& version) {
    if (const std::optional<Inode> inode = DecodeBody<Inode>(version.body)) {
      Inode copied = GetSnapshotFields(*inode);
      copied.writer = inode->writer;
      copied.parent = inode->parent;
      copied.identifies_entry = inode->identifies_entry;
      copied.stem_hash = inode->stem_hash;
      copied.name_hash = inode->name_hash;
      co_return EncodeBody(copied);
    }
    if (version.deferred_intents.empty()) {
      co_return version.body;
    }
    // A pruned intent reads as committed, but has left the image that the transaction replaces.
    std::map<Stamp, Outcome> outcomes;
    for (const Stamp stamp : version.deferred_intents) {
      CO_ASSIGN_OR_RETURN(outcomes[stamp],
                          co_await session_.GetReader().ReadDeferredOutcome(stamp));
    }
    co_return ResolveEntryIntents(version.body, [&](Stamp stamp) {
      return outcomes[stamp] == Outcome::kCommitted ? Outcome::kCommitted : Outcome::kAborted;
    });
  }

  Task<Result<std::vector<VersionTag>>> ListOlderCopies(const PlannedCopy& copy) {
    const RecordVersion& original = *copy.change.original;
    std::vector<VersionTag> needed;
    if (!coverage_.FindNewestEpoch(copy.membership, 0, original.tag.epoch)) {
      co_return needed;
    }
    Result<std::optional<RecordCopy>> read =
        co_await ReadTaggedCopy(session_.GetVolume(), original.address, original.tag);
    // Once the sector works again, readers find the older copies through that one.
    if (IsDamage(read)) {
      CountBranch("snapshot.unreadable_copy_listed");
      co_return std::vector{original.tag};
    }
    CO_ASSIGN_OR_RETURN(std::optional<RecordCopy> previous, std::move(read));
    // No snapshot needs it any more, or it is lost, or the intent will miscompare.
    if (!previous) {
      co_return needed;
    }
    uint32_t birth_epoch = 0;
    previous->older_copies.push_back(original.tag);
    for (const VersionTag older : previous->older_copies) {
      if (coverage_.FindNewestEpoch(copy.membership, birth_epoch, older.epoch)) {
        needed.push_back(older);
      }
      birth_epoch = older.epoch;
    }
    if (needed.size() > RecordCopy::kMaxOlderCopyCount) {
      co_return ReportDamage(original.address.sector, "the record has too many copies");
    }
    co_return needed;
  }

  Task<Status> ReadContents(PlannedCopy& copy) {
    auto [body, older_copies] =
        co_await WhenBoth(ResolveBody(*copy.change.original), ListOlderCopies(copy));
    copy.contents = {copy.change.original->address, copy.directory, copy.birth_epoch, epoch_};
    CO_ASSIGN_OR_RETURN(copy.contents.body, std::move(body));
    CO_ASSIGN_OR_RETURN(copy.contents.older_copies, std::move(older_copies));
    co_return Status();
  }

  // Whether the intent has room for a new tag, and the leaf for two in its next intent.
  [[nodiscard]] bool HasRoomForTag(const RecordChange& change) const {
    return !change.changed || !change.original->Is<LeafBucket>() ||
           (change.GetNewBody().size() <= LeafBucket::kMaxTaggedBodySize &&
            FitsInRecord(change.GetNewBody(), change.GetOldBody(), {.epoch = epoch_},
                         change.original->tag));
  }

  Task<Status> WriteCopies() {
    for (const PlannedCopy& copy : copies_) {
      if (!HasRoomForTag(copy.change)) {
        transaction_.GetRecalls().tasks.push_back(
            SplitFullLeaf(session_, trie_, copy.directory, copy.change.original));
        co_return MakeError(ErrorKind::kUnavailable);
      }
    }
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        copies_, copies_.size(), [this](PlannedCopy& copy) { return ReadContents(copy); }));
    for (size_t index = 0; index < copies_.size(); ++index) {
      const BlockRun run = reservations_[index].TakeRun(1);
      session_.GetAllocator().ConsumeOrPutBack(transaction_, run);
      copies_[index].block.block = run.block;
      WriteCopy(copies_[index]);
    }
    co_return Status();
  }

  void WriteCopy(const PlannedCopy& copy) {
    CountBranch("snapshot.record_copied");
    const RecordVersionPointer& original = copy.change.original;
    if (!copy.change.changed) {
      AdvanceTimesEarly(session_.GetRunner(), transaction_, original);
    }
    transaction_.SetTag(original->address, {epoch_, copy.block.block});
    Inode owner = coverage_.MakeRetainedGarbage(copy.membership, copy.birth_epoch);
    owner.is_copy = true;
    WriteOrphan(transaction_, copy.block, owner);
    transaction_.ExtendLastWrite(
        EncodeCopy(copy.contents, session_.GetVolume().GetSuperblock().volume_key));
    ++transaction_.GetAllocationLog().copy_count;
  }

  // The leaf has been copied or is not covered, so no snapshot reads its removed entries.
  static void DropRemovedEntries(const RecordChange& change) {
    std::optional<LeafBucket> leaf = DecodeBody<LeafBucket>(change.GetNewBody());
    if (!leaf || leaf->removed_entries.empty() || change.GetOldBody() == change.GetNewBody()) {
      return;
    }
    leaf->removed_entries.clear();
    if (Bytes body = EncodeBody(*leaf);
        FitsInRecord(body, change.GetOldBody(), change.changed->tag, change.original->tag)) {
      change.changed->SetBody(std::move(body));
    }
  }

  HashTrie& trie_;
  Session& session_;
  Coverage& coverage_;
  Transaction& transaction_;
  const uint32_t epoch_;
  std::vector<PlannedCopy> copies_;
  // One block for each of `copies_`.
  std::vector<Reservation> reservations_;
  std::optional<Reservation> removal_blocks_;
};

}  // namespace

Task<Status> PreserveVersions(HashTrie& trie, Session& session, Transaction& transaction) {
  if (transaction.GetEpoch() == 0 ||
      transaction.GetVersioning() == Transaction::Versioning::kNone) {
    co_return Status();
  }
  CopyPlan plan(trie, session, transaction);
  co_return co_await plan.Run();
}

}  // namespace diskbound
