#include "bench/lab_load/block_store.h"

#include <bit>
#include <cstring>
#include <istream>
#include <ostream>

namespace diskbound::lab_load {
namespace {

void SaveValue(std::ostream& stream, const auto& value) {
  stream.write(reinterpret_cast<const char*>(&value), sizeof(value));
}

template <typename Value = uint64_t>
Value LoadValue(std::istream& stream) {
  Value value{};
  CHECK(stream.read(reinterpret_cast<char*>(&value), sizeof(value)).good());
  return value;
}

}  // namespace

uint64_t GetDataWord(std::span<const uint8_t> bytes) {
  std::array<uint64_t, 4> words{};
  std::memcpy(words.data(), bytes.data(), bytes.size() >= kBlockSize ? sizeof(words) : 0);
  const bool is_data =
      words[0] >> kDataTagShift == kDataTag && (words[1] | words[2] | words[3]) == 0;
  return is_data ? words[0] : 0;
}

uint64_t BlockStore::GetWord(uint64_t block) const {
  const auto page = pages_.find(block / kPageBlockCount);
  return page == pages_.end() ? 0 : page->second[block % kPageBlockCount];
}

void BlockStore::SetWord(uint64_t block, uint64_t word) {
  if (word != 0 || GetWord(block) != 0) {
    pages_[block / kPageBlockCount][block % kPageBlockCount] = word;
  }
}

void BlockStore::ReadBytes(uint64_t offset, std::span<uint8_t> destination) const {
  std::memset(destination.data(), 0, destination.size());
  while (!destination.empty()) {
    const size_t start = offset % kBlockSize;
    const size_t size = std::min(destination.size(), kBlockSize - start);
    if (const uint64_t word = GetWord(offset / kBlockSize); word != 0) {
      std::memcpy(destination.data(), &word, start == 0 ? sizeof(word) : 0);
    } else if (const auto block = metadata_blocks_.find(offset / kBlockSize);
               block != metadata_blocks_.end() && block->second.size() > start) {
      std::memcpy(destination.data(), &block->second[start],
                  std::min(size, block->second.size() - start));
    }
    offset += size;
    destination = destination.subspan(size);
  }
}

void BlockStore::WriteBytes(uint64_t offset, std::span<const uint8_t> source) {
  static constexpr Sector kZeroSector{};
  while (!source.empty()) {
    const uint64_t block = offset / kBlockSize;
    const size_t size = std::min(source.size(), kBlockSize - offset % kBlockSize);
    if (const uint64_t word = GetDataWord(source.first(size)); word != 0) {
      metadata_blocks_.erase(block);
      SetWord(block, word == kFillerWord ? 0 : word);
    } else {
      std::array<uint8_t, kBlockSize> bytes{};
      ReadBytes(block * kBlockSize, bytes);
      std::memcpy(&bytes[offset % kBlockSize], source.data(), size);
      size_t stored_size = kBlockSize;
      while (stored_size > 0 &&
             std::memcmp(&bytes[stored_size - kSectorSize], kZeroSector.data(), kSectorSize) == 0) {
        stored_size -= kSectorSize;
      }
      metadata_blocks_[block].assign(bytes.data(), bytes.data() + stored_size);
      SetWord(block, 0);
    }
    offset += size;
    source = source.subspan(size);
  }
}

void BlockStore::SaveImage(std::ostream& stream) const {
  SaveValue(stream, pages_.size());
  for (const auto& [index, page] : pages_) {
    SaveValue(stream, index);
    SaveValue(stream, page);
  }
  SaveValue(stream, metadata_blocks_.size());
  for (const auto& [block, bytes] : metadata_blocks_) {
    SaveValue(stream, block);
    SaveValue(stream, bytes.size());
    stream.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  }
}

void BlockStore::LoadImage(std::istream& stream) {
  for (uint64_t count = LoadValue(stream); count > 0; --count) {
    const uint64_t index = LoadValue(stream);
    pages_[index] = LoadValue<Page>(stream);
  }
  for (uint64_t count = LoadValue(stream); count > 0; --count) {
    Bytes& bytes = metadata_blocks_[LoadValue(stream)];
    bytes.resize(LoadValue(stream));
    CHECK(stream.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes)).good());
  }
}

}  // namespace diskbound::lab_load

// The linker redirects the nodes' checksums here, so that they skip the zeros of file data. Hashing
// those would take most of a run's CPU time.
// NOLINTBEGIN: the linker's --wrap option determines the names.
extern "C" uint64_t __real_XXH3_64bits_withSeed_dispatch(const uint8_t*, size_t, uint64_t);
extern "C" uint64_t __wrap_XXH3_64bits_withSeed_dispatch(const uint8_t* data, size_t size,
                                                         uint64_t seed) {
  uint64_t checksum = seed;
  size_t offset = 0;
  do {
    const uint64_t word = diskbound::lab_load::GetDataWord({data + offset, size - offset});
    if (word == 0) {
      return __real_XXH3_64bits_withSeed_dispatch(data, size, seed);
    }
    checksum = std::rotl((checksum ^ word) * 0x9e3779b97f4a7c15, 29);
    offset += diskbound::kBlockSize;
  } while (offset < size);
  return checksum;
}
// NOLINTEND
