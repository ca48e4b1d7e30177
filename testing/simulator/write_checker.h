// Checks fencing and single ownership on every write that a simulated LUN executes.
#pragma once

#include <map>
#include <set>

#include "testing/simulator/simulated_lun.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {

// The rules hold for live and for taken-over nodes alike:
// - A plain write changes only unconsumed blocks in the pool or quarantine of its process, or
//   the deferred body of an inode that its process has created and that has not committed that.
// - A compare-and-write changes a committed value only in a journal, a slot, the volume record or a
//   hint. Elsewhere it stores an uncommitted intent or the same value.
// - A closed journal never changes, and neither does the outcome of an intent that is on the LUN.
// - With reservations, nothing executes that was sent under the key of an incarnation whose journal
//   another process has closed.
class WriteChecker {
 public:
  WriteChecker(SimulatedLun& lun, const Superblock& superblock)
      : lun_(lun), superblock_(superblock), view_(lun.GetStore(), superblock) {}

  // Must see every command when it is submitted.
  void RecordSubmission(const LunCommand& command);
  // Must see every write, as a SimulatedLun::WriteObserver does.
  Status CheckWrite(const LunCommand& command, SectorNumber sector, std::span<const uint8_t> bytes);

  // The last incarnation with which `process` claimed a slot, or 0.
  [[nodiscard]] Incarnation GetIncarnation(const SimulatedProcess* process) const;
  // The process that claimed a slot with `incarnation`, or null.
  [[nodiscard]] const SimulatedProcess* FindProcess(Incarnation incarnation) const;

 private:
  struct Claim {
    const SimulatedProcess* process;
    SlotIndex slot;
    uint64_t reservation_key;
  };

  struct EntryIntentInodes {
    InodeId source;
    // The inode that the commit of the intent replaces, if any.
    InodeId replaced;
  };

  [[nodiscard]] Status CheckPlainWrite(const LunCommand& command, SectorNumber sector,
                                       size_t size) const;
  // Whether the inode before `sector` still awaits a deferred body from `process`.
  [[nodiscard]] bool AwaitsDeferredBody(SectorNumber sector, const SimulatedProcess* process) const;
  Status CheckCompareAndWrite(const LunCommand& command);
  Status CheckJournalChange(const LunCommand& command, const Journal& after);
  // Rule D13 of deferred intents, for a `command` that changes a journal.
  Status CheckEntryOutcomes(const LunCommand& command, const Journal& before, const Journal& after);

  SimulatedLun& lun_;
  const Superblock& superblock_;
  VolumeView view_;
  std::map<Incarnation, Claim> claims_;
  std::map<const SimulatedProcess*, std::vector<Incarnation>> incarnations_by_process_;
  // For each incarnation, the sequence number of its intent in each sector that holds one.
  std::map<Incarnation, std::map<SectorNumber, uint64_t>> intents_;
  // The inodes of the entries with deferred intents, by the intents' sequence numbers.
  std::map<Incarnation, std::map<uint64_t, EntryIntentInodes>> entry_intents_;
  std::map<std::string, uint64_t> last_keys_;
  // By command id: the last key that its initiator had registered.
  std::vector<uint64_t> command_keys_;
  std::set<uint64_t> fenced_keys_;
  std::map<SectorNumber, uint64_t> last_key_command_ids_;
};

}  // namespace diskbound
