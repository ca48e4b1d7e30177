#include "node/space/allocator.h"

#include "support/simulated_volume.h"

namespace diskbound {
namespace {

using AllocatorTest = SimulatedVolumeTest;

TEST_F(AllocatorTest, CancelledCallStopsWaitingForSpace) {
  Format({.group_count = 2});
  // An unresponsive peer keeps the wait undecided until its takeover.
  SimulatedProcess& peer_process = world.StartProcess(world.AddMachine());
  SimulatedDevice peer_device(lun, peer_process, "peer");
  Filesystem peer(peer_process, peer_device, peer_process, "peer");
  ASSERT_OK(world.Run(peer_process, peer.Mount()));
  Allocator& allocator = StartSession().GetAllocator();
  peer_process.Crash();

  CallContext call;
  const auto reserve = [&]() -> Task<bool> {
    co_return HasErrorKind(
        co_await allocator.Reserve(allocator.GetCapacity(), ReserveAccess::kNone).WithContext(call),
        ErrorKind::kUnavailable);
  };
  const auto wait_for_blocks = [&]() -> Task<bool> {
    co_return HasErrorKind(
        co_await allocator.WaitForFreeBlocks(allocator.GetCapacity()).WithContext(call),
        ErrorKind::kUnavailable);
  };
  const auto reservation = world.Start(process, reserve());
  const auto wait = world.Start(process, wait_for_blocks());
  world.RunFor(3 * superblock.GetHeartbeatInterval());
  EXPECT_FALSE(reservation->has_value() || wait->has_value());
  call.Cancel();
  world.RunFor(superblock.GetHeartbeatInterval() / 4);
  EXPECT_THAT(*reservation, testing::Optional(true));
  EXPECT_THAT(*wait, testing::Optional(true));
}

}  // namespace
}  // namespace diskbound
