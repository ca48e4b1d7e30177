// When group commit waits for more transactions. It affects speed only.
#pragma once

#include <set>

#include "node/volume/volume.h"

namespace diskbound {

// Each batch costs one compare-and-write, and a journal has one in flight at a time. Waiting saves
// commands but delays the transactions that are ready, so a batch waits only if another transaction
// is likely to join it. An urgent transaction (Transaction::SetUrgent) waits only for another
// urgent one. journal/hot-directory.md and journal/publish-speed.md have the gain of each rule.
class BatchPolicy {
 public:
  struct Load {
    // The transactions that are ready to commit.
    size_t ready_count = 0;
    bool has_ready_urgent = false;
    // All uncommitted transactions, the ready ones included.
    size_t transaction_count = 0;
  };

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

  // How long the ready transactions should wait for one more. May be zero.
  [[nodiscard]] Duration GetDelay(const Load& load) const;

 private:
  // The length of the current series of urgent transactions that each overlapped another one.
  [[nodiscard]] uint64_t GetOverlapCount() const;

  const Volume& volume_;
  std::set<uint64_t> preparing_urgent_;
  // Other commands were in flight when the last preparation ended.
  bool has_other_commands_ = false;
  bool has_ready_serial_ = false;
  // Until then, another serial transaction is expected.
  Instant serial_series_end_{};
  uint64_t overlap_count_ = 0;
  Instant last_overlap_time_{};
};

}  // namespace diskbound
