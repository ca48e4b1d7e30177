// A simulated LUN on which a test runs nodes and tools one after another.
#pragma once

#include <fcntl.h>

#include <filesystem>

#include "format/frozen_volume.h"
#include "support/scenario_support.h"
#include "support/shell_command.h"
#include "tools/admin/upgrade.h"
#include "tools/fsck/repair.h"

namespace diskbound::frozen {

using FileContents = std::map<std::string, std::string>;

inline SectorStore LoadImage(const std::filesystem::path& path) {
  const CommandOutput output =
      RunShellCommand(fmt::format("gzip --decompress --stdout '{}'", path.string()));
  CHECK(output.exit_code == 0);
  SectorStore store(output.standard_output.size() / kSectorSize);
  store.Write(SectorNumber(0), ViewAsBytes(output.standard_output));
  return store;
}

inline Task<Status> WriteRootFile(Filesystem& filesystem, std::string name, std::string contents) {
  const Credentials caller;
  const EntryName entry = {filesystem.GetSuperblock().GetRootInode(), std::move(name)};
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await filesystem.Create(caller, entry, 0644, O_RDWR));
  CO_RETURN_IF_ERROR(co_await filesystem.Write(caller, file.handle, 0, ViewAsBytes(contents)));
  const Status status = co_await filesystem.Sync(file.handle);
  filesystem.Release(file.handle);
  co_return status;
}

// Mounts, reads the files of the root directory, writes `new_files` and unmounts.
inline Task<Result<FileContents>> RunMountCycle(Filesystem& filesystem, FileContents new_files) {
  CO_RETURN_IF_ERROR(co_await filesystem.Mount());
  const Credentials caller;
  const InodeId root = filesystem.GetSuperblock().GetRootInode();
  CO_ASSIGN_OR_RETURN(const auto listing, co_await filesystem.ListDirectory(caller, root));
  FileContents files;
  for (const DirectoryEntry& entry : listing->entries) {
    CO_ASSIGN_OR_RETURN(const Attributes file,
                        co_await filesystem.Lookup(caller, {root, entry.name}));
    CO_ASSIGN_OR_RETURN(const FileHandle handle,
                        co_await filesystem.Open(caller, file.id, O_RDONLY));
    Bytes contents(file.size);
    for (uint64_t offset = 0; offset < file.size; offset += kMaxTransferSize) {
      const size_t size = std::min<uint64_t>(kMaxTransferSize, file.size - offset);
      CO_RETURN_IF_ERROR(
          co_await filesystem.Read(handle, offset, std::span(contents).subspan(offset, size)));
    }
    filesystem.Release(handle);
    files[entry.name].assign(reinterpret_cast<const char*>(contents.data()), contents.size());
  }
  for (const auto& [name, contents] : new_files) {
    CO_RETURN_IF_ERROR(co_await WriteRootFile(filesystem, name, contents));
  }
  CO_RETURN_IF_ERROR(co_await filesystem.Unmount());
  co_return files;
}

MATCHER_P2(FailsWithText, code, text, "") {
  *result_listener << (arg ? "which succeeded" : arg.error().ToString());
  return HasErrorCode(arg, code) && arg.error().ToString().find(text) != std::string::npos;
}

// Each node and each tool runs on a new machine.
class TestVolume {
 public:
  explicit TestVolume(SectorStore store, const LunOptions& options = {})
      : lun(world, std::move(store), options) {
    spdlog::set_level(spdlog::level::critical);
  }
  explicit TestVolume(bool has_reservations, uint32_t journal_capacity = 64)
      : TestVolume(SectorStore(1 << 16), {.has_reservations = has_reservations}) {
    const FormatOptions options = {.slot_count = 4,
                                   .pool_record_count = 4,
                                   .orphan_record_count = 4,
                                   .open_record_count = 2,
                                   .journal_capacity = journal_capacity};
    CHECK(RunTool([&](auto&... tool) { return FormatVolume(tool..., options); }));
  }
  ~TestVolume() { spdlog::set_level(log_level_); }

