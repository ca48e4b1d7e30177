// Fails every metadata sector and block of a small volume in turn, under two running nodes. Only
// the files that need it may be affected, and the runbook's steps must end that without an unmount.
#include <absl/strings/str_split.h>

#include "format/root_mirror.h"
#include "format/sector_faults.h"
#include "format/test_volume.h"
#include "support/key_fixture.h"
#include "tools/fsck/scrub.h"

namespace diskbound::frozen {
namespace {

using testing::HasSubstr;

// A volume with two mounted nodes, whose files are named by paths without the leading slash.
class SweptVolume {
 public:
  SweptVolume(const SectorStore& store, const LunOptions& options) : volume(store, options) {
    first->Run(first->filesystem.Mount());
    second->Run(second->filesystem.Mount());
  }

  template <typename T>
  T Run(TestNode& node, Task<T> task) {
    return volume.world.Run(node.process, std::move(task));
  }
  Result<EntryName> Resolve(TestNode& node, const std::string& path) {
    EntryName entry = {node.filesystem.GetSuperblock().GetRootInode()};
    for (const absl::string_view name : absl::StrSplit(path, '/', absl::SkipEmpty())) {
      if (!entry.name.empty()) {
        ASSIGN_OR_RETURN(const Attributes found, Run(node, node.filesystem.Lookup(root, entry)));
        entry.directory = found.id;
      }
      entry.name = std::string(name);
    }
    return entry;
  }
  Result<Attributes> LookUp(TestNode& node, const std::string& path) {
    ASSIGN_OR_RETURN(const EntryName entry, Resolve(node, path));
    return Run(node, node.filesystem.Lookup(root, entry));
  }
  Result<std::string> ReadFile(TestNode& node, const std::string& path) {
    ASSIGN_OR_RETURN(const Attributes file, LookUp(node, path));
    ASSIGN_OR_RETURN(const FileHandle handle,
                     Run(node, node.filesystem.Open(root, file.id, O_RDONLY)));
    Bytes contents(file.size);
    const auto size = Run(node, node.filesystem.Read(handle, 0, contents));
    node.filesystem.Release(handle);
    RETURN_IF_ERROR(size);
    return std::string(reinterpret_cast<const char*>(contents.data()), *size);
  }
  // A block that starts with a null byte becomes a hole.
  Status PublishFile(TestNode& node, const std::string& path, const std::string& contents) {
    Filesystem& filesystem = node.filesystem;
    ASSIGN_OR_RETURN(const EntryName target, Resolve(node, path));
    const EntryName source = {target.directory, target.name + ".tmp"};
    ASSIGN_OR_RETURN(const OpenedFile file,
                     Run(node, filesystem.Create(root, source, 0644, O_RDWR)));
    for (size_t offset = 0; offset < contents.size(); offset += kBlockSize) {
      const std::string part = contents.substr(offset, kBlockSize);
      if (part.front() != '\0') {
        RETURN_IF_ERROR(Run(node, filesystem.Write(root, file.handle, offset, ViewAsBytes(part))));
      }
    }
    RETURN_IF_ERROR(Run(node, filesystem.Sync(file.handle)));
    filesystem.Release(file.handle);
    return Run(node, filesystem.Rename(root, source, target, RenameMode::kReplace));
  }
  Result<std::string> Repair(TestNode& node, const std::string& path) {
    ASSIGN_OR_RETURN(const EntryName entry, Resolve(node, path));
    return Run(node, node.filesystem.RepairEntry(root, entry));
  }
  ScrubReport Scrub() {
    return volume
        .RunTool([](Runtime& runtime, BlockDevice& device) -> Task<Result<ScrubReport>> {
          CO_ASSIGN_OR_RETURN(const AdminVolume opened,
                              co_await AdminVolume::Open(runtime, device));
          co_return co_await ScrubVolume(opened);
        })
        .value();
  }
  // A node without cache hooks stores no size keys.
  void EnableSizeKeysOfFirst() {
    first->filesystem.SetCacheHooks(&first_hooks.emplace(first->process));
  }

  const Credentials root;
  TestVolume volume;
  std::optional<RecordingHooks> first_hooks;
  std::unique_ptr<TestNode> first = volume.StartNode("first");
  std::unique_ptr<TestNode> second = volume.StartNode("second");
};

class SectorSweepTest : public FencingModeTest {
 protected:
  struct SectorUse {
    // The file or directory that the sector is part of; empty for the root.
    std::string owner;
    // The paths at or below which files need it.
    std::set<std::string> dependents;
  };

