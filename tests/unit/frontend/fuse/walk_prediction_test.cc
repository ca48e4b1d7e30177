#include "frontend/fuse/workarounds/walk_prediction.h"

#include <gtest/gtest.h>

#include "frontend/fuse/workarounds/lookup_history.h"

namespace diskbound {
namespace {

std::optional<PredictedNames> PredictAfterA(const std::vector<std::string>& paths) {
  return PredictNames(paths, "a");
}

TEST(WalkPredictionTest, PredictsTheComponentsBeforeTheLast) {
  EXPECT_EQ(PredictAfterA({"/mnt/a//b/./c/tile"}), PredictedNames({"b", "c"}));
  EXPECT_EQ(PredictAfterA({"a/tile"}), PredictedNames());
  EXPECT_EQ(PredictAfterA({"", "a/b/"}), PredictedNames());
}

TEST(WalkPredictionTest, PredictsOnlyWhatAllOccurrencesShare) {
  EXPECT_EQ(PredictAfterA({"a/b/c/tile", "a/b/d/tile"}), PredictedNames({"b"}));
  EXPECT_EQ(PredictAfterA({"a/a/tile"}), PredictedNames());
}

TEST(WalkPredictionTest, PredictsNothingIfNoRequestMayFollow) {
  for (const std::string path : {"a", "a/", "a/.", "a/..", "a/../b", "a/b/a", "b/c", ""}) {
    EXPECT_FALSE(PredictAfterA({path})) << path;
  }
  EXPECT_FALSE(PredictAfterA({"a/tile", "b/a"}));
  EXPECT_FALSE(PredictAfterA({"a/" + std::string(2000, 'x')}));
}

TEST(WalkPredictionTest, PredictionEndsAtTheFirstOtherRequest) {
  constexpr pid_t kThreadId = 7;
  LookupHistory history;
  const auto start_walk = [&] {
    history.StartLookup(kThreadId, 1, "a");
    history.SetPrediction(kThreadId, {"b"});
    history.FinishLookup(kThreadId, 2);
  };
  const auto is_predicted = [&](uint64_t parent_node_id, const std::string& name) {
    history.StartLookup(kThreadId, parent_node_id, name);
    return history.IsPredicted(kThreadId);
  };
  start_walk();
  EXPECT_TRUE(is_predicted(2, "b"));
  EXPECT_FALSE(is_predicted(2, "b"));
  start_walk();
  EXPECT_FALSE(is_predicted(3, "b"));
  start_walk();
  EXPECT_FALSE(is_predicted(2, "c"));
  start_walk();
  history.EndSequence(kThreadId);
  EXPECT_FALSE(is_predicted(2, "b"));
}

}  // namespace
}  // namespace diskbound
