// This build must read a volume of each released format. If a test here fails, the change has
// broken that format: fix the change, and never regenerate the image of a released version.
#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "base/text_file.h"
#include "format/deferred_intents.h"
#include "format/format1.h"
#include "format/format2_inode.h"
#include "format/key_records.h"
#include "format/reserved_records.h"
#include "format/slot_area.h"
#include "format/space_records.h"
#include "format/test_volume.h"
#include "support/run_diskbound.h"
#include "support/temporary_directory.h"
#include "testing/simulator/volume_view.h"
#include "tools/admin/labels.h"
#include "tools/admin/upgrade.h"
#include "tools/fsck/extract.h"
#include "tools/fsck/fsck.h"

namespace diskbound::frozen {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::UnorderedElementsAre;

// The contents of every regular file of the image, by its path from the root.
std::map<std::filesystem::path, std::string> GetExpectedFiles() {
  std::map<std::filesystem::path, std::string> files = {
      {"hard-link", "regular"},
      {"types/regular", "regular"},
      {"quarantined", "synced before the takeover"},
      {"rename-source", "not renamed"},
      {"locked", "locked"},
      {"dirty", "synced"},
      {"truncated", GenerateContents(5000)},
      {"large", GenerateContents(kLargeFileSize)}};
  for (size_t index = 0; index < kSparseExtentCount; ++index) {
    files["sparse"].resize(2 * index * kBlockSize);
    files["sparse"] += std::to_string(index);
  }
  for (size_t index = 0; index < kTileCount; ++index) {
    files["tiles/" + GetTileName(index)] = std::to_string(index);
  }
  for (size_t index = 0; index < kSeparatorCount; ++index) {
    files["separators/" + std::to_string(index)] = "";
  }
  return files;
}

// Decodes `body` as whichever of `Bodies` it is, and encodes the result.
template <typename... Bodies>
Bytes ReencodeAs(const Bytes& body) {
  Bytes result;
  ((result = HasType<Bodies>(body) ? EncodeBody(DecodeBody<Bodies>(body).value()) : result), ...);
  return result;
}

class FrozenVolumeTest : public testing::TestWithParam<uint32_t> {
 protected:
  FrozenVolumeTest() {
    // No node of the image ran on this machine.
    machine.machine_id = 1000;
  }

  [[nodiscard]] Slot ReadSlot(SlotIndex index) const {
    return view.ReadRecord<Slot>(Superblock::GetSlotAddress(index)).value();
  }
  [[nodiscard]] Journal ReadJournal(SlotIndex slot) const {
    return view.ReadRecord<Journal>(superblock.GetJournalAddress(ReadSlot(slot).incarnation))
        .value();
  }
  [[nodiscard]] std::vector<RecordImage> ReadAllRecords() {
    std::vector<RecordImage> records;
    for (SectorNumber sector(0); sector < SectorNumber(lun.GetStore().GetSectorCount()); ++sector) {
      if (std::optional<RecordImage> record = view.ReadImage(sector)) {
        records.push_back(std::move(*record));
      }
    }
    return records;
  }
  static Bytes GetStoredBody(Bytes body) {
    if (GetParam() <= 2) {
      ConvertToFormat2Inode(body);
    }
    if (GetParam() == 1) {
      ConvertToFormat1(body);
    }
    return body;
  }
  CheckReport CheckCopy() {
    SectorStore copy = lun.GetStore();
    ImmediateDevice device(copy);
    SimulatedProcess& process = world.StartProcess(world.AddMachine());
    const CheckOptions options = {.verify_data = true, .detect_activity = false};
    CheckReport report = world.Run(process, CheckVolume(process, device, options)).value();
    for (const Problem& problem : report.problems) {
      ADD_FAILURE() << problem.ToString();
    }
    return report;
  }

