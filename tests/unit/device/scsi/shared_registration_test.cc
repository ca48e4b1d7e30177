// Arrays on which one registration covers several paths.
#include "unit/device/scsi/scsi_fixture.h"

namespace diskbound::scsi {
namespace {

using namespace std::chrono_literals;

class SharedRegistrationTest : public ScsiFixture {
 protected:
  // Paths 0 and 1 use one adapter, and paths 2 and 3 another. Writes prefer path 1.
  SharedRegistrationTest() {
    target.registration_scope = MockTarget::RegistrationScope::kAdapter;
    for (size_t index = 0; index < host.paths.size(); ++index) {
      host.paths[index].info.adapter = std::to_string(index / 2);
      host.paths[index].info.is_optimized = index == 1;
    }
  }

  // Returns a host that has been preempted while path 1 holds its write to sector 1.
  Initiator& FenceWithHeldWrite() {
    Initiator& victim = Open(host, 1);
    host.paths[1].should_hold = IsPlainWrite;
    EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kUnknown);
    EXPECT_THAT(Open(1, 2).Preempt(1), Succeeds());
    return victim;
  }

  MockHost& host = target.AddHost(4);
};

TEST_F(SharedRegistrationTest, NewKeyAvoidsTheAdapterOfAHeldWrite) {
  Initiator& victim = FenceWithHeldWrite();
  EXPECT_THAT(victim.Register(3), Succeeds());
  EXPECT_EQ(victim.Write(SectorNumber(2), 1), IoStatus::kOk);
  world.RunFor(60s);
  target.Release(host.paths[1]);
  EXPECT_EQ(GetValue(SectorNumber(1)), 0);
  world.RunFor(10s);
  EXPECT_THAT(target.ListKeys(), testing::ElementsAre(3, 3, 3, 3, 2));
}

TEST_F(SharedRegistrationTest, RegistrationOfAWholeHostWaitsForAHeldWrite) {
  target.registration_scope = MockTarget::RegistrationScope::kHost;
  Initiator& victim = FenceWithHeldWrite();
  EXPECT_THAT(victim.Register(3), FailsWithCode(ETIMEDOUT));
  world.RunFor(60s);
  target.Release(host.paths[1]);
  EXPECT_EQ(GetValue(SectorNumber(1)), 0);
  EXPECT_THAT(victim.Register(3), Succeeds());
  EXPECT_EQ(victim.Write(SectorNumber(2), 1), IoStatus::kOk);
}

TEST_F(SharedRegistrationTest, NewKeyWaitsForTheWriteOfADeletedPath) {
  target.registration_scope = MockTarget::RegistrationScope::kHost;
  Initiator& victim = FenceWithHeldWrite();
  MockPath& path = host.paths[1];
  const Request write = path.held_commands.at(0).request;
  DeletePath(path);
  target.Drop(path);
  world.RunFor(10s);
  EXPECT_THAT(victim.Register(3), FailsWithCode(ETIMEDOUT));
  target.Execute(path, write);
  EXPECT_EQ(GetValue(SectorNumber(1)), 0);
  RestorePath(path);
  world.RunFor(10s);
  EXPECT_THAT(victim.Register(3), Succeeds());
}

TEST_F(SharedRegistrationTest, PathsThatWereNeverComparedCountAsShared) {
  target.registration_scope = MockTarget::RegistrationScope::kHost;
  host.paths[0].is_down = host.paths[2].is_down = host.paths[3].is_down = true;
  Initiator& victim = FenceWithHeldWrite();
  host.paths[2].is_down = false;
  world.RunFor(10s);
  EXPECT_THAT(victim.Register(3), FailsWithCode(ETIMEDOUT));
  target.Release(host.paths[1]);
  EXPECT_EQ(GetValue(SectorNumber(1)), 0);
}

TEST_F(SharedRegistrationTest, SeparateRegistrationsExcludeOnlyThePathOfAHeldWrite) {
  target.registration_scope = MockTarget::RegistrationScope::kPath;
  EXPECT_THAT(FenceWithHeldWrite().Register(3), Succeeds());
  EXPECT_THAT(target.ListKeys(), testing::ElementsAre(3, 3, 3, 2));
}

TEST_F(SharedRegistrationTest, KeyOfAnEarlierProcessIsNoEvidenceOfSharing) {
  target.registration_scope = MockTarget::RegistrationScope::kPath;
  Open(host, 1);
  initiators.clear();
  EXPECT_THAT(FenceWithHeldWrite().Register(3), Succeeds());
  EXPECT_THAT(target.ListKeys(), testing::ElementsAre(3, 3, 3, 2));
}

TEST_F(SharedRegistrationTest, ReturningPathDoesNotRestoreThePreemptedKeyOfItsWitness) {
  host.paths[0].is_down = true;
  Initiator& victim = Open(host, 1);
  host.paths[0].is_down = false;
  host.paths[0].should_hold = IsNewRegistration;
  world.RunFor(5s);
  ASSERT_THAT(Open(1, 2).Preempt(1), Succeeds());
  target.Release(host.paths[0]);
  EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
}

TEST_F(SharedRegistrationTest, AdapterThatLostItsKeyCarriesNoWriteUntilAWitnessAnswers) {
  Initiator& victim = Open(host, 1);
  host.paths[0].key = host.paths[1].key = 0;
  // Only path 1 meets the conflict.
  host.paths[0].intercept = [](const Request& request) {
    return IsPlainWrite(request) ? std::optional(Response{.status = 0x28}) : std::nullopt;
  };
  ASSERT_EQ(victim.Write(SectorNumber(2), 1), IoStatus::kOk);
  host.paths[0].intercept = nullptr;
  host.paths[1].should_hold = IsNewRegistration;
  ASSERT_TRUE(world.RunUntil([&] { return !host.paths[1].held_commands.empty(); }, 10s));
  ASSERT_THAT(Open(1, 2).Preempt(1), Succeeds());
  host.paths[2].should_hold = host.paths[3].should_hold = [](const Request& request) {
    return IsReserveOut(request, ReserveOutAction::kRegister);
  };
  target.Release(host.paths[1]);
  EXPECT_EQ(victim.Write(SectorNumber(1), 1), IoStatus::kReservationConflict);
}

}  // namespace
}  // namespace diskbound::scsi
