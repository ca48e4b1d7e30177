#include "testing/simulator/volume_view.h"

#include "format/deferred_intents.h"
#include "format/name_hash.h"
#include "format/space_records.h"

namespace diskbound {

VolumeView VolumeView::CreateViewAfterWrite(SectorNumber sector,
                                            std::span<const uint8_t> bytes) const {
  CHECK(bytes.size() == kSectorSize);
  VolumeView view(store_, superblock_, committers_);
  std::ranges::copy(bytes, view.replaced_sector_.emplace(sector, Sector()).second.begin());
  return view;
}

VolumeView VolumeView::LimitCommits(TransactionId last_transaction) const {
  VolumeView view = *this;
  view.last_transaction_ = last_transaction;
  return view;
}

std::optional<RecordImage> VolumeView::ReadImage(SectorNumber sector) const {
  const bool is_replaced = replaced_sector_ && replaced_sector_->first == sector;
  return DecodeRecord(is_replaced ? replaced_sector_->second : store_.ReadSector(sector),
                      superblock_.volume_key, sector);
}

Outcome VolumeView::GetOutcome(const Stamp& stamp, IntentKind kind) const {
  const TransactionId transaction = committers_ != nullptr && committers_->contains(stamp)
                                        ? committers_->at(stamp)
                                        : TransactionId(stamp.incarnation, stamp.sequence);
  if (transaction > last_transaction_) {
    return VolumeView(store_, superblock_).GetOutcome(stamp, kind);
  }
  const auto journal = ReadRecord<Journal>(superblock_.GetJournalAddress(stamp.incarnation));
  return journal ? journal->GetOutcome(stamp.sequence, kind) : Outcome::kPending;
}

const Bytes& VolumeView::GetCommittedBody(const RecordImage& image) const {
  return !image.previous_body || GetOutcome(image.stamp) == Outcome::kCommitted
             ? image.body
             : *image.previous_body;
}

Bytes VolumeView::GetValue(SectorNumber sector, const RecordImage& image) const {
  Bytes body = GetCommittedBody(image);
  const auto get_outcome = [this](Stamp stamp) {
    return GetOutcome(stamp, IntentKind::kDeferred) == Outcome::kCommitted ? Outcome::kCommitted
                                                                           : Outcome::kAborted;
  };
  for (std::vector<Stamp> stamps; !(stamps = ListDeferredIntents(body)).empty();) {
    if (HasType<LeafBucket>(body)) {
      return ResolveEntryIntents(body, get_outcome);
    }
    const RecordAddress address = {sector + GetDeferredBodyIndex(body), image.allocation_id};
    body = get_outcome(stamps.front()) == Outcome::kAborted
               ? AbortInodeIntent(body)
               : DecodeDeferredBody(store_.ReadSector(address.sector), superblock_.volume_key,
                                    address, stamps.front());
  }
  return body;
}

InodeId VolumeView::FindEntry(const EntryName& entry) const {
  if (entry.name.empty()) {
    return {};
  }
  const NameHash hash(entry.name, superblock_.volume_key);
  RecordAddress address = entry.directory.GetAddress(kRootBucketIndex);
  for (size_t depth = 0; const auto interior = ReadRecord<InteriorBucket>(address); ++depth) {
    CHECK(depth < kMaxTrieDepth);
    address = hash.GetChildAddress(*interior, depth);
  }
  const LeafBucket leaf = ReadRecord<LeafBucket>(address).value_or(LeafBucket());
  const auto found = std::ranges::find(leaf.entries, entry.name, &DirectoryEntry::name);
  return found == leaf.entries.end() ? InodeId() : found->inode;
}

std::optional<Bytes> VolumeView::FindExtendedAttribute(const Inode& inode,
                                                       const std::string& name) const {
  if (inode.extended_attributes.block == kNoBlock) {
    return std::nullopt;
  }
  Bytes block(kBlockSize);
  store_.Read(GetFirstSector(inode.extended_attributes.block), block);
  using Contents = AttachmentContents<ExtendedAttribute>;
  const Contents contents = DecodeBlock<Contents>(block).value_or(Contents());
  const auto found = std::ranges::find(contents.entries, name, &ExtendedAttribute::name);
  if (found == contents.entries.end()) {
    return std::nullopt;
  }
  return Bytes(found->value.begin(), found->value.end());
}

bool VolumeView::IsInPool(BlockNumber first_block, BlockNumber last_block, SlotIndex slot,
                          Incarnation owner) const {
  const auto journal = ReadRecord<Journal>(superblock_.GetJournalAddress(owner));
  if (!journal || std::ranges::any_of(journal->consumed_runs, [&](const BlockRun& run) {
        return run.block <= last_block && first_block < run.GetEnd();
      })) {
    return false;
  }
  uint64_t owned_count = 0;
  for (uint32_t index = 0; index < superblock_.pool_record_count; ++index) {
    const auto pool = ReadRecord<PoolRecord>(superblock_.GetPoolAddress(slot, index));
    if (!pool || pool->owner != owner) {
      continue;
    }
    const BlockRun run = {first_block, static_cast<uint16_t>(last_block - first_block + 1)};
    for (const auto& [group, blocks] : GetPoolBlocks(superblock_, *pool)) {
      owned_count += (blocks & ConvertToMask(superblock_, {&run, 1}, group)).count();
    }
  }
  return owned_count == last_block - first_block + 1;
}

}  // namespace diskbound
