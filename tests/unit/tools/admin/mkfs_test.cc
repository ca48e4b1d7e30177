#include "tools/admin/mkfs.h"

#include "support/reserving_device.h"
#include "support/run_diskbound.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {
namespace {

FormatOptions GetForcedOptions(bool were_hosts_reset = false) {
  FormatOptions options = kSmallFormat;
  options.force = true;
  options.were_hosts_reset = were_hosts_reset;
  return options;
}

void ExpectRefusal(VirtualRuntime& runtime, MemoryDevice& device, const FormatOptions& options,
                   int error_code) {
  ReservingDevice reserved(device);
  EXPECT_TRUE(HasErrorCode(runtime.Run(FormatVolume(runtime, reserved, options)), error_code));
  // Nothing can be written without a registration.
  EXPECT_EQ(reserved.register_count, 0);
}

TEST(MkfsTest, CreatesCleanVolumeOnSmallDevice) {
  VolumeBuilder volume(16 << 20);
  const CheckReport report = volume.Check();
  EXPECT_EQ(FormatProblems(report), "");
  EXPECT_EQ(report.free_block_count, 3 * kBlocksPerGroup - 1);
  EXPECT_EQ(volume.GetInode(volume.root).mode, S_IFDIR | 0755);
}

TEST(MkfsTest, ScalesGeometryWithDevice) {
  const VolumeBuilder small(16'000'000'000, {.slot_count = 1});
  EXPECT_EQ(small.superblock.groups_per_region, 3);
  EXPECT_EQ(small.superblock.journal_capacity, 262'144);

  VolumeBuilder large(400'000'000'000'000, {.slot_count = 1});
  EXPECT_EQ(large.superblock.groups_per_region, 512);
  EXPECT_EQ(large.superblock.journal_capacity, 16'000'000);
  EXPECT_GE(large.superblock.region_capacity,
            16 * large.superblock.GetRegionCount(large.volume.GetDeviceGroupCount()));
  const CheckReport report = large.Check();
  EXPECT_EQ(FormatProblems(report), "");
  EXPECT_GT(report.free_block_count * kBlockSize, 399'900'000'000'000);
}

TEST(MkfsTest, RefusesBadOptions) {
  VirtualRuntime runtime;
  MemoryDevice device(64 << 20);
  ExpectRefusal(runtime, device, {.slot_count = 0}, EINVAL);
  ExpectRefusal(runtime, device, {.lease_period = Duration(1)}, EINVAL);
  ExpectRefusal(runtime, device, {.groups_per_region = 0}, EINVAL);
  ExpectRefusal(runtime, device, {.slot_count = 256}, ENOSPC);
  ExpectRefusal(runtime, device, {.slot_count = 1, .size = 65 << 20}, ENOSPC);
  device.Resize(512);
  ExpectRefusal(runtime, device, kSmallFormat, ENOSPC);
}

TEST(MkfsTest, RefusesForeignDataWithoutForce) {
  for (const SectorNumber sector :
       {SectorNumber(0), SectorNumber(2), SectorNumber(128), SectorNumber((64 << 11) - 1)}) {
    VirtualRuntime runtime;
    MemoryDevice device(64 << 20);
    device.sectors[sector][511] = 1;
    ExpectRefusal(runtime, device, kSmallFormat, EEXIST);
    EXPECT_THAT(runtime.Run(FormatVolume(runtime, device, GetForcedOptions())), Succeeds());
  }
}

TEST(MkfsTest, RefusesVolumeWithHeartbeatsEvenIfForcedOrDamaged) {
  SampleVolume volume;
  ExpectRefusal(volume.runtime, volume.device, kSmallFormat, EEXIST);
  volume.StartHeartbeats(SampleVolume::kLiveSlot);
  ExpectRefusal(volume.runtime, volume.device, GetForcedOptions(), EBUSY);
  volume.FlipBit(kSuperblockSector);
  ExpectRefusal(volume.runtime, volume.device, GetForcedOptions(/*were_hosts_reset=*/true), EBUSY);
}

TEST(MkfsTest, RefusesNodeThatCannotBeFencedUntilItsHostWasReset) {
  for (const SlotState state :
       {SlotState::kLive, SlotState::kRecovering, SlotState::kQuarantined}) {
    VolumeBuilder volume;
    const auto format = [&](const FormatOptions& options) {
      return volume.runtime.Run(FormatVolume(volume.runtime, volume.device, options));
    };
    volume.AddNodeSlot(SlotIndex(2), state, "paused");
    // The device has reservations, but the node has no key.
    ExpectRefusal(volume.runtime, volume.device, GetForcedOptions(), EPERM);

    volume.Edit<Slot>(Superblock::GetSlotAddress(SlotIndex(2)),
                      [](Slot& slot) { slot.reservation_key = 77; });
    const auto sectors = volume.device.sectors;
    const Status status = format(GetForcedOptions());
    ASSERT_TRUE(HasErrorCode(status, EPERM));
    EXPECT_THAT(status.error().message, testing::HasSubstr(R"("paused" in slot 2)"));
    EXPECT_TRUE(sectors == volume.device.sectors);
    EXPECT_THAT(format(GetForcedOptions(/*were_hosts_reset=*/true)), Succeeds());
  }
}

TEST(MkfsTest, RefusesQuarantineEvenWithAReservationKey) {
  VolumeBuilder volume;
  volume.AddNodeSlot(SlotIndex(2), SlotState::kQuarantined);
  volume.Edit<Slot>(Superblock::GetSlotAddress(SlotIndex(2)),
                    [](Slot& slot) { slot.reservation_key = 77; });
  ExpectRefusal(volume.runtime, volume.device, GetForcedOptions(), EPERM);
}

TEST(MkfsTest, KeepsOldVolumeIfAKeyIsGoneBeforeItsPreemption) {
  VolumeBuilder volume;
  volume.AddFile(volume.root, "file");
  volume.AddNodeSlot(SlotIndex(2), SlotState::kLive, "paused");
  volume.Edit<Slot>(Superblock::GetSlotAddress(SlotIndex(2)),
                    [](Slot& slot) { slot.reservation_key = 77; });
  ReservingDevice reserved(volume.device);
  reserved.preemption_status = MakeError(ErrorKind::kKeyAlreadyRemoved);
  const Status status =
      volume.runtime.Run(FormatVolume(volume.runtime, reserved, GetForcedOptions()));
  ASSERT_TRUE(HasErrorCode(status, EPERM));
  EXPECT_THAT(status.error().message, testing::HasSubstr(R"("paused" in slot 2)"));
  const CheckReport report = volume.Check();
  EXPECT_EQ(FormatProblems(report), "");
  EXPECT_EQ(report.used_inode_count, 1);
  EXPECT_FALSE(report.is_in_maintenance);

  const FormatOptions confirmed = GetForcedOptions(/*were_hosts_reset=*/true);
  EXPECT_THAT(volume.runtime.Run(FormatVolume(volume.runtime, reserved, confirmed)), Succeeds());
}

TEST(MkfsTest, RefusesDamagedSlotEvenWithReservations) {
  VolumeBuilder volume;
  volume.FlipBit(Superblock::GetSlotAddress(SlotIndex(2)).sector);
  ExpectRefusal(volume.runtime, volume.device, GetForcedOptions(), EPERM);
}

TEST(MkfsTest, WaitsOnlyForLiveSlotAndFencesItsNode) {
  VolumeBuilder idle;
  ASSERT_THAT(idle.runtime.Run(FormatVolume(idle.runtime, idle.device, GetForcedOptions())),
              Succeeds());
  EXPECT_EQ(idle.runtime.Now(), Instant());

  VolumeBuilder volume;
  const Incarnation live = volume.AddNodeSlot(SlotIndex(0), SlotState::kLive);
  volume.Edit<Slot>(Superblock::GetSlotAddress(SlotIndex(0)),
                    [](Slot& slot) { slot.reservation_key = 77; });
  // The new volume's filler replaces the journal.
  const RecordAddress journal = volume.superblock.GetJournalAddress(live);
  bool was_closed = false;
  volume.device.intercept = [&](const Command& command) {
    if (command.kind == Command::Kind::kWrite && command.sector == kSlotTableSector) {
      was_closed = volume.Get<Journal>(journal).is_closed;
    }
    return std::nullopt;
  };
  ReservingDevice reserved(volume.device);
  ASSERT_THAT(volume.runtime.Run(FormatVolume(volume.runtime, reserved, GetForcedOptions())),
              Succeeds());
  EXPECT_GE(volume.runtime.Now(), volume.superblock.lease_period);
  EXPECT_THAT(reserved.preempted_keys, testing::ElementsAre(77));
  EXPECT_EQ(reserved.key, 0);
  EXPECT_TRUE(was_closed);
}

TEST(MkfsTest, InterruptionLeavesOldVolumeNewVolumeOrNone) {
  bool is_finished = false;
  for (int write_limit = 0; !is_finished; ++write_limit) {
    SampleVolume volume;
    const uint64_t inode_count = volume.Check().used_inode_count;
    int write_count = 0;
    volume.device.intercept = [&](const Command& command) {
      const bool is_refused = command.kind != Command::Kind::kRead && ++write_count > write_limit;
      return is_refused ? std::optional(IoStatus::kFailed) : std::nullopt;
    };
    const FormatOptions options = GetForcedOptions(/*were_hosts_reset=*/true);
    is_finished =
        volume.runtime.Run(FormatVolume(volume.runtime, volume.device, options)).has_value();
    const Result<CheckReport> report =
        volume.runtime.Run(CheckVolume(volume.runtime, volume.device));
    if (!HasErrorCode(report, EMEDIUMTYPE) || is_finished) {
      EXPECT_THAT(GetProblemTypes(report.value()), testing::IsSubsetOf({"bad_superblock"}));
      EXPECT_THAT(report->used_inode_count, testing::AnyOf(0, inode_count));
    }
  }
}

TEST(MkfsTest, DoesNotRepeatWriteThatCouldStillLand) {
  struct UndrainableDevice : MemoryDevice {
    using MemoryDevice::MemoryDevice;
    Task<Status> Drain() override { co_return MakeError(ENOTSUP); }
  };
  VirtualRuntime runtime;
  UndrainableDevice device(64 << 20);
  int write_count = 0;
  device.intercept = [&](const Command& command) {
    const bool is_lost = command.kind == Command::Kind::kWrite && ++write_count == 1;
    return is_lost ? std::optional(IoStatus::kUnknown) : std::nullopt;
  };
  EXPECT_TRUE(HasErrorCode(runtime.Run(FormatVolume(runtime, device, kSmallFormat)), ETIMEDOUT));
  EXPECT_EQ(write_count, 1);
}

TEST(MkfsBesideLeavingNodeTest, FailsWithTheErrorThatTheCommandRetries) {
  VolumeBuilder builder;
  builder.AddNodeSlot(SlotIndex(0), SlotState::kRecovering);
  const auto finish_leaving = [&]() -> Task<Status> {
    co_await builder.runtime.Sleep(kSmallFormat.lease_period / 2);
    builder.Edit<Slot>(Superblock::GetSlotAddress(SlotIndex(0)), [](Slot& slot) {
      slot.state = SlotState::kFree;
      slot.is_quiescent = true;
    });
    co_return Status();
  };
  FormatOptions options = kSmallFormat;
  options.force = true;
  const auto format_volume = [&] { return FormatVolume(builder.runtime, builder.device, options); };
  EXPECT_TRUE(
      HasErrorCode(builder.runtime.Run(WhenBoth(format_volume(), finish_leaving())).first, EBUSY));
  EXPECT_THAT(builder.runtime.Run(format_volume()), Succeeds());
}

}  // namespace
}  // namespace diskbound
