#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "unit/device/scsi/scsi_fixture.h"

namespace diskbound::scsi {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

using ScsiReservationsTest = ScsiFixture;

bool IsPreemption(const Request& request) {
  return IsReserveOut(request, ReserveOutAction::kPreemptAndAbort);
}

TEST_F(ScsiReservationsTest, PreemptionFencesEveryPathAndHasOneWinner) {
  Initiator& victim = Open(2, 1);
  Initiator& winner = Open(2, 2);
  EXPECT_THAT(target.ListKeys(), ElementsAre(1, 1, 2, 2));
  EXPECT_EQ(target.reservation_type, 7);
  EXPECT_THAT(winner.Preempt(1), Succeeds());
  EXPECT_THAT(winner.Preempt(1), Succeeds());
  EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
  EXPECT_THAT(victim.Preempt(2), FailsWithCode(EACCES));
  world.RunFor(60s);
  EXPECT_THAT(target.ListKeys(), ElementsAre(2, 2));

  EXPECT_THAT(victim.Drain(), Succeeds());
  EXPECT_THAT(victim.Register(3), Succeeds());
  EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kOk);
}

TEST_F(ScsiReservationsTest, KeyThatAPeerRemovedDoesNotProveThatCommandsHaveEnded) {
  Open(1, 1);
  EXPECT_THAT(Open(1, 2).Preempt(1), Succeeds());
  EXPECT_THAT(Open(1, 3).Preempt(1), FailsWithCode(ENOENT));
}

TEST_F(ScsiReservationsTest, RejectsKeysThatWouldPreemptOthers) {
  Initiator& node = Open(1, 1);
  for (const uint64_t key : {uint64_t{0}, uint64_t{1}, kPlaceholderKey}) {
    EXPECT_THAT(node.Preempt(key), FailsWithCode(EINVAL));
  }
  EXPECT_THAT(Open(1).Preempt(1), FailsWithCode(EACCES));
}

TEST_F(ScsiReservationsTest, SecondProcessOnAHostCannotReplaceTheKey) {
  Initiator& second = Open(Open(1, 1).host);
  EXPECT_THAT(second.Register(2), FailsWithCode(EBUSY));
  EXPECT_THAT(second.Register(0), Succeeds());
  EXPECT_THAT(target.ListKeys(), ElementsAre(1));
}

TEST_F(ScsiReservationsTest, LeavesAnotherProgramsReservationAlone) {
  target.AddHost(1).paths[0].key = 9;
  target.reservation_type = 5;
  EXPECT_THAT(Open(1).Register(1), FailsWithCode(EBUSY));
  EXPECT_THAT(target.ListKeys(), ElementsAre(9));
}

TEST_F(ScsiReservationsTest, NewKeyDoesNotAdmitAWriteThatIsStillInTheFabric) {
  Initiator& victim = Open(2, 1);
  MockPath& slow_path = victim.host.paths[0];
  slow_path.should_hold = IsPlainWrite;
  const SectorNumber late_sector(victim.Write(SectorNumber(1), 1) == IoStatus::kUnknown ? 1 : 2);
  victim.Write(SectorNumber(2), 1);
  ASSERT_EQ(slow_path.held_commands.size(), 1);
  EXPECT_THAT(Open(1, 2).Preempt(1), Succeeds());

  EXPECT_THAT(victim.Register(3), Succeeds());
  EXPECT_EQ(victim.Write(SectorNumber(3), 1), IoStatus::kOk);
  world.RunFor(60s);
  EXPECT_EQ(slow_path.key, 0);
  target.Release(slow_path);
  EXPECT_EQ(GetValue(late_sector), 0);
  world.RunFor(10s);
  EXPECT_EQ(slow_path.key, 3);
}

TEST_F(ScsiReservationsTest, NewKeyDoesNotAdmitAWriteThatIsWaitingForItsRetry) {
  Initiator& node = Open(1, 1);
  node.host.paths[0].intercept = [&](const Request& request) {
    const bool is_full = IsPlainWrite(request) && node.host.paths[0].key == 1;
    return is_full ? std::optional(Response{.status = 0x28}) : std::nullopt;
  };
  const auto result = node.StartWrite(SectorNumber(1), 1);
  world.RunFor(1s);
  EXPECT_THAT(node.Register(2), Succeeds());
  world.RunFor(1s);
  EXPECT_EQ(*result, IoStatus::kReservationConflict);
  EXPECT_EQ(GetValue(SectorNumber(1)), 0);
}

