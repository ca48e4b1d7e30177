// A directory's attributes come from two records, and must be those of one instant (bug 1262).
#include "support/contention_fixture.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

// Node 0 reads the attributes. The parameter says whether it is a slow node.
class DirectorySnapshotTest : public ContentionFixture, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kClusterSize = 3;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StartNodes(kClusterSize));
    directory = MakeNode(1, {root, "directory"}, S_IFDIR | 0755)->id;
    if (GetParam()) {
      SlowDownFirstNode();
    }
  }

  // Sets the access time to a new value, and with `sets_both_times` the modification time too.
  Task<Status> SetTimes(Filesystem& filesystem, bool sets_both_times) {
    AttributeChanges changes = {.access_time = ++change_count};
    if (sets_both_times) {
      changes.modification_time = changes.access_time;
    }
    CO_RETURN_IF_ERROR(co_await filesystem.SetAttributes(caller, directory, changes));
    co_return Status();
  }

  // Returns the attributes that node 0 reads while `writer_count` peers repeat `step`.
  std::vector<Attributes> CollectSnapshots(size_t writer_count, const Step& step) {
    std::vector<Attributes> snapshots;
    StartLoop(0, [&](Filesystem& filesystem, std::string /*name*/) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const Attributes snapshot, co_await filesystem.GetAttributes(directory));
      snapshots.push_back(snapshot);
      co_return Status();
    });
    for (size_t index = 1; index <= writer_count; ++index) {
      StartLoop(index, step);
    }
    StopLoopsAfter(20s);
    for (const LoopResult& loop : loops) {
      EXPECT_EQ(loop.error_count, 0);
      EXPECT_GE(loop.success_count, 10);
      EXPECT_LT(loop.max_step_time / 1ms, 5000);
    }
    return snapshots;
  }

  InodeId directory;
  int64_t change_count = 0;
};

TEST_P(DirectorySnapshotTest, ChangeOfBothRecordsIsAtomic) {
  const Step step = [this](Filesystem& filesystem, const std::string& /*name*/) {
    return SetTimes(filesystem, /*sets_both_times=*/true);
  };
  for (const Attributes& snapshot : CollectSnapshots(kClusterSize - 1, step)) {
    ASSERT_EQ(snapshot.access_time, snapshot.modification_time);
  }
}

TEST_P(DirectorySnapshotTest, AlternatingChangesOfTheRecordsAppearInOrder) {
  std::set<std::pair<int64_t, int64_t>> expected_times;
  const auto record_times = [&](Filesystem& filesystem) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Attributes current, co_await filesystem.GetAttributes(directory));
    expected_times.emplace(current.access_time, current.modification_time);
    co_return Status();
  };
  const Step step = [&](Filesystem& filesystem, std::string name) -> Task<Status> {
    const EntryName entry = {directory, std::move(name)};
    CO_RETURN_IF_ERROR(co_await record_times(filesystem));
    CO_RETURN_IF_ERROR(co_await SetTimes(filesystem, /*sets_both_times=*/false));
    CO_RETURN_IF_ERROR(co_await record_times(filesystem));
    CO_RETURN_IF_ERROR(co_await filesystem.MakeNode(caller, entry, S_IFREG));
    co_return co_await record_times(filesystem);
  };
  for (const Attributes& snapshot : CollectSnapshots(/*writer_count=*/1, step)) {
    ASSERT_TRUE(expected_times.contains({snapshot.access_time, snapshot.modification_time}));
  }
}

INSTANTIATE_TEST_SUITE_P(IsReaderSlow, DirectorySnapshotTest, testing::Bool(),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace diskbound
