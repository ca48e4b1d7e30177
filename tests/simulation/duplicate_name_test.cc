// Two mounts that start at the same instant under one node name.
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

constexpr const char* kName = "duplicate";
constexpr uint64_t kSeedCount = 200;

// A mount outside the cluster's nodes.
struct ExtraMount {
  ExtraMount(SimulatedCluster& cluster, SimulatedMachine& machine, std::string initiator_name)
      : initiator(std::move(initiator_name)),
        process(cluster.GetWorld().StartProcess(machine)),
        device(cluster.GetLun(), process, initiator),
        filesystem(process, device, process, kName) {}
  ExtraMount(const ExtraMount&) = delete;
  ExtraMount& operator=(const ExtraMount&) = delete;
  ~ExtraMount() { process.Crash(); }

  Task<Status> MountAfter(Duration delay) {
    co_await process.Sleep(delay);
    co_return co_await filesystem.Mount();
  }

  Task<Status> WriteFile(EntryName entry) {
    const Credentials caller;
    const Bytes data(9000, 1);
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await filesystem.Create(caller, entry, 0644, O_RDWR));
    CO_RETURN_IF_ERROR(co_await filesystem.Write(caller, file.handle, 0, data));
    CO_RETURN_IF_ERROR(co_await filesystem.Sync(file.handle));
    filesystem.Release(file.handle);
    co_return Status();
  }

  const std::string initiator;
  SimulatedProcess& process;
  SimulatedDevice device;
  Filesystem filesystem;
};

std::vector<Slot> FindLiveSlots(SimulatedCluster& cluster) {
  const VolumeView view(cluster.GetLun().GetStore(), cluster.GetSuperblock());
  std::vector<Slot> slots;
  for (const SlotIndex index : cluster.GetSuperblock().GetSlotIndexes()) {
    const Slot slot = view.ReadRecord<Slot>(Superblock::GetSlotAddress(index)).value_or(Slot());
    if (slot.state == SlotState::kLive && slot.node_name == kName) {
      slots.push_back(slot);
    }
  }
  return slots;
}

class DuplicateNameTest : public FencingModeTest {
 protected:
  // On SCSI an initiator is a host. On the disk server it is a node name.
  static void RunRaces(bool shares_machine, bool shares_initiator) {
    for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("seed {}", seed));
      RunRace(seed, shares_machine, shares_initiator);
    }
  }

  static void RunRace(uint64_t seed, bool shares_machine, bool shares_initiator) {
    SimulatedClusterOptions options = GetOptions(1);
    options.format.slot_count = 2 + seed % 3;
    SimulatedCluster cluster(seed, options);
    World& world = cluster.GetWorld();
    const Duration lease_period = cluster.GetLeasePeriod();
    ASSERT_OK(cluster.MountAll());
    SimulatedMachine& machine = world.AddMachine();
    ExtraMount first(cluster, machine, "first");
    ExtraMount second(cluster, shares_machine ? machine : world.AddMachine(),
                      shares_initiator ? "first" : "second");
    cluster.RecordFault(lease_period);
    // So that either mount can fall far behind at any step.
    cluster.GetLun().GetOptions().faults = {.delay_probability = seed % 4 < 2 ? 0 : 0.2,
                                            .max_delay = lease_period / 20};
    const auto first_result = world.Start(first.process, first.MountAfter({}));
    const auto second_result = world.Start(
        second.process,
        second.MountAfter(seed % 2 == 0 ? 0us : world.GetRandom().GenerateDuration(100us, 8ms)));
    ASSERT_OK(
        cluster.WaitUntil([&] { return first_result->has_value() && second_result->has_value(); },
                          2 * lease_period, "both mounts to return"));
    const bool is_first_mounted = first_result->value().has_value();
    ExtraMount& winner = is_first_mounted ? first : second;
    ASSERT_OK((is_first_mounted ? first_result : second_result)->value());
    const Status refusal = (is_first_mounted ? second_result : first_result)->value();
    ASSERT_TRUE(HasErrorCode(refusal, EBUSY)) << (refusal ? "mounted" : refusal.error().ToString());
    (is_first_mounted ? second : first).process.Crash();

    cluster.Heal();
    ASSERT_OK(world.Run(winner.process, winner.WriteFile({cluster.GetRoot(), "a"})));
    const std::vector<Slot> slots = FindLiveSlots(cluster);
    ASSERT_EQ(slots.size(), 1);
    // Peers can fence the mount only under the key in its slot.
    if (GetParam()) {
      EXPECT_THAT(cluster.GetLun().GetReservations().GetKeys(),
                  testing::Contains(testing::Pair(winner.initiator, slots[0].reservation_key)));
    }
    ASSERT_OK(cluster.CheckVolumeCopy(/*verify_data=*/true));
  }
};

TEST_P(DuplicateNameTest, OneOfTwoProcessesOfAHostMounts) {
  RunRaces(/*shares_machine=*/true, /*shares_initiator=*/true);
}

TEST_P(DuplicateNameTest, OneOfTwoHostsMounts) {
  RunRaces(/*shares_machine=*/false, /*shares_initiator=*/false);
}

TEST_P(DuplicateNameTest, OneOfTwoHostsWithOneInitiatorNameMounts) {
  RunRaces(/*shares_machine=*/false, /*shares_initiator=*/true);
}

INSTANTIATE_TEST_SUITE_P(Fencing, DuplicateNameTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
