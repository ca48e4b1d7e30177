// Damages and repairs a volume with projects and snapshots.
#pragma once

#include "format/space_records.h"
#include "support/project_fixture.h"
#include "tools/fsck/repair.h"

namespace diskbound {

class RepairFixture : public ProjectFixture {
 protected:
  [[nodiscard]] VolumeView GetView() { return {lun_.GetStore(), first_.GetSuperblock()}; }

  // Until Heal, every command for one of `sectors` fails.
  void RefuseSectors(std::vector<SectorNumber> sectors) {
    lun_.SetInterceptor([sectors](const LunCommand& command, CommandPlan& plan) {
      for (const SectorNumber sector : sectors) {
        if (command.sector <= sector &&
            sector < command.sector + command.data.size() / kSectorSize) {
          plan.is_refused = true;
          plan.refused_sector_offset = sector - command.sector;
        }
      }
    });
  }
  void ZeroSectors(SectorNumber sector, size_t count = 1) {
    lun_.GetStore().Write(sector, Bytes(count * kSectorSize));
  }
  // Keeps the record's tag. No node may be mounted.
  void EditStoredInode(InodeId id, const std::function<void(Inode&)>& edit) {
    const RecordAddress address = id.GetAddress();
    RecordImage image = GetView().ReadImage(address.sector).value();
    Inode inode = GetView().ReadRecord<Inode>(address).value();
    edit(inode);
    image.body = EncodeBody(inode);
    image.previous_body.reset();
    lun_.GetStore().Write(address.sector,
                          EncodeRecord(image, first_.GetSuperblock().volume_key, address.sector));
  }

  // Unmounts both nodes, runs `step`, and replaces them by nodes without caches.
  void RunOffline(const std::function<void()>& step = [] {}) {
    CHECK(Run(first_.Unmount()));
    CHECK(Run(second_.Unmount()));
    step();
    Remount(first_, first_device_, "first");
    Remount(second_, second_device_, "second");
  }
  // Runs `damage` and `fsck --repair`, which must leave a clean volume.
  RepairReport RepairOffline(const std::function<void()>& damage = [] {}) {
    RepairReport report;
    RunOffline([&] {
      damage();
      report = Run(RepairVolume(process_, first_device_)).value();
      CheckVolume();
    });
    return report;
  }

  // Overwrites whatever the nodes have freed, and remounts them.
  void EraseFreeBlocks() {
    WaitForReclamation();
    RunOffline([&] {
      const Superblock& superblock = first_.GetSuperblock();
      const uint64_t group_count =
          GetView().ReadRecord<VolumeRecord>(Superblock::GetVolumeAddress())->group_count;
      for (uint64_t group = 0; group < group_count; ++group) {
        const RecordAddress region =
            superblock.GetRegionAddress(group / superblock.groups_per_region);
        if (!GetView().ReadRecord<Region>(region)->HasGroupRecord(group %
                                                                  superblock.groups_per_region)) {
          continue;
        }
        const Group record = GetView().ReadRecord<Group>(superblock.GetGroupAddress(group)).value();
        for (const BlockRun& run :
             ConvertToRuns(~record.allocated, superblock.GetFirstBlock(group))) {
          ZeroSectors(GetFirstSector(run.block), run.count * kSectorsPerBlock);
        }
      }
    });
  }

  // Waits for the recounts that a repair has requested.
  void ExpectExactUsage() {
    WaitForReclamation();
    const auto list = Run(Projects(first_).ListProjects(root_, GetId(""), {})).value();
    for (const project_protocol::ProjectInfo& project : list.projects) {
      EXPECT_NE(project.usage_state, project_protocol::UsageState::kCounting) << project.path;
    }
    for (const UsageDifference& difference : CheckVolume().usage_differences) {
      ADD_FAILURE() << difference.path << " counts " << difference.counted.block_count << "/"
                    << difference.counted.inode_count << " blocks/inodes, and has "
                    << difference.found.block_count << "/" << difference.found.inode_count;
    }
  }

 private:
  void Remount(Filesystem& node, SimulatedDevice& device, const char* name) {
    std::destroy_at(&node);
    std::construct_at(&node, process_, device, process_, name);
    CHECK(Run(node.Mount()));
  }
};

}  // namespace diskbound
