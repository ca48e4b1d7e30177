// A small crashed volume with every kind of record and block, and edits that keep it checksummed.
#pragma once

#include <map>

#include "format/superblock.h"
#include "testing/simulator/sector_store.h"

namespace diskbound {

// Sets the structure `target_index`, modulo their number, to what `change` makes of its bytes.
struct VolumeEdit {
  size_t target_index = 0;
  std::function<void(std::span<uint8_t>)> change;
  // If set and both are records, the target takes this structure's body instead.
  std::optional<size_t> source_index;
};

class SampleVolume {
 public:
  // The first machine of a World left this node live, with a pool, a allocation log and locks.
  static constexpr const char* kNodeName = "node-0";

  SampleVolume();

  // Each edit also updates the checksums in the edited structure and in the pointers above it.
  [[nodiscard]] SectorStore ApplyEdits(std::span<const VolumeEdit> edits) const;

 private:
  struct Target {
    enum class Kind : uint8_t { kSuperblock, kRecord, kBlock };

    Kind kind;
    SectorNumber sector;
    // Without the padding.
    size_t used_size;
  };

  void FindTargets();
  void AddBlock(BlockNumber block, uint8_t height);
  void ApplyChange(SectorStore& store, const Target& target,
                   const std::function<void(std::span<uint8_t>)>& change) const;

  SectorStore store_;
  Superblock superblock_;
  std::vector<Target> targets_;
};

}  // namespace diskbound