  void SetUp() override {
    TestVolume empty(GetParam());
    ASSERT_OK(empty.RunTool(
        [&](auto&... tool) { return FormatVolume(tool..., GetSweepFormatOptions()); }));
    original_ = std::make_unique<SweptVolume>(empty.lun.GetStore(), empty.lun.GetOptions());
    TestNode& node = *original_->first;
    for (const char* const path : {"tiles", "tiles/nested", "scenes"}) {
      const EntryName entry = original_->Resolve(node, path).value();
      node.Run(node.filesystem.MakeNode(original_->root, entry, S_IFDIR | 0751, 0));
    }
    for (int index = 0; index < 12; ++index) {
      files_[fmt::format("tiles/{:_<100}", index)] = fmt::format("tile {}", index);
      // Holes keep the extents apart, so that the file needs a tree node.
      files_["scenes/sparse"] += std::string(kBlockSize, index % 2 == 0 ? '\0' : 's');
    }
    for (const auto& [path, contents] : files_) {
      ASSERT_OK(original_->PublishFile(node, path, contents));
    }
    for (const char* const path : {"scenes/first", "scenes/second"}) {
      ASSERT_OK(original_->PublishFile(node, path, ""));
    }
    node.Run(node.filesystem.Unmount());
    original_->second->Run(original_->second->filesystem.Unmount());
    superblock_ = original_->volume.GetSuperblock();
    MapInode(superblock_.GetRootInode(), "");
    for (const auto& [primary, mirror] : GetMirroredRecords(superblock_)) {
      uses_[primary.sector] = uses_[mirror.sector] = {};
    }
  }

  [[nodiscard]] SweptVolume CopyVolume() const {
    return {original_->volume.lun.GetStore(), original_->volume.lun.GetOptions()};
  }

  void MapInode(InodeId id, const std::string& path) {
    const Inode inode = original_->volume.ReadRecord<Inode>(id.GetAddress()).value();
    uses_[id.GetAddress(0).sector] = uses_[id.GetAddress(1).sector] = {path, {path}};
    if (S_ISDIR(inode.mode)) {
      uses_[id.GetAddress(kDirectoryStateIndex).sector].dependents.clear();
      MapBucket(id.GetAddress(kRootBucketIndex), path);
    }
    for (const Extent& extent : inode.extents) {
      node_count_ += extent.height;
      uses_[GetFirstSector(extent.block) + 3] = {path, {path}};
    }
  }
  std::set<std::string> MapBucket(RecordAddress address, const std::string& path) {
    std::set<std::string> dependents;
    if (const auto interior = original_->volume.ReadRecord<InteriorBucket>(address)) {
      for (size_t index = 0; index < kSectorsPerBlock; ++index) {
        dependents.merge(MapBucket(interior->children.GetAddress(index), path));
      }
    } else {
      const LeafBucket leaf = original_->volume.ReadRecord<LeafBucket>(address).value();
      for (const DirectoryEntry& entry : leaf.entries) {
        const std::string child = path.empty() ? entry.name : path + "/" + entry.name;
        dependents.insert(child);
        MapInode(entry.inode, child);
      }
    }
    uses_[address.sector] = {path, dependents};
    return dependents;
  }

  [[nodiscard]] bool NeedsAny(const std::string& path, const std::set<SectorNumber>& fault) const {
    return std::ranges::any_of(fault, [&](SectorNumber sector) {
      return uses_.contains(sector) &&
             std::ranges::any_of(uses_.at(sector).dependents, [&](const std::string& prefix) {
               return (path + "/").starts_with(prefix + "/");
             });
    });
  }

  void ExpectFiles(SweptVolume& swept, TestNode& node, const std::set<SectorNumber>& fault) const {
    for (const auto& [path, expected] : files_) {
      const Result<std::string> actual = swept.ReadFile(node, path);
      if (!HasErrorCode(actual, EIO) || !NeedsAny(path, fault)) {
        ASSERT_OK(actual) << path;
        ASSERT_TRUE(*actual == expected) << path;
      }
    }
  }

  // One node changes a file that the other has open, and then replaces and deletes it.
  static void ExpectCoherentChanges(SweptVolume& swept, const std::string& path) {
    TestNode& first = *swept.first;
    TestNode& second = *swept.second;
    ASSERT_OK(swept.PublishFile(first, path, "first"));
    const InodeId id = swept.LookUp(second, path).value().id;
    const FileHandle handle = first.Run(first.filesystem.Open(swept.root, id, O_RDONLY));
    const AttributeChanges changes = {.size = 1};
    ASSERT_OK(swept.Run(second, second.filesystem.SetAttributes(swept.root, id, changes)));
    EXPECT_EQ(swept.ReadFile(first, path).value_or("error"), "f");
    first.filesystem.Release(handle);
    ASSERT_OK(swept.PublishFile(second, path, "second"));
    EXPECT_EQ(swept.ReadFile(first, path).value_or("error"), "second");
    const EntryName entry = swept.Resolve(first, path).value();
    ASSERT_OK(swept.Run(first, first.filesystem.Unlink(swept.root, entry)));
  }

  // Scrubs, repairs what that names, and restores the files that are missing or unreadable then.
  void FollowRunbook(SweptVolume& swept, const std::set<SectorNumber>& fault,
                     const std::string& owner) const {
    const ScrubReport report = swept.Scrub();
    for (const Problem& problem : report.problems) {
      ASSERT_EQ(problem.path, "/" + owner);
      if (fault.size() == 1) {
        EXPECT_THAT(problem.description, HasSubstr(fmt::format("sector {}", *fault.begin())));
      }
      ASSERT_OK(swept.Repair(*swept.second, problem.path));
    }
    for (const auto& [path, contents] : files_) {
      if (NeedsAny(path, fault) && !swept.ReadFile(*swept.second, path)) {
        ASSERT_OK(swept.PublishFile(*swept.first, path, contents).or_else([&](const Error&) {
          const EntryName entry = swept.Resolve(*swept.first, "tiles/nested").value();
          swept.first->Run(swept.first->filesystem.MakeNode(swept.root, entry, S_IFDIR, 0));
          return swept.PublishFile(*swept.first, path, contents);
        }));
      }
    }
    EXPECT_EQ(swept.Scrub().problem_count, 0);
  }

