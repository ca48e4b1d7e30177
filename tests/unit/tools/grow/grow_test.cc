#include "tools/grow/grow.h"

#include "base/units.h"
#include "support/reserving_device.h"
#include "support/run_diskbound.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {
namespace {

// The volume has 15 groups, so region 3 is partial.
class GrowTest : public testing::Test, public SampleVolume {
 protected:
  GrowTest() { device.Resize(128 << 20); }

  [[nodiscard]] uint64_t GetGroupCount() const {
    return Get<VolumeRecord>(Superblock::GetVolumeAddress()).group_count;
  }

  RecordAddress last_region = superblock.GetRegionAddress(3);
};

TEST_F(GrowTest, AddsGroupsAndClearsHintOfPartialRegion) {
  Put(last_region, Region{.is_full = true});
  const CheckReport before = Check();
  const GrowReport report = runtime.Run(GrowVolume(volume)).value();
  EXPECT_EQ(GetGroupCount(), 31);
  EXPECT_FALSE(Get<Region>(last_region).is_full);
  const CheckReport after = Check();
  EXPECT_EQ(FormatProblems(after), "");
  EXPECT_EQ((after.free_block_count - before.free_block_count) * kBlockSize,
            report.capacity_bytes - report.previous_capacity_bytes);
}

// Bug 2942. The image of the volume has overwritten the region's first record.
TEST_F(GrowTest, ErasesStaleGroupRecordAfterAnErasedOne) {
  const RecordAddress address = superblock.GetGroupAddress((4 * superblock.groups_per_region) + 1);
  Put(address, Group());
  ASSERT_THAT(runtime.Run(GrowVolume(volume)), Succeeds());
  EXPECT_TRUE(runtime.Run(volume.ReadSector(address.sector)).value() == Sector());
}

TEST_F(GrowTest, AbortsPendingIntentBeforeReplacingIt) {
  Put(last_region, Region{.is_full = true});
  PutIntent(last_region, {live, 3}, EncodeBody(Region{.initialized_group_count = 1}));
  ASSERT_THAT(runtime.Run(GrowVolume(volume)), Succeeds());
  EXPECT_EQ(Get<Journal>(superblock.GetJournalAddress(live)).GetOutcome(3), Outcome::kAborted);
  EXPECT_EQ(EncodeBody(Get<Region>(last_region)), EncodeBody(Region()));
}

TEST_F(GrowTest, KeepsValueOfCommittedIntent) {
  PutIntent(last_region, {live, 3}, EncodeBody(Region{1, true}));
  Put(superblock.GetJournalAddress(live), Journal{.last_sequence = 3});
  ASSERT_THAT(runtime.Run(GrowVolume(volume)), Succeeds());
  EXPECT_EQ(EncodeBody(Get<Region>(last_region)), EncodeBody(Region{1, false}));
  EXPECT_EQ(Get<Journal>(superblock.GetJournalAddress(live)).abort_horizon, 0);
}

TEST(GrowPauseTest, ResumedGrowUndoesNothingOfLaterGrow) {
  bool has_paused = true;
  // Command 0 reads the size from which the grow starts.
  int pause_index = 1;
  for (; has_paused; ++pause_index) {
    SampleVolume builder;
    builder.device.Resize(256 << 20);
    const BlockNumber block = builder.superblock.GetFirstBlock(17);
    int command_index = 0;
    has_paused = false;
    builder.device.intercept = [&](const Command& /*command*/) {
      if (command_index++ == pause_index) {
        has_paused = true;
        VirtualRuntime other(1);
        EXPECT_THAT(other.Run(GrowVolume({other, builder.device, builder.superblock})), Succeeds());
        builder.SetAllocated(block, 1, true);
      }
      return std::nullopt;
    };
    ASSERT_THAT(builder.runtime.Run(GrowVolume(builder.volume, 128 << 20)), Succeeds());
    builder.device.intercept = nullptr;
    if (has_paused) {
      EXPECT_EQ(builder.Get<VolumeRecord>(Superblock::GetVolumeAddress()).group_count, 63);
      EXPECT_EQ(
          FormatProblems(builder.Check()),
          fmt::format("leaked_block: blocks {0} to {0} are allocated and have no owner\n", block));
    }
  }
  EXPECT_GT(pause_index, 8);
}

TEST_F(GrowTest, RefusesToShrinkToExceedDeviceOrToRunInMaintenance) {
  EXPECT_TRUE(HasErrorCode(runtime.Run(GrowVolume(volume, 32 << 20)), EINVAL));
  EXPECT_TRUE(HasErrorCode(runtime.Run(GrowVolume(volume, 256 << 20)), EINVAL));
  Edit<VolumeRecord>(Superblock::GetVolumeAddress(),
                     [](VolumeRecord& record) { record.is_in_maintenance = true; });
  EXPECT_TRUE(HasErrorCode(runtime.Run(GrowVolume(volume)), EBUSY));
  EXPECT_EQ(GetGroupCount(), 15);
}

TEST_F(GrowTest, StopsAtEndOfRegionTable) {
  device.Resize(uint64_t{1} << 40);
  EXPECT_TRUE(runtime.Run(GrowVolume(volume)).value().is_limited_by_region_table);
  EXPECT_EQ(GetGroupCount(), superblock.region_capacity * superblock.groups_per_region);
  EXPECT_EQ(FormatProblems(Check()), "");
}

TEST_F(GrowTest, RegistersOnlyIfHostHasNoRegistration) {
  ReservingDevice reserved(device);
  const AdminVolume reserved_volume = {runtime, reserved, superblock};
  ASSERT_THAT(runtime.Run(GrowVolume(reserved_volume, 100 << 20)), Succeeds());
  EXPECT_EQ(reserved.key, 0);
  reserved.key = 77;
  ASSERT_THAT(runtime.Run(GrowVolume(reserved_volume)), Succeeds());
  EXPECT_EQ(reserved.key, 77);
  EXPECT_EQ(GetGroupCount(), 31);
}

TEST(GrowSizeTest, AcceptsTheCapacityThatStatusShows) {
  VolumeBuilder builder;
  const uint64_t capacity = builder.Check().capacity_block_count * kBlockSize;
  std::string text = FormatSize(capacity);
  std::erase(text, ' ');
  for (const uint64_t size : {capacity, ParseSize(text).value()}) {
    const Result<GrowReport> report = builder.runtime.Run(GrowVolume(builder.volume, size));
    ASSERT_THAT(report, Succeeds());
    EXPECT_EQ(report->capacity_bytes, capacity);
  }
}

}  // namespace
}  // namespace diskbound
