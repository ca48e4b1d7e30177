// A thread-safe set of blocks of the data area. It takes 136 bytes per group, in pages that exist
// only where the set has members, and 128 more for a group with a visited block. That is 13 GB for
// 400 TB of large files, and 26 GB for small ones.
#pragma once

#include <atomic>

#include "format/space_records.h"
#include "tools/admin/volume.h"

namespace diskbound {

class BlockSet {
 public:
  explicit BlockSet(const AdminVolume& volume);

  // Returns how many of the blocks were members already.
  uint64_t Insert(BlockNumber block, uint64_t count = 1);
  void Erase(BlockNumber block, uint64_t count);
  [[nodiscard]] bool ContainsAny(BlockNumber block, uint64_t count = 1) const;
  [[nodiscard]] BlockMask GetMask(uint64_t group) const;
  // Returns one more than the highest group in [first, end) that has members, or `first` if none.
  [[nodiscard]] uint64_t FindEndOfMembers(uint64_t first, uint64_t end) const;

  // Returns the members of the groups before `end`. No run spans two groups.
  [[nodiscard]] std::vector<BlockRun> ListRuns(uint64_t end) const;

  // A second, independent set. Returns false if `block` was in it.
  bool MarkVisited(BlockNumber block);
  // No other call may be running.
  void ClearVisited();

 private:
  static constexpr uint64_t kWordSize = 64;
  static constexpr uint64_t kGroupsPerPage = 32;
  static constexpr uint64_t kBlocksPerPage = kGroupsPerPage * kBlocksPerGroup;
  static constexpr uint64_t kPagesPerTable = 1024;
  static constexpr uint64_t kBlocksPerTable = kPagesPerTable * kBlocksPerPage;

  // Owns a value that the first thread to need it creates.
  template <typename T>
  class Lazy {
   public:
    ~Lazy() { delete Find(); }
    [[nodiscard]] T* Find() const { return value_.load(std::memory_order_acquire); }
    T& GetOrCreate();
    void Reset() { delete value_.exchange(nullptr); }

   private:
    std::atomic<T*> value_ = nullptr;
  };

  using Word = std::atomic<uint64_t>;
  struct Page {
    std::array<Word, kBlocksPerPage / kWordSize> members{};
    std::array<Lazy<std::array<Word, kBlocksPerGroup / kWordSize>>, kGroupsPerPage> visited;
  };
  using Table = std::array<Lazy<Page>, kPagesPerTable>;

  // `offset` counts from the start of the data area.
  Page& GetOrCreatePage(uint64_t offset);
  Word& GetOrCreateWord(uint64_t offset);
  [[nodiscard]] const Word* FindWord(uint64_t offset) const;
  // Calls `action(offset, bits)` for each word that the blocks touch.
  void ForEachWord(BlockNumber block, uint64_t count, auto action) const;

  BlockNumber first_block_;
  std::vector<Lazy<Table>> tables_;
};

// The blocks of `group` that hold group records.
BlockMask GetGroupRecordMask(const Superblock& superblock, uint64_t group);

}  // namespace diskbound