  // Once the sector works again, no block has leaked, and lost+found can be used as usual.
  static void ExpectConsistencyAfterHealing(SweptVolume& swept) {
    const ScrubReport report = swept.Scrub();
    swept.volume.RefuseSectors({});
    for (const std::string& path : report.isolated_paths) {
      EXPECT_EQ(swept.Repair(*swept.first, path).value_or("error"), "");
    }
    swept.volume.ExpectNoProblem();
  }

  // Returns a leaf of "tiles" that has some of its files.
  [[nodiscard]] SectorNumber FindTileLeaf() const {
    return std::ranges::find_if(
               uses_,
               [this](const auto& use) {
                 const Sector image = original_->volume.lun.GetStore().ReadSector(use.first);
                 const std::set<std::string>& dependents = use.second.dependents;
                 return PeekRecordType(image) == RecordType::kLeafBucket &&
                        use.second.owner == "tiles" && !dependents.empty() &&
                        !dependents.contains("tiles") && !dependents.contains("tiles/nested");
               })
        ->first;
  }

  FileContents files_ = {{"tiles/nested/file", "nested"}, {"scenes/small", "small"}};
  std::unique_ptr<SweptVolume> original_;
  Superblock superblock_;
  std::map<SectorNumber, SectorUse> uses_;
  int node_count_ = 0;
};

TEST_P(SectorSweepTest, SectorOfAFileOrDirectoryAffectsOnlyThatAndIsRepairedOnline) {
  ASSERT_GT(node_count_, 0);
  const auto sectors = std::views::keys(uses_);
  for (const auto& fault : ListSectorAndBlockFaults({sectors.begin(), sectors.end()})) {
    const std::string& owner = uses_.lower_bound(*fault.begin())->second.owner;
    SCOPED_TRACE(fmt::format("{} sectors from {} of /{}", fault.size(), *fault.begin(), owner));
    SweptVolume swept = CopyVolume();
    // One node has cached everything, and the other nothing.
    ExpectFiles(swept, *swept.first, {});
    swept.volume.RefuseSectors(fault);
    ExpectFiles(swept, *swept.first, fault);
    ExpectFiles(swept, *swept.second, fault);
    if (owner.empty()) {
      // The root has no entry to exchange, so only an offline repair replaces its sectors.
      const Problem problem = swept.Scrub().problems.at(0);
      EXPECT_EQ(problem.path, "/");
      const SectorNumber first_used = uses_.lower_bound(*fault.begin())->first;
      EXPECT_THAT(problem.description, HasSubstr(fmt::format("sector {}", first_used)));
      ExpectCoherentChanges(swept, "tiles/new");
      if (const MirroredRecord bucket = GetMirroredRecords(superblock_).back();
          !fault.contains(bucket.primary.sector) && !fault.contains(bucket.mirror.sector)) {
        ExpectCoherentChanges(swept, "new");
      } else {
        EXPECT_TRUE(HasErrorCode(swept.PublishFile(*swept.first, "new", "new"), EIO));
        EXPECT_TRUE(HasErrorCode(swept.LookUp(*swept.second, "new.tmp"), ENOENT));
      }
      swept.volume.RefuseSectors({});
      ExpectFiles(swept, *swept.first, {});
      ExpectFiles(swept, *swept.second, {});
      ExpectCoherentChanges(swept, "new");
      swept.volume.ExpectNoProblem();
      continue;
    }
    ExpectCoherentChanges(swept, owner.starts_with("tiles") ? "scenes/new" : "tiles/new");
    ASSERT_NO_FATAL_FAILURE(FollowRunbook(swept, fault, owner));
    ExpectFiles(swept, *swept.first, {});
    ExpectFiles(swept, *swept.second, {});
    ExpectConsistencyAfterHealing(swept);
    ASSERT_FALSE(HasFailure());
  }
}

TEST_P(SectorSweepTest, SectorOutsideFilesAndDirectoriesAffectsNoFile) {
  std::set<SectorNumber> sectors;
  SweptVolume probe = CopyVolume();
  const VolumeView view(probe.volume.lun.GetStore(), superblock_);
  for (SectorNumber sector(0); sector < SectorNumber(probe.volume.lun.GetStore().GetSectorCount());
       ++sector) {
    if (const auto image = view.ReadImage(sector);
        sector == kSuperblockSector || (image && image->allocation_id == 0)) {
      sectors.insert(sector);
    }
  }
  for (const auto& fault : ListSectorAndBlockFaults(sectors)) {
    SCOPED_TRACE(fmt::format("{} sectors from {}", fault.size(), *fault.begin()));
    SweptVolume swept = CopyVolume();
    swept.volume.RefuseSectors(fault);
    for (const SlotIndex slot : {SlotIndex(0), SlotIndex(1)}) {
      const Slot owner = swept.volume.ReadRecord<Slot>(Superblock::GetSlotAddress(slot)).value();
      if (fault.contains(superblock_.GetJournalAddress(owner.incarnation).sector)) {
        // The commit that meets the error has an unknown outcome, so its file needs the sector.
        TestNode& node = owner.node_name == "first" ? *swept.first : *swept.second;
        const InodeId id = swept.LookUp(node, "scenes/" + owner.node_name).value().id;
        const AttributeChanges changes = {.mode = 0600};
        EXPECT_TRUE(HasErrorCode(
            swept.Run(node, node.filesystem.SetAttributes(swept.root, id, changes)), EIO));
      }
    }
    ExpectFiles(swept, *swept.first, {});
    ExpectCoherentChanges(swept, "tiles/new");
  }
}

TEST_P(SectorSweepTest, RootMirrorHasEveryCommittedChange) {
  SweptVolume swept = CopyVolume();
  TestNode& first = *swept.first;
  const InodeId root = superblock_.GetRootInode();
  swept.volume.world.RunFor(superblock_.GetHeartbeatInterval());
  ASSERT_OK(swept.PublishFile(first, "published", files_["published"] = "published"));
  // The deferred intent for its rename expires, and the next commit prunes it from the journal.
  first.Run(WriteRootFile(first.filesystem, "draft.tmp", files_["draft.tmp"] = "draft"));
  swept.volume.world.RunFor(2 * superblock_.lease_period);
  const AttributeChanges changes = {.mode = 0700};
  first.Run(first.filesystem.SetAttributes(swept.root, root, changes));

  swept.volume.RefuseSectors({root.GetAddress().sector,
                              root.GetAddress(kDirectoryStateIndex).sector,
                              root.GetAddress(kRootBucketIndex).sector});
  const std::unique_ptr<TestNode> third = swept.volume.StartNode("third");
  third->Run(third->filesystem.Mount());
  ExpectFiles(swept, *third, {});
  EXPECT_EQ(third->Run(third->filesystem.ListDirectory(swept.root, root))->entries.size(), 4);
  const Credentials user = {.uid = 1};
  const EntryName entry = {root, "tiles"};
  EXPECT_TRUE(HasErrorCode(swept.Run(*third, third->filesystem.Lookup(user, entry)), EACCES));
}

TEST_P(SectorSweepTest, RootMirrorEqualsTheRootAfterACrashAtAnyWrite) {
  bool is_paused = true;
  for (uint64_t count = 0; is_paused && !HasFailure(); ++count) {
    SCOPED_TRACE(count);
    SweptVolume swept = CopyVolume();
    TestNode& first = *swept.first;
    const auto result =
        swept.volume.world.Start(first.process, WriteRootFile(first.filesystem, "new.tmp", "new"));
    is_paused = swept.volume.PauseAfterCommands(first, count, result, /*counts_reads=*/false);
    first.process.Crash();
    swept.volume.world.RunFor(2 * superblock_.lease_period);
    swept.volume.ExpectNoProblem();
  }
}

TEST_P(SectorSweepTest, RepairRestoresEitherCopyOfTheRootFromTheOther) {
  for (const SectorNumber sector :
       {superblock_.GetRootInode().GetAddress().sector, superblock_.backup_area_sector}) {
    SCOPED_TRACE(sector.GetValue());
    const BlockNumber block = GetContainingBlock(sector);
    SweptVolume swept = CopyVolume();
    swept.volume.lun.GetStore().Write(GetFirstSector(block), Bytes(kBlockSize));
    ExpectFiles(swept, *swept.first, {});
    EXPECT_TRUE(HasErrorCode(swept.PublishFile(*swept.first, "new", "new"), EIO));
    swept.first->Run(swept.first->filesystem.Unmount());
    swept.second->Run(swept.second->filesystem.Unmount());
    EXPECT_THAT(swept.volume.RunCheck().problems.at(0).description,
                HasSubstr(fmt::format("sector {}", sector)));
    ASSERT_OK(swept.volume.RunRepair());
    swept.volume.ExpectNoProblem();
    SweptVolume repaired(swept.volume.lun.GetStore(), swept.volume.lun.GetOptions());
    ExpectFiles(repaired, *repaired.first, {});
    ExpectCoherentChanges(repaired, "new");
  }
}

TEST_P(SectorSweepTest, RepairReplacesARootMirrorThatDiffers) {
  TestVolume& volume = original_->volume;
  const RecordAddress mirror = GetMirroredRecords(superblock_).front().mirror;
  volume.EditRecord<Inode>(mirror, [](Inode& inode) { inode.uid = 1; });
  EXPECT_EQ(volume.RunCheck().problem_count, 1);
  ASSERT_OK(volume.RunRepair());
  EXPECT_EQ(volume.ReadRecord<Inode>(mirror).value().uid, 0);
}

TEST_P(SectorSweepTest, BucketOfASplitRootAffectsOnlyItsNames) {
  SweptVolume source = CopyVolume();
  for (int index = 0; index < 12; ++index) {
    const std::string name = fmt::format("{:_<100}", index);
    ASSERT_OK(source.PublishFile(*source.first, name, files_[name] = name));
  }
  source.first->Run(source.first->filesystem.Unmount());
  source.second->Run(source.second->filesystem.Unmount());
  original_ =
      std::make_unique<SweptVolume>(source.volume.lun.GetStore(), source.volume.lun.GetOptions());
  const RecordAddress root_bucket = superblock_.GetRootInode().GetAddress(kRootBucketIndex);
  MapBucket(root_bucket, "");
  uses_[root_bucket.sector] = {};
  std::set<SectorNumber> sectors = {root_bucket.sector};
  const auto interior = source.volume.ReadRecord<InteriorBucket>(root_bucket).value();
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    sectors.insert(interior.children.GetAddress(index).sector);
  }
  for (const SectorNumber sector : sectors) {
    SCOPED_TRACE(sector.GetValue());
    SweptVolume swept(source.volume.lun.GetStore(), source.volume.lun.GetOptions());
    swept.volume.RefuseSectors({sector});
    ExpectFiles(swept, *swept.first, {sector});
  }
}

TEST_P(SectorSweepTest, KeysOfALostJournalDelayNoPeer) {
  SweptVolume swept = CopyVolume();
  swept.EnableSizeKeysOfFirst();
  TestNode& first = *swept.first;
  const InodeId id = swept.LookUp(first, "scenes/small").value().id;
  first.Run(first.filesystem.Open(swept.root, id, O_RDONLY));
  const Slot slot = swept.volume.ReadRecord<Slot>(Superblock::GetSlotAddress(SlotIndex(0))).value();
  swept.volume.RefuseSectors({superblock_.GetJournalAddress(slot.incarnation).sector});
  EXPECT_TRUE(HasErrorCode(swept.PublishFile(first, "tiles/new", "new"), EIO));
  const AttributeChanges changes = {.size = 1};
  ASSERT_OK(
      swept.Run(*swept.second, swept.second->filesystem.SetAttributes(swept.root, id, changes)));
  files_["scenes/small"] = "s";
  EXPECT_EQ(swept.ReadFile(first, "scenes/small").value_or("error"), "s");
  swept.volume.RefuseSectors({});
  swept.volume.world.RunFor(2 * superblock_.lease_period);
  ExpectFiles(swept, first, {});
  swept.volume.ExpectNoProblem();
  EXPECT_EQ(swept.volume.RunCheck().quarantined_block_count, 0);
}

TEST_P(SectorSweepTest, LostJournalOfACrashedNodeBlocksOnlyChangesOfWhatItCached) {
  SweptVolume swept = CopyVolume();
  swept.EnableSizeKeysOfFirst();
  TestNode& peer = *swept.second;
  const InodeId open_id = swept.LookUp(*swept.first, "scenes/small").value().id;
  swept.first->Run(swept.first->filesystem.Open(swept.root, open_id, O_RDONLY));
  const Slot slot = swept.volume.ReadRecord<Slot>(Superblock::GetSlotAddress(SlotIndex(0))).value();
  swept.first->process.Crash();
  swept.volume.RefuseSectors({superblock_.GetJournalAddress(slot.incarnation).sector});
  swept.volume.world.RunFor(2 * superblock_.lease_period);
  ExpectFiles(swept, peer, {});
  ASSERT_OK(swept.PublishFile(peer, "scenes/new", "new"));
  const AttributeChanges changes = {.size = 1};
  const InodeId other_id = swept.LookUp(peer, "tiles/nested/file").value().id;
  ASSERT_OK(swept.Run(peer, peer.filesystem.SetAttributes(swept.root, other_id, changes)));

  // The holder may only be paused, so its key stays valid until its journal has been closed.
  const auto result = swept.volume.world.Start(
      peer.process, peer.filesystem.SetAttributes(swept.root, open_id, changes));
  swept.volume.world.RunFor(superblock_.lease_period / 4);
  EXPECT_FALSE(result->has_value());
  swept.volume.RefuseSectors({});
  ASSERT_TRUE(
      swept.volume.world.RunUntil([&] { return result->has_value(); }, superblock_.lease_period));
  ASSERT_OK(result->value());
}

TEST_P(SectorSweepTest, RebuildKeepsTheReadableEntriesAndTheMode) {
  SweptVolume swept = CopyVolume();
  const InodeId id = swept.LookUp(*swept.first, "tiles").value().id;
  for (const size_t index : {kDirectoryStateIndex, size_t{0}}) {
    swept.volume.RefuseSectors(
        {swept.LookUp(*swept.first, "tiles").value().id.GetAddress(index).sector});
    ASSERT_OK(swept.Repair(*swept.second, "tiles"));
    ExpectFiles(swept, *swept.first, {});
    const Attributes rebuilt = swept.LookUp(*swept.first, "tiles").value();
    EXPECT_NE(rebuilt.id, id);
    EXPECT_EQ(rebuilt.mode, S_IFDIR | (index == 0 ? 0700 : 0751));
  }
}

TEST_P(SectorSweepTest, RebuildThatCrashesAtAnyWriteHidesNoFileAndCanBeRepeated) {
  const std::set<SectorNumber> fault = {FindTileLeaf()};
  bool is_finished = false;
  for (uint64_t count = 0; !is_finished && !HasFailure(); ++count) {
    SCOPED_TRACE(count);
    SweptVolume swept = CopyVolume();
    const InodeId old_id = swept.LookUp(*swept.first, "tiles").value().id;
    swept.volume.RefuseSectors(fault);
    uint64_t write_count = 0;
    swept.volume.lun.SetWriteObserver([&](const LunCommand& command, auto...) {
      write_count += command.kind == Command::Kind::kCompareAndWrite ? 1 : 0;
    });
    const EntryName entry = {superblock_.GetRootInode(), "tiles"};
    const auto result = swept.volume.world.Start(
        swept.second->process, swept.second->filesystem.RepairEntry(swept.root, entry));
    ASSERT_TRUE(swept.volume.world.RunUntil(
        [&] { return write_count > count || result->has_value(); }, superblock_.lease_period));
    is_finished = result->has_value();
    swept.second->process.Crash();
    for (const auto& [path, expected] : files_) {
      const Result<std::string> actual = swept.ReadFile(*swept.first, path);
      EXPECT_TRUE(actual ? *actual == expected
                         : actual.error().code == EIO || NeedsAny(path, fault))
          << path;
    }
    const std::string old_path = fmt::format("lost+found/damaged-{}", old_id.block);
    // The runbook deletes that name, so it must never hold the readable entries.
    if (const Result<Attributes> isolated = swept.LookUp(*swept.first, old_path)) {
      EXPECT_EQ(isolated->id, old_id);
    }
    ASSERT_OK(swept.Repair(*swept.first, "tiles"));
    ASSERT_OK(swept.Repair(*swept.first, old_path));
    ExpectConsistencyAfterHealing(swept);
    for (const auto& [path, expected] : files_) {
      const std::string current_path =
          NeedsAny(path, fault) ? old_path + path.substr(entry.name.size()) : path;
      EXPECT_TRUE(swept.ReadFile(*swept.first, current_path).value_or("") == expected) << path;
    }
  }
}

TEST_P(SectorSweepTest, RebuildKeepsTheFilesThatAPeerPublishesMeanwhile) {
  for (int delay = 0; delay < 40 && !HasFailure(); ++delay) {
    SCOPED_TRACE(delay);
    SweptVolume swept = CopyVolume();
    swept.volume.RefuseSectors({FindTileLeaf()});
    const EntryName entry = {superblock_.GetRootInode(), "tiles"};
    const auto result = swept.volume.world.Start(
        swept.second->process, swept.second->filesystem.RepairEntry(swept.root, entry));
    swept.volume.world.RunFor(delay * std::chrono::milliseconds(5));
    std::vector<std::string> published_paths;
    for (int index = 0; index < 40; ++index) {
      const std::string path = fmt::format("tiles/{}.png", index);
      if (const Status status = swept.PublishFile(*swept.first, path, path)) {
        published_paths.push_back(path);
      } else {
        EXPECT_EQ(status.error().code, EIO);
      }
    }
    ASSERT_TRUE(
        swept.volume.world.RunUntil([&] { return result->has_value(); }, superblock_.lease_period));
    ASSERT_OK(result->value());
    for (const std::string& path : published_paths) {
      EXPECT_EQ(swept.ReadFile(*swept.second, path).value_or("error"), path);
    }
    ExpectConsistencyAfterHealing(swept);
  }
}

TEST_P(SectorSweepTest, RepairKeepsAFileThatAPeerRewritesMeanwhile) {
  const std::string path = "scenes/small";
  const std::string contents(kBlockSize, 'n');
  bool is_finished = false;
  for (int delay = 0; !is_finished && !HasFailure(); ++delay) {
    SCOPED_TRACE(delay);
    SweptVolume swept = CopyVolume();
    TestNode& writer = *swept.first;
    const InodeId id = swept.LookUp(writer, path).value().id;
    const FileHandle handle = writer.Run(writer.filesystem.Open(swept.root, id, O_WRONLY));
    const Inode inode = swept.volume.ReadRecord<Inode>(id.GetAddress()).value();
    swept.volume.RefuseSectors({GetFirstSector(inode.extents.at(0).block)});
    const EntryName entry = swept.Resolve(*swept.second, path).value();
    const auto result = swept.volume.world.Start(
        swept.second->process, swept.second->filesystem.RepairEntry(swept.root, entry));
    swept.volume.world.RunFor(delay * std::chrono::microseconds(500));
    is_finished = result->has_value();
    swept.second->process.Pause();
    ASSERT_OK(
        swept.Run(writer, writer.filesystem.Write(swept.root, handle, 0, ViewAsBytes(contents))));
    ASSERT_OK(swept.Run(writer, writer.filesystem.Sync(handle)));
    const bool had_name_after_write = swept.LookUp(writer, path).has_value();
    swept.second->process.Resume();
    ASSERT_TRUE(
        swept.volume.world.RunUntil([&] { return result->has_value(); }, superblock_.lease_period));
    ASSERT_OK(result->value());
    EXPECT_FALSE(is_finished && had_name_after_write);
    EXPECT_EQ(swept.ReadFile(writer, path) == contents, had_name_after_write);
    writer.filesystem.Release(handle);
  }
}

TEST_P(SectorSweepTest, OldDirectoryOfARebuildHidesNoFileAndAcceptsNone) {
  // The root bucket of "scenes" is a leaf.
  for (const char* const path : {"scenes/small", "tiles/nested"}) {
    SCOPED_TRACE(path);
    SweptVolume swept = CopyVolume();
    TestNode& first = *swept.first;
    const EntryName entry = swept.Resolve(first, path).value();
    swept.volume.RefuseSectors({entry.directory.GetAddress(kDirectoryStateIndex).sector});
    ASSERT_OK(swept.Repair(*swept.second, std::string(*absl::StrSplit(path, '/').begin())));
    swept.volume.world.RunFor(superblock_.lease_period);
    Filesystem& filesystem = first.filesystem;
    EXPECT_TRUE(HasErrorCode(swept.Run(first, filesystem.Lookup(swept.root, entry)), EIO));
    EXPECT_TRUE(
        HasErrorCode(swept.Run(first, filesystem.ListDirectory(swept.root, entry.directory)), EIO));
    const EntryName new_entry = {entry.directory, "new"};
    EXPECT_TRUE(HasErrorCode(
        swept.Run(first, filesystem.MakeNode(swept.root, new_entry, S_IFREG, 0)), EIO));
    ExpectConsistencyAfterHealing(swept);
  }
}

TEST_P(SectorSweepTest, RepairIsolatesNothingForAnErrorOfAJournal) {
  for (const char* const path : {"tiles", "scenes/small"}) {
    SCOPED_TRACE(path);
    SweptVolume swept = CopyVolume();
    const InodeId id = swept.LookUp(*swept.first, path).value().id;
    const Slot slot =
        swept.volume.ReadRecord<Slot>(Superblock::GetSlotAddress(SlotIndex(0))).value();
    int refusal_count = 0;
    swept.volume.lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused = command.kind == Command::Kind::kCompareAndWrite &&
                        command.sector == superblock_.GetJournalAddress(slot.incarnation).sector &&
                        refusal_count++ < 3;
    });
    EXPECT_EQ(swept.Repair(*swept.first, path).value_or(""), "");
    EXPECT_GT(refusal_count, 0);
    swept.volume.RefuseSectors({});
    EXPECT_EQ(swept.LookUp(*swept.second, path).value_or(Attributes()).id, id);
  }
}

