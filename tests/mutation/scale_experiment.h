// Real nodes on a LUN with the modest profile, in virtual time. Nodes take no CPU time.
#pragma once

#include <fcntl.h>

#include <deque>

#include "node/api/filesystem.h"
#include "testing/disk_server/service_queue.h"
#include "testing/simulator/sector_store.h"
#include "testing/simulator/world.h"
#include "tools/admin/mkfs.h"
#include "tools/fsck/fsck.h"

namespace diskbound {

inline constexpr Duration kLatency = std::chrono::milliseconds(1);
inline constexpr uint64_t kBandwidth = 3'500'000'000;
inline constexpr uint64_t kCawRate = 20'000;
inline constexpr uint32_t kSlotCount = 64;
inline constexpr uint64_t kMebibyte = 1 << 20;

struct Counters {
  uint64_t caw_count = 0;
  uint64_t miscompare_count = 0;
  std::map<RecordType, uint64_t> caw_counts;
  uint64_t takeover_count = 0;
  uint64_t read_count = 0;
  uint64_t data_write_count = 0;
  uint64_t written_size = 0;
  std::vector<Duration> heartbeat_times;
};

struct Lun {
  SectorStore store;
  disk_server::ServiceQueue queue;
  Counters counters;
};

// File data is all zeros, so the store is spared it.
class QueuedDevice final : public BlockDevice {
 public:
  QueuedDevice(World& world, Runtime& runtime, Lun& lun)
      : world_(world), runtime_(runtime), lun_(lun) {}

