// A node's view of the claims of its peers.
#pragma once

#include "format/claim_records.h"
#include "node/volume/volume.h"

namespace diskbound {

// For how long peers honour the claims of a node with `latency`, from their first read of an image.
Duration GetClaimTimeout(const Volume& volume, Duration latency);

class PeerClaims {
 public:
  explicit PeerClaims(Volume& volume) : volume_(volume) {}

  // Whether no read is running, and the last one is at least `max_age` old.
  [[nodiscard]] bool IsRefreshDue(Duration max_age) const;
  // Reads the first `record_count` records of the table, and ignores that at `own_index`.
  Task<> Refresh(size_t record_count, size_t own_index);

  // Whether a read in the last second has found a claim that had not expired.
  [[nodiscard]] bool HasRecentClaims() const;
  // The same without advisory claims.
  [[nodiscard]] bool HasRecentTransactionClaims() const;
  // The number of claims that had priority, at the last read, over `claim` in the record `index`.
  [[nodiscard]] size_t CountPredecessors(const Claim& claim, size_t index) const;
  // The highest latency among the peers that claim `key`, or zero.
  [[nodiscard]] Duration GetMaxClaimantLatency(ClaimKey key) const;
  // The indexes of the records that claim `key`.
  [[nodiscard]] std::vector<uint32_t> ListClaimants(ClaimKey key) const;
  [[nodiscard]] uint64_t GetMaxTicket() const { return max_ticket_; }

 private:
  struct Record {
    Sector image{};
    Instant expiry_time{};
    Duration latency{};
    std::vector<Claim> claims;
  };

  Volume& volume_;
  std::vector<Record> records_;
  bool is_reading_ = false;
  Instant read_time_{};
  Instant activity_end_{};
  Instant transaction_activity_end_{};
  uint64_t max_ticket_ = 0;
};

}  // namespace diskbound
