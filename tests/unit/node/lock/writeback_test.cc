// The commits that a node starts because of a lock's age.
#include "base/concurrency.h"
#include "support/node_pair_fixture.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

class WritebackTest : public NodePairTest {
 protected:
  // Appends ten times a second, until the first of those appends is committed.
  Task<Status> AppendUntilCommitted(OpenedFile file) {
    const VolumeView view(lun_.GetStore(), first_.GetSuperblock());
    while (view.ReadRecord<Inode>(file.attributes.id.GetAddress()).value().size == 1) {
      const Instant start_time = world_.Now();
      CO_RETURN_IF_ERROR(co_await Append(first_, file.handle, "n"));
      if (world_.Now() - first_append_time_ > 1s) {
        max_append_time_ = std::max(max_append_time_, world_.Now() - start_time);
      }
      co_await process_.Sleep(100ms);
    }
    co_return Status();
  }

  Instant first_append_time_{};
  Duration max_append_time_{};
};

// Bug 1905. Each commit frees a block of the same group.
TEST_P(WritebackTest, AppendDoesNotWaitForTheCommitsOfAllOtherFiles) {
  std::vector<Task<Status>> appenders;
  for (size_t index = 0; index < 128; ++index) {
    const OpenedFile file = OpenAndAppend(first_, std::to_string(index), "o");
    ASSERT_OK(Run(first_.Sync(file.handle)));
    appenders.push_back(AppendUntilCommitted(file));
  }
  first_append_time_ = world_.Now();
  for (const Status& status : Run(WhenAll(std::move(appenders)))) {
    ASSERT_OK(status);
  }
  EXPECT_LT(max_append_time_, 300ms);
  EXPECT_LT(world_.Now() - first_append_time_, 4s);
}

INSTANTIATE_TEST_SUITE_P(Fencing, WritebackTest, testing::Values(false), GetFencingModeName);

}  // namespace
}  // namespace diskbound
