// A node is paused at each command of its mount and unmount, and resumes after `mkfs --force`.
#include "format/test_volume.h"

namespace diskbound::frozen {
namespace {

using PausedJoinTest = FencingModeTest;

TEST_P(PausedJoinTest, MkfsRefusesOrTheNodeWritesNothingAfterwards) {
  // With a capacity of 4, the journal of the unmount has no backup.
  for (const uint32_t journal_capacity : {64, 4}) {
    TestVolume empty(GetParam(), journal_capacity);
    // Before its first read, a node belongs to no volume.
    for (uint64_t count = 1; !HasFailure(); ++count) {
      SCOPED_TRACE(fmt::format("journal_capacity {}, command {}", journal_capacity, count));
      TestVolume volume(empty.lun.GetStore(), empty.lun.GetOptions());
      const auto node = volume.StartNode("node");
      const auto result = volume.world.Start(node->process, RunMountCycle(node->filesystem, {}));
      const bool is_paused = volume.PauseAfterCommands(*node, count, result, /*counts_reads=*/true);
      // The tables of this layout end before the old journals.
      const FormatOptions options = {.slot_count = 1,
                                     .force = true,
                                     .pool_record_count = 2,
                                     .orphan_record_count = 2,
                                     .open_record_count = 1};
      const Status status =
          volume.RunTool([&](auto&... tool) { return FormatVolume(tool..., options); });
      if (!is_paused) {
        EXPECT_THAT(status, Succeeds());
        break;
      }
      if (!status) {
        EXPECT_THAT(status, FailsWithText(EPERM, "--hosts-were-reset"));
        continue;
      }
      volume.lun.SetWriteObserver([](const LunCommand&, SectorNumber sector, auto) {
        ADD_FAILURE() << "the node wrote sector " << sector << " of the new volume";
      });
      volume.lun.Heal();
      node->process.Resume();
      volume.world.RunFor(std::chrono::seconds(2));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Fencing, PausedJoinTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound::frozen
