#include "node/volume/damage_log_filter.h"

#include <gmock/gmock.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/ringbuffer_sink.h>

#include "node/volume/immutable_block.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class DamageLogFilterTest : public testing::Test {
 protected:
  // Returns the messages that have passed so far.
  std::vector<std::string> Log(std::chrono::seconds time, const std::string& text) {
    logger_.log(spdlog::log_clock::time_point(time), {}, spdlog::level::err, text);
    std::vector<std::string> texts;
    for (const auto& message : output_->last_raw()) {
      texts.emplace_back(message.payload.begin(), message.payload.end());
    }
    return texts;
  }

  const std::string first_ = MakeChecksumError(BlockNumber(1)).value().message;
  const std::string second_ = "inode 5: " + MakeChecksumError(BlockNumber(2)).value().message;

 private:
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> output_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(100);
  spdlog::logger logger_{"test", std::make_shared<DamageLogFilter>(output_)};
};

TEST_F(DamageLogFilterTest, PassesEachAddressOncePerInterval) {
  for (std::chrono::seconds time = 0s; time < 60s; ++time) {
    Log(time, first_);
    ASSERT_THAT(Log(time, second_), ElementsAre(first_, second_));
  }
  EXPECT_THAT(Log(60s, first_),
              ElementsAre(first_, second_, first_ + " (59 identical messages were dropped)"));
  EXPECT_EQ(Log(120s, first_).back(), first_);
}

TEST_F(DamageLogFilterTest, PassesDamageAfterTheClockStepsBack) {
  Log(3600s, first_);
  EXPECT_THAT(Log(0s, first_), ElementsAre(first_, first_));
}

TEST_F(DamageLogFilterTest, PassesOtherRepeatedMessages) {
  Log(0s, "path failed");
  EXPECT_THAT(Log(0s, "path failed"), ElementsAre("path failed", "path failed"));
}

}  // namespace
}  // namespace diskbound
