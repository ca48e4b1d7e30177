// The recall of a directory's path key by a peer's rename.
#include "support/node_pair_fixture.h"

namespace diskbound {
namespace {

// `first_` holds the path key of the directory "job", and its handler records the current name.
class PathKeyTest : public NodePairTest {
 protected:
  void SetUp() override {
    NodePairTest::SetUp();
    const InodeId id = Run(first_.MakeNode(root_, MakeName("job"), S_IFDIR | 0755)).value().id;
    first_.SetPathHandler([this](InodeId recalled) { return RecordName(recalled); });
    key_ = Run(first_.AcquirePathKey(id)).value();
  }

  Task<Status> RecordName(InodeId id) {
    CO_ASSIGN_OR_RETURN(const EntryName entry,
                        co_await first_.FindDirectoryEntry(id, MakeName(name_)));
    name_ = entry.name;
    co_return Status();
  }

  int RenameOnPeer(const std::string& source, const std::string& target,
                   RenameMode mode = RenameMode::kReplace) {
    return RunForErrno(second_.Rename(root_, MakeName(source), MakeName(target), mode));
  }

  PathKey key_;
  std::string name_ = "job";
};

TEST_P(PathKeyTest, RenameReturnsAfterTheHolderHasFoundTheNewName) {
  EXPECT_EQ(RenameOnPeer("job", "done"), 0);
  EXPECT_EQ(name_, "done");
  WriteDurably(second_, "file", "");
  EXPECT_EQ(RenameOnPeer("file", "done", RenameMode::kExchange), 0);
  EXPECT_EQ(name_, "file");
}

TEST_P(PathKeyTest, StalledHolderDelaysARenameBrieflyAndLearnsTheNameAfterItsTakeover) {
  StallFirst();
  const Instant start_time = process_.Now();
  EXPECT_EQ(RenameOnPeer("job", "done"), 0);
  EXPECT_LT(process_.Now() - start_time, std::chrono::seconds(2));
  world_.RunFor(2 * kLeasePeriod);
  Heal();
  EXPECT_EQ(name_, "done");
}

INSTANTIATE_TEST_SUITE_P(Fencing, PathKeyTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound
