// When group commit waits for more transactions. It affects speed only.
#pragma once

#include "node/volume/volume.h"

namespace diskbound {

// Each batch costs one compare-and-write, and a journal has one in flight at a time. Waiting saves
// commands but delays the transactions that are ready, so a batch waits only while other calls have
// commands in flight, from which another commit can follow. It then waits in proportion to the
// device's queueing delay, and for the next urgent transaction (Transaction::SetUrgent) if those
// are queued in the kernel. journal/commit-wait.md has the gain of each rule.
class BatchPolicy {
 public:
  explicit BatchPolicy(const Volume& volume) : volume_(volume) {}

  // Called when an urgent transaction begins.
  void RecordUrgent();
  // Called when a transaction becomes ready to commit. For `is_serial`, see Transaction::SetSerial.
  void RecordReady(bool is_serial);

  // Starts the wait of the next batch.
  void StartWait();
  // Returns after how long to ask again at the latest, or zero if the batch should be sent.
  Duration PollWait(bool has_ready_urgent);

 private:
  // The length of the current series of urgent transactions.
  [[nodiscard]] uint64_t GetUrgentCount() const;

  const Volume& volume_;
  // Other commands were in flight when the last transaction became ready.
  bool has_other_commands_ = false;
  // Until then, the node is taken to have more than one thread.
  Instant concurrency_end_{};
  bool has_ready_serial_ = false;
  // Until then, another serial transaction is expected.
  Instant serial_series_end_{};
  uint64_t urgent_count_ = 0;
  Instant last_urgent_time_{};

  // The end of the current wait for a batch with and without an urgent transaction.
  Instant urgent_deadline_{};
  Instant ordinary_deadline_{};
  Instant last_activity_time_{};
};

}  // namespace diskbound
