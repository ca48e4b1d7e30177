// Checks the release of orphans without a tombstone, which no later read would reveal.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "testing/simulator/volume_view.h"

namespace diskbound {

// The rules for an orphan that leaves its queue, is not pinned and keeps its inode record:
// - No incarnation with an open journal has a handle on it.
// - No transaction changes the file afterwards.
class OrphanChecker {
 public:
  // Returns the incarnations that opened the file and have not released it.
  using OpenerLookup = absl::FunctionRef<std::vector<Incarnation>(InodeId)>;

  explicit OrphanChecker(const VolumeView& view) : view_(view) {}

  // Must see every intent `image` that is stored at `sector`.
  void RecordIntent(SectorNumber sector, const RecordImage& image);
  // Must see every journal write. `after` shows the LUN with that write applied.
  Status CheckCommit(const VolumeView& after, OpenerLookup find_openers);

  [[nodiscard]] bool IsFreedWithoutTombstone(InodeId id) const { return freed_.contains(id); }

 private:
  Status CheckQueueChange(const VolumeView& after, const RecordImage& intent,
                          OpenerLookup find_openers);

  const VolumeView& view_;
  // The intents on queue records and orphans that are still pending.
  std::vector<std::pair<SectorNumber, RecordImage>> intents_;
  std::set<InodeId> freed_;
};

}  // namespace diskbound
