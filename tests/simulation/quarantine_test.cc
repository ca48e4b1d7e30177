#include "support/scenario_support.h"

namespace diskbound {
namespace {

// The final check compares statfs, which uses the slot's count, with the quarantine that fsck
// finds.
TEST(QuarantineTest, CountSurvivesADelayedReleaseByACrashedProcess) {
  SimulatedCluster cluster(1, {.lun = {.supports_drain = false}});
  const Duration lease_period = cluster.GetLeasePeriod();
  ASSERT_OK(cluster.MountAll());
  cluster.PauseNode(0);
  cluster.GetWorld().RunFor(lease_period);

  // The node rejoins as incarnation 3, whose first commit frees the quarantine.
  const SectorNumber journal_sector =
      cluster.GetSuperblock().GetJournalAddress(Incarnation(3)).sector;
  int journal_write_count = 0;
  cluster.GetHooks().intercept_command = [&](const LunCommand& command, CommandPlan& plan) {
    plan.is_held = command.kind == Command::Kind::kCompareAndWrite &&
                   command.sector == journal_sector && ++journal_write_count == 2;
  };
  cluster.ResumeNode(0);
  ASSERT_OK(
      cluster.WaitUntil([&] { return journal_write_count == 2; }, lease_period, "the commit"));
  cluster.CrashNode(0);
  ASSERT_OK(cluster.MountAll());
  ASSERT_OK(RunFinalCheck(cluster));
}

}  // namespace
}  // namespace diskbound
