// A change of attributes that shares the commit of a new file's data.
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

class AttributeCommitTest : public NodePairTest {};

TEST_P(AttributeCommitTest, OneCommitStoresDataAndAttributesAndReleasesTheLock) {
  const InodeId id = OpenAndAppend(first_, "file", "text").attributes.id;
  const auto commit_count = std::make_shared<size_t>();
  InterceptFirst([=, this](const LunCommand& command, CommandPlan& /*plan*/) {
    *commit_count += IsCommit(command) ? 1 : 0;
  });
  ASSERT_OK(Run(first_.SetAttributes(root_, id, {.modification_time = 7})));
  EXPECT_EQ(*commit_count, 1);
  StallFirst();
  const Instant start_time = world_.Now();
  EXPECT_EQ(ReadText(second_, "file"), "text");
  EXPECT_EQ(Run(second_.GetAttributes(id)).value().modification_time, 7);
  EXPECT_LT(world_.Now() - start_time, kLeasePeriod / 100);
}

TEST_P(AttributeCommitTest, RefusedChangeKeepsTheWrites) {
  const OpenedFile file = OpenAndAppend(first_, "file", "text");
  const Credentials other_user = {.uid = 1, .gid = 1};
  EXPECT_EQ(
      RunForErrno(first_.SetAttributes(other_user, file.attributes.id, {.modification_time = 7})),
      EPERM);
  ASSERT_OK(Run(Append(first_, file.handle, "s")));
  ASSERT_OK(Run(first_.Flush(file.handle)));
  EXPECT_EQ(ReadText(second_, "file"), "texts");
}

INSTANTIATE_TEST_SUITE_P(Fencing, AttributeCommitTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
