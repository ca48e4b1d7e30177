// The exact fingerprints of a row that has too many for its KeyList. Without them, a peer takes
// each false match of the list's filter for a key, and waits for this node even if it is dead.
#pragma once

#include "format/key_records.h"
#include "node/session/session.h"

namespace diskbound {

// Keeps the fingerprints in blocks of the incarnation's pool, which no transaction consumes. So a
// recovery frees them, or keeps them in quarantine. Only one call of Store may run at a time.
class KeyOverflowWriter {
 public:
  explicit KeyOverflowWriter(Session& session) : session_(session) {}

  // Its run is empty if no blocks have been stored.
  [[nodiscard]] const KeyOverflow& GetPointer() const { return pointer_; }
  [[nodiscard]] bool Contains(uint32_t fingerprint) const {
    return std::ranges::binary_search(fingerprints_, fingerprint);
  }

  // Replaces the stored fingerprints. Stores none if space is short or the write fails.
  Task<> Store(std::vector<uint32_t> fingerprints);
  // Returns the blocks to the pool.
  void Release();

 private:
  Session& session_;
  KeyOverflow pointer_;
  // Sorted.
  std::vector<uint32_t> fingerprints_;
};

// Like KeyList::Contains, but checks a match of the filter against the overflow blocks.
Task<bool> MayContainKey(Volume& volume, const KeyList& list, Key key);

}  // namespace diskbound
