#include "tools/fsck/block_set.h"

#include <algorithm>
#include <memory>

namespace diskbound {

template <typename T>
T& BlockSet::Lazy<T>::GetOrCreate() {
  T* current = Find();
  if (current != nullptr) {
    return *current;
  }
  auto created = std::make_unique<T>();
  return value_.compare_exchange_strong(current, created.get()) ? *created.release() : *current;
}

BlockSet::BlockSet(const AdminVolume& volume)
    : first_block_(volume.superblock.GetFirstBlock(0)),
      tables_(volume.GetMaxGroupCount() * kBlocksPerGroup / kBlocksPerTable + 1) {}

BlockSet::Page& BlockSet::GetOrCreatePage(uint64_t offset) {
  Table& table = tables_[offset / kBlocksPerTable].GetOrCreate();
  return table[offset % kBlocksPerTable / kBlocksPerPage].GetOrCreate();
}

BlockSet::Word& BlockSet::GetOrCreateWord(uint64_t offset) {
  return GetOrCreatePage(offset).members[offset % kBlocksPerPage / kWordSize];
}

const BlockSet::Word* BlockSet::FindWord(uint64_t offset) const {
  const Table* table = tables_[offset / kBlocksPerTable].Find();
  const Page* page = table ? (*table)[offset % kBlocksPerTable / kBlocksPerPage].Find() : nullptr;
  return page ? &page->members[offset % kBlocksPerPage / kWordSize] : nullptr;
}

void BlockSet::ForEachWord(BlockNumber block, uint64_t count, auto action) const {
  for (uint64_t offset = block - first_block_; count > 0;) {
    const uint64_t bit_count = std::min(count, kWordSize - offset % kWordSize);
    action(offset, (~uint64_t{0} >> (kWordSize - bit_count)) << (offset % kWordSize));
    offset += bit_count;
    count -= bit_count;
  }
}

uint64_t BlockSet::Insert(BlockNumber block, uint64_t count) {
  uint64_t member_count = 0;
  ForEachWord(block, count, [&](uint64_t offset, uint64_t bits) {
    member_count += std::popcount(GetOrCreateWord(offset).fetch_or(bits) & bits);
  });
  return member_count;
}

void BlockSet::Erase(BlockNumber block, uint64_t count) {
  ForEachWord(block, count,
              [&](uint64_t offset, uint64_t bits) { GetOrCreateWord(offset).fetch_and(~bits); });
}

bool BlockSet::ContainsAny(BlockNumber block, uint64_t count) const {
  bool is_found = false;
  ForEachWord(block, count, [&](uint64_t offset, uint64_t bits) {
    const Word* word = FindWord(offset);
    is_found = is_found || (word != nullptr && (*word & bits) != 0);
  });
  return is_found;
}

BlockMask BlockSet::GetMask(uint64_t group) const {
  std::array<uint64_t, kBlocksPerGroup / kWordSize> words{};
  if (const Word* first = FindWord(group * kBlocksPerGroup)) {
    std::copy_n(first, words.size(), words.begin());
  }
  return std::bit_cast<BlockMask>(words);
}

uint64_t BlockSet::FindEndOfMembers(uint64_t first, uint64_t end) const {
  while (end > first && GetMask(end - 1).none()) {
    --end;
    if (FindWord(end * kBlocksPerGroup) == nullptr) {
      end -= end % kGroupsPerPage;
    }
  }
  return std::max(first, end);
}

std::vector<BlockRun> BlockSet::ListRuns(uint64_t end) const {
  std::vector<BlockRun> runs;
  while ((end = FindEndOfMembers(0, end)) > 0) {
    --end;
    std::ranges::copy(ConvertToRuns(GetMask(end), first_block_ + end * kBlocksPerGroup),
                      std::back_inserter(runs));
  }
  return runs;
}

bool BlockSet::MarkVisited(BlockNumber block) {
  const uint64_t offset = block - first_block_;
  const uint64_t bit = uint64_t{1} << (offset % kWordSize);
  auto& words =
      GetOrCreatePage(offset).visited[offset % kBlocksPerPage / kBlocksPerGroup].GetOrCreate();
  return (words[offset % kBlocksPerGroup / kWordSize].fetch_or(bit) & bit) == 0;
}

void BlockSet::ClearVisited() {
  for (const Lazy<Table>& table : tables_) {
    for (size_t index = 0; table.Find() != nullptr && index < kPagesPerTable; ++index) {
      if (Page* const page = (*table.Find())[index].Find()) {
        std::ranges::for_each(page->visited, [](auto& words) { words.Reset(); });
      }
    }
  }
}

BlockMask GetGroupRecordMask(const Superblock& superblock, uint64_t group) {
  return ~(BlockMask().set() << superblock.GetGroupRecordBlockCount(group));
}

}  // namespace diskbound
