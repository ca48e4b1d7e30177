#include "base/buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace diskbound {
namespace {

using Pool = BufferPool<8192, 3>;

TEST(BufferPoolTest, BuffersAreDisjointBeyondThePooledCountAndOutliveThePool) {
  std::vector<Pool::Buffer> buffers;
  {
    Pool pool;
    for (uint8_t index = 0; index < 5; ++index) {
      buffers.emplace_back(pool.Acquire())->fill(index);
    }
  }
  for (size_t index = 0; index < buffers.size(); ++index) {
    EXPECT_EQ(std::ranges::count(*buffers[index], index), 8192) << index;
  }
}

TEST(BufferPoolTest, ReusesTheMostRecentlyReleasedBuffer) {
  Pool pool;
  Pool::Buffer first = pool.Acquire();
  Pool::Buffer second = pool.Acquire();
  const uint8_t* const expected_data = second->data();
  first.reset();
  second.reset();
  EXPECT_EQ(pool.Acquire()->data(), expected_data);
}

}  // namespace
}  // namespace diskbound