  World world{2};
  SimulatedMachine& machine = world.AddMachine();
  SimulatedLun lun{
      world, LoadImage(fmt::format("{}/format/version{}.img.gz", TEST_DIRECTORY, GetParam())), {}};
  const Superblock superblock =
      DecodeSuperblock(lun.GetStore().ReadSector(SectorNumber(0))).value();
  const VolumeView view{lun.GetStore(), superblock};
  const InodeId root = superblock.GetRootInode();
};

TEST_P(FrozenVolumeTest, HoldsEveryRecordTypeAndUncommittedIntents) {
  std::set<int> types;
  std::set<uint64_t> pending_sequences;
  for (const RecordImage& record : ReadAllRecords()) {
    types.insert(GetStoredBody(view.GetCommittedBody(record)).at(0));
    if (record.previous_body && view.GetOutcome(record.stamp) == Outcome::kPending &&
        record.stamp.incarnation == ReadSlot(kWriting).incarnation) {
      pending_sequences.insert(record.stamp.sequence);
    }
  }
  if (GetParam() == 1) {
    EXPECT_THAT(types, ElementsAre(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));
  } else if (GetParam() == 2) {
    EXPECT_THAT(types,
                ElementsAre(1, 6, 7, 8, 9, 10, 11, 12, 13, 14, 18, 19, 20, 21, 22, 23, 24, 32));
  } else {
    EXPECT_THAT(types, ElementsAre(1, 6, 7, 8, 9, 10, 11, 13, 14, 18, 19, 20, 21, 22, 23, 24, 25,
                                   26, 32, 33, 40));
  }
  const uint64_t last_sequence = ReadJournal(kWriting).last_sequence;
  EXPECT_THAT(pending_sequences,
              ElementsAre(testing::Lt(last_sequence), testing::Gt(last_sequence)));
}

TEST_P(FrozenVolumeTest, HoldsDeferredIntentsFromVersion2) {
  std::set<int> types;
  for (const RecordImage& record : ReadAllRecords()) {
    if (!ListDeferredIntents(record.body).empty()) {
      types.insert(GetStoredBody(record.body).front());
    }
  }
  const int inode_type = GetParam() == 2 ? 12 : 33;
  EXPECT_EQ(types, GetParam() == 1 ? std::set<int>() : std::set<int>({inode_type, 14}));
}

TEST_P(FrozenVolumeTest, EncodesEveryRecordToTheSameBytes) {
  const SectorStore& store = lun.GetStore();
  EXPECT_EQ(EncodeSuperblock(superblock), store.ReadSector(kSuperblockSector));
  for (SectorNumber sector(0); sector < SectorNumber(store.GetSectorCount()); ++sector) {
    if (std::optional<RecordImage> record = view.ReadImage(sector)) {
      record->body =
          ReencodeAs<Tombstone, VolumeRecord, Slot, Journal, FlushRequests, AdoptionMarker,
                     OpenList, PoolRecord, OrphanQueue, Region, Group, Inode, DirectoryState,
                     LeafBucket, InteriorBucket, SlotBackup, JournalBackup, KeyList, RequestList,
                     SizeLabel, EpochRecord, CatalogRoot>(record->body);
      record->body = GetStoredBody(record->body);
      if (record->previous_body) {
        record->previous_body = GetStoredBody(*record->previous_body);
      }
      EXPECT_EQ(EncodeRecord(*record, superblock.volume_key, sector), store.ReadSector(sector))
          << "sector " << sector;
    }
  }
}

TEST_P(FrozenVolumeTest, HoldsEveryKindOfInodeAndBlock) {
  std::set<uint32_t> file_types;
  std::set<int> tree_heights;
  std::set<std::string> features;
  for (const RecordImage& record : ReadAllRecords()) {
    const std::optional<Inode> inode = DecodeBody<Inode>(view.GetCommittedBody(record));
    if (!inode) {
      continue;
    }
    file_types.insert(inode->mode & S_IFMT);
    for (const Extent& extent : inode->extents) {
      tree_heights.insert(extent.height);
    }
    for (const auto& [name, is_present] :
         {std::pair{"extended attributes", inode->extended_attributes.block != kNoBlock},
          {"file locks", inode->file_locks.block != kNoBlock},
          {"write lock", inode->writer == ReadSlot(kWriting).incarnation},
          {"reclaim cursor", !inode->reclaim_cursor.empty()}}) {
      if (is_present) {
        features.insert(name);
      }
    }
  }
  EXPECT_THAT(file_types, UnorderedElementsAre(0, S_IFREG, S_IFDIR, S_IFLNK, S_IFIFO, S_IFSOCK,
                                               S_IFCHR, S_IFBLK));
  EXPECT_THAT(tree_heights, testing::IsSupersetOf({0, 1, 2}));
  EXPECT_THAT(features,
              ElementsAre("extended attributes", "file locks", "reclaim cursor", "write lock"));
}

TEST_P(FrozenVolumeTest, HoldsNodesInEveryState) {
  EXPECT_EQ(ReadSlot(kUnmounted).state, SlotState::kFree);
  EXPECT_EQ(ReadSlot(kQuarantined).state, SlotState::kQuarantined);
  EXPECT_EQ(ReadSlot(kRecovering).state, SlotState::kRecovering);
  EXPECT_EQ(ReadSlot(kWriting).state, SlotState::kLive);
  EXPECT_EQ(ReadSlot(kWriting).node_name, "node-3");
  EXPECT_TRUE(ReadJournal(kUnmounted).is_closed);
  EXPECT_EQ(view.ReadRecord<AdoptionMarker>(superblock.GetAdoptionMarkerAddress(kQuarantined))
                .value()
                .incarnation,
            ReadSlot(kQuarantined).incarnation);

  const Journal journal = ReadJournal(kWriting);
  EXPECT_FALSE(journal.is_closed);
  EXPECT_THAT(journal.uncommitted_offsets, Not(IsEmpty()));
  EXPECT_THAT(journal.consumed_runs, Not(IsEmpty()));
  EXPECT_THAT(journal.orphans, Not(IsEmpty()));
  const RecordAddress request_address = superblock.GetRequestListAddress(kWriting);
  const InodeId dirty_file = view.FindEntry({root, "dirty"});
  if (GetParam() == 1) {
    EXPECT_THAT(view.ReadRecord<FlushRequests>(request_address).value().inodes,
                ElementsAre(InodeBlock{dirty_file.block}));
  } else {
    EXPECT_THAT(view.ReadRecord<RequestList>(request_address).value().requests,
                ElementsAre(RecallRequest{.key = {dirty_file, KeyKind::kWriteLock}}));
  }
  EXPECT_THAT(view.ReadRecord<OpenList>(superblock.GetOpenListAddress(kWriting, 0)).value().inodes,
              Not(IsEmpty()));
}

TEST_P(FrozenVolumeTest, PassesTheCheck) {
  const CheckReport report = CheckCopy();
  EXPECT_EQ(report.directory_count, 4);
  EXPECT_EQ(report.used_inode_count, 17 + kTileCount + kSeparatorCount);
  EXPECT_GT(report.orphan_inode_count, 0);
  EXPECT_GT(report.pool_block_count, 0);
  EXPECT_GT(report.quarantined_block_count, 0);
}

TEST_P(FrozenVolumeTest, ExtractsTheCommittedContents) {
  const TemporaryDirectory directory;
  const std::filesystem::path files = directory.GetPath() / "output/files";
  ImmediateDevice device(lun.GetStore());
  SimulatedProcess& process = world.StartProcess(machine);
  std::vector<std::string> failures;
  const auto report_failure = [&](const std::string& path, const std::string& reason) {
    // Owners and device files need privileges that the test may lack.
    if (!reason.ends_with(std::strerror(EPERM))) {
      failures.push_back(path + ": " + reason);
    }
  };
  ASSERT_THAT(world.Run(process, ExtractFiles(process, device,
                                              {.output_directory = files.parent_path(),
                                               .report_failure = report_failure})),
              Succeeds());
  EXPECT_THAT(failures, ElementsAre(testing::StartsWith("/dirty: it may lack unsynced")));
  std::map<std::filesystem::path, std::string> contents;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(files)) {
    if (is_regular_file(entry.symlink_status())) {
      contents[entry.path().lexically_relative(files)] = ReadTextFile(entry).value();
    }
  }
  EXPECT_EQ(contents, GetExpectedFiles());
  EXPECT_EQ(read_symlink(files / "types/symlink"), "../hard-link");
  EXPECT_TRUE(equivalent(files / "hard-link", files / "types/regular"));
  EXPECT_TRUE(is_fifo(files / "types/fifo"));
  EXPECT_TRUE(is_socket(files / "types/socket"));
}

