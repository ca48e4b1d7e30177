#include "tools/fsck/catalog_check.h"

namespace diskbound {
namespace {

// Returns nothing if no copy is intact. Replaces the other blocks of `pointer` by kNoBlock.
Task<Result<std::optional<CatalogPage>>> CheckCatalogPage(Analysis& analysis,
                                                          CatalogPagePointer& pointer) {
  std::optional<CatalogPage> page;
  for (BlockNumber& block : pointer.blocks) {
    if (block == kNoBlock) {
      continue;
    }
    const Extent extent = {.block = block, .block_count = 1, .checksum = pointer.checksum};
    CO_ASSIGN_OR_RETURN(const std::optional<Bytes> bytes,
                        co_await analysis.reader.ReadExtent(extent));
    std::optional<CatalogPage> copy = bytes ? DecodeBlock<CatalogPage>(*bytes) : std::nullopt;
    if (copy && analysis.MarkBlocks(block)) {
      ++analysis.report.used_block_count;
      page = std::move(copy);
      continue;
    }
    analysis.Report(copy ? ProblemType::kCrossLinkedBlock : ProblemType::kBadChecksum, block,
                    fmt::format("the copy of a page of the catalog in block {} is invalid", block));
    block = kNoBlock;
  }
  co_return page;
}

}  // namespace

Task<Status> CheckCatalog(Analysis& analysis) {
  const RecordAddress address = GetCatalogAddress(analysis.superblock);
  CO_ASSIGN_OR_RETURN(const RecordValue value, co_await analysis.reader.ReadRecord(address.sector));
  const std::optional<CatalogRoot> root = value.Decode<CatalogRoot>(address.allocation_id);
  if (!root) {
    analysis.ReportBadRecord("catalog of projects and snapshots", address);
  }
  CatalogRoot intact;
  for (CatalogPagePointer pointer : root.value_or(CatalogRoot()).pages) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await CheckCatalogPage(analysis, pointer));
    if (page) {
      intact.pages.push_back(pointer);
      analysis.catalog_pages.emplace_back(pointer, *page);
      for (const ProjectEntry& project : page->projects) {
        analysis.projects.emplace(project.root, project);
      }
      std::ranges::copy(page->snapshots, std::back_inserter(analysis.snapshots));
      std::ranges::copy(page->usage_blocks, std::back_inserter(analysis.usage_blocks));
    }
  }
  if (!root || root->pages != intact.pages) {
    analysis.AddFix(ReplaceRecord(RepairStage::kFixedRecords, address, intact));
  }
  co_return Status();
}

void CheckProjectRoot(Analysis& analysis, const PathNode& file, const Inode& inode) {
  const auto entry = analysis.projects.find(file.id);
  const ProjectId expected = entry != analysis.projects.end() ? entry->second.id : kVolumeProject;
  if (entry != analysis.projects.end()) {
    analysis.project_paths[file.id] = file.GetPath(analysis.superblock.GetRootInode());
  }
  if (inode.project != expected) {
    analysis.Report(ProblemType::kBadInode, file,
                    fmt::format("it is the root of project {}, but the catalog has {}",
                                inode.project, expected));
    analysis.AddFix(EditRecord<Inode>(RepairStage::kAccounting, file.id.GetAddress(),
                                      [expected](Inode& value) { value.project = expected; }));
  }
}

void CheckProjectsHaveRoots(Analysis& analysis) {
  for (const auto& [root, project] : analysis.projects) {
    if (!analysis.project_paths.contains(root)) {
      analysis.Report(ProblemType::kDanglingEntry, root.block,
                      fmt::format("inode {}, the root of project {} from {:?}, is free or damaged",
                                  root.block, project.id, project.path_hint));
      analysis.projects_without_root.push_back(project.id);
    }
  }
}

}  // namespace diskbound