TEST_P(SectorSweepTest, OldDirectoryAcceptsNoFileBelowADamagedInteriorBucket) {
  SweptVolume swept = CopyVolume();
  TestNode& first = *swept.first;
  ExpectFiles(swept, first, {});
  const InodeId id = swept.LookUp(first, "tiles").value().id;
  swept.volume.RefuseSectors({id.GetAddress(kRootBucketIndex).sector});
  ASSERT_OK(swept.Repair(*swept.second, "tiles"));
  const EntryName entry = {id, "new"};
  EXPECT_TRUE(HasErrorCode(
      swept.Run(first, first.filesystem.MakeNode(swept.root, entry, S_IFREG, 0)), EIO));
  ExpectConsistencyAfterHealing(swept);
}

TEST_P(SectorSweepTest, RepairUsesNoLostAndFoundThatOtherUsersCanEnter) {
  SweptVolume swept = CopyVolume();
  TestNode& first = *swept.first;
  const EntryName entry = {superblock_.GetRootInode(), "lost+found"};
  // New directories inherit the setgid bit, which admits nobody.
  const AttributeChanges changes = {.mode = S_ISGID | 0775};
  first.Run(first.filesystem.SetAttributes(swept.root, entry.directory, changes));
  first.Run(first.filesystem.MakeNode(swept.root, entry, S_IFDIR | 0711, 0));
  for (const char* const path : {"scenes/small", "scenes/sparse"}) {
    swept.volume.RefuseSectors({swept.LookUp(first, path).value().id.GetAddress().sector});
    EXPECT_THAT(swept.Repair(first, path).value(), testing::StartsWith("/lost+found.1/"));
  }
}

