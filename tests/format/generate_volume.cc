// Writes the raw image of a crashed volume with every type of record and block to standard output.
// The build target freeze_volume stores it as versionN.img.gz. Run that only while version N is
// unreleased: afterwards the image stands for the volumes that users have.
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <iostream>

#include "format/frozen_volume.h"
#include "format/key_records.h"
#include "testing/simulator/volume_view.h"
#include "tools/admin/mkfs.h"

namespace diskbound::frozen {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kDeviceSize = uint64_t{113} << 20;

Superblock FormatStore(World& world, SectorStore& store) {
  SimulatedProcess& process = world.StartProcess(world.AddMachine());
  ImmediateDevice device(store);
  CHECK(world.Run(process, FormatVolume(process, device,
                                        {.slot_count = kSlotCount,
                                         .pool_record_count = 4,
                                         .orphan_record_count = 2,
                                         .open_record_count = 2,
                                         .extent_node_capacity = 4,
                                         .groups_per_region = 4,
                                         .journal_capacity = 64})));
  return *DecodeSuperblock(store.ReadSector(kSuperblockSector));
}

class Generator {
 public:
  const SectorStore& Generate() {
    // Mounting in this order gives each node the slot with its index.
    for (const SlotIndex index : superblock_.GetSlotIndexes()) {
      const std::string name = fmt::format("node-{}", index);
      TestNode& node = nodes_.emplace_back(world_, lun_, world_.AddMachine(), name);
      node.Run(node.filesystem.Mount());
      CHECK(ReadSlot(index).node_name == name);
    }
    CreateFileTypes(GetNode(kUnmounted));
    CreateExtentTrees(GetNode(kUnmounted));
    CrashIntoQuarantine(GetNode(kQuarantined));
    GetNode(kUnmounted).Run(GetNode(kUnmounted).filesystem.Unmount());
    // The remaining steps take less than a lease period, so no further node is taken over.
    CrashWhileReclaiming(GetNode(kReclaiming));
    CrashWhileWaiting(GetNode(kWaiting), CrashWhileWriting(GetNode(kWriting)));
    CrashWhileUnmounting(GetNode(kRecovering));
    return lun_.GetStore();
  }

 private:
  TestNode& GetNode(SlotIndex index) { return nodes_[index.GetValue()]; }

  [[nodiscard]] Slot ReadSlot(SlotIndex index) const {
    return *view_.ReadRecord<Slot>(Superblock::GetSlotAddress(index));
  }
  void WaitUntil(const std::function<bool()>& is_done) { CHECK(world_.RunUntil(is_done, 60s)); }

  InodeId MakeNode(TestNode& node, const EntryName& entry, uint32_t mode, uint32_t device = 0) {
    return node.Run(node.filesystem.MakeNode(caller_, entry, mode, device)).id;
  }
  void Write(TestNode& node, const OpenedFile& file, uint64_t offset, std::string_view data) {
    node.Run(node.filesystem.Write(caller_, file.handle, offset, ViewAsBytes(data)));
  }
  // The file stays open.
  OpenedFile CreateFile(TestNode& node, const EntryName& entry, std::string_view contents) {
    const OpenedFile file = node.Run(node.filesystem.Create(caller_, entry, 0644, O_RDWR));
    Write(node, file, 0, contents);
    node.Run(node.filesystem.Sync(file.handle));
    return file;
  }
  void DeleteFile(TestNode& node, const EntryName& entry, const OpenedFile& file) {
    node.filesystem.Release(file.handle);
    node.Run(node.filesystem.Unlink(caller_, entry));
  }

  void CreateFileTypes(TestNode& node) {
    const InodeId directory = MakeNode(node, {root_, "types"}, S_IFDIR | 0750);
    MakeNode(node, {directory, "directory"}, S_IFDIR | 01777);
    MakeNode(node, {directory, "fifo"}, S_IFIFO | 0600);
    MakeNode(node, {directory, "socket"}, S_IFSOCK | 0660);
    MakeNode(node, {directory, "character"}, S_IFCHR | 0620, makedev(1, 3));
    MakeNode(node, {directory, "block"}, S_IFBLK | 0640, makedev(8, 16));
    node.Run(node.filesystem.MakeSymlink(caller_, {directory, "symlink"}, "../hard-link"));
    const InodeId file = CreateFile(node, {directory, "regular"}, "regular").attributes.id;
    node.Run(node.filesystem.Link(caller_, file, {root_, "hard-link"}));
    node.Run(node.filesystem.SetExtendedAttribute(caller_, file, "user.sensor", "radar", 0));
    node.Run(node.filesystem.SetAttributes(caller_, file,
                                           {.mode = 0640,
                                            .uid = 1001,
                                            .gid = 1002,
                                            .access_time = 1'000'000'000'000'000'001,
                                            .modification_time = 1'100'000'000'000'000'002}));
    const InodeId tiles = MakeNode(node, {root_, "tiles"}, S_IFDIR | 0755);
    for (size_t index = 0; index < kTileCount; ++index) {
      const EntryName temporary = {tiles, GetTileName(index) + ".tmp"};
      const EntryName target = {tiles, GetTileName(index)};
      CreateFile(node, temporary, std::to_string(index));
      node.Run(node.filesystem.Rename(caller_, temporary, target, RenameMode::kReplace));
    }
    MakeNode(node, {root_, "removed"}, S_IFDIR | 0755);
    node.Run(node.filesystem.RemoveDirectory(caller_, {root_, "removed"}));
  }

  void CreateExtentTrees(TestNode& node) {
    CreateFile(node, {root_, "large"}, GenerateContents(kLargeFileSize));
    const OpenedFile file = CreateFile(node, {root_, "sparse"}, "0");
    for (size_t index = 1; index < kSparseExtentCount; ++index) {
      Write(node, file, 2 * index * kBlockSize, std::to_string(index));
    }
    node.Run(node.filesystem.Sync(file.handle));
  }

