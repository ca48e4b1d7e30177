// Damage that no checksum reveals. A node mounts the edited volume, recovers both earlier nodes,
// and reads, changes and removes every file. Any result is acceptable but a crash or a hang:
// World::Run bounds the virtual time, and libFuzzer the real time.
#include <fcntl.h>
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <set>

#include "fuzz/sample_volume.h"
#include "node/api/filesystem.h"
#include "testing/simulator/simulated_device.h"
#include "tools/fsck/repair.h"

namespace diskbound {
namespace {

// Adds to a field, overwrites it, copies another field over it, or copies a whole body.
VolumeEdit ConsumeEdit(FuzzedDataProvider& input) {
  const size_t target_index = input.ConsumeIntegral<uint8_t>();
  const size_t position = input.ConsumeIntegral<uint16_t>();
  const size_t width = input.PickValueInArray<size_t>({1, 1, 4, 6, 8, 14});
  const int method = input.ConsumeIntegralInRange(0, 4);
  const auto operand = input.ConsumeIntegral<uint8_t>();
  return {target_index,
          [=](std::span<uint8_t> bytes) {
            const size_t offset = position % bytes.size();
            const size_t size = std::min(width, bytes.size() - offset);
            if (method == 0) {
              bytes[offset] += operand % 9 - 4;
            } else if (method == 1) {
              std::memset(&bytes[offset], operand, size);
            } else if (method == 2) {
              std::memset(&bytes[offset], operand % 2 * 0xff, size);
            } else {
              std::memmove(&bytes[offset], &bytes[operand % (bytes.size() - size + 1)], size);
            }
          },
          method == 4 ? std::optional<size_t>(operand) : std::nullopt};
}

class Walker {
 public:
  explicit Walker(Filesystem& filesystem) : filesystem_(filesystem) {}

  Task<> VisitDirectory(InodeId id) {
    const auto listing = co_await filesystem_.ListDirectory(caller_, id);
    if (!listing || !visited_.insert(id).second) {
      co_return;
    }
    const InodeId root = filesystem_.GetSuperblock().GetRootInode();
    std::ignore = co_await filesystem_.MakeNode(caller_, {id, "new"}, S_IFDIR | 0755);
    for (const DirectoryEntry& listed : (*listing)->entries) {
      const EntryName entry = {id, listed.name};
      const EntryName moved = {root, fmt::format("moved-{}", ++moved_count_)};
      std::ignore = co_await filesystem_.Lookup(caller_, entry);
      co_await VisitInode(listed.inode);
      co_await VisitDirectory(listed.inode);
      std::ignore = co_await filesystem_.Rename(caller_, entry, moved, RenameMode::kReplace);
      std::ignore = co_await filesystem_.Link(caller_, listed.inode, entry);
      std::ignore = co_await filesystem_.Unlink(caller_, entry);
      std::ignore = co_await filesystem_.Unlink(caller_, moved);
      std::ignore = co_await filesystem_.RemoveDirectory(caller_, moved);
    }
    std::ignore = co_await filesystem_.RemoveDirectory(caller_, {id, "new"});
  }

 private:
  Task<> VisitInode(InodeId id) {
    std::ignore = co_await filesystem_.GetAttributes(id);
    std::ignore = co_await filesystem_.ReadLink(id);
    std::ignore = co_await filesystem_.ListExtendedAttributes(caller_, id);
    std::ignore = co_await filesystem_.SetExtendedAttribute(caller_, id, "user.c", "d", 0);
    const Result<FileHandle> handle = co_await filesystem_.Open(caller_, id, O_RDWR);
    if (!handle) {
      co_return;
    }
    const std::span<const uint8_t> data = std::span(buffer_).first(5000);
    std::ignore = co_await filesystem_.Read(*handle, 0, buffer_);
    std::ignore = co_await filesystem_.Seek(*handle, 0, SeekTarget::kHole);
    std::ignore = co_await filesystem_.SetLock(
        {.range = {.mode = LockMode::kExclusive}, .owner = 1, .handle = *handle});
    std::ignore = co_await filesystem_.Write(caller_, *handle, 3 * kBlockSize + 10, data);
    std::ignore = co_await filesystem_.Write(caller_, *handle, std::nullopt, data);
    std::ignore = co_await filesystem_.Read(*handle, 10, buffer_);
    std::ignore = co_await filesystem_.Sync(*handle);
    std::ignore = co_await filesystem_.Allocate(
        caller_, *handle, {.offset = 50, .size = 7 * kBlockSize, .zeroes_range = true});
    std::ignore = co_await filesystem_.SetAttributes(caller_, id, {.size = 12 * kBlockSize + 10});
    filesystem_.Release(*handle);
  }

  Filesystem& filesystem_;
  const Credentials caller_;
  Bytes buffer_ = Bytes(24 * kBlockSize);
  std::set<InodeId> visited_;
  size_t moved_count_ = 0;
};

void UseVolume(World& world, SimulatedLun& lun) {
  SimulatedProcess& process = world.StartProcess(world.AddMachine());
  SimulatedDevice device(lun, process, SampleVolume::kNodeName);
  Filesystem filesystem(process, device, process, SampleVolume::kNodeName);
  Walker walker(filesystem);
  if (world.Run(process, filesystem.Mount())) {
    const Superblock& superblock = filesystem.GetSuperblock();
    world.RunFor(superblock.lease_period);
    world.Run(process, walker.VisitDirectory(superblock.GetRootInode()));
    world.RunFor(superblock.lease_period / 3);
    std::ignore = world.Run(process, filesystem.GetSpaceStatistics());
    std::ignore = world.Run(process, filesystem.Unmount());
  }
  process.Crash();
}

void RunFsck(World& world, SectorStore store, bool repairs) {
  SimulatedProcess& process = world.StartProcess(world.AddMachine());
  ImmediateDevice device(store);
  const CheckOptions options = {.verify_data = true, .detect_activity = false};
  if (repairs) {
    std::ignore =
        world.Run(process, RepairVolume(process, device, options, /*were_hosts_reset=*/true));
  } else {
    std::ignore = world.Run(process, CheckVolume(process, device, options));
  }
}

}  // namespace
}  // namespace diskbound

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace diskbound;
  constexpr size_t kMaxEditCount = 4;
  spdlog::set_level(spdlog::level::critical);
  static const SampleVolume sample;
  FuzzedDataProvider input(data, size);
  std::vector<VolumeEdit> edits;
  while (input.remaining_bytes() > 0 && edits.size() < kMaxEditCount) {
    edits.push_back(ConsumeEdit(input));
  }
  const SectorStore store = sample.ApplyEdits(edits);
  World world(2);
  SimulatedLun lun(world, store, {});
  UseVolume(world, lun);
  RunFsck(world, lun.GetStore(), false);
  RunFsck(world, store, true);
  return 0;
}
