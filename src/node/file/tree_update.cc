#include "node/file/tree_update.h"

#include <numeric>

#include "base/concurrency.h"
#include "base/coverage.h"

namespace diskbound {
namespace {

// Each group adds an intent to the commit.
constexpr size_t kMaxDirectlyFreedGroupCount = 4;
constexpr size_t kMaxConcurrentCommandCount = 16;

std::vector<size_t> MakeIndexes(size_t count) {
  std::vector<size_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

uint64_t SumBlockCounts(const ExtentList& extents) {
  uint64_t block_count = 0;
  for (const Extent& extent : extents) {
    block_count += extent.block_count;
  }
  return block_count;
}

uint32_t GetMinBirthEpoch(const ExtentList& extents) {
  return std::ranges::min(extents, {}, &Extent::birth_epoch).birth_epoch;
}

Extent GetNodeBlock(const Extent& pointer, const ExtentNode& node) {
  return {.block = pointer.block, .block_count = 1, .birth_epoch = node.birth_epoch};
}

}  // namespace

void TreeUpdate::ChooseBirthEpoch(const Inode& inode) {
  const Coverage& coverage = session_.GetCoverage();
  // Otherwise the inode's birth epoch selects the same snapshots, now and later.
  if (inode.link_count > 0 ? coverage.MayCover(inode.birth_epoch)
                           : coverage.MayCoverOrphan(inode)) {
    birth_epoch_ = coverage.GetEpoch();
  }
}

Task<Status> TreeUpdate::Build(const Inode& inode, ExtentList added, BlockRange removed) {
  added_ = std::move(added);
  block_count_ = inode.block_count;
  ChooseBirthEpoch(inode);
  std::vector<BlockRange> ranges;
  for (Extent& extent : added_) {
    extent.birth_epoch = birth_epoch_;
    ranges.push_back({extent.file_block, extent.file_block + extent.block_count});
    block_count_ += extent.block_count;
  }
  if (removed.begin < removed.end) {
    ranges.insert(std::ranges::upper_bound(ranges, removed.begin, {}, &BlockRange::begin), removed);
  }
  for (const BlockRange& range : ranges) {
    if (!ranges_.empty() && ranges_.back().end == range.begin) {
      ranges_.back().end = range.end;
    } else {
      ranges_.push_back(range);
    }
  }
  // A truncation to size 0 orphans the whole tree without reading it.
  if (removed.begin == 0 && removed.end >= GetBlockCount(kMaxFileSize)) {
    garbage_ = inode.extents;
    block_count_ = 0;
  } else {
    CO_ASSIGN_OR_RETURN(ExtentList entries, co_await Rewrite(inode.extents, {0, UINT64_MAX}));
    CO_ASSIGN_OR_RETURN(root_, co_await PackForInode(std::move(entries)));
  }
  CO_RETURN_IF_ERROR(co_await SeparateCoveredGarbage(inode));
  is_growth_ = std::ranges::none_of(garbage_, &Extent::height) &&
               SumBlockCounts(added_) + SumBlockCounts(new_nodes_) > SumBlockCounts(garbage_);
  co_return co_await PlanGarbage();
}

Task<Status> TreeUpdate::BuildExtension(const Inode& inode, Extent extended) {
  added_ = {extended};
  ChooseBirthEpoch(inode);
  block_count_ = inode.block_count + extended.block_count;
  ranges_ = {{extended.file_block, extended.file_block + extended.block_count}};
  ExtentList top_entries = inode.extents;
  if (top_entries.size() == 1 && top_entries.front().height > 0) {
    CO_ASSIGN_OR_RETURN(const auto node, co_await reader_.ReadNode(top_entries.front()));
    garbage_.push_back(GetNodeBlock(top_entries.front(), *node));
    top_entries = node->entries;
  }
  CO_ASSIGN_OR_RETURN(ExtentList entries, co_await Rewrite(top_entries, {0, UINT64_MAX}));
  CO_ASSIGN_OR_RETURN(root_, co_await PackForInode(std::move(entries)));
  // The file owns the other blocks of `extended` before and after the commit.
  const uint8_t kept_count = extended.block_count - 1;
  const size_t erased_count = std::erase_if(garbage_, [&](const Extent& extent) {
    return extent.block == extended.block && extent.block_count == kept_count;
  });
  if (erased_count != 1) {
    co_return ReportDamage(GetFirstSector(extended.block), "cross-linked or misplaced extent");
  }
  added_ = {{extended.file_block + kept_count, extended.block + kept_count, 1}};
  CO_RETURN_IF_ERROR(co_await SeparateCoveredGarbage(inode));
  co_return co_await PlanGarbage();
}

std::span<const BlockRange> TreeUpdate::GetRanges(BlockRange span) const {
  return {std::ranges::upper_bound(ranges_, span.begin, {}, &BlockRange::end),
          std::ranges::lower_bound(ranges_, span.end, {}, &BlockRange::begin)};
}

std::span<const Extent> TreeUpdate::GetAdded(BlockRange span) const {
  return {std::ranges::lower_bound(added_, span.begin, {}, &Extent::file_block),
          std::ranges::lower_bound(added_, span.end, {}, &Extent::file_block)};
}

Task<Result<ExtentList>> TreeUpdate::Rewrite(const ExtentList& entries, BlockRange span) {
  if (entries.empty() || entries.front().height == 0) {
    co_return co_await RewriteLeaf(entries, span);
  }
  std::vector<ExtentList> replacements(entries.size());
  const std::vector<size_t> indexes = MakeIndexes(entries.size());
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      indexes, kMaxConcurrentCommandCount, [&](size_t index) -> Task<Status> {
        const BlockRange child_span = {
            index == 0 ? span.begin : entries[index].file_block,
            index + 1 == entries.size() ? span.end : entries[index + 1].file_block};
        if (child_span.begin >= child_span.end) {
          co_return ReportDamage(GetFirstSector(entries[index].block), "unsorted extent tree");
        }
        CO_ASSIGN_OR_RETURN(replacements[index], co_await RewriteChild(entries[index], child_span));
        co_return Status();
      }));
  ExtentList result;
  for (const ExtentList& replacement : replacements) {
    result.insert(result.end(), replacement.begin(), replacement.end());
  }
  co_return result;
}