TEST_P(SectorSweepTest, OfflineRepairReturnsTheEntriesOfAnInterruptedRebuild) {
  // The root bucket of "scenes" is a leaf.
  for (const char* const name : {"tiles", "scenes"}) {
    bool is_paused = true;
    for (uint64_t count = 0; is_paused && !HasFailure(); ++count) {
      SCOPED_TRACE(fmt::format("{} after {} writes", name, count));
      SweptVolume swept = CopyVolume();
      const InodeId id = swept.LookUp(*swept.first, name).value().id;
      swept.first->Run(swept.first->filesystem.Unmount());
      swept.volume.lun.GetStore().Write(id.GetAddress(kDirectoryStateIndex).sector, Sector());
      const EntryName entry = {superblock_.GetRootInode(), name};
      const auto result = swept.volume.world.Start(
          swept.second->process, swept.second->filesystem.RepairEntry(swept.root, entry));
      is_paused =
          swept.volume.PauseAfterCommands(*swept.second, count, result, /*counts_reads=*/false);
      swept.second->process.Crash();

      // The offline repair is interrupted too, after each change in the data area.
      TestVolume offline(swept.volume.lun.GetStore(), swept.volume.lun.GetOptions());
      int write_count = 0;
      offline.lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
        plan.is_refused = command.kind != Command::Kind::kRead &&
                          command.sector > GetSecondCopySector(superblock_) && ++write_count > 1;
      });
      while (!offline.RunRepair()) {
        ASSERT_GT(std::exchange(write_count, 0), 1);
      }
      offline.ExpectNoProblem();
      SweptVolume repaired(offline.lun.GetStore(), offline.lun.GetOptions());
      ExpectFiles(repaired, *repaired.first, {});
    }
  }
}