TEST_F(ScsiReservationsTest, RegistersPathsThatReturnAppearOrLoseTheirKey) {
  MockHost& host = target.AddHost(3);
  host.paths[0].is_down = true;
  Initiator& node = Open(host, 1);
  host.paths[0].is_down = false;
  host.paths[1].key = 0;
  host.AddPath();
  for (int index = 0; index < 4; ++index) {
    EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
  }
  world.RunFor(10s);
  EXPECT_THAT(target.ListKeys(), ElementsAre(1, 1, 1, 1));
  host.paths[2].is_down = true;
  world.RunFor(20s);
  EXPECT_EQ(node.Write(SectorNumber(1), 2), IoStatus::kOk);
}

TEST_F(ScsiReservationsTest, ReturningPathDoesNotUndoAConcurrentPreemption) {
  Initiator& victim = Open(1, 1);
  Initiator& winner = Open(1, 2);
  MockPath& new_path = victim.host.AddPath();
  new_path.should_hold = IsNewRegistration;
  ASSERT_TRUE(world.RunUntil([&] { return !new_path.held_commands.empty(); }, 10s));
  EXPECT_THAT(winner.Preempt(1), Succeeds());
  target.Release(new_path);
  ASSERT_EQ(new_path.key, 1);
  EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
  world.RunFor(10s);
  EXPECT_THAT(target.ListKeys(), ElementsAre(2));
  EXPECT_EQ(GetValue(SectorNumber(1)), 0);
}

TEST_F(ScsiReservationsTest, AbsentKeyProvesNothingWhileAPreemptionIsRunning) {
  MockPath& victim_path = Open(1, 1).host.paths[0];
  Initiator& winner = Open(1, 2);
  MockPath& path = winner.host.paths[0];
  path.should_hold = [&](const Request& request) {
    victim_path.key = request.IsWrite() ? 0 : victim_path.key;
    return request.IsWrite();
  };
  EXPECT_THAT(winner.Preempt(1), FailsWithCode(ETIMEDOUT));
  EXPECT_THAT(winner.Preempt(1), FailsWithCode(ETIMEDOUT));
  target.Release(path);
  EXPECT_THAT(winner.Preempt(1), FailsWithCode(ENOENT));
}

TEST_F(ScsiReservationsTest, LostPreemptionDoesNotClaimThePreemptionOfAPeer) {
  Open(1, 1);
  Initiator& node = Open(1, 2);
  MockPath& path = node.host.paths[0];
  path.should_hold = IsPreemption;
  EXPECT_THAT(node.Preempt(1), FailsWithCode(ETIMEDOUT));
  target.Drop(path);
  EXPECT_THAT(Open(1, 3).Preempt(1), Succeeds());
  EXPECT_THAT(node.Preempt(1), FailsWithCode(ENOENT));
}

TEST_F(ScsiReservationsTest, PreemptionLostOnAFailedPathDoesNotBlockTheRecovery) {
  Open(1, 1);
  MockHost& host = target.AddHost(2);
  host.paths[1].info.is_optimized = false;
  Initiator& node = Open(host, 2);
  MockPath& path = host.paths[0];
  path.intercept = [&](const Request& request) -> std::optional<Response> {
    if (IsPreemption(request)) {
      target.Execute(path, request);
      path.is_down = true;
    }
    return std::nullopt;
  };
  EXPECT_THAT(node.Preempt(1), FailsWithCode(ETIMEDOUT));
  EXPECT_THAT(node.Preempt(1), FailsWithCode(ENOENT));
}

TEST_F(ScsiReservationsTest, ConflictOnAnUnregisteredPathIsNotAPreemption) {
  Open(1, 1);
  MockHost& host = target.AddHost(2);
  host.paths[1].info.is_optimized = false;
  Initiator& winner = Open(host, 2);
  host.paths[0].key = 0;
  EXPECT_THAT(winner.Preempt(1), Succeeds());
  EXPECT_THAT(target.ListKeys(), ElementsAre(2));
}

