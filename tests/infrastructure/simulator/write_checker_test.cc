#include "testing/simulator/write_checker.h"

#include <gmock/gmock.h>

#include "format/space_records.h"
#include "testing/simulator/simulated_device.h"

namespace diskbound {
namespace {

using testing::HasSubstr;

// Incarnation 1 of `process` has slot 0, and a pool of the first two blocks of group 0.
class WriteCheckerTest : public testing::Test {
 protected:
  WriteCheckerTest() {
    lun.SetInterceptor(
        [this](const LunCommand& command, CommandPlan&) { checker.RecordSubmission(command); });
    lun.SetWriteObserver([this](const LunCommand& command, SectorNumber sector, auto bytes) {
      const Status status = checker.CheckWrite(command, sector, bytes);
      check_result = status ? "valid" : status.error().ToString();
    });
    const auto put_record = [&](RecordAddress address, const auto& body) {
      lun.GetStore().Write(address.sector, Encode(address, {.body = EncodeBody(body)}));
    };
    put_record(Superblock::GetSlotAddress(SlotIndex(0)), Slot());
    put_record(journal, Journal());
    put_record(pool, PoolRecord{.owner = Incarnation(1), .blocks = 0b11});
    put_record(region, Region());
    Replace(Superblock::GetSlotAddress(SlotIndex(0)),
            {.body = EncodeBody(Slot{
                 .state = SlotState::kLive, .incarnation = Incarnation(1), .reservation_key = 7})});
  }

  [[nodiscard]] Sector Encode(RecordAddress address, const RecordImage& image) const {
    return EncodeRecord(image, superblock.volume_key, address.sector);
  }
  std::string Replace(RecordAddress address, const RecordImage& image, bool is_peer = false) {
    check_result = "not executed";
    world.Run(is_peer ? peer_process : process,
              (is_peer ? peer : device)
                  .CompareAndWrite(address.sector, lun.GetStore().ReadSector(address.sector),
                                   Encode(address, image)));
    return check_result;
  }
  std::string ReplaceJournal(const Journal& value, bool is_peer = false) {
    return Replace(journal, {.body = EncodeBody(value)}, is_peer);
  }
  std::string WriteBlock(uint64_t offset) {
    check_result = "not executed";
    world.Run(process, device.Write(GetFirstSector(superblock.GetFirstBlock(0) + offset),
                                    Bytes(kBlockSize)));
    return check_result;
  }

  const Superblock superblock = {.slot_count = 1, .region_capacity = 1, .journal_capacity = 4};
  const RecordAddress journal = superblock.GetJournalAddress(Incarnation(1));
  const RecordAddress pool = superblock.GetPoolAddress(SlotIndex(0), 0);
  const RecordAddress region = superblock.GetRegionAddress(0);
  const RecordImage intent = {.stamp = {Incarnation(1), 1},
                              .body = EncodeBody(Region{.is_full = true}),
                              .previous_body = EncodeBody(Region())};
  World world{1};
  SimulatedLun lun{world, SectorStore(1 << 20), {}};
  WriteChecker checker{lun, superblock};
  SimulatedProcess& process = world.StartProcess(world.AddMachine());
  SimulatedDevice device{lun, process, "first"};
  SimulatedProcess& peer_process = world.StartProcess(world.AddMachine());
  SimulatedDevice peer{lun, peer_process, "second"};
  std::string check_result;
};

TEST_F(WriteCheckerTest, PlainWriteMustHitUnconsumedPoolBlocks) {
  EXPECT_EQ(WriteBlock(1), "valid");
  EXPECT_THAT(WriteBlock(2), HasSubstr("outside the pool"));
  EXPECT_EQ(
      ReplaceJournal({.is_closed = true, .consumed_runs = {{superblock.GetFirstBlock(0), 1}}}),
      "valid");
  EXPECT_EQ(WriteBlock(1), "valid");
  EXPECT_THAT(WriteBlock(0), HasSubstr("outside the pool"));
}

TEST_F(WriteCheckerTest, ValueChangesOnlyThroughACommit) {
  EXPECT_EQ(Replace(region, intent), "valid");
  EXPECT_EQ(ReplaceJournal({.last_sequence = 1}), "valid");
  EXPECT_EQ(Replace(region, {.body = intent.body}), "valid");
  EXPECT_THAT(Replace(region, {.body = EncodeBody(Region())}), HasSubstr("outside a transaction"));
  EXPECT_THAT(Replace(region, intent), HasSubstr("shows as committed"));
}

TEST_F(WriteCheckerTest, AbortedIntentMustNotBeForgottenWhileItExists) {
  EXPECT_EQ(Replace(region, intent), "valid");
  EXPECT_EQ(ReplaceJournal({.abort_horizon = 1}, true), "valid");
  EXPECT_THAT(ReplaceJournal({.last_sequence = 1, .abort_horizon = 1}), HasSubstr("outcome"));
}

// An inode that is freed without a tombstone keeps its aborted intent until the block is reused.
TEST_F(WriteCheckerTest, PlainWriteRemovesOnlyTheIntentsThatItOverwrites) {
  const RecordAddress overwritten = {GetFirstSector(superblock.GetFirstBlock(0) + 1) + 7};
  const RecordAddress adjacent = {overwritten.sector + 1};
  for (const RecordAddress address : {overwritten, adjacent}) {
    lun.GetStore().Write(address.sector, Encode(address, {.body = EncodeBody(Region())}));
  }
  RecordImage second_intent = intent;
  second_intent.stamp.sequence = 2;
  EXPECT_EQ(Replace(overwritten, intent), "valid");
  EXPECT_EQ(Replace(adjacent, second_intent), "valid");
  EXPECT_EQ(ReplaceJournal({.abort_horizon = 2}, true), "valid");
  EXPECT_EQ(WriteBlock(1), "valid");
  EXPECT_EQ(ReplaceJournal({.last_sequence = 1, .abort_horizon = 2}), "valid");
  EXPECT_THAT(ReplaceJournal({.last_sequence = 2, .abort_horizon = 2}), HasSubstr("intent 1:2"));
}

TEST_F(WriteCheckerTest, ClosedJournalMustNotChange) {
  EXPECT_EQ(ReplaceJournal({.is_closed = true}, true), "valid");
  EXPECT_THAT(ReplaceJournal({.is_closed = true, .last_sequence = 1}), HasSubstr("closed journal"));
}

TEST_F(WriteCheckerTest, TakeoverWithReservationsMustPreemptFirst) {
  lun.GetOptions().has_reservations = true;
  ASSERT_TRUE(world.Run(process, device.Register(7)));
  ASSERT_TRUE(world.Run(peer_process, peer.Register(8)));
  EXPECT_EQ(WriteBlock(1), "valid");
  EXPECT_EQ(ReplaceJournal({.is_closed = true}, true), "valid");
  EXPECT_THAT(WriteBlock(1), HasSubstr("reservation key"));
}

}  // namespace
}  // namespace diskbound