Task<Result<ExtentList>> TreeUpdate::RewriteChild(const Extent& pointer, BlockRange span) {
  const std::span<const BlockRange> ranges = GetRanges(span);
  if (ranges.empty()) {
    co_return ExtentList(1, pointer);
  }
  if (ranges.front().begin <= pointer.file_block &&
      ranges.front().end >= std::min(span.end, GetBlockCount(kMaxFileSize)) &&
      GetAdded(span).empty()) {
    CountBranch("tree.subtree_removed");
    CO_ASSIGN_OR_RETURN(const uint64_t count, co_await CountDataBlocks(pointer));
    block_count_ -= count;
    garbage_.push_back(pointer);
    co_return ExtentList();
  }
  CO_ASSIGN_OR_RETURN(const auto node, co_await reader_.ReadNode(pointer));
  CO_ASSIGN_OR_RETURN(const ExtentList entries, co_await Rewrite(node->entries, span));
  if (entries == node->entries) {
    co_return ExtentList(1, pointer);
  }
  garbage_.push_back(GetNodeBlock(pointer, *node));
  co_return co_await Pack(entries, span.end == UINT64_MAX);
}

// An added extent belongs to the leaf in whose span it starts. Its range removes whatever it
// overlaps from the next leaf.
Task<Result<ExtentList>> TreeUpdate::RewriteLeaf(const ExtentList& entries, BlockRange span) {
  const std::span<const Extent> added = GetAdded(span);
  ExtentList result(added.begin(), added.end());
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      entries, kMaxConcurrentCommandCount,
      [&](const Extent& extent) { return TrimExtent(extent, result); }));
  std::ranges::sort(result, {}, &Extent::file_block);
  co_return result;
}

