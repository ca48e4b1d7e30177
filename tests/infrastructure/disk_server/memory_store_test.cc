#include "testing/disk_server/memory_store.h"

#include <gtest/gtest.h>

#include <random>

namespace diskbound::disk_server {
namespace {

// Short writes with long runs of zeros make buffers grow through every size, and get them reused.
TEST(MemoryStoreTest, MatchesByteArrayUnderMostlyZeroWrites) {
  constexpr size_t kChunkCount = 64;
  MemoryStore store(1, 0);
  std::vector<uint8_t> expected(kChunkCount * kChunkSize);
  std::mt19937_64 random(std::random_device{}());
  const auto generate_small_value = [&](int bit_count) {
    return random() % (size_t{2} << random() % bit_count);
  };
  for (int step = 0; step < 4000; ++step) {
    const size_t offset = random() % expected.size() / 4096 * 4096 + generate_small_value(12);
    const size_t chunk_offset = offset / kChunkSize * kChunkSize;
    const size_t chunk_end = chunk_offset + kChunkSize;
    std::vector<uint8_t> source(std::min(1 + generate_small_value(14), chunk_end - offset));
    std::generate_n(source.begin(), std::min(source.size(), generate_small_value(13)),
                    [&] { return random() % 3; });
    store.Write(offset, source);
    std::ranges::copy(source, expected.data() + offset);

    const size_t read_offset = chunk_offset + random() % (offset - chunk_offset + 1);
    std::vector<uint8_t> actual(chunk_end - read_offset, 0xff);
    store.Read(read_offset, actual);
    ASSERT_TRUE(std::ranges::equal(actual, std::span(&expected[read_offset], actual.size())))
        << "step " << step << ", write of " << source.size() << " bytes at " << offset;
  }
}

}  // namespace
}  // namespace diskbound::disk_server
