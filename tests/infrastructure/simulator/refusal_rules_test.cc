#include "testing/simulator/refusal_rules.h"

#include <gtest/gtest.h>

#include "format/key_records.h"

namespace diskbound {
namespace {

// A truncation has failed after refused reads of a slot and of its key list for the file.
class UnknownHolderRuleTest : public testing::Test {
 protected:
  static constexpr InodeId kParent = {BlockNumber(2), 0x300};

  [[nodiscard]] bool IsErrorExplained() const {
    History history;
    Operation& creation = history.operations.emplace_back();
    creation.type = OperationType::kCreate;
    creation.entry = {kParent, "file"};
    creation.commit_tick = 1;
    creation.committed_values.entry = operation_.inode;
    history.holder_refusals = {list_refusal_, slot_refusal_};
    return MayNeedRefusedSector(history, CommitTimeline(history), operation_);
  }

  Operation operation_ = {.type = OperationType::kTruncate,
                          .inode = {BlockNumber(10), 0x100},
                          .error = EIO,
                          .error_kind = ErrorKind::kCorruption};
  History::HolderRefusal list_refusal_ = {.slot = SlotIndex(2),
                                          .key_row = Key{operation_.inode}.GetRow()};
  History::HolderRefusal slot_refusal_ = {.slot = SlotIndex(2)};
};

TEST_F(UnknownHolderRuleTest, AcceptsBothSectorsOfOneSlot) { EXPECT_TRUE(IsErrorExplained()); }

TEST_F(UnknownHolderRuleTest, AcceptsTheRowOfTheParentDirectory) {
  list_refusal_.key_row = Key{kParent}.GetRow();
  EXPECT_TRUE(IsErrorExplained());
}

TEST_F(UnknownHolderRuleTest, RejectsSectorsOfDifferentSlots) {
  slot_refusal_.slot = SlotIndex(1);
  EXPECT_FALSE(IsErrorExplained());
}

TEST_F(UnknownHolderRuleTest, RejectsAnotherRow) {
  list_refusal_.key_row = 0;
  EXPECT_FALSE(IsErrorExplained());
}

TEST_F(UnknownHolderRuleTest, RejectsAnotherProcess) {
  slot_refusal_.process_id = 2;
  EXPECT_FALSE(IsErrorExplained());
}

TEST_F(UnknownHolderRuleTest, RejectsRefusalsOutsideTheOperation) {
  for (const int offset : {-1, 1}) {
    slot_refusal_.time = operation_.invocation_time + std::chrono::milliseconds(offset);
    EXPECT_FALSE(IsErrorExplained());
  }
}

TEST_F(UnknownHolderRuleTest, RejectsQueries) {
  operation_.type = OperationType::kRead;
  EXPECT_FALSE(IsErrorExplained());
}

TEST_F(UnknownHolderRuleTest, RejectsDataLoss) {
  operation_.error_kind = ErrorKind::kDataLoss;
  EXPECT_FALSE(IsErrorExplained());
}

}  // namespace
}  // namespace diskbound
