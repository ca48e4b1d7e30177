#include "frontend/callers/request_prediction.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>

namespace diskbound {
namespace {

// The mount has the directory "a", and in it the file "file" and the symbolic link "link".
class RequestPredictionTest : public testing::Test {
 protected:
  static constexpr uint64_t kRootNodeId = 1;

  void BeginCall(int64_t number, const std::vector<std::vector<std::string>>& paths,
                 uint64_t flags = 0, bool may_have_prefix = false) {
    std::vector<CallerPath> parsed;
    parsed.reserve(paths.size());
    for (const std::vector<std::string>& names : paths) {
      parsed.push_back({kRootNodeId, names, /*has_known_start=*/true, may_have_prefix});
    }
    prediction_ = std::make_unique<RequestPrediction>(
        node_ids_, SystemCall{.number = number, .arguments = {0, 0, flags}}, parsed);
  }
  bool SendQuery(uint64_t node_id) { return prediction_->ConsumeAttributeQuery(node_id); }
  bool SendLookup(uint64_t parent, const std::string& name, uint64_t node_id, uint32_t mode = 0) {
    const bool is_predicted = prediction_->ConsumeLookup(parent, name);
    if (is_predicted) {
      prediction_->RecordLookupReply(node_id, mode);
    }
    return is_predicted;
  }
  bool EnterDirectory() {
    return SendLookup(kRootNodeId, "a", directory_, S_IFDIR) && SendQuery(directory_);
  }
  bool LookUpFile() { return SendLookup(directory_, "file", file_, S_IFREG); }
  // Whether the first request of another call would be accepted.
  bool AcceptsAnyQuery() {
    return SendQuery(kRootNodeId) || SendQuery(directory_) || SendQuery(file_) || SendQuery(link_);
  }

  NodeIdTable node_ids_{{BlockNumber(10), 1}};
  const uint64_t directory_ = node_ids_.AddLookup({{BlockNumber(11), 1}, kRootNodeId});
  const uint64_t file_ = node_ids_.AddLookup({{BlockNumber(12), 1}});
  const uint64_t link_ = node_ids_.AddLookup({{BlockNumber(13), 1}});
  std::unique_ptr<RequestPrediction> prediction_;
};

TEST_F(RequestPredictionTest, EachRequestOfAStatIsPredictedOnce) {
  BeginCall(SYS_statx, {{"a", "file"}});
  EXPECT_TRUE(EnterDirectory() && LookUpFile() && SendQuery(file_));
  EXPECT_FALSE(AcceptsAnyQuery());
}

TEST_F(RequestPredictionTest, OtherNamesAndDirectoriesAreNotPredicted) {
  BeginCall(SYS_statx, {{"a", "file"}});
  EXPECT_FALSE(AcceptsAnyQuery());
  EXPECT_FALSE(SendLookup(kRootNodeId, "file", 0));
  EXPECT_FALSE(SendLookup(directory_, "a", 0));
}

TEST_F(RequestPredictionTest, PathDescriptorGetsNoQuery) {
  BeginCall(SYS_openat, {{"a", "file"}}, O_PATH);
  EXPECT_TRUE(EnterDirectory() && LookUpFile());
  EXPECT_FALSE(AcceptsAnyQuery());
}

TEST_F(RequestPredictionTest, FailedCallLeavesNoQuery) {
  BeginCall(SYS_mkdirat, {{"a", "file"}});
  EXPECT_TRUE(EnterDirectory() && LookUpFile());
  EXPECT_FALSE(AcceptsAnyQuery());
  BeginCall(SYS_unlinkat, {{"a", "missing"}});
  EXPECT_TRUE(EnterDirectory() && SendLookup(directory_, "missing", 0));
  EXPECT_FALSE(AcceptsAnyQuery());
}

TEST_F(RequestPredictionTest, CreateChecksItsDirectoryAndItsFile) {
  BeginCall(SYS_openat, {{"a", "file"}}, O_CREAT | O_WRONLY);
  EXPECT_TRUE(EnterDirectory() && SendQuery(directory_) && SendLookup(directory_, "file", 0));
  prediction_->RecordCreation(file_);
  EXPECT_TRUE(SendQuery(file_));
  EXPECT_FALSE(AcceptsAnyQuery());
}

TEST_F(RequestPredictionTest, RenameWalksBothPaths) {
  BeginCall(SYS_renameat2, {{"a", "file"}, {"a", "new"}});
  EXPECT_TRUE(EnterDirectory() && SendQuery(kRootNodeId) && EnterDirectory());
  EXPECT_TRUE(LookUpFile() && SendLookup(directory_, "new", 0));
  EXPECT_TRUE(SendQuery(directory_) && SendQuery(directory_));
  EXPECT_FALSE(AcceptsAnyQuery());
}

TEST_F(RequestPredictionTest, LinkChecksItsSourceAfterBothPaths) {
  BeginCall(SYS_linkat, {{"a", "file"}, {"a", "new"}});
  EXPECT_TRUE(EnterDirectory() && LookUpFile() && SendQuery(kRootNodeId) && EnterDirectory());
  EXPECT_TRUE(SendLookup(directory_, "new", 0) && SendQuery(file_) && SendQuery(directory_));
  EXPECT_FALSE(AcceptsAnyQuery());
}

TEST_F(RequestPredictionTest, LookupIsRepeatedAtMostOnce) {
  BeginCall(SYS_statx, {{"a", "file"}});
  EXPECT_TRUE(EnterDirectory() && LookUpFile() && LookUpFile());
  EXPECT_FALSE(LookUpFile());
}

TEST_F(RequestPredictionTest, PrefixAndDotsAreSkipped) {
  BeginCall(SYS_statx, {{"bind", "mount", "a", ".", "..", "a"}}, 0, /*may_have_prefix=*/true);
  EXPECT_TRUE(EnterDirectory() && SendQuery(directory_) && SendQuery(kRootNodeId));
  EXPECT_TRUE(EnterDirectory());
  EXPECT_FALSE(AcceptsAnyQuery());
}

TEST_F(RequestPredictionTest, SymbolicLinkReplacesItsComponent) {
  BeginCall(SYS_statx, {{"a", "link"}});
  EXPECT_TRUE(EnterDirectory() && SendLookup(directory_, "link", link_, S_IFLNK));
  ASSERT_TRUE(prediction_->FollowLink(link_, {.names = {"file"}}));
  EXPECT_TRUE(SendQuery(directory_) && LookUpFile() && SendQuery(file_));
  EXPECT_FALSE(AcceptsAnyQuery());
}

}  // namespace
}  // namespace diskbound
