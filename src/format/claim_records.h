// The claim table: hints with which starving nodes ask their peers for priority.
#pragma once

#include "format/record.h"

namespace diskbound {

// A slot uses the record at its index. Higher slots take those of the slots that are not live, in
// order, and share records if there are too few. A sector that holds no record has no claims.
inline constexpr SectorNumber kClaimTableSector(136);
inline constexpr uint32_t kClaimRecordCount = 120;

enum class ClaimType : uint8_t {
  // Peers delay their transactions that change the record.
  kRecord,
  // Peers delay taking the write lock of the inode.
  kWriteLock,
  // A node with a high latency changes the directory, so peers spread its names over more leaves.
  kSlowWriter,
  // A position in a queue for advisory locks. ClaimKey::sector is a hash of the file and the range.
  kAdvisoryLock,
  // Peers in such queues take no delegation of the inode's advisory locks.
  kDelegationRecall,
};

struct ClaimKey {
  auto operator<=>(const ClaimKey&) const = default;
  void Visit(auto& archive) { archive(type, Uint48{sector}); }

  // Only requests for advisory locks heed such a claim, and it can last for any time.
  [[nodiscard]] bool IsAdvisory() const { return type >= ClaimType::kAdvisoryLock; }

  ClaimType type = ClaimType::kRecord;
  SectorNumber sector;
};

struct Claim {
  bool operator==(const Claim&) const = default;
  void Visit(auto& archive) { archive(key, Uint48{ticket}); }

  ClaimKey key;
  // The claim with the lowest ticket has priority, and among equals that in the first record.
  uint64_t ticket = 0;
};

// Changed by a plain compare-and-write. Its claims expire unless the owner keeps rewriting it.
struct ClaimList {
  static constexpr RecordType kType = RecordType::kClaimList;
  static constexpr size_t kCapacity = 35;
  void Visit(auto& archive) { archive(latency_microseconds, claims); }

  uint32_t latency_microseconds = 0;
  std::vector<Claim> claims;
};

}  // namespace diskbound