TEST_P(SectorSweepTest, RebuildIsolatesDamagedExtendedAttributes) {
  for (const bool is_readable : {false, true}) {
    SCOPED_TRACE(is_readable);
    SweptVolume swept = CopyVolume();
    TestNode& first = *swept.first;
    const std::string name = "user.projection";
    const auto set_attribute = [&] {
      const InodeId id = swept.LookUp(first, "tiles").value().id;
      return swept.Run(first, first.filesystem.SetExtendedAttribute(swept.root, id, name, "1", 0));
    };
    ASSERT_OK(set_attribute());
    const RecordAddress address = swept.LookUp(first, "tiles").value().id.GetAddress();
    const SectorNumber sector =
        GetFirstSector(swept.volume.ReadRecord<Inode>(address).value().extended_attributes.block);
    if (is_readable) {
      swept.volume.lun.GetStore().FlipBit(sector, 0);
    } else {
      swept.volume.RefuseSectors({sector});
    }
    ASSERT_NO_FATAL_FAILURE(FollowRunbook(swept, {sector}, "tiles"));
    ExpectFiles(swept, first, {});
    EXPECT_EQ(swept.LookUp(first, "tiles").value().mode, S_IFDIR | 0751);
    ASSERT_OK(set_attribute());
    if (is_readable) {
      swept.volume.lun.GetStore().FlipBit(sector, 0);
    }
    ExpectConsistencyAfterHealing(swept);
  }
}

