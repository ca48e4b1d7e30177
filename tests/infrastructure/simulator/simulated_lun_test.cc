#include "testing/simulator/simulated_lun.h"

#include <gtest/gtest.h>

#include <set>

#include "testing/simulator/simulated_device.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

Sector MakeSector(uint8_t value) {
  Sector bytes;
  bytes.fill(value);
  return bytes;
}

class SimulatedLunTest : public testing::Test {
 protected:
  void HoldWrites() {
    lun.SetInterceptor([](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.kind != Command::Kind::kRead;
    });
  }
  void ReleaseWrites() {
    lun.SetInterceptor(nullptr);
    lun.ReleaseHeldCommands();
    world.RunFor(1s);
  }

  const Sector zeros = MakeSector(0);
  const Sector ones = MakeSector(1);
  World world{1};
  SimulatedLun lun{world, SectorStore(64), {.has_reservations = true}};
  SimulatedMachine& machine = world.AddMachine();
  SimulatedProcess& process = world.StartProcess(machine);
  SimulatedDevice device{lun, process, "first"};
  SimulatedProcess& peer_process = world.StartProcess(world.AddMachine());
  SimulatedDevice peer{lun, peer_process, "second"};
};

TEST_F(SimulatedLunTest, ExecutesTheThreeCommands) {
  EXPECT_EQ(world.Run(process, device.CompareAndWrite(SectorNumber(3), ones, ones)),
            IoStatus::kMiscompare);
  EXPECT_EQ(world.Run(process, device.CompareAndWrite(SectorNumber(3), zeros, ones)),
            IoStatus::kOk);
  Sector bytes{};
  EXPECT_EQ(world.Run(peer_process, peer.Read(SectorNumber(3), bytes)), IoStatus::kOk);
  EXPECT_EQ(bytes, ones);
  EXPECT_EQ(world.Run(process, device.Write(SectorNumber(64), ones)), IoStatus::kFailed);
}

TEST_F(SimulatedLunTest, HeldWriteExecutesAfterItsTimeout) {
  HoldWrites();
  EXPECT_EQ(world.Run(process, device.Write(SectorNumber(3), ones)), IoStatus::kUnknown);
  EXPECT_EQ(lun.GetStore().ReadSector(SectorNumber(3)), zeros);
  ReleaseWrites();
  EXPECT_EQ(lun.GetStore().ReadSector(SectorNumber(3)), ones);
}

TEST_F(SimulatedLunTest, CrashedProcessWritesLateWithoutItsBuffers) {
  auto buffer = std::make_unique<Sector>(ones);
  Sector destination = ones;
  lun.Stall(1s);
  world.Start(process, device.Write(SectorNumber(3), *buffer));
  world.Start(process, device.Read(SectorNumber(4), destination));
  world.RunFor(1ms);
  process.Crash();
  buffer.reset();
  world.RunFor(2s);
  EXPECT_EQ(lun.GetStore().ReadSector(SectorNumber(3)), ones);
  EXPECT_EQ(destination, ones);
}

TEST_F(SimulatedLunTest, DrainEndsTheCommandsOfAnEarlierProcess) {
  HoldWrites();
  world.Start(process, device.Write(SectorNumber(3), ones));
  world.RunFor(1ms);
  machine.Reboot();
  SimulatedProcess& restarted = world.StartProcess(machine);
  SimulatedDevice restarted_device(lun, restarted, "first");
  EXPECT_FALSE(restarted.IsRunning(process.GetIdentity()));
  ASSERT_TRUE(world.Run(restarted, restarted_device.Drain()));
  lun.GetStore().Write(SectorNumber(3), zeros);
  ReleaseWrites();
  EXPECT_EQ(lun.GetStore().ReadSector(SectorNumber(3)), zeros);
}

TEST_F(SimulatedLunTest, PreemptEndsCommandsAndRejectsLaterWrites) {
  ASSERT_TRUE(world.Run(process, device.Register(1)));
  ASSERT_TRUE(world.Run(peer_process, peer.Register(2)));
  HoldWrites();
  EXPECT_EQ(world.Run(process, device.Write(SectorNumber(3), ones)), IoStatus::kUnknown);
  ASSERT_TRUE(world.Run(peer_process, peer.PreemptAndAbort(1)));
  lun.GetStore().Write(SectorNumber(3), zeros);
  lun.SetInterceptor(nullptr);
  EXPECT_EQ(world.Run(process, device.Write(SectorNumber(3), ones)),
            IoStatus::kReservationConflict);
  EXPECT_TRUE(HasErrorCode(world.Run(process, device.PreemptAndAbort(2)), EACCES));
  ASSERT_TRUE(world.Run(process, device.Register(3)));
  ReleaseWrites();
  EXPECT_EQ(lun.GetStore().ReadSector(SectorNumber(3)), zeros);
}

TEST_F(SimulatedLunTest, TornWriteChangesSomeWholeSectors) {
  lun.GetOptions().faults.torn_write_probability = 1;
  const Bytes data(8 * kSectorSize, 1);
  EXPECT_EQ(world.Run(process, device.Write(SectorNumber(0), data)), IoStatus::kUnknown);
  std::set<Sector> contents;
  for (SectorNumber sector(0); sector < SectorNumber(8); ++sector) {
    contents.insert(lun.GetStore().ReadSector(sector));
  }
  EXPECT_EQ(contents, (std::set{zeros, ones}));
}

TEST_F(SimulatedLunTest, DeviceIsUnreachableAfterACrash) {
  lun.Crash(60s);
  EXPECT_EQ(world.Run(process, device.Write(SectorNumber(3), ones)), IoStatus::kUnknown);
  EXPECT_TRUE(HasErrorCode(world.Run(process, device.Drain()), ETIMEDOUT));
  lun.Heal();
  EXPECT_EQ(world.Run(process, device.Write(SectorNumber(3), ones)), IoStatus::kOk);
}

TEST_F(SimulatedLunTest, PausedProcessSeesItsReplyOnlyAfterResuming) {
  const auto status = world.Start(process, device.Write(SectorNumber(3), ones));
  world.RunFor(1ns);
  process.Pause();
  world.RunFor(60s);
  EXPECT_EQ(lun.GetStore().ReadSector(SectorNumber(3)), ones);
  EXPECT_FALSE(status->has_value());
  process.Resume();
  world.RunFor(1ns);
  EXPECT_EQ(*status, IoStatus::kOk);
}

TEST(WorldTest, ProcessSleepsByItsOwnClock) {
  World world(1);
  SimulatedMachine& machine = world.AddMachine();
  machine.clock_rate = 2;
  SimulatedProcess& process = world.StartProcess(machine);
  world.Run(process, process.Sleep(10s));
  EXPECT_EQ(world.Now(), 5s);
}

TEST(SectorStoreTest, CopyIsIndependentAndKeepsInitialGarbage) {
  SectorStore store(64, 7);
  const Sector garbage = store.ReadSector(SectorNumber(1));
  EXPECT_NE(garbage, MakeSector(0));
  store.Write(SectorNumber(0), MakeSector(1));
  const SectorStore copy = store;
  store.Write(SectorNumber(0), MakeSector(2));
  EXPECT_EQ(copy.ReadSector(SectorNumber(0)), MakeSector(1));
  EXPECT_EQ(store.ReadSector(SectorNumber(1)), garbage);
}

}  // namespace
}  // namespace diskbound
