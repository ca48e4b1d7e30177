#include "base/typed_index.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace diskbound {
namespace {

using RowIndex = TypedIndex<struct RowTag, uint64_t>;
using ColumnIndex = TypedIndex<struct ColumnTag, uint64_t>;

static_assert(!std::is_convertible_v<uint64_t, RowIndex>);
static_assert(!std::is_constructible_v<uint64_t, RowIndex>);
static_assert(!std::is_constructible_v<ColumnIndex, RowIndex>);
static_assert(!std::is_invocable_v<std::equal_to<>, RowIndex, uint64_t>);
static_assert(!std::is_invocable_v<std::equal_to<>, RowIndex, ColumnIndex>);
static_assert(!std::is_invocable_v<std::plus<>, RowIndex, RowIndex>);
static_assert(!std::is_invocable_v<std::minus<>, RowIndex, ColumnIndex>);
static_assert(!std::is_invocable_v<std::multiplies<>, RowIndex, uint64_t>);

TEST(TypedIndexTest, AddsAndSubtractsCounts) {
  EXPECT_EQ(RowIndex(5) + 2, RowIndex(7));
  EXPECT_EQ(RowIndex(5) - 2, RowIndex(3));
  EXPECT_EQ(RowIndex(5) - RowIndex(2), 3);
}

TEST(TypedIndexTest, PrintsAsItsInteger) {
  EXPECT_EQ(fmt::format("{:4}", RowIndex(17)), "  17");
  EXPECT_EQ(nlohmann::json(RowIndex(UINT64_MAX)).dump(), "18446744073709551615");
  EXPECT_EQ(testing::PrintToString(RowIndex(17)), "17");
}

TEST(IndexedVectorTest, IsSubscriptedByItsIndexes) {
  const IndexedVector<RowIndex, int> rows = {7, 8};
  EXPECT_TRUE(std::ranges::equal(rows.GetIndexes(), std::array{RowIndex(0), RowIndex(1)}));
  EXPECT_EQ(rows[RowIndex(1)], 8);
}

}  // namespace
}  // namespace diskbound
