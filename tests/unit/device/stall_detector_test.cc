#include "device/stall_detector.h"

#include <gtest/gtest.h>

namespace diskbound {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxRetryDelay = 1s;

void ExecuteCommand(StallDetector& detector, const Command& command, Instant send_time,
                    IoStatus status, Instant completion_time) {
  StallDetector::TrackedCommand tracked(detector, command);
  tracked.RecordSend(send_time);
  tracked.RecordCompletion(status, completion_time);
}

TEST(StallDetectorTest, QueuedCommandIsNotStalled) {
  StallDetector detector;
  StallDetector::TrackedCommand command(detector, {});
  EXPECT_EQ(detector.FindStallStart(5s, kMaxRetryDelay), std::nullopt);
  command.RecordSend(6s);
  EXPECT_EQ(detector.FindStallStart(9s, kMaxRetryDelay), 6s);
}

TEST(StallDetectorTest, StallLastsUntilTheRepetitionIsAnswered) {
  StallDetector detector;
  const Command read = {.sector = SectorNumber(7)};
  ExecuteCommand(detector, read, 1s, IoStatus::kUnknown, 16s);
  ExecuteCommand(detector, {.sector = SectorNumber(8)}, 16s, IoStatus::kOk, 16s);
  {
    StallDetector::TrackedCommand repetition(detector, read);
    repetition.RecordSend(16s);
    EXPECT_EQ(detector.FindStallStart(20s, kMaxRetryDelay), 1s);
    repetition.RecordCompletion(IoStatus::kOk, 20s);
  }
  EXPECT_EQ(detector.FindStallStart(20s, kMaxRetryDelay), std::nullopt);
}

TEST(StallDetectorTest, WriteToOtherBlocksEndsTheStallOfAWrite) {
  StallDetector detector;
  ExecuteCommand(detector, {.kind = Command::Kind::kWrite, .sector = SectorNumber(7)}, 1s,
                 IoStatus::kUnknown, 16s);
  ExecuteCommand(detector, {.kind = Command::Kind::kWrite, .sector = SectorNumber(8)}, 16s,
                 IoStatus::kOk, 16s);
  EXPECT_EQ(detector.FindStallStart(16s, kMaxRetryDelay), std::nullopt);
}

TEST(StallDetectorTest, TimeoutWithoutARepetitionIsForgotten) {
  StallDetector detector;
  ExecuteCommand(detector, {}, 1s, IoStatus::kUnknown, 16s);
  EXPECT_EQ(detector.FindStallStart(17s, kMaxRetryDelay), 1s);
  EXPECT_EQ(detector.FindStallStart(18s, kMaxRetryDelay), std::nullopt);
}

}  // namespace
}  // namespace diskbound
