#include "tools/fsck/scrub.h"

#include "tools/admin/status.h"
#include "tools/fsck/recorded_scrub.h"
#include "unit/tools/fsck/damage_cases.h"

namespace diskbound {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class ScrubTest : public testing::Test, public SampleVolume {
 protected:
  std::vector<std::string> FindDamagedPaths() {
    report = runtime.Run(ScrubVolume(volume)).value();
    std::vector<std::string> paths;
    paths.reserve(report.problems.size());
    for (const Problem& problem : report.problems) {
      paths.push_back(problem.path);
    }
    return paths;
  }

  // Acts as a node that changes the volume just before the first read of `sector`.
  void ChangeBeforeRead(SectorNumber sector, std::function<void()> change) {
    device.intercept = [=, this](const Command& command) {
      if (command.sector == sector && !std::exchange(has_changed, true)) {
        change();
      }
      return std::nullopt;
    };
  }

  // Makes the change time of every inode older than ScrubReport::min_change_time.
  void AdvanceClocks() {
    const auto sleep = [&]() -> Task<> { co_await runtime.Sleep(std::chrono::seconds(1)); };
    runtime.Run(sleep());
    Edit<Slot>(Superblock::GetSlotAddress(kLiveSlot),
               [&](Slot& slot) { slot.statistics.wall_time = runtime.GetWallTime(); });
  }