  // The allocation log's orphan makes the recovery set the adoption marker.
  void CrashIntoQuarantine(TestNode& node) {
    CreateFile(node, {root_, "quarantined"}, "synced before the takeover");
    DeleteFile(node, {root_, "adopted"}, CreateFile(node, {root_, "adopted"}, "adopted"));
    node.process.Crash();
    WaitUntil([&] { return ReadSlot(kQuarantined).state == SlotState::kQuarantined; });
  }

  // Separators keep each group of the orphan partly in use, and one transaction frees only a few
  // such groups.
  void CrashWhileReclaiming(TestNode& node) {
    const InodeId directory = MakeNode(node, {root_, "separators"}, S_IFDIR | 0755);
    const OpenedFile file = CreateFile(node, {root_, "orphan"}, "orphan");
    const std::string zeros(size_t{1} << 20, '\0');
    for (size_t index = 0; index < kSeparatorCount; ++index) {
      for (size_t part = 3 * index; part < 3 * (index + 1); ++part) {
        Write(node, file, part * zeros.size(), zeros);
      }
      node.Run(node.filesystem.Sync(file.handle));
      MakeNode(node, {directory, std::to_string(index)}, S_IFREG | 0644);
    }
    DeleteFile(node, {root_, "orphan"}, file);
    WaitUntil([&] {
      return !view_.ReadRecord<Inode>(file.attributes.id.GetAddress())
                  .value()
                  .reclaim_cursor.empty();
    });
    node.process.Crash();
  }

  // Returns the file whose write lock the node holds.
  InodeId CrashWhileWriting(TestNode& node) {
    // More open files than a slot can list.
    const InodeId tiles = view_.FindEntry({root_, "tiles"});
    for (size_t index = 0; index < kTileCount; ++index) {
      node.Run(
          node.filesystem.Open(caller_, view_.FindEntry({tiles, GetTileName(index)}), O_RDONLY));
    }
    WaitUntil([&] { return ReadSlot(kWriting).open_list_version != 0; });

    const OpenedFile locked = CreateFile(node, {root_, "locked"}, "locked");
    node.Run(node.filesystem.SetLock(
        {.range = {.mode = LockMode::kExclusive, .first_offset = 10, .last_offset = 19},
         .owner = 1,
         .handle = locked.handle}));
    // Truncating a file with an extent tree makes a garbage inode.
    const OpenedFile truncated = CreateFile(node, {root_, "truncated"}, GenerateContents(900'000));
    node.Run(node.filesystem.SetAttributes(caller_, truncated.attributes.id, {.size = 5000}));

    // Later transactions overtake this one, so the journal lists it as uncommitted.
    const EntryName overtaken = {view_.FindEntry({root_, "types"}), "overtaken"};
    bool is_write_held = false;
    lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.kind == Command::Kind::kWrite && !std::exchange(is_write_held, true);
    });
    world_.Start(node.process, node.filesystem.MakeNode(caller_, overtaken, S_IFIFO | 0600));
    WaitUntil([&] { return is_write_held; });

    CreateFile(node, {root_, "rename-source"}, "not renamed");
    DeleteFile(node, {root_, "unlinked"}, CreateFile(node, {root_, "unlinked"}, "unlinked"));
    const OpenedFile dirty = CreateFile(node, {root_, "dirty"}, "synced");
    Write(node, dirty, 6, " and unflushed");

    const SectorNumber journal =
        superblock_.GetJournalAddress(ReadSlot(kWriting).incarnation).sector;
    bool is_committing = false;
    lun_.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.sector == journal && command.kind == Command::Kind::kCompareAndWrite;
      is_committing |= plan.is_held;
    });
    const EntryName source = {root_, "rename-source"};
    const EntryName target = {root_, "rename-target"};
    world_.Start(node.process,
                 node.filesystem.Rename(caller_, source, target, RenameMode::kReplace));
    WaitUntil([&] { return is_committing; });
    node.process.Crash();
    lun_.SetInterceptor(nullptr);
    return dirty.attributes.id;
  }

  void CrashWhileWaiting(TestNode& node, InodeId dirty_file) {
    world_.Start(node.process, node.filesystem.GetAttributes(dirty_file));
    const RecordAddress address = superblock_.GetRequestListAddress(kWriting);
    WaitUntil([&] { return !view_.ReadRecord<RequestList>(address)->requests.empty(); });
    node.process.Crash();
  }

  void CrashWhileUnmounting(TestNode& node) {
    world_.Start(node.process, node.filesystem.Unmount());
    WaitUntil([&] { return ReadSlot(kRecovering).state == SlotState::kRecovering; });
    node.process.Crash();
  }

  World world_{1};
  SimulatedLun lun_{world_, SectorStore(kDeviceSize / kSectorSize), {}};
  const Superblock superblock_ = FormatStore(world_, lun_.GetStore());
  const VolumeView view_{lun_.GetStore(), superblock_};
  const InodeId root_ = superblock_.GetRootInode();
  const Credentials caller_;
  std::deque<TestNode> nodes_;
};

}  // namespace
}  // namespace diskbound::frozen

int main() try {
  // The default logger writes to standard output.
  spdlog::set_level(spdlog::level::off);
  diskbound::frozen::Generator generator;
  diskbound::Bytes image(diskbound::frozen::kDeviceSize);
  generator.Generate().Read(diskbound::SectorNumber(0), image);
  std::cout.write(reinterpret_cast<const char*>(image.data()), std::ssize(image)).flush();
  return std::cout ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return EXIT_FAILURE;
}
