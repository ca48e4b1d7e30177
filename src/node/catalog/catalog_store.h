// Reads the catalog, and changes it in transactions.
#pragma once

#include "node/catalog/catalog.h"
#include "node/space/allocator.h"

namespace diskbound {

// Keeps the pages that it has read last, so that reading an unchanged catalog takes one command.
// Reads fail with damage (IsDamage) only if both copies of the root or of a page are damaged.
class CatalogReader {
 public:
  CatalogReader(RecordReader& reader, Volume& volume) : reader_(reader), volume_(volume) {}

  // The result of an earlier read, or an empty catalog.
  [[nodiscard]] const CatalogPointer& GetLatest() const { return latest_; }
  // Returns the catalog of an instant during the call. Never waits for a transaction.
  Task<Result<CatalogPointer>> Read();
  // Reads the root from the device into `transaction`, whose changes it must precede. The commit
  // depends on the result only after a change below, or after Transaction::Lock of the root.
  Task<Result<CatalogPointer>> Read(Transaction& transaction);

 private:
  // Fails with kConflict if the pages of `version` have been replaced meanwhile.
  Task<Result<CatalogPointer>> ReadPages(RecordVersionPointer version);

  RecordReader& reader_;
  Volume& volume_;
  CatalogPointer latest_ = std::make_shared<Catalog>();
};

// Changes one entry of `catalog`, which `transaction` has read. A transaction can make one change,
// which calls Allocator::FreeOrReuseBlocks. Only a new entry needs ordinary free space, and it also
// fails with ENOSPC if the catalog is full.
class CatalogEditor {
 public:
  CatalogEditor(const Superblock& superblock, Allocator& allocator, Transaction& transaction,
                CatalogPointer catalog)
      : superblock_(superblock),
        allocator_(allocator),
        transaction_(transaction),
        catalog_(std::move(catalog)) {}

  // Each adds `entry`, or replaces the entry that has its id or index and the same size.
  Task<Status> PutProject(ProjectEntry entry);
  Task<Status> PutSnapshot(SnapshotEntry entry);
  // Adds all of `entries`, which are new. That counts as one change.
  Task<Status> AddSnapshots(std::span<const SnapshotEntry> entries);
  // Replaces the entry with the index and the size of each of `entries`, also as one change.
  Task<Status> ReplaceSnapshots(std::span<const SnapshotEntry> entries);
  // This one may take the reserves.
  Task<Status> PutUsageBlock(UsageBlockEntry entry);
  // The entry must exist. Each also frees the entry's block.
  Task<Status> EraseUsageBlock(UsageBlockEntry entry);
  Task<Status> EraseProject(ProjectId id);
  Task<Status> EraseSnapshot(SnapshotIndex index);

  // The page that the change could not replace, because not even the reserves had a block.
  [[nodiscard]] std::optional<size_t> GetBlockedPageIndex() const { return blocked_page_index_; }
  // Frees one of the page's two copies, so that a later transaction has a block to replace it.
  Task<Status> FreePageCopy(Volume& volume, size_t page_index);

 private:
  // Replaces the element of the pages' `list` whose `key` is `value` by `entry`, or removes it.
  template <typename Entry>
  Task<Status> ReplaceEntry(std::vector<Entry> CatalogPage::* list, uint16_t Entry::* key,
                            uint16_t value, std::optional<Entry> entry);
  // Adds each of `entries` to the `list` of the first page that has room for it.
  template <typename Entry>
  Task<Status> AddEntries(std::vector<Entry> CatalogPage::* list, std::span<const Entry> entries);
  // `pages` are by index, and may be new. With `may_omit_copy`, one free block each is enough.
  Task<Status> WritePages(std::map<size_t, CatalogPage> pages, ReserveAccess reserve_access,
                          bool may_omit_copy);

  const Superblock& superblock_;
  Allocator& allocator_;
  Transaction& transaction_;
  const CatalogPointer catalog_;
  GroupMasks freed_blocks_;
  std::optional<size_t> blocked_page_index_;
};

}  // namespace diskbound
