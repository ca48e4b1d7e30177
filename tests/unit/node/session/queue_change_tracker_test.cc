// Which orphan queue records a pinning node reads (bug 2712).
#include "node/reclamation/queue_change_tracker.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

class QueueChangeTrackerTest : public testing::Test {
 protected:
  // The first record and the number of records.
  using Range = std::pair<uint32_t, uint32_t>;
  static constexpr uint32_t kRecordCount = 16;
  static constexpr Range kWholeQueue = {0, kRecordCount};
  static constexpr Range kNoRecord = {0, 0};

  void SetUp() override {
    superblock_.orphan_record_count = kRecordCount;
    for (const uint32_t incarnation : {1, 2}) {
      Slot& slot = table_.emplace_back().value;
      slot.state = SlotState::kLive;
      slot.incarnation = Incarnation(incarnation);
      slot.orphan_appends = kNoOrphanAppends;
    }
    ExpectReports({kWholeQueue, kWholeQueue, kWholeQueue, kNoRecord});
  }

  SlotEntry& GetOwner() { return table_[SlotIndex(0)]; }
  void AppendOrphans(uint64_t record_count) {
    GetOwner().value.orphan_appends.number += 2;
    GetOwner().value.orphan_appends.position += record_count;
  }
  // Runs a report per element of `expected_ranges`, which are for the owner's queue.
  void ExpectReports(const std::vector<Range>& expected_ranges, bool has_heartbeats = true) {
    std::vector<Range> ranges;
    while (ranges.size() < expected_ranges.size()) {
      GetOwner().image[0] += has_heartbeats ? 1 : 0;
      const QueueRange range = tracker_.SelectRanges(table_).front();
      ranges.emplace_back(range.first_record, range.record_count);
      tracker_.RecordReport(table_, std::exchange(held_slots_, {}));
    }
    EXPECT_EQ(ranges, expected_ranges);
  }

  Superblock superblock_;
  SlotTable table_;
  std::set<SlotIndex> held_slots_;
  QueueChangeTracker tracker_{superblock_};
};

TEST_F(QueueChangeTrackerTest, AppendedRecordsAreReadUntilTheLookupsHaveExpired) {
  AppendOrphans(0);
  ExpectReports({{0, 1}, {0, 1}, {0, 1}, kNoRecord});
  AppendOrphans(14);
  ExpectReports({{0, 15}, {0, 15}, {0, 15}, kNoRecord});
  AppendOrphans(3);
  ExpectReports({{14, 4}, {14, 4}, {14, 4}, kNoRecord});
  AppendOrphans(40);
  ExpectReports({{1, kRecordCount}});
}

TEST_F(QueueChangeTrackerTest, QueueOfASilentOwnerIsReadWhole) {
  ExpectReports({kNoRecord, kWholeQueue, kWholeQueue}, /*has_heartbeats=*/false);
  ExpectReports({kWholeQueue, kNoRecord});
}

TEST_F(QueueChangeTrackerTest, QueueWithALongAppendIsReadWhole) {
  ++GetOwner().value.orphan_appends.number;
  ExpectReports({{0, 1}, kWholeQueue, kWholeQueue, kWholeQueue});
}

TEST_F(QueueChangeTrackerTest, HeartbeatsInTheBackupExcludeNoRecord) {
  ++GetOwner().value.heartbeat_count;
  ExpectReports({kWholeQueue});
}

TEST_F(QueueChangeTrackerTest, NewOwnerOrListedReportStartsAnew) {
  GetOwner().value.incarnation = Incarnation(3);
  ExpectReports({kWholeQueue, kWholeQueue, kWholeQueue, kNoRecord});
  tracker_.Reset();
  ExpectReports({kWholeQueue, kWholeQueue, kWholeQueue, kNoRecord});
}

TEST_F(QueueChangeTrackerTest, QueueWithAHeldRecordIsReadAgain) {
  held_slots_ = {SlotIndex(0)};
  ExpectReports({kNoRecord, kWholeQueue, kNoRecord});
}

TEST_F(QueueChangeTrackerTest, EveryQueueIsReadWholeBesideANodeOfAnEarlierRelease) {
  Slot& peer = table_[SlotIndex(1)].value;
  peer.orphan_appends = {};
  ExpectReports({kWholeQueue});
  peer.state = SlotState::kRecovering;
  ExpectReports({kWholeQueue});
  peer.state = SlotState::kFree;
  ExpectReports({kNoRecord});
}

}  // namespace
}  // namespace diskbound
