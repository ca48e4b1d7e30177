#include "testing/load_generator/content.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <vector>

namespace diskbound::bench {
namespace {

constexpr size_t kSize = 20'001;

std::vector<uint8_t> Generate(uint64_t key, uint64_t offset, size_t size) {
  std::vector<uint8_t> data(size);
  GenerateContent(key, offset, data);
  return data;
}

TEST(ContentTest, DoesNotDependOnRequestBoundaries) {
  const std::vector<uint8_t> whole = Generate(7, 0, kSize);
  for (const size_t offset : {1, 511, 512, 4099}) {
    EXPECT_THAT(Generate(7, offset, 1500), testing::ElementsAreArray(&whole[offset], 1500));
    EXPECT_EQ(FindMismatch(7, offset, std::span(whole).subspan(offset)), std::nullopt);
  }
}

TEST(ContentTest, LocatesEveryFlippedByte) {
  std::vector<uint8_t> data = Generate(7, 0, kSize);
  for (size_t offset = 0; offset < kSize; offset += offset < kSize - 100 ? 97 : 1) {
    data[offset] ^= 1;
    ASSERT_EQ(FindMismatch(7, 0, data), offset);
    data[offset] ^= 1;
  }
}

TEST(ContentTest, EveryWordIsUniqueAcrossFilesAndOffsets) {
  std::vector<uint64_t> words(64 * 4096);
  for (uint64_t key = 0; key < 64; ++key) {
    GenerateContent(key, 0, {reinterpret_cast<uint8_t*>(&words[key * 4096]), 4096 * 8});
  }
  words.push_back(0);
  std::ranges::sort(words);
  EXPECT_EQ(std::ranges::adjacent_find(words), words.end());
}

}  // namespace
}  // namespace diskbound::bench
