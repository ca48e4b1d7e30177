// Requires a specific cause whenever a running node replaces its incarnation, since that discards
// its locks and its uncommitted writes.
#pragma once

#include <set>

#include "base/bounded_cache.h"
#include "testing/simulator/write_checker.h"

namespace diskbound {

// The causes are:
// - a takeover by another process;
// - another running process with the same initiator, whose registration replaces the node's;
// - damage in both the node's slot and its backup;
// - a refusal that hides the outcome of a compare-and-write: of its repetition, or of a later read;
// - plain writes with an unknown outcome, on a LUN that cannot be drained.
class RejoinChecker {
 public:
  RejoinChecker(const VolumeView& view, const Superblock& superblock,
                const WriteChecker& write_checker)
      : view_(view), superblock_(superblock), write_checker_(write_checker) {}

  // Must see every command. Fails at the first heartbeat after a rejoin without a cause.
  // `stray_write_count` counts the process's plain writes that may land at any time.
  Status CheckSubmission(const LunCommand& command, uint64_t stray_write_count);
  void RecordRefusal(const LunCommand& command);
  void RecordTakeover(Incarnation victim) { explained_incarnations_.insert(victim); }

 private:
  static constexpr size_t kRememberedSwapCount = 16384;

  struct ProcessState {
    // The last incarnation that has sent a heartbeat, and its slot.
    Incarnation incarnation;
    SlotIndex slot;
    uint64_t initial_stray_write_count = 0;
    std::string initiator;
    bool shares_initiator = false;
    bool was_slot_refused = false;
    bool was_backup_refused = false;
    // How often each image has been sent, by checksum, and the sectors that got any.
    BoundedCache<uint64_t, int> send_counts{kRememberedSwapCount};
    BoundedCache<SectorNumber, bool> swapped_sectors{kRememberedSwapCount};
  };

  void RecordInitiator(const LunCommand& command);
  [[nodiscard]] bool IsExplained(const ProcessState& state) const;

  const VolumeView& view_;
  const Superblock& superblock_;
  const WriteChecker& write_checker_;
  std::map<const SimulatedProcess*, ProcessState> states_;
  std::set<Incarnation> explained_incarnations_;
};

}  // namespace diskbound
