// Each kind of damage, for the tests of the check and of the repair.
#pragma once

#include "format/slot_area.h"
#include "unit/tools/fsck/sample_volume.h"

namespace diskbound {

struct DamageCase {
  std::string name;
  // Exactly the types of problem that the check reports.
  std::set<std::string_view> expected_types;
  // How many files have contents that a repair cannot restore in full.
  size_t lost_file_count = 0;
  std::function<void(SampleVolume&)> inject;
};

inline void PrintTo(const DamageCase& damage, std::ostream* stream) { *stream << damage.name; }

inline std::vector<DamageCase> GetFixedRecordDamage() {
  using V = SampleVolume;
  const auto pool_address = [](V& v) { return v.superblock.GetPoolAddress(V::kLiveSlot, 0); };
  return {
      {"Superblock", {"bad_superblock"}, 0, [](V& v) { v.FlipBit(kSuperblockSector); }},
      {"ZeroedSuperblock",
       {"bad_superblock"},
       0,
       [](V& v) { v.device.sectors.erase(kSuperblockSector); }},
      {"SuperblockCopy", {"bad_superblock"}, 0, [](V& v) { v.FlipBit(kSuperblockCopySector); }},
      {"VolumeRecord",
       {"bad_record"},
       0,
       [](V& v) { v.FlipBit(Superblock::GetVolumeAddress().sector); }},
      {"NextIncarnation",
       {"bad_record"},
       0,
       [](V& v) {
         v.Edit<VolumeRecord>(Superblock::GetVolumeAddress(), [](VolumeRecord& record) {
           record.next_incarnation = kFirstIncarnation;
         });
       }},
      {"Slot",
       {"bad_record"},
       0,
       [](V& v) { v.FlipBit(Superblock::GetSlotAddress(V::kQuarantinedSlot).sector); }},
      {"PinList",
       {"bad_record"},
       0,
       [](V& v) { v.FlipBit(GetPinListAddress(v.superblock, V::kLiveSlot, 1).sector); }},
      {"SlotWithUsage",
       {"bad_record", "wrong_usage"},
       0,
       [](V& v) { v.FlipBit(Superblock::GetSlotAddress(SlotIndex(3)).sector); }},
      {"Journal",
       {"missing_journal"},
       0,
       [](V& v) { v.FlipBit(v.superblock.GetJournalAddress(v.live).sector); }},
      {"JournalOfIntent",
       {"missing_journal", "bad_record"},
       0,
       [](V& v) {
         v.PutIntent(v.file.GetAddress(), {Incarnation(9), 1}, EncodeBody(v.GetInode(v.file)));
       }},
      {"AdoptionMarker",
       {"bad_record"},
       0,
       [](V& v) { v.FlipBit(v.superblock.GetAdoptionMarkerAddress(SlotIndex(0)).sector); }},
      {"OpenList",
       {"bad_record"},
       0,
       [](V& v) { v.FlipBit(v.superblock.GetOpenListAddress(SlotIndex(2), 0).sector); }},
      {"PoolRecord",
       {"bad_record", "leaked_block"},
       0,
       [=](V& v) { v.FlipBit(pool_address(v).sector); }},
      {"PoolOwner",
       {"bad_window"},
       0,
       [=](V& v) { v.Edit<PoolRecord>(pool_address(v), [](PoolRecord& pool) { ++pool.owner; }); }},
      {"PoolGroup",
       {"bad_window", "leaked_block"},
       0,
       [=](V& v) {
         v.Edit<PoolRecord>(pool_address(v), [](PoolRecord& pool) { pool.group = 99; });
       }},
      {"PoolOfFreeSlot",
       {"bad_window"},
       0,
       [](V& v) {
         v.Edit<Slot>(Superblock::GetSlotAddress(V::kQuarantinedSlot),
                      [](Slot& slot) { slot.state = SlotState::kFree; });
       }},
      {"PoolOverFile",
       {"cross_linked_block"},
       0,
       [=](V& v) {
         v.Edit<PoolRecord>(pool_address(v), [&](PoolRecord& pool) {
           pool.blocks.set(v.GetInode(v.file).extents[0].block - v.superblock.GetFirstBlock(0));
         });
       }},
      {"PoolOverGroupRecords",
       {"cross_linked_block"},
       0,
       [=](V& v) {
         v.Edit<PoolRecord>(pool_address(v), [](PoolRecord& value) { value.blocks.set(0); });
       }},
      {"Region",
       {"bad_record"},
       0,
       [](V& v) { v.FlipBit(v.superblock.GetRegionAddress(0).sector); }},
      {"UninitializedRegion",
       {"unallocated_block"},
       0,
       [](V& v) { v.Put(v.superblock.GetRegionAddress(0), Region()); }},
      {"Group", {"bad_record"}, 0, [](V& v) { v.FlipBit(v.superblock.GetGroupAddress(0).sector); }},
      {"LeakedBlock", {"leaked_block"}, 0, [](V& v) { v.Allocate(3, false); }},
      {"UnallocatedBlock",
       {"unallocated_block"},
       0,
       [](V& v) { v.SetAllocated(v.file.block, 1, false); }},
      {"Usage", {"wrong_usage"}, 0, [](V& v) { v.ChangeUsage({.inode_count = 1}); }},
  };
}

inline std::vector<DamageCase> GetDirectoryDamage() {
  using V = SampleVolume;
  return {
      {"RootInode", {"bad_inode"}, 0, [](V& v) { v.FlipBitInBothCopies(v.root.GetAddress()); }},
      {"RootBucket",
       {"bad_record", "leaked_inode", "wrong_link_count"},
       0,
       [](V& v) {
         v.EditInode(v.linked, [](Inode& inode) { ++inode.link_count; });
         v.FlipBitInBothCopies(v.root.GetAddress(kRootBucketIndex));
       }},
      {"DirectoryInode", {"bad_inode"}, 0, [](V& v) { v.FlipBit(v.outer.GetAddress().sector); }},
      {"DirectoryState",
       {"bad_record"},
       0,
       [](V& v) { v.FlipBit(v.outer.GetAddress(kDirectoryStateIndex).sector); }},
      {"LeafBucket",
       {"bad_record", "leaked_inode"},
       0,
       [](V& v) { v.FlipBit(v.FindLeaf(v.tiles, "0.png").sector); }},
      {"InteriorBucket",
       {"bad_record", "leaked_inode", "leaked_block", "wrong_usage"},
       0,
       [](V& v) { v.FlipBit(v.tiles.GetAddress(kRootBucketIndex).sector); }},
      {"TriePointsToFileData",
       {"bad_record"},
       0,
       [](V& v) {
         v.Put(v.AddDirectory(v.root, "empty").GetAddress(kRootBucketIndex),
               InteriorBucket{{v.GetInode(v.file).extents[0].block, 1}});
       }},
      {"TrieLoop",
       {"cross_linked_block"},
       0,
       [](V& v) {
         const InteriorBucket loop = {{v.Allocate(1), 1}};
         v.Put(v.AddDirectory(v.root, "empty").GetAddress(kRootBucketIndex), loop);
         for (size_t index = 0; index < kSectorsPerBlock; ++index) {
           v.Put(loop.children.GetAddress(index), loop);
         }
       }},
      {"EntryForFreeBlock",
       {"dangling_entry"},
       0,
       [](V& v) { v.AddEntry(v.outer, {"free", {v.pool_block, 1}, DT_REG}); }},
      {"EntryOutOfBounds",
       {"dangling_entry"},
       0,
       [](V& v) { v.AddEntry(v.outer, {"far", {BlockNumber(uint64_t{1} << 47), 1}, DT_REG}); }},
      {"EntryWithOldAllocationId",
       {"dangling_entry"},
       0,
       [](V& v) { v.AddEntry(v.outer, {"old", {v.file.block, 2}, DT_REG}); }},
      {"MissingEntry", {"leaked_inode"}, 0, [](V& v) { v.RemoveEntry(v.inner, "file"); }},
      {"DetachedTree", {"leaked_inode"}, 0, [](V& v) { v.RemoveEntry(v.root, "outer"); }},
      {"EntryType",
       {"wrong_entry_type"},
       0,
       [](V& v) {
         v.RemoveEntry(v.root, "outer");
         v.AddEntry(v.root, {"outer", v.outer, DT_REG});
       }},
      {"MisplacedEntry",
       {"misplaced_entry"},
       0,
       [](V& v) {
         v.RemoveEntry(v.inner, "file");
         RecordAddress leaf = v.FindLeaf(v.tiles, "a");
         for (int index = 0; leaf == v.FindLeaf(v.tiles, "a"); ++index) {
           leaf = v.FindLeaf(v.tiles, std::to_string(index));
         }
         v.Edit<LeafBucket>(
             leaf, [&](LeafBucket& bucket) { bucket.entries.push_back({"a", v.file, DT_REG}); });
       }},
      {"DuplicateName", {"duplicate_name"}, 0, [](V& v) { v.AddFile(v.inner, "file"); }},
      {"DuplicateEntry",
       {"duplicate_name"},
       0,
       [](V& v) { v.AddEntry(v.outer, {"inner", v.inner, DT_DIR}); }},
      {"NameWithSlash", {"bad_name"}, 0, [](V& v) { v.AddFile(v.inner, "a/b"); }},
      {"LinkCountTooHigh",
       {"wrong_link_count"},
       0,
       [](V& v) { v.EditInode(v.linked, [](Inode& inode) { inode.link_count = 3; }); }},
      {"LinkCountTooLow",
       {"wrong_link_count"},
       0,
       [](V& v) { v.EditInode(v.linked, [](Inode& inode) { inode.link_count = 1; }); }},
      {"LinkCountZero",
       {"wrong_link_count"},
       0,
       [](V& v) { v.EditInode(v.file, [](Inode& inode) { inode.link_count = 0; }); }},
      {"DirectoryWithTwoEntries",
       {"wrong_link_count"},
       0,
       [](V& v) { v.AddEntry(v.root, {"again", v.inner, DT_DIR}); }},
      {"Parent",
       {"wrong_parent"},
       0,
       [](V& v) { v.EditInode(v.inner, [&](Inode& inode) { inode.parent = v.tiles; }); }},
      {"Cycle", {"directory_cycle"}, 0, [](V& v) { v.AddEntry(v.inner, {"up", v.outer, DT_DIR}); }},
      {"EntryForRoot",
       {"directory_cycle"},
       0,
       [](V& v) { v.AddEntry(v.inner, {"top", v.root, DT_DIR}); }},
      {"DetachedCycle",
       {"directory_cycle", "leaked_inode"},
       0,
       [](V& v) {
         v.RemoveEntry(v.root, "outer");
         v.AddEntry(v.inner, {"outer", v.outer, DT_DIR});
         v.EditInode(v.outer, [&](Inode& inode) { inode.parent = v.inner; });
       }},
  };
}

inline std::vector<DamageCase> GetInodeDamage() {
  using V = SampleVolume;
  const auto edit_file = [](void (*edit)(V&, Inode&)) {
    return [edit](V& v) { v.EditInode(v.file, [&](Inode& inode) { edit(v, inode); }); };
  };
  const auto edit_orphan = [](void (*edit)(Inode&)) {
    return [edit](V& v) { v.EditInode(v.orphan, edit); };
  };
  return {
      {"FileInode",
       {"dangling_entry", "leaked_block", "wrong_usage"},
       1,
       [](V& v) { v.FlipBit(v.file.GetAddress().sector); }},
      {"Mode", {"bad_inode"}, 0, edit_file([](V&, Inode& inode) { inode.mode = 0170000; })},
      {"BlockCount", {"wrong_block_count"}, 0, edit_file([](V&, Inode& inode) {
         ++inode.block_count;
       })},
      {"CursorOfLinkedFile", {"bad_inode"}, 0, edit_file([](V&, Inode& inode) {
         inode.reclaim_cursor = {1};
       })},
      {"ExtentOrder", {"bad_extent"}, 0, edit_file([](V&, Inode& inode) {
         std::swap(inode.extents[0], inode.extents[1]);
       })},
      {"ExtentBeyondSize", {"bad_extent"}, 0, edit_file([](V&, Inode& inode) {
         inode.size = kBlockSize;
       })},
      {"DataBeyondSize", {"bad_extent"}, 0, edit_file([](V&, Inode& inode) { --inode.size; })},
      {"ExtentOutOfBounds",
       {"bad_extent", "leaked_block", "wrong_usage"},
       1,
       edit_file([](V&, Inode& inode) { inode.extents[1].block = BlockNumber(1); })},
      {"ExtentOverGroupRecords",
       {"bad_extent", "leaked_block", "wrong_usage"},
       1,
       edit_file(
           [](V& v, Inode& inode) { inode.extents[1].block = v.superblock.GetFirstBlock(4) - 1; })},
      {"ExtentOverOtherFile",
       {"cross_linked_block", "leaked_block", "wrong_usage"},
       1,
       edit_file([](V& v, Inode& inode) {
         inode.extents[1].block = v.GetInode(v.linked).extents[0].block;
       })},
      {"ExtentOverInode",
       {"cross_linked_block", "leaked_block", "wrong_usage"},
       1,
       edit_file([](V& v, Inode& inode) { inode.extents[1].block = v.tiles.block; })},
      {"ExtentOverQuarantine",
       {"cross_linked_block", "leaked_block", "wrong_usage"},
       1,
       edit_file([](V& v, Inode& inode) { inode.extents[1].block = v.quarantined_block; })},
      {"SharedExtents",
       {"cross_linked_block"},
       0,
       [](V& v) { v.AddEntry(v.root, {"copy", v.AddInode(v.GetInode(v.file)), DT_REG}); }},
      {"SharedTree",
       {"cross_linked_block"},
       0,
       [](V& v) { v.AddEntry(v.root, {"copy", v.AddInode(v.GetInode(v.scene)), DT_REG}); }},
      {"TreeNode",
       {"bad_checksum", "leaked_block", "wrong_usage"},
       1,
       [](V& v) { v.FlipBit(GetFirstSector(v.GetInode(v.scene).extents[1].block)); }},
      {"NodeOffset",
       {"bad_extent"},
       0,
       [](V& v) { v.EditInode(v.scene, [](Inode& inode) { ++inode.extents[1].file_block; }); }},
      {"Attachment",
       {"bad_checksum", "leaked_block", "wrong_usage"},
       0,
       [](V& v) { v.FlipBit(GetFirstSector(v.GetInode(v.linked).extended_attributes.block)); }},
      {"OrphanQueue",
       {"bad_record", "leaked_inode", "leaked_block", "wrong_usage"},
       0,
       [](V& v) { v.FlipBit(v.orphan_queue.sector); }},
      {"OrphanListedTwice",
       {"bad_orphan"},
       0,
       [](V& v) {
         v.Edit<Journal>(v.superblock.GetJournalAddress(v.live),
                         [&](Journal& journal) { journal.orphans = {{v.orphan.block}}; });
       }},
      {"ReachableOrphan",
       {"bad_orphan"},
       0,
       [](V& v) { v.Put(v.orphan_queue, OrphanQueue{{{v.orphan.block}, {v.file.block}}}); }},
      {"OrphanWithLinks", {"bad_orphan", "leaked_inode"}, 0, edit_orphan([](Inode& inode) {
         inode.link_count = 1;
       })},
      {"OrphanCursor",
       {"bad_orphan", "leaked_block", "wrong_usage"},
       0,
       edit_orphan([](Inode& inode) { inode.reclaim_cursor = {3}; })},
      {"RemovedDirectoryWithBucket",
       {"bad_orphan", "leaked_inode", "leaked_block", "wrong_usage"},
       0,
       [](V& v) {
         const InodeId removed = v.AddDirectory(v.root, "removed");
         v.RemoveEntry(v.root, "removed");
         v.EditInode(removed, [](Inode& inode) { inode.link_count = 0; });
         v.Put(v.orphan_queue, OrphanQueue{{{v.orphan.block}, {removed.block}}});
       }},
  };
}

inline std::vector<DamageCase> GetDamageCases() {
  std::vector<DamageCase> cases;
  for (const auto& group : {GetFixedRecordDamage(), GetDirectoryDamage(), GetInodeDamage()}) {
    cases.insert(cases.end(), group.begin(), group.end());
  }
  return cases;
}

// Changes a few bytes in the bodies of `count` records and gives them valid checksums, so that the
// damage reaches the logic behind the decoder. The volume record is spared, because a volume that
// is larger than its device gets no report.
inline void MutateRecords(SampleVolume& volume, std::mt19937_64& random, int count) {
  std::map<SectorNumber, RecordImage> records;
  for (const auto& [sector, bytes] : volume.device.sectors) {
    auto image = DecodeRecord(bytes, volume.superblock.volume_key, sector);
    if (image && image->body.size() > 1 && !HasType<VolumeRecord>(image->body)) {
      records[sector] = std::move(*image);
    }
  }
  for (; count > 0; --count) {
    auto& [sector, image] = *std::next(records.begin(), random() % records.size());
    for (uint64_t change = 0; change <= random() % 3; ++change) {
      image.body[random() % image.body.size()] ^= 1 << random() % 8;
    }
    volume.device.sectors[sector] = EncodeRecord(image, volume.superblock.volume_key, sector);
  }
}

}  // namespace diskbound
