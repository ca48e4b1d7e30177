// When group commit waits for more transactions. It affects speed only.
#pragma once

#include <set>

#include "node/volume/volume.h"

namespace diskbound {

// Each batch costs one compare-and-write, and a journal has one in flight at a time. Waiting saves
// commands but delays the transactions that are ready, so a batch waits only if another transaction
// is likely to join it. journal/commit-wait.md has the gain of each rule.
class BatchPolicy {
 public:
  explicit BatchPolicy(const Volume& volume) : volume_(volume) {}

  // `is_overlapping` says that another transaction is uncommitted.
  void BeginUrgent(uint64_t sequence, bool is_overlapping);
  // Called when any transaction is ready to commit or has been rolled back.
  void EndPreparation(uint64_t sequence);
  // A serial transaction (Transaction::SetSerial) is ready, until the next call of StartBatch.
  void AddReadySerial();
  void StartBatch() { has_ready_serial_ = false; }

  // Waits in proportion to the queueing delay of compare-and-writes, but only while other calls
  // have commands in flight, from which another commit can follow. Returns the time waited.
  Task<Duration> WaitWhileCongested();

  // How long a batch without an urgent transaction (Transaction::SetUrgent) should wait for one,
  // which would otherwise wait for that batch's completion. Zero if none is expected.
  [[nodiscard]] Duration GetUrgentWaitTime() const;

 private:
  // The length of the current series of urgent transactions that each overlapped another one.
  [[nodiscard]] uint64_t GetOverlapCount() const;

  const Volume& volume_;
  std::set<uint64_t> preparing_urgent_;
  // The commands in flight when the last preparation ended.
  size_t other_command_count_ = 0;
  bool has_ready_serial_ = false;
  // Until then, another serial transaction is expected.
  Instant serial_series_end_{};
  uint64_t overlap_count_ = 0;
  Instant last_overlap_time_{};
  Instant last_urgent_time_{};
};

}  // namespace diskbound