Task<Status> TreeUpdate::TrimExtent(const Extent& extent, ExtentList& kept) {
  if (extent.block_count == 0 || extent.block_count > kMaxExtentBlockCount) {
    co_return ReportDamage(GetFirstSector(extent.block), "invalid extent");
  }
  const uint64_t end = extent.file_block + extent.block_count;
  const std::span<const BlockRange> ranges = GetRanges({extent.file_block, end});
  if (ranges.empty()) {
    kept.push_back(extent);
    co_return Status();
  }
  const auto slice = [&](uint64_t first, uint64_t last) {
    return Extent{.file_block = first,
                  .block = extent.block + first - extent.file_block,
                  .block_count = static_cast<uint8_t>(last - first),
                  .birth_epoch = extent.birth_epoch};
  };
  ExtentList parts;
  uint64_t position = extent.file_block;
  for (const BlockRange& range : ranges) {
    if (range.begin > position) {
      parts.push_back(slice(position, range.begin));
    }
    const Extent& removed =
        garbage_.emplace_back(slice(std::max(position, range.begin), std::min(end, range.end)));
    block_count_ -= removed.block_count;
    position = std::min(end, range.end);
  }
  if (position < end) {
    parts.push_back(slice(position, end));
  }
  if (parts.empty()) {
    co_return Status();
  }
  // The parts stay where they are, but each needs a checksum of its own.
  CountBranch("tree.extent_split");
  Bytes data(extent.block_count * kBlockSize);
  CO_RETURN_IF_ERROR(co_await reader_.ReadExtent(extent, 0, data, Priority::kMetadata));
  for (Extent& part : parts) {
    part.checksum =
        ComputeChecksum(std::span(data).subspan((part.block - extent.block) * kBlockSize,
                                                part.block_count * kBlockSize),
                        session_.GetVolume().GetSuperblock().volume_key);
    kept.push_back(part);
  }
  co_return Status();
}

Task<Result<uint64_t>> TreeUpdate::CountDataBlocks(const Extent& pointer) {
  if (pointer.height == 0) {
    co_return pointer.block_count;
  }
  CO_ASSIGN_OR_RETURN(const auto node, co_await reader_.ReadNode(pointer));
  uint64_t total_count = 0;
  const auto add_count = [&](const Extent& entry) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const uint64_t count, co_await CountDataBlocks(entry));
    total_count += count;
    co_return Status();
  };
  // Only the leaves are read concurrently, or the limit would multiply with each level.
  const size_t limit = pointer.height == 2 ? kMaxConcurrentCommandCount : 1;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(node->entries, limit, add_count));
  co_return total_count;
}

// The rightmost node grows by appends, so its predecessors are left full. Elsewhere nodes are split
// evenly, to leave room for the next insertion.
Task<Result<ExtentList>> TreeUpdate::Pack(const ExtentList& entries, bool is_rightmost) {
  const bool has_epochs = birth_epoch_ != 0 || std::ranges::any_of(entries, &Extent::birth_epoch);
  const size_t capacity =
      std::min<size_t>(session_.GetVolume().GetSuperblock().extent_node_capacity,
                       has_epochs ? kMaxDatedExtentNodeCapacity : kMaxExtentNodeCapacity);
  const size_t node_count = (entries.size() + capacity - 1) / capacity;
  const auto get_boundary = [&](size_t index) {
    return entries.begin() + (is_rightmost ? std::min(entries.size(), index * capacity)
                                           : entries.size() * index / node_count);
  };
  ExtentList pointers(node_count);
  const std::vector<size_t> indexes = MakeIndexes(node_count);
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      indexes, kMaxConcurrentCommandCount, [&](size_t index) -> Task<Status> {
        ExtentNode node = {ExtentList(get_boundary(index), get_boundary(index + 1)), birth_epoch_};
        ExtentList written;
        const Bytes contents = EncodeBlock(node).value();
        BlockWriter writer(session_, reservation_, Priority::kMetadata, written, staging_);
        writer.Add(node.entries.front().file_block, contents);
        const Status status = co_await writer.WriteAll();
        new_nodes_.insert(new_nodes_.end(), written.begin(), written.end());
        CO_RETURN_IF_ERROR(status);
        pointers[index] = written.front();
        pointers[index].height = std::ranges::max(node.entries, {}, &Extent::height).height + 1;
        pointers[index].birth_epoch = std::min(birth_epoch_, GetMinBirthEpoch(node.entries));
        reader_.CacheNode(pointers[index], std::move(node));
        co_return Status();
      }));
  co_return pointers;
}

Task<Result<ExtentList>> TreeUpdate::PackForInode(ExtentList entries) {
  while (!FitsInInode(entries)) {
    CO_ASSIGN_OR_RETURN(entries, co_await Pack(entries, /*is_rightmost=*/true));
  }
  co_return entries;
}

