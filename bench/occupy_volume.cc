// Makes an empty, unmounted volume look nearly full to the allocator, so that allocation can be
// timed on a volume too large to fill. It writes every group record. No file owns the occupied
// blocks, so fsck reports them as leaked.

#include <CLI/CLI.hpp>
#include <random>

#include "base/event_loop.h"
#include "device/open_device.h"
#include "format/space_records.h"
#include "tools/admin/volume.h"

namespace diskbound {
namespace {

struct Options {
  std::string location;
  double used_percent = 95;
  uint64_t run_block_count = 8;
};

Task<Status> RequireEmptyVolume(const AdminVolume& volume) {
  CO_ASSIGN_OR_RETURN(const Bytes table, co_await volume.ReadSlotTable());
  for (const std::optional<Slot>& slot : volume.DecodeSlotTable(table)) {
    if (!slot || slot->state != SlotState::kFree || slot->closed_journal_usage.block_count != 0) {
      co_return MakeError(EBUSY, "the volume is mounted or has been written to");
    }
  }
  co_return Status();
}

// Returns the number of blocks that it has occupied.
Task<Result<uint64_t>> OccupyRegion(const AdminVolume& volume, const Options& options,
                                    uint64_t region, uint32_t group_count) {
  const Superblock& superblock = volume.superblock;
  const uint64_t first_group = region * superblock.groups_per_region;
  const uint64_t run_count = kBlocksPerGroup / options.run_block_count;
  const BlockMask first_run = ~BlockMask() >> (kBlocksPerGroup - options.run_block_count);
  std::mt19937_64 random(volume.runtime.GenerateRandom());
  std::geometric_distribution<uint64_t> generate_gap(1 - options.used_percent / 100);
  Bytes images;
  uint64_t occupied_count = 0;
  bool is_full = true;
  for (uint64_t group = first_group; group < first_group + group_count; ++group) {
    BlockMask free;
    for (uint64_t run = generate_gap(random); run < run_count; run += 1 + generate_gap(random)) {
      free |= first_run << (run * options.run_block_count);
    }
    const uint64_t record_block_count = superblock.GetGroupRecordBlockCount(group);
    free &= ~BlockMask() << record_block_count;
    occupied_count += kBlocksPerGroup - record_block_count - free.count();
    is_full &= free.none();
    const Sector image =
        volume.EncodeImage(superblock.GetGroupAddress(group), EncodeBody(Group{~free}));
    images.insert(images.end(), image.begin(), image.end());
  }
  CO_RETURN_IF_ERROR(
      co_await volume.WriteSectors(superblock.GetGroupAddress(first_group).sector, images));
  const RecordAddress address = superblock.GetRegionAddress(region);
  const Sector image = volume.EncodeImage(address, EncodeBody(Region{group_count, is_full}));
  CO_RETURN_IF_ERROR(co_await volume.WriteSectors(address.sector, image));
  co_return occupied_count;
}

Task<Status> OccupyVolume(const AdminVolume& volume, const Options& options) {
  CO_RETURN_IF_ERROR(co_await RequireEmptyVolume(volume));
  CO_ASSIGN_OR_RETURN(const VolumeRecord record,
                      co_await volume.Read<VolumeRecord>(Superblock::GetVolumeAddress()));
  const uint64_t region_size = volume.superblock.groups_per_region;
  int64_t occupied_count = 0;
  CO_RETURN_IF_ERROR(co_await RunConcurrently(
      volume.superblock.GetRegionCount(record.group_count), 32,
      [&](uint64_t region) -> Task<Status> {
        const uint64_t size = std::min(region_size, record.group_count - region * region_size);
        CO_ASSIGN_OR_RETURN(const uint64_t count,
                            co_await OccupyRegion(volume, options, region, size));
        occupied_count += static_cast<int64_t>(count);
        co_return Status();
      }));
  co_return co_await volume.Update<Slot>(Superblock::GetSlotAddress(SlotIndex(0)), [&](Slot& slot) {
    slot.closed_journal_usage.block_count = occupied_count;
    return true;
  });
}

Status Run(const Options& options) {
  EventLoop loop;
  ASSIGN_OR_RETURN(
      const std::unique_ptr<BlockDevice> device,
      loop.Run(OpenDevice(loop, {.location = options.location, .initiator_name = "occupy"})));
  ASSIGN_OR_RETURN(const AdminVolume volume, loop.Run(AdminVolume::Open(loop, *device)));
  Status status =
      loop.Run(volume.RunRegistered(OccupyVolume(volume, options), loop.GenerateRandom() | 1));
  loop.DestroyTasks();
  return status;
}

}  // namespace
}  // namespace diskbound

int main(int argc, char** argv) try {
  diskbound::Options options;
  CLI::App application("Marks most blocks of an empty volume as allocated, for benchmarks");
  application.add_option("DEVICE", options.location)->required();
  application.add_option("--percent", options.used_percent)->check(CLI::Range(1.0, 99.0));
  application
      .add_option("--run-blocks", options.run_block_count,
                  "The free space is in aligned runs of this size, at random addresses")
      ->check(CLI::IsMember({1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024}));
  CLI11_PARSE(application, argc, argv);
  if (const diskbound::Status status = diskbound::Run(options); !status) {
    fmt::print(stderr, "occupy_volume: {}\n", status.error().ToString());
    return 1;
  }
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "occupy_volume: %s\n", exception.what());
  return 1;
}
