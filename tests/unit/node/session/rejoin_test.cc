#include "node/operations/node.h"
#include "support/scenario_support.h"

namespace diskbound {
namespace {

using RejoinTest = FencingModeTest;

TEST_P(RejoinTest, DestroysEachIncarnationOnceNothingRefersToIt) {
  SimulatedCluster cluster(1, GetOptions(1));
  World& world = cluster.GetWorld();
  SimulatedProcess& process = world.StartProcess(world.AddMachine());
  SimulatedDevice device(cluster.GetLun(), process, "node");
  Node node(process, device, cluster.GetSuperblock(), process, "node", std::nullopt);
  ASSERT_OK(world.Run(process, node.sessions.Join()));
  const auto rejoin = [&]() -> Task<> {
    node.sessions.GetSession()->GetChannel().Revoke("the test ends the incarnation");
    EXPECT_THAT(co_await node.sessions.WaitForSession(), Succeeds());
    co_await process.Sleep(3 * cluster.GetSuperblock().GetHeartbeatInterval());
  };

  const Session& first_session = *node.sessions.GetSession();
  TaskGroup::Reference reference = first_session.GetChannel().GetTasks().AddReference();
  for (int count = 0; count < 20; ++count) {
    world.Run(process, rejoin());
  }
  EXPECT_EQ(node.sessions.GetIncarnationCount(), 2);
  EXPECT_TRUE(first_session.IsRevoked());
  reference.reset();
  world.Run(process, rejoin());
  EXPECT_EQ(node.sessions.GetIncarnationCount(), 1);
  process.Crash();
}

INSTANTIATE_TEST_SUITE_P(Fencing, RejoinTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
