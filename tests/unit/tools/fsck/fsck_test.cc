#include "support/reserving_device.h"
#include "tools/fsck/repair.h"
#include "tools/fsck/worker_thread.h"
#include "unit/tools/fsck/damage_cases.h"

namespace diskbound {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

class InjectedDamageTest : public testing::TestWithParam<DamageCase> {};

TEST_P(InjectedDamageTest, IsReportedWithoutWrites) {
  SampleVolume volume;
  GetParam().inject(volume);
  const auto sectors = volume.device.sectors;
  const CheckReport report = volume.Check();
  EXPECT_EQ(GetProblemTypes(report), GetParam().expected_types) << FormatProblems(report);
  EXPECT_TRUE(sectors == volume.device.sectors);
}

TEST_P(InjectedDamageTest, IsReportedAndRepairedByWorkerThreads) {
  SampleVolume volume;
  GetParam().inject(volume);
  EventLoop loop;
  CheckOptions options = {.verify_data = true};
  std::array<std::unique_ptr<WorkerThread>, 3> threads;
  for (std::unique_ptr<WorkerThread>& thread : threads) {
    thread =
        WorkerThread::Start(loop,
                            [&](EventLoop& /*loop*/) -> Task<Result<std::unique_ptr<BlockDevice>>> {
                              co_return std::make_unique<ReservingDevice>(volume.device);
                            })
            .value();
    options.workers.push_back(thread->GetCheckWorker());
  }
  const RepairReport report =
      loop.Run(RepairVolume(loop, volume.device, options, /*were_hosts_reset=*/true)).value();
  EXPECT_EQ(GetProblemTypes(report.before), GetParam().expected_types);
  EXPECT_EQ(FormatProblems(volume.Check()), "");
}

INSTANTIATE_TEST_SUITE_P(Fsck, InjectedDamageTest, testing::ValuesIn(GetDamageCases()),
                         testing::PrintToStringParamName());

class FsckTest : public testing::Test, public SampleVolume {
 protected:
  std::string GetProblems() { return FormatProblems(Check()); }
  void EditJournal(std::function<void(Journal&)> edit) {
    Edit<Journal>(superblock.GetJournalAddress(live), std::move(edit));
  }
};

TEST_F(FsckTest, IgnoresDamagedDataOfDeletedFile) {
  FlipBit(GetFirstSector(GetInode(orphan).extents[0].block));
  EXPECT_EQ(GetProblems(), "");
  FlipBit(GetFirstSector(GetInode(file).extents[0].block));
  EXPECT_THAT(GetProblemTypes(Check()), ElementsAre("bad_checksum"));
}

TEST_F(FsckTest, AccountsForEveryBlockOfCrashedVolume) {
  const CheckReport report = Check();
  EXPECT_EQ(FormatProblems(report), "");
  EXPECT_EQ(report.used_inode_count, kTileCount + 6);
  EXPECT_EQ(report.directory_count, 3);
  EXPECT_EQ(report.orphan_inode_count, 1);
  EXPECT_EQ(report.orphan_block_count, 5);
  EXPECT_THAT(report.pool_runs, ElementsAre(Pair(live, ElementsAre(BlockRun{pool_block, 10}))));
  EXPECT_THAT(report.quarantined_runs,
              ElementsAre(Pair(quarantined, ElementsAre(BlockRun{quarantined_block, 20}))));
  EXPECT_EQ(report.capacity_block_count, 15 * kBlocksPerGroup - 4);
  EXPECT_EQ(report.free_block_count + report.pool_block_count + report.quarantined_block_count +
                report.orphan_block_count + report.used_block_count,
            report.capacity_block_count);
}

TEST_F(FsckTest, ResolvesIntentsThroughTheirJournal) {
  Inode changed = GetInode(file);
  changed.link_count = 7;
  PutIntent(file.GetAddress(), {live, 5}, EncodeBody(changed));
  EXPECT_EQ(GetProblems(), "") << "pending";
  EditJournal([](Journal& journal) { journal = {.last_sequence = 6, .uncommitted_offsets = {1}}; });
  EXPECT_EQ(GetProblems(), "") << "listed as uncommitted";
  EditJournal([](Journal& journal) { journal = {.is_closed = true, .last_sequence = 4}; });
  EXPECT_EQ(GetProblems(), "") << "aborted by the takeover";
  EditJournal([](Journal& journal) { journal = {.last_sequence = 5}; });
  EXPECT_THAT(GetProblems(), HasSubstr("link_count is 7"));
}

TEST_F(FsckTest, AppliesAllocationLogOfJournal) {
  const InodeId committed = {pool_block + 4, 1};
  Put(committed.GetAddress(), Inode{.mode = S_IFREG});
  EditJournal([&](Journal& journal) {
    journal = {
        .usage = {1, 1}, .consumed_runs = {{committed.block, 1}}, .orphans = {{committed.block}}};
  });
  const CheckReport report = Check();
  EXPECT_EQ(FormatProblems(report), "");
  EXPECT_EQ(report.pool_block_count, 9);
  EXPECT_EQ(report.orphan_inode_count, 2);

  Put(superblock.GetAdoptionMarkerAddress(kLiveSlot), AdoptionMarker{live});
  EXPECT_THAT(GetProblems(), HasSubstr("leaked_inode"));
  Put(superblock.GetOrphanQueueAddress(kLiveSlot, 0), OrphanQueue{{{committed.block}}});
  EXPECT_EQ(GetProblems(), "");
}

TEST_F(FsckTest, AcceptsPartlyReclaimedGarbageAndRemovedDirectory) {
  const std::vector<Extent> data = {AddData(9, 1), AddData(3, 1), AddData(3, 1), AddData(0, 1)};
  const InodeId garbage =
      AddInode({.extents = {data[0], AddNode({data[1], AddNode({data[2], data[3]})})},
                .reclaim_cursor = {1, 1, 1}});
  for (size_t index = 0; index < 3; ++index) {
    SetAllocated(data[index].block, 1, false);
  }
  ChangeUsage({.block_count = -3});
  const InodeId removed = AddInode({.mode = S_IFDIR});
  Put(removed.GetAddress(kRootBucketIndex), Tombstone());
  Put(orphan_queue, OrphanQueue{{{garbage.block}, {removed.block}, {orphan.block}}});
  const CheckReport report = Check();
  EXPECT_EQ(FormatProblems(report), "");
  EXPECT_EQ(report.orphan_block_count, 4 + 1 + 5);
}

TEST_F(FsckTest, ReadsFileDataOnlyOnRequest) {
  FlipBit(GetFirstSector(GetInode(file).extents[2].block));
  EXPECT_TRUE(runtime.Run(CheckVolume(runtime, device))->IsClean());
  const CheckReport report = Check();
  ASSERT_EQ(report.problems.size(), 1);
  EXPECT_EQ(report.problems[0].type, ProblemType::kBadChecksum);
  EXPECT_EQ(report.problems[0].path, "/outer/inner/file");
}

TEST_F(FsckTest, BlamesCrossLinkOnFileWithWrongChecksum) {
  for (const auto& [offender, victim] : {std::pair(file, linked), std::pair(linked, file)}) {
    const Inode original = GetInode(offender);
    const BlockNumber block = GetInode(victim).extents[0].block;
    EditInode(offender, [&](Inode& inode) { inode.extents[0].block = block; });
    const CheckReport report = runtime.Run(CheckVolume(runtime, device)).value();
    EXPECT_EQ(report.problems.at(0).type, ProblemType::kCrossLinkedBlock);
    EXPECT_EQ(report.problems.at(0).block, offender.block);
    Put(offender.GetAddress(), original);
  }
}

TEST_F(FsckTest, TreatsUnreadableSectorAsDamage) {
  const SectorNumber sector = FindLeaf(tiles, "0.png").sector;
  const size_t entry_count = Get<LeafBucket>(FindLeaf(tiles, "0.png")).entries.size();
  device.intercept = [&](const Command& command) {
    const bool is_hit = sector - command.sector < command.GetSize() / kSectorSize;
    return is_hit ? std::optional(IoStatus::kFailed) : std::nullopt;
  };
  const CheckReport report = Check();
  EXPECT_THAT(GetProblemTypes(report), ElementsAre("bad_record", "leaked_inode"));
  EXPECT_EQ(report.problem_count, 1 + entry_count);
}

TEST_F(FsckTest, RetriesReadWithoutAnswer) {
  int command_count = 0;
  device.intercept = [&](const Command& /*command*/) {
    return ++command_count == 50 ? std::optional(IoStatus::kUnknown) : std::nullopt;
  };
  EXPECT_EQ(GetProblems(), "");
  EXPECT_GT(command_count, 50);
}

TEST_F(FsckTest, RefusesVolumeWithHeartbeats) {
  StartHeartbeats(kLiveSlot);
  EXPECT_TRUE(HasErrorCode(runtime.Run(CheckVolume(runtime, device)), EBUSY));
}

TEST_F(FsckTest, GivesNoReportWithoutVolume) {
  device.Resize(32 << 20);
  EXPECT_TRUE(HasErrorCode(runtime.Run(CheckVolume(runtime, device)), EUCLEAN));
  device.sectors.clear();
  EXPECT_TRUE(HasErrorCode(runtime.Run(CheckVolume(runtime, device)), EMEDIUMTYPE));
}

TEST_F(FsckTest, LimitsListedProblemsAndEscapesNames) {
  for (const char* name : {"a\n", "b\n", "c\n"}) {
    AddEntry(outer, {name, {pool_block, 1}, DT_REG});
  }
  const CheckReport report =
      runtime.Run(CheckVolume(runtime, device, {.max_listed_problem_count = 2})).value();
  EXPECT_EQ(report.problem_count, 3);
  ASSERT_EQ(report.problems.size(), 2);
  EXPECT_THAT(report.problems[0].ToString(), testing::Not(HasSubstr("\n")));
}

TEST(FsckDepthTest, ChecksVeryDeepTree) {
  constexpr uint64_t kDepth = 100'000;
  VolumeBuilder volume(1 << 30);
  InodeId directory = volume.root;
  for (uint64_t depth = 0; depth < kDepth; ++depth) {
    directory = volume.AddDirectory(directory, "d");
  }
  const CheckReport report = volume.Check();
  EXPECT_EQ(FormatProblems(report), "");
  EXPECT_EQ(report.directory_count, kDepth);
}

}  // namespace
}  // namespace diskbound
