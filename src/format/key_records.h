// The key table, in which each node records what it caches, and the requests that recall it. These
// records are never intents, and a closed journal voids them. Any other contents of their sectors
// count as damage, which the slot's owner repairs.
#pragma once

#include <algorithm>

#include "format/inode_records.h"
#include "format/node_records.h"
#include "format/superblock.h"

namespace diskbound {

enum class KeyKind : uint8_t {
  // Only in requests: Inode::writer records its holder.
  kWriteLock,
  // The kernel caches the file's size for a descriptor.
  kSize,
  // The kernel may cache pages of the file.
  kPages,
  // The kernel caches the directory's path for a working directory.
  kPath,
  // The node has a handle without a size key. It prevents reclamation.
  kOpen,
  // The node caches the directory's name and permissions. Recalled before a change commits.
  kDirectory,
  // The file's lock list may have a delegation of the node. Recalled by a request that conflicts.
  kDelegation,
  // The node caches the directory's entries, times and files' inodes. Recalled before a change of
  // a marked record commits.
  kContents,
  // The node executes the file, so a peer's change fails with ETXTBSY.
  kExecution,
  // The node may have released its size key although it has a readable handle. It serves the
  // recalls
  // of that key, which only a truncation or a durable change sends to it.
  kFollower,
  // Never recalled. The kernel has got the size whose Inode::size_change_count the key's id
  // encodes.
  kSizeReceipt,
};

struct Key {
  auto operator<=>(const Key&) const = default;
  void Visit(auto& archive) { archive(inode, kind); }

  // Allocation ids are random, so their bits need no hash. An inode's keys share a row.
  [[nodiscard]] uint32_t GetRow() const { return (inode.allocation_id >> 8) % kKeyRowCount; }
  [[nodiscard]] uint32_t GetFingerprint() const {
    return static_cast<uint32_t>(inode.allocation_id >> 32) + static_cast<uint8_t>(kind);
  }

  InodeId inode;
  KeyKind kind = KeyKind::kWriteLock;
};

// Returns the key that can replace `key`, and whose holder then serves its recalls, or else `key`.
constexpr Key GetSuccessorKey(Key key) {
  return {key.inode, key.kind == KeyKind::kSize ? KeyKind::kFollower : key.kind};
}

// A request for this key, which no inode has, makes a node read the slot table.
inline constexpr Key kSlotTableKey = {.kind = KeyKind::kOpen};

// If the device refuses a slot's RequestList, the owner keeps a second one in its sector of this
// row. Like anything but a KeyList, that matches every key.
inline constexpr uint32_t kSpareRequestListRow = kKeyRowCount - 1;

// Blocks of the holder's pool with sorted fingerprints. They count only if the checksum matches.
struct KeyOverflow {
  bool operator==(const KeyOverflow&) const = default;
  void Visit(auto& archive) { archive(run, checksum); }

  BlockRun run{};
  uint64_t checksum = 0;
};

// The keys of one slot in one row.
struct KeyList {
  static constexpr RecordType kType = RecordType::kKeyList;
  static constexpr size_t kCapacity = 112;
  // The most fingerprints that a list with a filter has.
  static constexpr size_t kMaxExactCount = kCapacity / 2;
  bool operator==(const KeyList&) const = default;
  void Visit(auto& archive) {
    archive(holder, fingerprints, LongSequence<Bytes>{filter},
            TrailingFields(is_kept_while_unlisted, overflow));
  }

  // `exact_fingerprints` are those of `fingerprints` that are listed also beside a filter.
  static KeyList Make(Incarnation holder, std::vector<uint32_t> fingerprints,
                      std::vector<uint32_t> exact_fingerprints = {}, KeyOverflow overflow = {});
  [[nodiscard]] bool IsEmpty() const { return fingerprints.empty() && filter.empty(); }
  // May be true for a fingerprint that was not added.
  [[nodiscard]] bool Contains(uint32_t fingerprint) const;

  Incarnation holder;
  std::vector<uint32_t> fingerprints;
  // A Bloom filter of all fingerprints if there are more than kCapacity, or empty.
  Bytes filter;
  // The holder has announced the row as unlisted, but still updates this list.
  bool is_kept_while_unlisted = false;
  // Unless its run is empty, it has each fingerprint of the filter that `fingerprints` lacks.
  KeyOverflow overflow{};
};

struct RecallRequest {
  auto operator<=>(const RecallRequest&) const = default;
  void Visit(auto& archive) { archive(key, nonce); }

  Key key;
  // Random, so that a recall that began earlier does not answer this one. 0 for a write lock, whose
  // requesters watch the inode and share one request.
  uint32_t nonce = 0;
};

// The requests to the owner of a slot, who removes each once it has been served.
struct RequestList {
  static constexpr RecordType kType = RecordType::kRequestList;
  static constexpr size_t kCapacity = 24;
  // A write lock's release can wait for the recall of a key, so its requests must leave room.
  static constexpr size_t kWriteLockCapacity = 18;
  void Visit(auto& archive) { archive(holder, generation, requests); }

  // The incarnation that `requests` are for. No other serves them.
  Incarnation holder;
  // Random, and replaced whenever requests are lost instead of served.
  uint64_t generation = 0;
  std::vector<RecallRequest> requests;
};

}  // namespace diskbound