Task<Status> TreeUpdate::SeparateCoveredGarbage(const Inode& inode) {
  Coverage& coverage = session_.GetCoverage();
  const uint64_t block_count = inode.block_count + SumBlockCounts(added_);
  replaced_block_count_ = block_count - std::min(block_count, block_count_);
  if (garbage_.empty() ||
      !coverage.MayCover(std::max(inode.birth_epoch, GetMinBirthEpoch(garbage_)))) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const ProjectMembership membership,
                      co_await coverage.ResolveInode(id_, inode));
  if (const auto epoch =
          coverage.FindNewestEpoch(membership, inode.birth_epoch, coverage.GetEpoch())) {
    const auto is_covered = [&](const Extent& extent) { return extent.birth_epoch <= *epoch; };
    std::ranges::copy_if(garbage_, std::back_inserter(covered_garbage_), is_covered);
    std::erase_if(garbage_, is_covered);
    CO_ASSIGN_OR_RETURN(covered_garbage_, co_await PackForInode(covered_garbage_));
  }
  co_return Status();
}

Task<Result<bool>> TreeUpdate::RetainCoveredExtents(Transaction& transaction, const Inode& inode,
                                                    const ExtentList& extents) {
  Coverage& coverage = session_.GetCoverage();
  const uint32_t birth_epoch =
      extents.empty() ? UINT32_MAX : std::max(inode.birth_epoch, GetMinBirthEpoch(extents));
  if (!coverage.MayCover(birth_epoch)) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const ProjectMembership membership,
                      co_await coverage.ResolveInode(id_, inode));
  if (!coverage.FindNewestEpoch(membership, birth_epoch, transaction.GetEpoch())) {
    co_return false;
  }
  CountBranch("snapshot.extents_retained");
  Inode garbage = coverage.MakeRetainedGarbage(membership, birth_epoch);
  garbage.block_count = replaced_block_count_;
  garbage.extents = extents;
  CO_RETURN_IF_ERROR(co_await AddGarbageTree(session_, transaction, std::move(garbage),
                                             GetRetentionAccess(transaction)));
  co_return true;
}

// A transaction stays small: garbage that spans many groups goes to an orphan instead.
Task<Status> TreeUpdate::PlanGarbage() {
  for (const Extent& extent : garbage_) {
    CO_RETURN_IF_ERROR(
        AddBlocks(session_.GetVolume().GetSuperblock(), extent.block, extent.block_count, freed_));
    if (extent.height > 0 || freed_.size() > kMaxDirectlyFreedGroupCount) {
      co_return co_await DeferFrees();
    }
  }
  co_return Status();
}

Task<Status> TreeUpdate::DeferFrees() {
  CountBranch("tree.garbage_inode");
  freed_.clear();
  CO_ASSIGN_OR_RETURN(garbage_, co_await PackForInode(garbage_));
  co_return Status();
}

Task<Status> TreeUpdate::AddTo(Transaction& transaction, Inode& inode) {
  inode.extents = root_;
  inode.block_count = block_count_;
  if (staging_ != nullptr) {
    CO_RETURN_IF_ERROR(co_await staging_->ReleaseExtents(transaction));
  } else {
    for (const ExtentList* extents : {&added_, &new_nodes_}) {
      for (const Extent& extent : *extents) {
        Allocator::Consume(transaction, GetRun(extent));
      }
    }
  }
  // Snapshots may have been created or deleted since Build.
  for (const ExtentList* const extents : {&covered_garbage_, &garbage_}) {
    CO_ASSIGN_OR_RETURN(const bool is_retained,
                        co_await RetainCoveredExtents(transaction, inode, *extents));
    if (is_retained || extents->empty()) {
      continue;
    }
    if (extents == &garbage_ && FreesDirectly()) {
      Allocator::FreeOrReuseBlocks(transaction, freed_);
    } else {
      CO_RETURN_IF_ERROR(
          co_await AddGarbageInode(session_, transaction, *extents, ReserveAccess::kVolumeReserve));
    }
  }
  co_return Status();
}

void TreeUpdate::Abandon() {
  if (staging_ != nullptr) {
    return;
  }
  for (const Extent& node : std::exchange(new_nodes_, {})) {
    session_.GetAllocator().PutBack(GetRun(node));
  }
}

}  // namespace diskbound
