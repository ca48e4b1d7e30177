// Tree removal with many more directories than the orphan queue has entries.
#include <gtest/gtest-spi.h>

#include "base/coverage.h"
#include "format/reserved_records.h"
#include "support/project_fixture.h"
#include "testing/simulator/volume_view.h"

namespace diskbound {
namespace {

class RemovalProgressTest : public ProjectFixture {
 protected:
  static constexpr uint32_t kQueueRecordCount = 4;
  static constexpr size_t kQueueCapacity = kQueueRecordCount * OrphanQueue::kCapacity;

  ~RemovalProgressTest() override { process_.Crash(); }

  void SetUp() override {
    ASSERT_OK(Run(
        FormatVolume(process_, first_device_,
                     {.slot_count = 4, .force = true, .orphan_record_count = kQueueRecordCount})));
    ASSERT_OK(Run(first_.Mount()));
    ASSERT_OK(Run(second_.Mount()));
    MakeProjects({"p"});
  }

  InodeId CreateEntry(InodeId parent, const std::string& name, uint32_t type = S_IFDIR) {
    return Run(first_.MakeNode(root_, {parent, name}, type | 0755)).value().id;
  }
  // Creates `count` directories "N" in the new directory "p/`name`", each with "log" and
  // "output/tile".
  void CreateJobs(const std::string& name, size_t count) {
    const InodeId top = CreateEntry(GetId("p"), name);
    for (size_t index = 0; index < count; ++index) {
      const InodeId job = CreateEntry(top, std::to_string(index));
      CreateEntry(job, "log", S_IFREG);
      CreateEntry(CreateEntry(job, "output"), "tile", S_IFREG);
    }
  }
  // Creates "p/t" with `chain_count` chains of `depth` directories. Each of those also has
  // `side_count` subdirectories with a file.
  void CreateChains(size_t chain_count, size_t depth, size_t side_count) {
    const InodeId top = CreateEntry(GetId("p"), "t");
    for (size_t chain = 0; chain < chain_count; ++chain) {
      InodeId directory = CreateEntry(top, std::to_string(chain));
      for (size_t level = 0; level < depth; ++level) {
        for (size_t index = 0; index < side_count; ++index) {
          CreateEntry(CreateEntry(directory, std::to_string(index)), "file", S_IFREG);
        }
        directory = CreateEntry(directory, "next");
      }
    }
  }
  void RemoveTree(const std::string& path, Filesystem& node) {
    ASSERT_OK(Run(node.RemoveTree(root_, GetEntry(path))));
  }

  template <typename Body>
  void EditRecord(RecordAddress address, const std::function<void(Body&)>& edit) {
    const VolumeView view(lun_.GetStore(), first_.GetSuperblock());
    Body body = view.ReadRecord<Body>(address).value();
    edit(body);
    const RecordImage image = {.allocation_id = address.allocation_id,
                               .body = EncodeBody(body),
                               .tag = view.ReadImage(address.sector)->tag};
    lun_.GetStore().Write(address.sector,
                          EncodeRecord(image, first_.GetSuperblock().volume_key, address.sector));
  }
  // Like RemoveTree of each subdirectory below the bucket `address`, without a queue entry.
  void DetachOffline(RecordAddress address, uint32_t epoch, std::vector<InodeBlock>& detached) {
    const VolumeView view(lun_.GetStore(), first_.GetSuperblock());
    if (const auto interior = view.ReadRecord<InteriorBucket>(address)) {
      for (size_t index = 0; index < kSectorsPerBlock; ++index) {
        DetachOffline(interior->children.GetAddress(index), epoch, detached);
      }
      return;
    }
    EditRecord<LeafBucket>(address, [&](LeafBucket& leaf) {
      for (; !leaf.entries.empty(); leaf.RemoveInPlace(0, epoch)) {
        detached.push_back({leaf.entries.front().inode.block});
        EditRecord<Inode>(leaf.entries.front().inode.GetAddress(), [&](Inode& inode) {
          inode.link_count = 0;
          inode.is_removed_tree = true;
          inode.former_project = kAllProjects;
          inode.former_epoch = epoch;
        });
      }
    });
  }
  // Leaves the volume as bug 2711 of release 0.4.0 does: the subdirectories of "p/t" are removed
  // trees that occupy every entry of the queue of `first_`.
  void FillQueueWithTrees() {
    CreateJobs("enable", 1);
    RemoveTree("p/enable", first_);
    WaitForReclamation();
    const InodeId top = GetId("p/t");
    ASSERT_OK(Run(first_.Unmount()));
    ASSERT_OK(Run(second_.Unmount()));
    const Superblock& superblock = first_.GetSuperblock();
    const VolumeView view(lun_.GetStore(), superblock);
    std::vector<InodeBlock> detached;
    DetachOffline(top.GetAddress(kRootBucketIndex),
                  view.ReadRecord<EpochRecord>(GetEpochAddresses(superblock).front())->epoch,
                  detached);
    ASSERT_EQ(detached.size(), kQueueCapacity);
    for (uint32_t record = 0; record < kQueueRecordCount; ++record) {
      EditRecord<OrphanQueue>(
          superblock.GetOrphanQueueAddress(SlotIndex(0), record), [&](OrphanQueue& queue) {
            const auto begin = detached.begin() + record * OrphanQueue::kCapacity;
            queue.inodes.assign(begin, begin + OrphanQueue::kCapacity);
          });
    }
    ASSERT_OK(Run(restarted_.Mount()));
  }