TEST_F(ScsiReservationsTest, VictimStaysFencedAfterAllOthersHaveLeft) {
  Initiator& victim = Open(1, 1);
  Initiator& first = Open(1, 2);
  Initiator& second = Open(1, 3);
  EXPECT_THAT(first.Preempt(1), Succeeds());
  EXPECT_THAT(first.Register(0), Succeeds());
  EXPECT_THAT(second.Register(0), Succeeds());
  EXPECT_THAT(target.ListKeys(), ElementsAre(kPlaceholderKey));
  EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);

  EXPECT_THAT(first.Register(4), Succeeds());
  EXPECT_THAT(first.Register(0), Succeeds());
  EXPECT_THAT(target.ListKeys(), ElementsAre(kPlaceholderKey));
}

TEST_F(ScsiReservationsTest, FencedHostWithAFailedPathSeesTheConflictAndRegistersAgain) {
  Initiator& victim = Open(4, 1);
  victim.host.paths[3].is_down = true;
  world.RunFor(5s);
  ASSERT_THAT(Open(1, 2).Preempt(1), Succeeds());
  EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
  EXPECT_THAT(victim.Register(3), Succeeds());
  EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kOk);
}

TEST_F(ScsiReservationsTest, FencedHostWithAStalledPathSeesTheConflict) {
  Initiator& victim = Open(2, 1);
  victim.host.paths[1].should_hold = IsAnyCommand;
  world.RunFor(10s);
  ASSERT_THAT(Open(1, 2).Preempt(1), Succeeds());
  EXPECT_NE(victim.Write(SectorNumber(1), 1), IoStatus::kOk);
  EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
}

TEST_F(ScsiReservationsTest, AbandonsAKeyThatOnlyFailedPathsHave) {
  Initiator& node = Open(1, 1);
  node.host.paths[0].is_down = true;
  world.RunFor(5s);
  node.host.AddPath();
  world.RunFor(2 * kCommandTimeout);
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
  EXPECT_THAT(node.Register(2), Succeeds());
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
}

TEST_F(ScsiReservationsTest, KeepsAKeyThatOnlyASlowPathHas) {
  Initiator& node = Open(1, 1);
  node.host.paths[0].write_delay = 10s;
  node.host.AddPath();
  std::vector<std::shared_ptr<std::optional<IoStatus>>> results;
  for (SectorNumber sector(0); sector < SectorNumber(60); ++sector) {
    results.push_back(node.StartWrite(sector, 1));
    world.RunFor(1s);
  }
  world.RunFor(kCommandTimeout);
  EXPECT_THAT(results, testing::Each(testing::Pointee(IoStatus::kOk)));
}

TEST_F(ScsiReservationsTest, KeepsItsKeyThroughAnOutageOfAllPaths) {
  Initiator& node = Open(2, 1);
  node.host.paths[0].is_down = node.host.paths[1].is_down = true;
  world.RunFor(300s);
  node.host.paths[0].is_down = false;
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
}

TEST_F(ScsiReservationsTest, KeepsItsKeyThroughTheDeletionOfAllPaths) {
  Initiator& node = Open(2, 1);
  std::ranges::for_each(node.host.paths, DeletePath);
  world.RunFor(10s);
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kUnknown);
  std::ranges::for_each(node.host.paths, RestorePath);
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
}

TEST_F(ScsiReservationsTest, KeepsItsKeyIfTheRestoredPathsAreSlow) {
  Initiator& node = Open(4, 1);
  std::ranges::for_each(node.host.paths, DeletePath);
  world.RunFor(10s);
  for (MockPath& path : node.host.paths) {
    RestorePath(path);
    path.write_delay = 4s;
  }
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kOk);
}

TEST_F(ScsiReservationsTest, HostThatWasPreemptedWithoutPathsStaysFenced) {
  Initiator& victim = Open(1, 1);
  DeletePath(victim.host.paths[0]);
  world.RunFor(10s);
  ASSERT_THAT(Open(1, 2).Preempt(1), Succeeds());
  RestorePath(victim.host.paths[0]);
  EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
  EXPECT_THAT(target.ListKeys(), ElementsAre(2));
}

