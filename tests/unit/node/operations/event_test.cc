// The ring of events, as a node writes it and `diskbound events` reads it.
#include "support/node_pair_fixture.h"
#include "tools/admin/node_events.h"

namespace diskbound {
namespace {

class EventRingTest : public NodePairTest {
 protected:
  // Stores an event whose message is `number`, and which takes over a third of a record.
  Status RecordEvent(int number) {
    std::deque<NodeEvent> events = {{.message = fmt::format("{:160}", number)}};
    RETURN_IF_ERROR(Run(first_.RecordEvents({}, events)));
    return events.empty() ? Status() : MakeError(EAGAIN);
  }
  std::vector<int> PollEvents() {
    const std::vector<SlotEvent> events = Run(reader_->Poll()).value();
    std::vector<int> numbers;
    for (const SlotEvent& entry : events) {
      EXPECT_EQ(entry.node_name, "first");
      numbers.push_back(std::stoi(entry.event.message));
    }
    return numbers;
  }
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(NodePairTest::SetUp());
    volume_.superblock = first_.GetSuperblock();
    reader_.emplace(volume_);
  }

  SimulatedDevice tool_device_{lun_, process_, "tool"};
  AdminVolume volume_ = {process_, tool_device_, {}};
  std::optional<EventReader> reader_;
};

TEST_P(EventRingTest, KeepsTheLatestEventsAndReturnsEachOnce) {
  for (int number = 0; number < 40; ++number) {
    ASSERT_OK(RecordEvent(number));
  }
  EXPECT_THAT(PollEvents(),
              testing::ElementsAre(26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39));
  ASSERT_OK(RecordEvent(40));
  EXPECT_THAT(PollEvents(), testing::ElementsAre(40));
  EXPECT_THAT(PollEvents(), testing::IsEmpty());
}

TEST_P(EventRingTest, SkipsASectorThatRefusesWrites) {
  std::optional<SectorNumber> refused_sector;
  InterceptFirst([&](const LunCommand& command, CommandPlan& plan) {
    if (command.kind == Command::Kind::kCompareAndWrite &&
        command.data[kSectorSize - kRecordCapacity] == static_cast<uint8_t>(EventList::kType)) {
      refused_sector = refused_sector.value_or(command.sector);
      plan.is_refused = command.sector == refused_sector;
    }
  });
  for (int number = 0; number < 40; ++number) {
    ASSERT_OK(RecordEvent(number));
    EXPECT_THAT(PollEvents(), testing::ElementsAre(number));
  }
}

TEST_P(EventRingTest, NodeThatWasTakenOverWritesNothing) {
  StallFirst();
  world_.RunFor(kLeasePeriod);
  lun_.SetInterceptor([](const LunCommand& /*command*/, CommandPlan& /*plan*/) {});
  EXPECT_FALSE(RecordEvent(0));
  EXPECT_THAT(PollEvents(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Fencing, EventRingTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