TEST_P(SectorSweepTest, ChangedModeOfLostAndFoundHidesNoInterruptedRebuild) {
  for (const uint32_t mode : {0750, 0700}) {
    SCOPED_TRACE(mode);
    SweptVolume swept = CopyVolume();
    TestNode& first = *swept.first;
    const EntryName entry = {superblock_.GetRootInode(), "lost+found"};
    const InodeId directory =
        first.Run(first.filesystem.MakeNode(swept.root, entry, S_IFDIR | (mode ^ 0050), 0)).id;
    const auto set_mode = [&](uint32_t new_mode) {
      const AttributeChanges changes = {.mode = new_mode};
      first.Run(first.filesystem.SetAttributes(swept.root, directory, changes));
    };
    const InodeId id = swept.LookUp(first, "tiles").value().id;
    swept.volume.lun.GetStore().Write(id.GetAddress(kDirectoryStateIndex).sector, Sector());
    // After the first seal, only the final exchange writes the root bucket.
    const RecordAddress root_bucket = id.GetAddress(kRootBucketIndex);
    const SectorNumber leaf_sector = FindTileLeaf();
    const RecordAddress leaf = {
        leaf_sector, PeekAllocationId(swept.volume.lun.GetStore().ReadSector(leaf_sector))};
    ASSERT_TRUE(swept.volume.ReadRecord<LeafBucket>(leaf));
    swept.volume.lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
      plan.is_refused = command.sector == root_bucket.sector &&
                        command.kind != Command::Kind::kRead &&
                        !swept.volume.ReadRecord<LeafBucket>(leaf);
      plan.refusal_status = IoStatus::kFailed;
    });
    ASSERT_FALSE(swept.Repair(first, "tiles"));
    swept.volume.RefuseSectors({});
    set_mode(mode);

    TestVolume offline(swept.volume.lun.GetStore(), swept.volume.lun.GetOptions());
    ASSERT_OK(offline.RunRepair());
    SweptVolume repaired(offline.lun.GetStore(), offline.lun.GetOptions());
    ExpectFiles(repaired, *repaired.first, {});

    if (mode != 0700) {
      EXPECT_THAT(swept.Repair(first, "tiles"), FailsWithText(EPERM, "/lost+found/rebuilding-"));
      set_mode(0700);
    }
    ASSERT_OK(swept.Repair(first, "tiles"));
    ExpectFiles(swept, first, {});
  }
}

TEST_P(SectorSweepTest, RepairNeedsRootAndLeavesIntactEntries) {
  SweptVolume swept = CopyVolume();
  EXPECT_EQ(swept.Repair(*swept.first, "tiles").value_or("error"), "");
  EXPECT_EQ(swept.Repair(*swept.first, "scenes/small").value_or("error"), "");
  EXPECT_TRUE(HasErrorCode(swept.Repair(*swept.first, "absent"), ENOENT));
  EXPECT_TRUE(HasErrorCode(swept.LookUp(*swept.first, "lost+found"), ENOENT));
  swept.volume.RefuseSectors({FindTileLeaf()});
  const Credentials user = {.uid = 1};
  const EntryName entry = {superblock_.GetRootInode(), "tiles"};
  EXPECT_TRUE(HasErrorCode(
      swept.Run(*swept.first, swept.first->filesystem.RepairEntry(user, entry)), EPERM));
}

INSTANTIATE_TEST_SUITE_P(Fencing, SectorSweepTest, testing::Bool(), GetFencingModeName);

}  // namespace
}  // namespace diskbound::frozen