  ScrubReport report;
  bool has_changed = false;
  SectorNumber data_sector = GetFirstSector(GetInode(file).extents[1].block);
};

TEST_F(ScrubTest, ReadsAllReachableDataAndNeverWrites) {
  const auto sectors = device.sectors;
  EXPECT_THAT(FindDamagedPaths(), IsEmpty());
  EXPECT_EQ(report.inode_count, kTileCount + 8);
  // The tiles, the file, the scene with its 10 nodes, and twice the linked file with its
  // attributes.
  EXPECT_EQ(report.read_bytes, (2 * kTileCount + 6 + 70 + 2 * 3) * kBlockSize);
  EXPECT_TRUE(sectors == device.sectors);
}

TEST_F(ScrubTest, FindsWhatMovesIntoAVisitedDirectory) {
  FlipBit(data_sector);
  FlipBit(GetFirstSector(GetInode(scene).extents[0].block));
  ChangeBeforeRead(outer.GetAddress(kRootBucketIndex).sector, [&] {
    RemoveEntry(outer, "inner");
    AddEntry(root, {"moved", inner, DT_DIR});
    EditInode(inner, [&](Inode& inode) { inode.parent = root; });
  });
  EXPECT_THAT(FindDamagedPaths(), UnorderedElementsAre("/scene", "/moved/file"));
  has_changed = false;
  ChangeBeforeRead(inner.GetAddress(kRootBucketIndex).sector, [&] {
    RemoveEntry(inner, "file");
    AddEntry(root, {"file", file, DT_REG});
  });
  EXPECT_THAT(FindDamagedPaths(), UnorderedElementsAre("/scene", "/file"));
}

TEST_F(ScrubTest, FindsAMovedDirectoryWithoutLeafDigests) {
  AdvanceClocks();
  FlipBit(data_sector);
  ChangeBeforeRead(outer.GetAddress(kRootBucketIndex).sector, [&] {
    RemoveEntry(outer, "inner");
    AddEntry(root, {"moved", inner, DT_DIR});
    EditInode(inner, [&](Inode& inode) { inode.parent = root; });
  });
  report = runtime.Run(ScrubVolume(volume, {.max_leaf_count = 2})).value();
  EXPECT_THAT(report.problems, ElementsAre(testing::Field(&Problem::path, "/moved/file")));
  EXPECT_LE(report.inode_count, kTileCount + 8);
}

TEST_F(ScrubTest, VerifiesOnlyThePath) {
  FlipBit(data_sector);
  FlipBit(GetFirstSector(GetInode(scene).extents[0].block));
  for (const char* path : {"/outer", "outer//inner/", "/outer/inner/file"}) {
    report = runtime.Run(ScrubVolume(volume, {.path = path})).value();
    EXPECT_THAT(report.problems, ElementsAre(testing::Field(&Problem::path, "/outer/inner/file")));
  }
  EXPECT_EQ(report.inode_count, 1);
  EXPECT_TRUE(HasErrorCode(runtime.Run(ScrubVolume(volume, {.path = "/out"})), ENOENT));
}

TEST_F(ScrubTest, ResumesFromItsCheckpointAndStoresItsResult) {
  constexpr size_t kFileCount = 1500;
  AdvanceClocks();
  std::set<SectorNumber> unread_sectors;
  const auto add_file = [&](InodeId directory, size_t index) {
    return GetFirstSector(GetInode(AddFile(directory, std::to_string(index))).extents[0].block);
  };
  const std::array directories = {AddDirectory(root, "first"), AddDirectory(root, "second")};
  for (size_t index = 0; index < kFileCount; ++index) {
    unread_sectors.insert(add_file(directories.at(index % 2), index));
  }
  FlipBit(*unread_sectors.begin());
  size_t remaining_count = 0;
  device.intercept = [&](const Command& command) -> std::optional<IoStatus> {
    if (command.priority == Priority::kData && remaining_count-- == 0) {
      remaining_count = 0;
      return IoStatus::kReservationConflict;
    }
    unread_sectors.erase(command.sector);
    return std::nullopt;
  };
  const auto scrub = [&](size_t read_count, const std::string& path = "/") {
    remaining_count = read_count;
    return runtime.Run(RunRecordedScrub(volume, {.path = path, .bandwidth = 100'000}, true));
  };
  const auto get_status = [&] {
    StatusMonitor monitor(volume);
    return runtime.Run(monitor.Observe()).value();
  };
  for (const size_t first_index : {kFileCount, 2 * kFileCount}) {
    ASSERT_FALSE(scrub(kFileCount * 2 / 5));
    EXPECT_FALSE(get_status().last_scrub);
    EXPECT_TRUE(get_status().unfinished_scrub);
    // Splits leaves on both sides of the checkpoint.
    for (size_t index = 0; index < kFileCount / 10; ++index) {
      add_file(directories.at(index % 2), first_index + index);
    }
    EXPECT_FALSE(scrub(SIZE_MAX, "/outer").value().is_resumed);
  }
  const RecordedScrub last = scrub(SIZE_MAX).value();
  EXPECT_TRUE(last.is_resumed);
  EXPECT_LT(last.report.inode_count, kFileCount);
  EXPECT_THAT(unread_sectors, IsEmpty());
  EXPECT_GE(get_status().last_scrub.value().problem_count, 1);
  EXPECT_FALSE(get_status().unfinished_scrub);
  EXPECT_FALSE(scrub(SIZE_MAX).value().is_resumed);
}

// Bug 217.
TEST_F(ScrubTest, ResumedScrubAllowsForTheSlowestClock) {
  AdvanceClocks();
  FlipBit(data_sector);
  const auto resume_scrub = [&](int64_t min_change_time) {
    const ScrubOptions options = {.first_position = "\xff", .min_change_time = min_change_time};
    return runtime.Run(ScrubVolume(volume, options)).value().problem_count;
  };
  EXPECT_EQ(resume_scrub(INT64_MAX), 0);
  // A checkpoint of release 0.4.0 has no time.
  EXPECT_EQ(resume_scrub(0), 1);
  Edit<Slot>(Superblock::GetSlotAddress(kLiveSlot),
             [](Slot& slot) { slot.statistics.wall_time = 0; });
  EXPECT_EQ(resume_scrub(INT64_MAX), 1);
}

TEST_F(ScrubTest, DoesNotChaseNewFiles) {
  ChangeBeforeRead(data_sector, [&] {
    const InodeId id = AddFile(root, "new");
    FlipBit(GetFirstSector(GetInode(id).extents[0].block));
    EditInode(id, [&](Inode& inode) {
      inode.creator = live;
      inode.creator_report_number = 10;
    });
  });
  EXPECT_THAT(FindDamagedPaths(), IsEmpty());
}

TEST_F(ScrubTest, AcceptsBlocksThatTheDeviceGainsMeanwhile) {
  ChangeBeforeRead(inner.GetAddress().sector, [&] {
    const BlockNumber block = superblock.GetFirstBlock(volume.GetMaxGroupCount() + 1) + 100;
    device.Resize(128 << 20);
    for (size_t index = 0; index < 2 * kSectorsPerBlock; ++index) {
      device.sectors[GetFirstSector(block) + index] = device.GetSector(data_sector + index);
    }
    EditInode(file, [&](Inode& inode) { inode.extents[1].block = block; });
  });
  EXPECT_THAT(FindDamagedPaths(), IsEmpty());
  EXPECT_TRUE(has_changed);
}

TEST_F(ScrubTest, NamesDamagedFiles) {
  FlipBit(data_sector);
  FlipBit(GetFirstSector(GetInode(scene).extents[1].block));
  FlipBit(GetFirstSector(GetInode(linked).extended_attributes.block));
  FlipBit(FindLeaf(tiles, "0.png").sector);
  FlipBit(AddFile(outer, "inode").GetAddress().sector);
  FlipBit(AddDirectory(outer, "bucket").GetAddress(kRootBucketIndex).sector);
  EXPECT_THAT(FindDamagedPaths(),
              UnorderedElementsAre("/outer/inner/file", "/scene", "/linked", "/outer/inner/link",
                                   "/tiles", "/outer/inode", "/outer/bucket"));
}

TEST_F(ScrubTest, ListsFilesWithTheMarkOrAVoidLock) {
  EditInode(file, [](Inode& inode) { inode.has_lost_writes = true; });
  EditInode(scene, [&](Inode& inode) { inode.writer = quarantined; });
  EditInode(linked, [&](Inode& inode) { inode.writer = live; });
  StartHeartbeats(kLiveSlot);
  EXPECT_THAT(FindDamagedPaths(), IsEmpty());
  EXPECT_THAT(report.lost_write_paths, UnorderedElementsAre("/outer/inner/file", "/scene"));
}

TEST_F(ScrubTest, IgnoresBlocksThatWereFreedAndReused) {
  ChangeBeforeRead(data_sector, [&] {
    EditInode(file, [&](Inode& inode) { inode.extents[1] = AddData(2, 2); });
    FlipBit(data_sector);
  });
  EXPECT_THAT(FindDamagedPaths(), IsEmpty());
  EXPECT_TRUE(has_changed);
  EXPECT_THAT(report.unverified_paths, IsEmpty());
}

TEST_F(ScrubTest, NoticesCommitOfIntentThatWasPending) {
  Inode changed = GetInode(file);
  changed.extents[1] = AddData(2, 2);
  PutIntent(file.GetAddress(), {live, 1}, EncodeBody(changed));
  ChangeBeforeRead(data_sector, [&] {
    Put(superblock.GetJournalAddress(live), Journal{.last_sequence = 1});
    FlipBit(data_sector);
  });
  EXPECT_THAT(FindDamagedPaths(), IsEmpty());
  EXPECT_TRUE(has_changed);
}

TEST_F(ScrubTest, IsNotMisledByPrunedAbort) {
  const RecordAddress bucket = inner.GetAddress(kRootBucketIndex);
  const auto original = Get<LeafBucket>(bucket);
  PutIntent(bucket, {live, 1}, EncodeBody(LeafBucket()));
  FlipBit(data_sector);
  ChangeBeforeRead(superblock.GetJournalAddress(live).sector, [&] {
    Put(bucket, original);
    Put(superblock.GetJournalAddress(live), Journal{.last_sequence = 1, .max_pruned_sequence = 1});
  });
  EXPECT_THAT(FindDamagedPaths(), ElementsAre("/outer/inner/file"));
}

TEST_F(ScrubTest, IgnoresFileThatWasDeleted) {
  ChangeBeforeRead(file.GetAddress().sector, [&] {
    RemoveEntry(inner, "file");
    Put(file.GetAddress(), Tombstone());
  });
  EXPECT_THAT(FindDamagedPaths(), IsEmpty());
  EXPECT_TRUE(has_changed);
}

TEST_F(ScrubTest, DoesNotTakeARefusedReadOfTheParentRecordForADeletion) {
  const auto scrub_with_refusal = [&](RecordAddress damaged, RecordAddress parent) {
    FlipBit(damaged.sector);
    int read_count = 0;
    device.intercept = [&](const Command& command) {
      const bool is_refused = command.sector == parent.sector && ++read_count % 2 == 0;
      return is_refused ? std::optional(IoStatus::kFailed) : std::nullopt;
    };
    std::vector<std::string> paths = FindDamagedPaths();
    device.intercept = nullptr;
    FlipBit(damaged.sector);
    return paths;
  };
  const RecordAddress bucket = inner.GetAddress(kRootBucketIndex);
  EXPECT_THAT(scrub_with_refusal(file.GetAddress(), bucket), ElementsAre("/outer/inner/file"));
  EXPECT_THAT(scrub_with_refusal(bucket, inner.GetAddress()), ElementsAre("/outer/inner"));
  EXPECT_THAT(scrub_with_refusal(GetTileBucket(0), tiles.GetAddress(kRootBucketIndex)),
              ElementsAre("/tiles"));
}

TEST_F(ScrubTest, ReportsAWrongParentButNoConcurrentRename) {
  const auto set_parent = [&](InodeId parent) {
    EditInode(inner, [&](Inode& inode) { inode.parent = parent; });
  };
  ChangeBeforeRead(inner.GetAddress().sector, [&] {
    RemoveEntry(outer, "inner");
    AddEntry(root, {"moved", inner, DT_DIR});
    set_parent(root);
  });
  EXPECT_THAT(FindDamagedPaths(), IsEmpty());
  set_parent(outer);
  EXPECT_THAT(FindDamagedPaths(), ElementsAre("/moved"));
}

TEST_F(ScrubTest, FollowsBucketsThatMerged) {
  const InodeId tile = ListDirectory(tiles).at("0.png");
  FlipBit(GetFirstSector(GetInode(tile).extents[0].block));
  ChangeBeforeRead(GetTileBucket(0).sector, [&] {
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      Put(GetTileBucket(index), Tombstone());
    }
    Put(tiles.GetAddress(kRootBucketIndex), LeafBucket{{{"0.png", tile, DT_REG}}});
  });
  EXPECT_THAT(FindDamagedPaths(), ElementsAre("/tiles/0.png"));
}

TEST_F(ScrubTest, ConfirmsDamageInFileThatChangesElsewhere) {
  FlipBit(data_sector);
  const SectorNumber other_sector = GetFirstSector(GetInode(file).extents[0].block);
  SectorNumber trigger_sector = other_sector;
  device.intercept = [&](const Command& command) {
    if (command.sector == trigger_sector) {
      EditInode(file, [](Inode& inode) { ++inode.change_time; });
    }
    return std::nullopt;
  };
  EXPECT_THAT(FindDamagedPaths(), ElementsAre("/outer/inner/file"));

  trigger_sector = data_sector;
  EXPECT_THAT(FindDamagedPaths(), IsEmpty());
  EXPECT_THAT(report.unverified_paths, ElementsAre("/outer/inner/file"));
}

TEST_F(ScrubTest, ReportsDamageThatHidesAFileFromNodes) {
  EditInode(scene, [](Inode& inode) { inode.link_count = 0; });
  EXPECT_THAT(FindDamagedPaths(), ElementsAre("/scene"));

  EditInode(scene, [](Inode& inode) { inode.link_count = 1; });
  PutIntent(file.GetAddress(), {live, 1}, EncodeBody(GetInode(file)));
  FlipBit(superblock.GetJournalAddress(live).sector);
  ASSERT_THAT(FindDamagedPaths(), ElementsAre("/"));
  EXPECT_EQ(report.problems[0].type, ProblemType::kMissingJournal);
}

TEST_F(ScrubTest, KeepsToBandwidth) {
  constexpr uint64_t kBandwidth = 4096;
  report = runtime.Run(ScrubVolume(volume, {.bandwidth = kBandwidth})).value();
  EXPECT_EQ(runtime.Now(), std::chrono::seconds(report.read_bytes / kBandwidth));
}

TEST(ScrubDamageTest, EndsOnEveryKindOfDamage) {
  for (const DamageCase& damage : GetDamageCases()) {
    SampleVolume volume;
    damage.inject(volume);
    const ScrubReport report = volume.runtime.Run(ScrubVolume(volume.volume)).value();
    EXPECT_GE(report.problem_count, damage.lost_file_count) << damage.name;
  }
}

}  // namespace
}  // namespace diskbound
