// Decides whether this node may spend compare-and-writes that only save round trips.
#pragma once

#include "node/volume/volume.h"

namespace diskbound {

// Compare-and-writes limit the rate of a busy cluster, and round trips the latency of a lightly
// loaded one. The queueing delay alone reacts too late, so the node's own rate must be low too.
class SpareCapacity {
 public:
  // Records an attempt to change a directory. `is_shared` means that a peer has written the leaf.
  void RecordChange(const Volume& volume, bool is_shared);
  // Whether changes are rare, have recently met those of peers, and the device has a short queue.
  [[nodiscard]] bool IsAvailable(const Volume& volume) const;

 private:
  Instant last_change_time_{};
  Duration mean_interval_{};
  // Counts down with each change of a leaf that this node has written last.
  int sharing_credit_ = 0;
};

}  // namespace diskbound