class MountedFrozenVolumeTest : public FrozenVolumeTest {
 protected:
  void SetUp() override {
    node.Run(UpgradeVolume(node.process, node.device, /*were_hosts_reset=*/true));
    node.Run(filesystem.Mount());
  }

  Attributes Lookup(InodeId directory, const std::string& name) {
    return node.Run(filesystem.Lookup(caller, {directory, name}));
  }
  std::vector<std::string> ListNames(InodeId directory) {
    const auto listing = node.Run(filesystem.ListDirectory(caller, directory));
    std::vector<std::string> names;
    for (const DirectoryEntry& entry : listing->entries) {
      names.push_back(entry.name);
    }
    return names;
  }
  std::string ReadFile(InodeId directory, const std::string& name) {
    const FileHandle handle =
        node.Run(filesystem.Open(caller, Lookup(directory, name).id, O_RDONLY));
    Bytes buffer(kMaxTransferSize);
    buffer.resize(node.Run(filesystem.Read(handle, 0, buffer)));
    filesystem.Release(handle);
    return {buffer.begin(), buffer.end()};
  }
  void WaitForRecovery() { world.RunFor(3 * superblock.lease_period); }

  void ExpectFileTypes() {
    const InodeId types = Lookup(root, "types").id;
    EXPECT_THAT(ListNames(types), UnorderedElementsAre("directory", "fifo", "socket", "character",
                                                       "block", "symlink", "regular"));
    EXPECT_EQ(Lookup(types, "directory").mode, S_IFDIR | 01777);
    EXPECT_EQ(Lookup(types, "fifo").mode, S_IFIFO | 0600);
    EXPECT_EQ(Lookup(types, "socket").mode, S_IFSOCK | 0660);
    EXPECT_EQ(Lookup(types, "character").mode, S_IFCHR | 0620);
    EXPECT_EQ(Lookup(types, "character").device_number, 0x103);
    EXPECT_EQ(Lookup(types, "block").mode, S_IFBLK | 0640);
    EXPECT_EQ(Lookup(types, "block").device_number, 0x810);
    EXPECT_EQ(node.Run(filesystem.ReadLink(Lookup(types, "symlink").id)), "../hard-link");

    const Attributes file = Lookup(types, "regular");
    EXPECT_EQ(file.id, Lookup(root, "hard-link").id);
    EXPECT_THAT(std::tie(file.mode, file.uid, file.gid, file.link_count),
                testing::FieldsAre(S_IFREG | 0640, 1001, 1002, 2));
    EXPECT_EQ(file.access_time, 1'000'000'000'000'000'001);
    EXPECT_EQ(file.modification_time, 1'100'000'000'000'000'002);
    EXPECT_EQ(node.Run(filesystem.GetExtendedAttribute(caller, file.id, "user.sensor")), "radar");
  }

