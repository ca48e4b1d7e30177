// Decides whether the volume was full enough to explain ENOSPC.
#pragma once

#include <set>

#include "testing/simulator/volume_view.h"
#include "tools/fsck/fsck.h"

namespace diskbound {

class SpaceChecker {
 public:
  SpaceChecker(const VolumeView& view, const Superblock& superblock)
      : view_(view), superblock_(superblock) {}

  // Must see every intent `image` that is stored at `sector`.
  void RecordIntent(SectorNumber sector, const RecordImage& image);
  // Must see every journal write. `after` shows the LUN with that write applied.
  void RecordCommit(const VolumeView& after, Instant now);

  // Whether, at some instant since `start`, `size` bytes did not fit beside the reserves. `report`
  // describes the current LUN. Pools and orphans count as used, because their blocks may be
  // promised to other operations.
  [[nodiscard]] bool WasVolumeFull(const CheckReport& report, Instant start, uint64_t size) const;
  [[nodiscard]] bool HasFreedBlocksSince(Instant start) const { return last_free_time_ > start; }

 private:
  struct BitmapChange {
    Instant time;
    // Negative for an allocation.
    int64_t freed_block_count;
    bool clears_pool_record;
  };

  [[nodiscard]] uint64_t CountReleasedQuarantine(const CheckReport& report) const;

  const VolumeView& view_;
  const Superblock& superblock_;
  // The group, region and pool records whose last intent may still be pending.
  std::set<SectorNumber> pending_sectors_;
  std::vector<BitmapChange> changes_;
  Instant last_free_time_{};
};

}  // namespace diskbound
