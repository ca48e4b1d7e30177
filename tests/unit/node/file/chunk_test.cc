#include "node/file/chunk.h"

#include "support/simulated_volume.h"

namespace diskbound {
namespace {

using ChunkTest = SimulatedVolumeTest;

TEST_F(ChunkTest, HoldsOneReservedBlockForEachBlockWritten) {
  Format({.group_count = 2});
  Session& session = StartSession();
  Reservation reservation = Run(session.GetAllocator().Reserve(8, ReserveAccess::kNone)).value();
  size_t chunk_count = 0;
  Chunk chunk(session.GetAllocator(), chunk_count);
  EXPECT_EQ(chunk.Store(kBlockSize - 1, Bytes{1, 2}, nullptr, reservation), 2);
  EXPECT_EQ(chunk.Store(0, Bytes{3}, nullptr, reservation), 0);
  EXPECT_EQ(chunk.Store(3 * kBlockSize, Bytes{4}, nullptr, reservation), 1);
  EXPECT_EQ(chunk.GetReservation().GetCount(), 3);
  EXPECT_EQ(reservation.GetCount(), 5);

  Bytes expected(4 * kBlockSize);
  std::fill_n(&expected[2 * kBlockSize], kBlockSize, 0xff);
  expected[kBlockSize - 1] = 1;
  expected[kBlockSize] = 2;
  expected[0] = 3;
  expected[3 * kBlockSize] = 4;
  Bytes contents(4 * kBlockSize, 0xff);
  chunk.CopyTo(0, contents);
  EXPECT_TRUE(contents == expected);

  ExtentList extents;
  BlockWriter writer(session, chunk.GetReservation(), Priority::kData, extents);
  chunk.AddTo(writer, 1);
  ASSERT_OK(Run(writer.WriteAll()));
  EXPECT_THAT(extents, testing::UnorderedElementsAre(testing::Field(&Extent::file_block, 32),
                                                     testing::Field(&Extent::file_block, 35)));
}

TEST_F(ChunkTest, RetainsTheOwnerOfAFullChunkUntilDestruction) {
  Format({.group_count = 2});
  Allocator& allocator = StartSession().GetAllocator();
  Reservation reservation(allocator);
  const auto data = std::make_shared<const Bytes>(kChunkSize);
  size_t chunk_count = 0;
  auto chunk = std::make_unique<Chunk>(allocator, chunk_count);
  chunk->Store(0, *data, data, reservation);
  EXPECT_TRUE(chunk->IsFull());
  EXPECT_EQ(data.use_count(), 2);
  EXPECT_EQ(chunk_count, 1);
  chunk.reset();
  EXPECT_EQ(data.use_count(), 1);
  EXPECT_EQ(chunk_count, 0);
}

}  // namespace
}  // namespace diskbound