TEST_F(ScsiReservationsTest, DeletedPathThatRestoredAPreemptedKeyCarriesNoWrite) {
  Initiator& victim = Open(1, 1);
  Initiator& winner = Open(1, 2);
  MockPath& new_path = victim.host.AddPath();
  new_path.should_hold = IsNewRegistration;
  ASSERT_TRUE(world.RunUntil([&] { return !new_path.held_commands.empty(); }, 10s));
  ASSERT_THAT(winner.Preempt(1), Succeeds());
  std::ranges::for_each(victim.host.paths, DeletePath);
  target.Release(new_path);
  world.RunFor(10s);
  ASSERT_EQ(new_path.key, 1);
  RestorePath(new_path);
  world.RunFor(5s);
  EXPECT_NE(victim.Write(SectorNumber(1), 1), IoStatus::kOk);
  EXPECT_EQ(GetValue(SectorNumber(1)), 0);
}

TEST_F(ScsiReservationsTest, ExplainsTheRegistrationLimitAndUsesFreedRegistrations) {
  target.max_registration_count = 9;
  Open(4, 1);
  Initiator& second = Open(4, 2);
  const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
  spdlog::default_logger()->sinks().push_back(log);
  Initiator& third = Open(4, 3);
  spdlog::default_logger()->sinks().pop_back();
  const auto explains_limit = testing::HasSubstr("limit on registrations");
  EXPECT_THAT(log->last_formatted(), testing::Contains(explains_limit).Times(3));
  EXPECT_EQ(third.Write(SectorNumber(1), 1), IoStatus::kOk);

  const Status status = Open(4).Register(4);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, explains_limit);

  ASSERT_THAT(second.Preempt(1), Succeeds());
  world.RunFor(70s);
  EXPECT_THAT(target.ListKeys(), ElementsAre(2, 2, 2, 2, 3, 3, 3, 3));
}

TEST_F(ScsiReservationsTest, RestoresAReleasedReservation) {
  Open(1, 1);
  target.reservation_type = 0;
  world.RunFor(4s);
  EXPECT_EQ(target.reservation_type, 7);
}

TEST_F(ScsiReservationsTest, StopsWritingWhenTheTargetHasLostAllRegistrations) {
  Initiator& node = Open(1, 1);
  node.host.paths[0].key = target.reservation_type = 0;
  world.RunFor(4s);
  EXPECT_EQ(node.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
}

TEST_F(ScsiReservationsTest, TemporaryKeyThatReplacedTheLastKeyKeepsTheReservation) {
  MockHost& host = target.AddHost(1);
  ASSERT_THAT(Open(host, 1).Register(0), Succeeds());
  initiators.clear();
  host.AddPath();
  Initiator& probe = Open(host, 3);
  EXPECT_THAT(probe.Run(probe.device.RemoveTemporaryKey()), Succeeds());
  EXPECT_THAT(target.ListKeys(), testing::Contains(kPlaceholderKey));
  EXPECT_EQ(Open(1).Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
}

TEST_F(ScsiReservationsTest, ToolWritesThroughTheOnlyRegisteredPathOfItsHost) {
  target.max_registration_count = 1;
  target.restricts_mode_sense = true;
  MockHost& host = Open(3, 1).host;
  ASSERT_THAT(target.ListKeys(), testing::ElementsAre(1));
  for (MockPath& path : host.paths) {
    path.info.is_optimized = path.key == 0;
  }
  Initiator& tool = Open(host);
  for (uint8_t value = 0; value < 6; value += 2) {
    EXPECT_EQ(tool.Write(SectorNumber(1), value), IoStatus::kOk);
    EXPECT_EQ(tool.Run(tool.device.CompareAndWrite(SectorNumber(1), MakeSector(value),
                                                   MakeSector(value + 1))),
              IoStatus::kOk);
  }
}

TEST_F(ScsiReservationsTest, ToolWithoutARegistrationGetsAConflictDespiteAStandbyPath) {
  Open(1, 1);
  Initiator& tool = Open(3);
  tool.host.paths[1].intercept = [](const Request& request) {
    return IsInquiry(request) ? std::nullopt : std::optional(MakeSense(0x2, 0x04, 0x0B));
  };
  for (int index = 0; index < 3; ++index) {
    const Instant start = world.Now();
    EXPECT_EQ(tool.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
    EXPECT_LT(world.Now() - start, 1s);
  }
}

}  // namespace
}  // namespace diskbound::scsi
