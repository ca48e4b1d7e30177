// Fixtures with one node on a simulated LUN.
#pragma once

#include "node/operations/node.h"
#include "protocol/read_superblock.h"
#include "support/scenario_support.h"

namespace diskbound {

// Forwards every command for which `intercept` returns no status.
class InterceptedDevice final : public BlockDevice {
 public:
  explicit InterceptedDevice(BlockDevice& device) : device_(device) {}

  [[nodiscard]] uint64_t GetSectorCount() const override { return device_.GetSectorCount(); }
  Task<IoStatus> Execute(Command command) override {
    if (const std::optional<IoStatus> status = intercept ? intercept(command) : std::nullopt) {
      co_return *status;
    }
    co_return co_await device_.Execute(command);
  }
  Task<Status> Drain() override { return device_.Drain(); }
  [[nodiscard]] bool HasReservations() const override { return false; }
  Task<Status> Register(uint64_t key) override { return device_.Register(key); }
  Task<Status> PreemptAndAbort(uint64_t key) override { return device_.PreemptAndAbort(key); }

  std::function<std::optional<IoStatus>(const Command&)> intercept;

 private:
  BlockDevice& device_;
};

class SimulatedVolumeTest : public testing::Test {
 protected:
  SimulatedVolumeTest() { spdlog::set_level(spdlog::level::critical); }
  ~SimulatedVolumeTest() override {
    process.Crash();
    spdlog::set_level(log_level_);
  }

  template <typename T>
  T Run(Task<T> task) {
    return world.Run(process, std::move(task));
  }

  void Format(FormatOptions options) {
    options.slot_count = 4;
    options.journal_capacity = 64;
    CHECK(Run(FormatVolume(process, device, options)));
    superblock = Run(ReadSuperblock(process, device)).value();
  }

  // For tests of the layers below Filesystem, in place of a mount.
  Session& StartSession() {
    node.emplace(process, device, superblock, process, "node", std::nullopt);
    CHECK(Run(node->sessions.Join()));
    return *node->sessions.GetSession();
  }

  // Makes the device refuse the commands that touch the sectors, and counts them.
  void DamageSectors(SectorNumber first, uint64_t count, bool is_readable) {
    device.intercept = [=, this](const Command& command) -> std::optional<IoStatus> {
      if (command.sector >= first + count ||
          command.sector + command.GetSize() / kSectorSize <= first ||
          (is_readable && command.kind == Command::Kind::kRead)) {
        return std::nullopt;
      }
      ++refusal_count;
      return IoStatus::kFailed;
    };
  }

  template <typename Body>
  Body ReadRecord(RecordAddress address) {
    return VolumeView(lun.GetStore(), superblock).ReadRecord<Body>(address).value();
  }
  // No node may be running.
  void WriteRecord(RecordAddress address, const auto& value) {
    lun.GetStore().Write(
        address.sector,
        Volume(process, device, superblock).MakePlainImage(address, EncodeBody(value)));
  }

  Bytes GenerateBytes(size_t size) {
    Bytes bytes(size);
    for (size_t index = 0; index < size; index += 61) {
      bytes[index] = process.GenerateRandom();
    }
    return bytes;
  }

  OpenedFile OpenFile(const std::string& name) {
    return Run(filesystem.Create(caller, {superblock.GetRootInode(), name}, 0644, O_RDWR)).value();
  }
  Status WriteFile(const std::string& name, const Bytes& data, uint64_t offset = 0) {
    ASSIGN_OR_RETURN(
        const OpenedFile file,
        Run(filesystem.Create(caller, {superblock.GetRootInode(), name}, 0644, O_RDWR)));
    Status status = Run(filesystem.Write(caller, file.handle, offset, data));
    if (status) {
      status = Run(filesystem.Sync(file.handle));
    }
    filesystem.Release(file.handle);
    return status;
  }
  // Returns at most kMaxTransferSize bytes.
  Bytes ReadFile(const std::string& name, uint64_t offset = 0) {
    const FileHandle handle = OpenFile(name).handle;
    Bytes contents(kMaxTransferSize);
    contents.resize(Run(filesystem.Read(handle, offset, contents)).value());
    filesystem.Release(handle);
    return contents;
  }

  void ExpectCleanVolume() {
    SectorStore store = lun.GetStore();
    ImmediateDevice copy(store);
    const CheckReport report =
        Run(CheckVolume(process, copy, {.verify_data = true, .detect_activity = false})).value();
    EXPECT_TRUE(report.IsClean()) << report.problems.front().description;
  }

  World world{1};
  SimulatedLun lun{world, SectorStore(1 << 23), {}};
  SimulatedProcess& process = world.StartProcess(world.AddMachine());
  SimulatedDevice lun_device{lun, process, "node"};
  InterceptedDevice device{lun_device};
  Superblock superblock;
  Filesystem filesystem{process, device, process, "node"};
  std::optional<Node> node;
  const Credentials caller;
  size_t refusal_count = 0;

 private:
  spdlog::level::level_enum log_level_ = spdlog::get_level();
};

}  // namespace diskbound