  void ExpectFileContents() {
    for (const auto& [path, contents] : GetExpectedFiles()) {
      const InodeId directory = path.has_parent_path() ? Lookup(root, path.parent_path()).id : root;
      EXPECT_EQ(ReadFile(directory, path.filename()), contents) << path;
    }
    EXPECT_EQ(ListNames(Lookup(root, "tiles").id).size(), kTileCount);
    EXPECT_EQ(ListNames(Lookup(root, "separators").id).size(), kSeparatorCount);
  }

  TestNode node{world, lun, machine, "reader"};
  Filesystem& filesystem = node.filesystem;
  const Credentials caller;
};

TEST_P(MountedFrozenVolumeTest, CrashedNodeKeepsItsLockUntilTheTakeoverOrUpgrade) {
  const FileHandle handle = node.Run(filesystem.Open(caller, Lookup(root, "locked").id, O_RDWR));
  const FileLock request = {.range = {.mode = LockMode::kShared}, .owner = 1, .handle = handle};
  if (GetParam() == kFormatVersion) {
    EXPECT_EQ(node.Run(filesystem.FindConflictingLock(request)).value().range,
              (LockRange{.mode = LockMode::kExclusive, .first_offset = 10, .last_offset = 19}));
    WaitForRecovery();
  }
  EXPECT_FALSE(node.Run(filesystem.FindConflictingLock(request)).has_value());
}

TEST_P(MountedFrozenVolumeTest, RecoversAndKeepsTheContents) {
  WaitForRecovery();
  const OpenedFile file = node.Run(filesystem.Create(caller, {root, "new"}, 0644, O_RDWR));
  node.Run(filesystem.Write(caller, file.handle, 0, ViewAsBytes("new")));
  node.Run(filesystem.Flush(file.handle));
  filesystem.Release(file.handle);

  EXPECT_THAT(ListNames(root), UnorderedElementsAre("types", "hard-link", "tiles", "large",
                                                    "sparse", "quarantined", "separators", "locked",
                                                    "truncated", "rename-source", "dirty", "new"));
  ExpectFileTypes();
  ExpectFileContents();
  node.Run(filesystem.Unmount());
  const CheckReport report = CheckCopy();
  EXPECT_EQ(report.orphan_inode_count, 0);
  EXPECT_EQ(report.pool_block_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Versions, FrozenVolumeTest, testing::Range(1U, kFormatVersion + 1),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Versions, MountedFrozenVolumeTest, testing::Range(1U, kFormatVersion + 1),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace diskbound::frozen