  std::unique_ptr<TestNode> StartNode(const std::string& name) {
    SimulatedMachine& machine = world.AddMachine();
    // No node of an image ran on this machine.
    machine.machine_id += 1000;
    return std::make_unique<TestNode>(world, lun, machine, name);
  }
  // Runs `start(runtime, device)`.
  template <typename Function>
  auto RunTool(Function start)
      -> decltype(start(std::declval<Runtime&>(), std::declval<BlockDevice&>()).await_resume()) {
    const auto tool = StartNode("tool");
    return world.Run(tool->process, start(tool->process, tool->device));
  }
  Result<UpgradeReport> RunUpgrade(bool were_hosts_reset = false) {
    return RunTool([&](auto&... tool) { return UpgradeVolume(tool..., were_hosts_reset); });
  }
  Result<RepairReport> RunRepair() {
    return RunTool(
        [](auto&... tool) { return RepairVolume(tool..., {}, /*were_hosts_reset=*/true); });
  }
  CheckReport RunCheck() {
    return RunTool([](auto&... tool) {
             return CheckVolume(tool..., {.verify_data = true, .detect_activity = false});
           })
        .value();
  }
  void ExpectNoProblem() {
    for (const Problem& problem : RunCheck().problems) {
      ADD_FAILURE() << problem.ToString();
    }
  }
  Result<FileContents> MountAndRead(FileContents new_files = {}) {
    const auto node = StartNode("reader");
    return world.Run(node->process, RunMountCycle(node->filesystem, std::move(new_files)));
  }

  // Replaces the LUN's interceptor.
  void RefuseSectors(std::set<SectorNumber> sectors, bool refuses_reads = true,
                     IoStatus status = IoStatus::kFailed) {
    lun.SetInterceptor(
        [=, sectors = std::move(sectors)](const LunCommand& command, CommandPlan& plan) {
          const auto first = sectors.lower_bound(command.sector);
          plan.is_refused = first != sectors.end() &&
                            *first < command.sector + command.data.size() / kSectorSize &&
                            (refuses_reads || command.kind != Command::Kind::kRead);
          plan.refusal_status = status;
        });
  }
  // Advances time until `node` has sent `count` commands and one more, which the LUN holds, and
  // pauses it. Returns false if `result` is set before that.
  bool PauseAfterCommands(TestNode& node, uint64_t count, const auto& result, bool counts_reads) {
    uint64_t sent_count = 0;
    lun.SetInterceptor([&](const LunCommand& command, CommandPlan& plan) {
      plan.is_held = command.process == &node.process &&
                     (counts_reads || command.kind != Command::Kind::kRead) &&
                     sent_count++ >= count;
    });
    CHECK(world.RunUntil([&] { return sent_count > count || result->has_value(); },
                         std::chrono::hours(1)));
    node.process.Pause();
    lun.SetInterceptor(nullptr);
    world.RunFor(std::chrono::milliseconds(10));
    return sent_count > count;
  }

  Superblock GetSuperblock() {
    return DecodeSuperblock(lun.GetStore().ReadSector(kSuperblockSector)).value();
  }
  template <typename Body>
  std::optional<Body> ReadRecord(RecordAddress address) {
    const Superblock superblock = GetSuperblock();
    return VolumeView(lun.GetStore(), superblock).ReadRecord<Body>(address);
  }
  template <typename Body>
  void EditRecord(RecordAddress address, std::function<void(Body&)> edit) {
    Body body = ReadRecord<Body>(address).value();
    edit(body);
    const auto tool = StartNode("tool");
    const AdminVolume volume = {tool->process, tool->device, GetSuperblock()};
    lun.GetStore().Write(address.sector, volume.EncodeImage(address, EncodeBody(body)));
  }

  World world{1};
  SimulatedLun lun;

 private:
  spdlog::level::level_enum log_level_ = spdlog::get_level();
};

}  // namespace diskbound::frozen
