// An incarnation that can run transactions, with or without a slot.
#pragma once

#include <memory>

#include "node/membership/join.h"
#include "node/transaction/transaction_runner.h"

namespace diskbound {

class OwnIncarnation {
 public:
  OwnIncarnation(std::unique_ptr<WriteChannel> channel, RecordReader& reader,
                 NewIncarnation incarnation, uint64_t reservation_key)
      : channel_(std::move(channel)),
        journal_(*channel_, reader, incarnation.number, std::move(incarnation.journal)),
        runner_(*channel_, reader, journal_),
        reservation_key_(reservation_key) {}

  [[nodiscard]] TransactionRunner& GetRunner() { return runner_; }
  // 0 without reservations.
  [[nodiscard]] uint64_t GetReservationKey() const { return reservation_key_; }

  // Must be the last write of an incarnation without a slot. It tells mkfs that none can follow, by
  // the journal's backup or, if the journal has none, by closing it.
  Task<Status> RecordEnd();

  // Revokes the channel and waits for its commands; the journal and any slot are unchanged. The key
  // stays registered: a reservation ends with its last key, and a preempted node that resumed after
  // that could write into blocks that have been reused.
  Task<> Close();

 private:
  std::unique_ptr<WriteChannel> channel_;
  JournalWriter journal_;
  TransactionRunner runner_;
  uint64_t reservation_key_;
};

// Calls BlockDevice::Register until it gives an answer.
Task<Status> RegisterKey(Volume& volume, uint64_t key);

// Calls BlockDevice::Drain until it gives an answer. Returns false if the device cannot drain.
Task<Result<bool>> DrainDevice(Volume& volume,
                               Task<Status> (BlockDevice::*drain)() = &BlockDevice::Drain);

// Drains the device and registers a random key, which it returns.
Task<Result<uint64_t>> RegisterNewKey(Volume& volume);

enum class Registration : uint8_t {
  kNew,
  // For tools: uses this host's key, if any. Without one, writes fail with kRevoked.
  kExisting,
};

// Creates an incarnation. With Registration::kNew on a device that has reservations, first drains
// the device and registers a new key. Every earlier channel of this process must be closed. The
// result must outlive its channel's tasks.
Task<Result<std::unique_ptr<OwnIncarnation>>> CreateOwnIncarnation(Volume& volume,
                                                                   RecordReader& reader,
                                                                   Registration registration);

}  // namespace diskbound