  [[nodiscard]] uint64_t GetSectorCount() const override { return lun_.store.GetSectorCount(); }
  Task<IoStatus> Execute(Command command) override {
    const Instant start = world_.Now();
    const bool is_caw = command.kind == Command::Kind::kCompareAndWrite;
    co_await runtime_.Sleep(kLatency / 2 + Duration(runtime_.GenerateRandom(20'000)));
    if (link.GetBandwidth() > 0) {
      co_await runtime_.Sleep(link.Enqueue(world_.Now(), command.GetSize(), false).departure -
                              world_.Now());
    }
    co_await runtime_.Sleep(lun_.queue.Enqueue(world_.Now(), command.GetSize(), is_caw).departure -
                            world_.Now());
    IoStatus status = IoStatus::kOk;
    if (command.kind == Command::Kind::kWrite &&
        std::ranges::equal(command.source.first(kSectorSize), Sector())) {
      ++lun_.counters.data_write_count;
      lun_.counters.written_size += command.GetSize();
    } else {
      ImmediateDevice device(lun_.store);
      status = co_await device.Execute(command);
    }
    co_await runtime_.Sleep(kLatency / 2);
    lun_.counters.read_count += command.kind == Command::Kind::kRead ? 1 : 0;
    if (is_caw) {
      CountCompareAndWrite(command, status, world_.Now() - start);
    }
    co_return status;
  }
  Task<Status> Drain() override { co_return Status(); }
  [[nodiscard]] bool HasReservations() const override { return false; }
  Task<Status> Register(uint64_t /*key*/) override { co_return MakeError(ENOTSUP); }
  Task<Status> PreemptAndAbort(uint64_t /*victim_key*/) override { co_return MakeError(ENOTSUP); }

  // This node's path to the LUN, without a limit by default.
  disk_server::ServiceQueue link;
  std::vector<Duration> heartbeat_times;

 private:
  void CountCompareAndWrite(const Command& command, IoStatus status, Duration elapsed_time) {
    const std::span body = command.source.subspan(kSectorSize - kRecordCapacity);
    const auto type = static_cast<RecordType>(body.front());
    Counters& counters = lun_.counters;
    ++counters.caw_count;
    ++counters.caw_counts[type];
    counters.miscompare_count += status == IoStatus::kMiscompare ? 1 : 0;
    if (type != RecordType::kSlot) {
      return;
    }
    // Slot::state is the first field.
    if (static_cast<SlotState>(body[1]) == SlotState::kLive) {
      heartbeat_times.push_back(elapsed_time);
      counters.heartbeat_times.push_back(elapsed_time);
    } else if (static_cast<SlotState>(body[1]) == SlotState::kRecovering) {
      counters.takeover_count += status == IoStatus::kOk ? 1 : 0;
    }
  }

  World& world_;
  Runtime& runtime_;
  Lun& lun_;
};

struct Client {
  Client(World& world, Lun& lun, size_t index)
      : process(world.StartProcess(world.AddMachine())),
        device(world, process, lun),
        filesystem(process, device, process, std::to_string(index)) {}

  SimulatedProcess& process;
  QueuedDevice device;
  Filesystem filesystem;
  uint64_t success_count = 0;
};

class Experiment {
 public:
  Experiment(uint64_t seed, size_t node_count, uint64_t volume_size)
      : world(seed), lun{SectorStore(volume_size / kSectorSize)} {
    lun.queue.SetLimits(kBandwidth, kCawRate);
    CHECK(world.Run(tool_, FormatVolume(tool_, tool_device_, {.slot_count = kSlotCount})));
    for (size_t index = 0; index < node_count; ++index) {
      Client& client = clients.emplace_back(world, lun, index);
      CHECK(world.Run(client.process, client.filesystem.Mount()));
    }
    root = clients.front().filesystem.GetSuperblock().GetRootInode();
    world.RunFor(std::chrono::seconds(2));
  }
  Experiment(const Experiment&) = delete;
  Experiment& operator=(const Experiment&) = delete;
  // Crashes every node in the middle of its work, and requires a clean check.
  ~Experiment() {
    for (Client& client : clients) {
      client.process.Crash();
    }
    const Result<CheckReport> report =
        world.Run(tool_, CheckVolume(tool_, tool_device_, {.detect_activity = false}));
    CHECK(report && report->IsClean());
  }

  EntryName GenerateEntry() { return {root, fmt::format("tile-{:08}.png", ++name_count_)}; }

  // Creates a durable file of `size` bytes.
  Task<Status> WriteFile(Client& client, EntryName entry, uint64_t size) {
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await client.filesystem.Create(caller, entry, 0644, O_WRONLY | O_EXCL));
    Status status;
    for (uint64_t offset = 0; status && offset < size; offset += zeros_.size()) {
      status = co_await client.filesystem.Write(
          caller, file.handle, offset, std::span(zeros_).first(std::min(size - offset, kMebibyte)));
    }
    status = status ? co_await client.filesystem.Flush(file.handle) : status;
    client.filesystem.Release(file.handle);
    co_return status;
  }

  // Reads the start of a file again and again, until an error.
  Task<Status> ReadRepeatedly(Client& client, EntryName entry, std::span<uint8_t> buffer) const {
    CO_ASSIGN_OR_RETURN(const Attributes file, co_await client.filesystem.Lookup(caller, entry));
    CO_ASSIGN_OR_RETURN(const FileHandle handle,
                        co_await client.filesystem.Open(caller, file.id, O_RDONLY));
    Result<size_t> size;
    while ((size = co_await client.filesystem.Read(handle, 0, buffer))) {
      ++client.success_count;
    }
    client.filesystem.Release(handle);
    co_return tl::unexpected(size.error());
  }

  void StartLoop(Client& client, const std::function<Task<>(Client&)>& step) {
    world.Start(client.process, Repeat(client, step));
  }
  // Repeats `step` in `task_count` tasks on every node, from now on.
  void StartLoops(size_t task_count, const std::function<Task<>(Client&)>& step) {
    for (Client& client : clients) {
      for (size_t index = 0; index < task_count; ++index) {
        StartLoop(client, step);
      }
    }
  }

  Counters Measure(Duration duration) {
    lun.counters = {};
    for (Client& client : clients) {
      client.success_count = 0;
    }
    world.RunFor(duration);
    return lun.counters;
  }

  [[nodiscard]] uint64_t CountSuccesses() const {
    uint64_t count = 0;
    for (const Client& client : clients) {
      count += client.success_count;
    }
    return count;
  }

  // Returns the cells "total | slowest node | fastest node".
  [[nodiscard]] std::string FormatRates(std::chrono::seconds duration) const {
    std::vector<double> rates;
    double total = 0;
    for (const Client& client : clients) {
      total += rates.emplace_back(1.0 * client.success_count / duration.count());
    }
    return fmt::format("{:.0f} | {:.1f} | {:.1f}", total, std::ranges::min(rates),
                       std::ranges::max(rates));
  }

  World world;
  Lun lun;
  std::deque<Client> clients;
  InodeId root;
  const Credentials caller;

 private:
  static Task<> Repeat(Client& client, std::function<Task<>(Client&)> step) {
    for (;;) {
      co_await step(client);
    }
  }

  SimulatedProcess& tool_ = world.StartProcess(world.AddMachine());
  ImmediateDevice tool_device_{lun.store};
  const Bytes zeros_ = Bytes(kMebibyte);
  uint64_t name_count_ = 0;
};

}  // namespace diskbound