  // Checks the volume until only `inode_count` inodes remain, for at most `timeout`.
  void ExpectFreedWithin(Duration timeout, uint64_t inode_count = 1) {
    const Instant deadline = world_.Now() + timeout;
    CheckReport report;
    do {
      world_.RunFor(kLeasePeriod / 8);
      report = CheckVolume();
    } while (world_.Now() < deadline &&
             (report.used_inode_count != inode_count || report.orphan_inode_count > 0));
    EXPECT_EQ(report.used_inode_count, inode_count);
    EXPECT_EQ(report.orphan_inode_count, 0);
  }
  // Returns the parent of each directory below `id`, which is in a snapshot.
  std::map<InodeId, InodeId> ReadParents(InodeId id) {
    const auto listing = Run(second_.ListDirectory(root_, id)).value();
    std::map<InodeId, InodeId> parents = {{id, listing->parent}};
    for (const DirectoryEntry& entry : listing->entries) {
      const Attributes child = Run(second_.Lookup(root_, {id, entry.name})).value();
      if (S_ISDIR(child.mode)) {
        parents.merge(ReadParents(child.id));
      }
    }
    return parents;
  }
  static uint64_t GetSpillCount() { return GetBranchCount("tree_removal.trees_spilled"); }

  // Has the name, and so the slot, of `first_`.
  Filesystem restarted_{process_, first_device_, process_, "first"};
};
INSTANTIATE_TEST_SUITE_P(Fencing, RemovalProgressTest, testing::Bool(), GetFencingModeName);

// Bugs 2662 and 2701.
TEST_P(RemovalProgressTest, WideTreeIsFreed) {
  CreateJobs("t", 4 * kQueueCapacity);
  RemoveTree("p/t", first_);
  ExpectFreedWithin(2 * kLeasePeriod);
}

// Bug 2701: 4,000 directories a second must fit in the modest LUN's 20,000 compare-and-writes.
TEST_P(RemovalProgressTest, OpenBugDirectoryTakesOverFiveCompareAndWrites) {
  constexpr size_t kDirectoryCount = 100;
  const InodeId top = CreateEntry(GetId("p"), "t");
  for (size_t index = 1; index < kDirectoryCount; ++index) {
    CreateEntry(top, std::to_string(index));
  }
  const auto caw_count = std::make_shared<size_t>();
  // Heartbeats lie before the journals.
  const SectorNumber first_sector = first_.GetSuperblock().GetJournalTableSector();
  InterceptFirst([=](const LunCommand& command, CommandPlan& /*plan*/) {
    *caw_count +=
        command.kind == Command::Kind::kCompareAndWrite && command.sector >= first_sector ? 1 : 0;
  });
  RemoveTree("p/t", first_);
  ExpectFreedWithin(2 * kLeasePeriod);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(*caw_count, 5 * kDirectoryCount), "caw_count");
}

TEST_P(RemovalProgressTest, ChainNeedsNoGracePeriodPerLevel) {
  CreateChains(1, 4 * kQueueCapacity, /*side_count=*/0);
  RemoveTree("p/t", first_);
  ExpectFreedWithin(2 * kLeasePeriod);
}

TEST_P(RemovalProgressTest, DeepAndWideTreeIsSpilled) {
  CreateChains(/*chain_count=*/30, /*depth=*/8, /*side_count=*/6);
  const uint64_t spill_count = GetSpillCount();
  RemoveTree("p/t", first_);
  ExpectFreedWithin(6 * kLeasePeriod);
  EXPECT_GT(GetSpillCount(), spill_count);
}

// Bugs 2702 and 2711.
TEST_P(RemovalProgressTest, ManyTreesLeaveRoomForUnlinks) {
  CreateJobs("t", 3 * kQueueCapacity);
  for (size_t index = 0; index < 3 * kQueueCapacity; ++index) {
    RemoveTree(fmt::format("p/t/{}", index), first_);
  }
  ASSERT_OK(Run(first_.RemoveDirectory(root_, GetEntry("p/t"))));
  ExpectFreedWithin(2 * kLeasePeriod);
}

// Bug 2663.
TEST_P(RemovalProgressTest, OneNodeContinuesTheRemovalsOfTwo) {
  CreateJobs("a", 2 * kQueueCapacity);
  CreateJobs("b", 2 * kQueueCapacity);
  RemoveTree("p/a", first_);
  RemoveTree("p/b", second_);
  world_.RunFor(kLeasePeriod / 10);
  ASSERT_OK(Run(first_.Unmount()));
  ASSERT_OK(Run(second_.Unmount()));
  ASSERT_OK(Run(restarted_.Mount()));
  ExpectFreedWithin(3 * kLeasePeriod);
}

TEST_P(RemovalProgressTest, SnapshotIsUnchangedBySpills) {
  CreateChains(/*chain_count=*/30, /*depth=*/3, /*side_count=*/6);
  TakeSnapshot("p", "s");
  const Tree tree = ReadSnapshotTree(first_, "p/.snapshots/s");
  const uint64_t spill_count = GetSpillCount();
  RemoveTree("p/t", first_);
  WaitForReclamation();
  EXPECT_GT(GetSpillCount(), spill_count);
  CheckVolume();
  EXPECT_EQ(ReadSnapshotTree("p/.snapshots/s"), tree);
  // A spill directory is in no snapshot.
  const InodeId top = LookUpPath(second_, "p/.snapshots/s/t")->id;
  const std::map<InodeId, InodeId> parents = ReadParents(top);
  for (const auto& [id, parent] : parents) {
    ASSERT_TRUE(id == top || parents.contains(parent));
  }
  ASSERT_EQ(DeleteSnapshot("p", "s"), 0);
  ExpectFreedWithin(6 * kLeasePeriod);
}

// Bug 2711.
TEST_P(RemovalProgressTest, QueueThatIsFullOfTreesRecovers) {
  CreateJobs("t", kQueueCapacity);
  FillQueueWithTrees();
  ExpectFreedWithin(3 * kLeasePeriod, /*inode_count=*/2);
}

TEST_P(RemovalProgressTest, QueueThatIsFullOfCoveredTreesRecovers) {
  CreateJobs("t", kQueueCapacity);
  TakeSnapshot("p", "s");
  const Tree tree = ReadSnapshotTree("p/.snapshots/s");
  CreateEntry(GetId(""), "file", S_IFREG);
  FillQueueWithTrees();
  ASSERT_OK(Run(restarted_.Unlink(root_, MakeName("file"))));
  WaitForReclamation();
  CheckVolume();
  EXPECT_EQ(ReadSnapshotTree(restarted_, "p/.snapshots/s"), tree);
  ASSERT_OK(
      Run(Projects(restarted_).DeleteSnapshot(root_, LookUpPath(restarted_, "p")->id, {"s"})));
  ExpectFreedWithin(3 * kLeasePeriod, /*inode_count=*/2);
}

}  // namespace
}  // namespace diskbound
