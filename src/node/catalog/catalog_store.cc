#include "node/catalog/catalog_store.h"

#include <set>

#include "base/concurrency.h"
#include "base/coverage.h"
#include "node/space/bitmap.h"
#include "node/volume/immutable_block.h"

namespace diskbound {
namespace {

bool IsPageCopy(BlockNumber block) { return block != kNoBlock; }

bool IsBadBlock(const Result<CatalogPage>& result) {
  return IsDamage(result) || HasErrorKind(result, ErrorKind::kChecksumMismatch);
}

Task<Result<CatalogPage>> ReadPage(Volume& volume, CatalogPagePointer pointer) {
  Result<CatalogPage> page = MakeError(ErrorKind::kCorruption);
  for (const BlockNumber block : pointer.blocks | std::views::filter(IsPageCopy)) {
    page = co_await ReadImmutableBlock<CatalogPage>(volume, block, pointer.checksum);
    if (!IsBadBlock(page)) {
      break;
    }
  }
  co_return page;
}

}  // namespace

Task<Result<CatalogPointer>> CatalogReader::Read() {
  for (;;) {
    CO_ASSIGN_OR_RETURN(RecordVersionPointer version,
                        co_await reader_.Read(GetCatalogAddress(volume_.GetSuperblock())));
    if (auto catalog = co_await ReadPages(std::move(version));
        !HasErrorKind(catalog, ErrorKind::kConflict)) {
      co_return catalog;
    }
  }
}

Task<Result<CatalogPointer>> CatalogReader::Read(Transaction& transaction) {
  CO_ASSIGN_OR_RETURN(RecordVersionPointer version,
                      co_await transaction.Load(GetCatalogAddress(volume_.GetSuperblock()),
                                                /*allows_cached=*/false));
  co_return co_await ReadPages(std::move(version));
}

Task<Result<CatalogPointer>> CatalogReader::ReadPages(RecordVersionPointer version) {
  std::optional<CatalogRoot> root = DecodeBody<CatalogRoot>(version->body);
  if (!root) {
    co_return ReportDamage(version->address.sector, "invalid root of the catalog");
  }
  const CatalogPointer known = latest_;
  const std::vector<CatalogPagePointer>& known_pointers = known->GetRoot().pages;
  if (root->pages == known_pointers) {
    co_return known;
  }
  std::vector<CatalogPage> pages(root->pages.size());
  const auto read_page = [&](const CatalogPagePointer& pointer) -> Task<Status> {
    CatalogPage& page = pages[&pointer - root->pages.data()];
    if (const auto found = std::ranges::find(known_pointers, pointer);
        found != known_pointers.end()) {
      page = known->GetPages()[found - known_pointers.begin()];
      co_return Status();
    }
    Result<CatalogPage> result = co_await ReadPage(volume_, pointer);
    if (!IsBadBlock(result)) {
      CO_ASSIGN_OR_RETURN(page, std::move(result));
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(const RecordVersionPointer current,
                        co_await reader_.Read(version->address));
    if (current->body != version->body) {
      co_return MakeError(ErrorKind::kConflict);
    }
    co_return ReportDamage(GetFirstSector(pointer.blocks[0]),
                           "both copies of a page of the catalog are invalid");
  };
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(root->pages, CatalogRoot::kMaxPageCount, read_page));
  latest_ = std::make_shared<Catalog>(std::move(*root), std::move(pages));
  co_return latest_;
}

template <typename Entry>
Task<Status> CatalogEditor::ReplaceEntry(std::vector<Entry> CatalogPage::* list,
                                         uint16_t Entry::* key, uint16_t value,
                                         std::optional<Entry> entry) {
  std::vector<CatalogPage> pages = catalog_->GetPages();
  for (size_t index = 0; index < pages.size(); ++index) {
    std::vector<Entry>& entries = pages[index].*list;
    if (const auto found = std::ranges::find(entries, value, key); found != entries.end()) {
      if (entry) {
        *found = std::move(*entry);
      } else {
        entries.erase(found);
      }
      std::map<size_t, CatalogPage> changed_pages;
      changed_pages.emplace(index, std::move(pages[index]));
      co_return co_await WritePages(std::move(changed_pages), ReserveAccess::kVolumeReserve,
                                    /*may_omit_copy=*/true);
    }
  }
  CHECK(entry);
  co_return co_await AddEntries(list, std::span<const Entry>(&*entry, 1));
}

template <typename Entry>
Task<Status> CatalogEditor::AddEntries(std::vector<Entry> CatalogPage::* list,
                                       std::span<const Entry> entries) {
  std::vector<CatalogPage> pages = catalog_->GetPages();
  pages.resize(CatalogRoot::kMaxPageCount);
  std::set<size_t> changed_indexes;
  size_t index = 0;
  for (const Entry& entry : entries) {
    for (;; ++index) {
      if (index == pages.size()) {
        co_return MakeError(ENOSPC, "the catalog is full, with {} projects and {} snapshots",
                            catalog_->GetProjects().size(), catalog_->GetSnapshots().size());
      }
      (pages[index].*list).push_back(entry);
      if ((pages[index].*list).size() <= UINT8_MAX && EncodeBlock(pages[index])) {
        break;
      }
      (pages[index].*list).pop_back();
    }
    changed_indexes.insert(index);
  }
  std::map<size_t, CatalogPage> changed_pages;
  for (const size_t changed_index : changed_indexes) {
    changed_pages.emplace(changed_index, std::move(pages[changed_index]));
  }
  co_return co_await WritePages(
      std::move(changed_pages),
      std::same_as<Entry, UsageBlockEntry> ? ReserveAccess::kVolumeReserve : ReserveAccess::kNone,
      /*may_omit_copy=*/false);
}

Task<Status> CatalogEditor::WritePages(std::map<size_t, CatalogPage> pages,
                                       ReserveAccess reserve_access, bool may_omit_copy) {
  CatalogRoot root = catalog_->GetRoot();
  for (const auto& [page_index, page] : pages) {
    if (page_index == root.pages.size()) {
      root.pages.emplace_back();
    }
    CatalogPagePointer& pointer = root.pages.at(page_index);
    for (const BlockNumber block : pointer.blocks | std::views::filter(IsPageCopy)) {
      CO_RETURN_IF_ERROR(AddBlocks(superblock_, block, 1, freed_blocks_));
    }
    if (page == CatalogPage()) {
      CHECK(pages.size() == 1);
      root.pages.erase(root.pages.begin() + static_cast<ptrdiff_t>(page_index));
      break;
    }
    const Bytes contents = EncodeBlock(page).value();
    pointer.checksum = ComputeChecksum(contents, superblock_.volume_key);
    pointer.blocks = {kNoBlock, kNoBlock};
    for (BlockNumber& block : pointer.blocks) {
      const Result<BlockNumber> allocated =
          co_await allocator_.AllocateBlock(transaction_, reserve_access);
      if (HasErrorCode(allocated, ENOSPC) && may_omit_copy) {
        if (IsPageCopy(pointer.blocks[0])) {
          CountBranch("catalog.copy_omitted");
          break;
        }
        blocked_page_index_ = page_index;
      }
      CO_ASSIGN_OR_RETURN(block, allocated);
      transaction_.WriteBlock(block, contents);
    }
  }
  Allocator::FreeOrReuseBlocks(transaction_, std::move(freed_blocks_));
  transaction_.Write(GetCatalogAddress(superblock_), root);
  co_return Status();
}

Task<Status> CatalogEditor::FreePageCopy(Volume& volume, size_t page_index) {
  CatalogRoot root = catalog_->GetRoot();
  if (page_index >= root.pages.size() ||
      !std::ranges::all_of(root.pages[page_index].blocks, IsPageCopy)) {
    co_return MakeError(ENOSPC);
  }
  CatalogPagePointer& pointer = root.pages[page_index];
  const BlockNumber block = std::exchange(pointer.blocks[1], kNoBlock);
  // The copy that stays must be intact.
  CO_RETURN_IF_ERROR(co_await ReadPage(volume, pointer));
  CountBranch("catalog.copy_freed");
  GroupMasks masks;
  CO_RETURN_IF_ERROR(AddBlocks(superblock_, block, 1, masks));
  Allocator::FreeOrReuseBlocks(transaction_, std::move(masks));
  transaction_.Write(GetCatalogAddress(superblock_), root);
  co_return Status();
}

Task<Status> CatalogEditor::PutProject(ProjectEntry entry) {
  const ProjectId id = entry.id;
  return ReplaceEntry<ProjectEntry>(&CatalogPage::projects, &ProjectEntry::id, id,
                                    std::move(entry));
}

Task<Status> CatalogEditor::PutSnapshot(SnapshotEntry entry) {
  const SnapshotIndex index = entry.index;
  return ReplaceEntry<SnapshotEntry>(&CatalogPage::snapshots, &SnapshotEntry::index, index,
                                     std::move(entry));
}

Task<Status> CatalogEditor::AddSnapshots(std::span<const SnapshotEntry> entries) {
  return AddEntries(&CatalogPage::snapshots, entries);
}

Task<Status> CatalogEditor::ReplaceSnapshots(std::span<const SnapshotEntry> entries) {
  std::map<size_t, CatalogPage> changed_pages;
  for (size_t index = 0; index < catalog_->GetPages().size(); ++index) {
    CatalogPage page = catalog_->GetPages()[index];
    for (SnapshotEntry& stored : page.snapshots) {
      if (const auto entry = std::ranges::find(entries, stored.index, &SnapshotEntry::index);
          entry != entries.end()) {
        stored = *entry;
      }
    }
    if (page != catalog_->GetPages()[index]) {
      changed_pages.emplace(index, std::move(page));
    }
  }
  return WritePages(std::move(changed_pages), ReserveAccess::kVolumeReserve,
                    /*may_omit_copy=*/true);
}

Task<Status> CatalogEditor::PutUsageBlock(UsageBlockEntry entry) {
  return ReplaceEntry<UsageBlockEntry>(&CatalogPage::usage_blocks, &UsageBlockEntry::key, entry.key,
                                       entry);
}

Task<Status> CatalogEditor::EraseUsageBlock(UsageBlockEntry entry) {
  CO_RETURN_IF_ERROR(AddBlocks(superblock_, entry.block.block, 1, freed_blocks_));
  co_return co_await ReplaceEntry<UsageBlockEntry>(&CatalogPage::usage_blocks,
                                                   &UsageBlockEntry::key, entry.key, std::nullopt);
}

Task<Status> CatalogEditor::EraseProject(ProjectId id) {
  return ReplaceEntry<ProjectEntry>(&CatalogPage::projects, &ProjectEntry::id, id, std::nullopt);
}

Task<Status> CatalogEditor::EraseSnapshot(SnapshotIndex index) {
  const BlockNumber retention_block = catalog_->FindSnapshot(index)->retention.block;
  CO_RETURN_IF_ERROR(AddBlocks(superblock_, retention_block, 1, freed_blocks_));
  co_return co_await ReplaceEntry<SnapshotEntry>(&CatalogPage::snapshots, &SnapshotEntry::index,
                                                 index, std::nullopt);
}

}  // namespace diskbound
