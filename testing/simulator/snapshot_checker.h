// Compares each snapshot with the committed state at its cut. It shares only the format with the
// nodes.
#pragma once

#include <map>

#include "format/catalog_records.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {

// What a snapshot shows of one inode.
struct SnapshotFile {
  bool operator==(const SnapshotFile&) const = default;
  [[nodiscard]] std::string ToString() const;

  InodeId id;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t link_count = 0;
  uint64_t size = 0;
  int64_t modification_time = 0;
  int64_t change_time = 0;
  // HashFileBlock, summed over the file's blocks.
  uint64_t data_hash = 0;
  uint64_t extended_attributes_checksum = 0;
  // The root of another project, of which only `id` and `mode` are set.
  bool is_nested_project = false;
  // A snapshot must keep a stored mark. It may also show a void lock, or a mark from a full volume.
  bool has_lost_writes = false;
};

// By path from the project's root, whose own path is empty.
using SnapshotFiles = std::map<std::string, SnapshotFile>;

// Returns 0 for a block of zeros, so that holes do not count.
uint64_t HashFileBlock(uint64_t file_block, std::span<const uint8_t> bytes);

class SnapshotChecker {
 public:
  // `view` is the LUN before the write that CheckWrite is given.
  SnapshotChecker(const SectorStore& store, const VolumeView& view) : store_(store), view_(view) {}

  // Must see the image of every compare-and-write. Verifies all snapshots before each change of the
  // catalog, so that a deletion hides no violation.
  Status CheckWrite(SectorNumber sector, const RecordImage& image);
  // Reads each complete snapshot from the LUN. Every block on the way must be in use.
  Status VerifySnapshots() const;

  // The entries of the committed catalog, in one page.
  [[nodiscard]] CatalogPage ReadCatalog() const;
  // The committed tree below `root`.
  [[nodiscard]] Result<SnapshotFiles> ReadLiveFiles(InodeId root) const;
  // Returns null unless the cut of `snapshot` has ended.
  [[nodiscard]] const SnapshotFiles* FindExpectedFiles(const SnapshotEntry& snapshot) const;

 private:
  struct ExpectedSnapshot {
    InodeId root;
    SnapshotFiles files;
  };

  // Records the expected files of the snapshots before `epoch`, whose cut is ending.
  Status RecordCut(uint32_t epoch);

  const SectorStore& store_;
  const VolumeView& view_;
  uint32_t last_epoch_ = 0;
  // By retention block.
  std::map<BlockPointer, ExpectedSnapshot> expected_;
};

// Fails with a description of the first difference.
Status CompareSnapshotFiles(const SnapshotFiles& expected, const SnapshotFiles& actual);

}  // namespace diskbound
