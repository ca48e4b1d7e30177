#include <gtest/gtest.h>
#include <sys/stat.h>

#include "testing/simulator/simulated_cluster.h"

namespace diskbound {
namespace {

// Acts like a host adapter that repeats a successful commit after the node has been preempted.
class RepeatingDevice final : public BlockDevice {
 public:
  explicit RepeatingDevice(BlockDevice& device) : device_(device) {}

  [[nodiscard]] uint64_t GetSectorCount() const override { return device_.GetSectorCount(); }
  Task<IoStatus> Execute(Command command) override {
    const IoStatus status = co_await device_.Execute(command);
    if (command.kind == Command::Kind::kCompareAndWrite && command.sector == repeated_sector) {
      repeated_sector.reset();
      co_return IoStatus::kReservationConflict;
    }
    co_return status;
  }
  Task<Status> Drain() override { return device_.Drain(); }
  [[nodiscard]] bool HasReservations() const override { return device_.HasReservations(); }
  Task<Status> Register(uint64_t key) override { return device_.Register(key); }
  Task<Status> PreemptAndAbort(uint64_t key) override { return device_.PreemptAndAbort(key); }

  std::optional<SectorNumber> repeated_sector;

 private:
  BlockDevice& device_;
};

TEST(RepeatedCommandTest, CommitThatLandedBeforeAReservationConflictSucceeds) {
  World world(1);
  SimulatedLun lun(world, SectorStore(1 << 18), {.has_reservations = true});
  SimulatedProcess& process = world.StartProcess(world.AddMachine());
  SimulatedDevice inner_device(lun, process, "node");
  RepeatingDevice device(inner_device);
  Filesystem filesystem(process, device, process, "node");
  EXPECT_TRUE(world.Run(process, FormatVolume(process, device, {.slot_count = 2, .force = true})));
  EXPECT_TRUE(world.Run(process, filesystem.Mount()));

  device.repeated_sector = filesystem.GetSuperblock().GetJournalAddress(Incarnation(1)).sector;
  const EntryName entry = {filesystem.GetSuperblock().GetRootInode(), "directory"};
  const Credentials root;
  EXPECT_TRUE(world.Run(process, filesystem.MakeNode(root, entry, S_IFDIR)));
  EXPECT_FALSE(device.repeated_sector);
  EXPECT_TRUE(world.Run(process, filesystem.Lookup(root, entry)));
  process.Crash();
}

}  // namespace
}  // namespace diskbound
