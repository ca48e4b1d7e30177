#include "tools/fsck/copy_scan.h"

#include "base/concurrency.h"
#include "tools/fsck/snapshot_check.h"
#include "tools/fsck/snapshot_reader.h"

namespace diskbound {
namespace {

class CopyScanner {
 public:
  explicit CopyScanner(Analysis& analysis)
      : analysis_(analysis),
        reader_(analysis.reader),
        result_{.referenced_blocks = BlockSet(analysis.volume)} {}

  Task<Result<CopyScan>> Run() {
    std::vector<BlockNumber> batch;
    const auto scan_batch = [&]() -> Task<Status> {
      const std::vector<BlockNumber> blocks = std::exchange(batch, {});
      analysis_.ReportProgress("copies");
      co_return co_await ForEachConcurrently(blocks, kInodeConcurrency,
                                             [this](BlockNumber block) { return AddCopy(block); });
    };
    for (const BlockRun& run : analysis_.copy_blocks.ListRuns(reader_.GetGroupCount())) {
      for (BlockNumber block = run.block; block < run.GetEnd(); ++block) {
        batch.push_back(block);
      }
      if (batch.size() >= kInodeConcurrency) {
        CO_RETURN_IF_ERROR(co_await scan_batch());
      }
    }
    CO_RETURN_IF_ERROR(co_await scan_batch());
    for (const auto& [block, orphan] : analysis_.unlistable_orphans) {
      result_.source_blocks.insert(block);
      CO_RETURN_IF_ERROR(co_await AddInodeBlocks(orphan));
    }
    for (auto& [address, tags] : result_.unlinked_copies) {
      // An interrupted repair can have written a second copy of one value.
      std::ranges::sort(tags, {}, &VersionTag::epoch);
      tags.erase(std::ranges::unique(tags, {}, &VersionTag::epoch).begin(), tags.end());
    }
    co_return std::move(result_);
  }

 private:
  void AddLeakedBlocks(BlockNumber first, uint64_t count) {
    for (BlockNumber block = first; block < first + count; ++block) {
      if (reader_.IsAllocatable(block) && analysis_.leaked_blocks.ContainsAny(block)) {
        result_.referenced_blocks.Insert(block);
      }
    }
  }

  // A node that has an owner can still point to blocks that only a lost inode owned.
  Task<Status> AddExtents(std::vector<Extent> pending) {
    while (!pending.empty()) {
      const Extent extent = pending.back();
      pending.pop_back();
      if (!reader_.IsInBounds(extent)) {
        continue;
      }
      if (extent.height > 0) {
        CO_ASSIGN_OR_RETURN(const auto node, co_await reader_.ReadNode(extent));
        if (!node || !result_.referenced_blocks.MarkVisited(extent.block)) {
          continue;
        }
        std::ranges::copy(node->entries, std::back_inserter(pending));
      }
      AddLeakedBlocks(extent.block, extent.block_count);
    }
    co_return Status();
  }

  Task<Status> AddInodeBlocks(const Inode& inode) {
    for (const Attachment& attachment : ListAttachments(inode)) {
      AddLeakedBlocks(attachment.block, 1);
    }
    return AddExtents(inode.extents);
  }

  Task<Status> AddCopy(BlockNumber block) {
    CO_ASSIGN_OR_RETURN(const std::optional<RecordCopy> copy,
                        co_await ReadRecordCopy(analysis_.superblock, reader_, block));
    if (!copy || !IsCoveredInterval(analysis_, copy->birth_epoch, copy->death_epoch)) {
      co_return Status();
    }
    if (const std::optional<Inode> inode = DecodeBody<Inode>(copy->body)) {
      CO_RETURN_IF_ERROR(co_await AddInodeBlocks(*inode));
    } else if (const auto interior = DecodeBody<InteriorBucket>(copy->body)) {
      AddLeakedBlocks(interior->children.block, 1);
    }
    const RecordAddress source = copy->source;
    CO_ASSIGN_OR_RETURN(const RecordValue value, co_await reader_.ReadRecord(source.sector));
    const bool is_intact = value.IsIntact(source.allocation_id);
    // The block has been freed and reused.
    if (!is_intact && !value.body.empty()) {
      co_return Status();
    }
    if (const BlockNumber source_block = GetContainingBlock(source.sector);
        reader_.IsAllocatable(source_block) && analysis_.leaked_blocks.ContainsAny(source_block)) {
      result_.source_blocks.insert(source_block);
    }
    bool is_linked =
        is_intact && (value.tag.copy_block == block || value.tag.epoch < copy->death_epoch);
    if (is_intact && !is_linked) {
      CO_ASSIGN_OR_RETURN(
          const std::optional<RecordCopy> newest,
          co_await ReadRecordCopy(analysis_.superblock, reader_, source, value.tag));
      is_linked = newest.has_value();
    }
    if (!is_linked) {
      result_.unlinked_copies[source].push_back({copy->death_epoch, block});
    }
    co_return Status();
  }

  Analysis& analysis_;
  VolumeReader& reader_;
  CopyScan result_;
};

}  // namespace

Task<Result<CopyScan>> ScanCopies(Analysis& analysis) {
  CopyScanner scanner(analysis);
  co_return co_await scanner.Run();
}

}  // namespace diskbound
