// Serial round trips and commands per operation in one growing directory, in virtual time.
// Usage: directory_round_trips NODE_COUNT FILE_COUNT hot|flat
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "admin/mkfs.h"
#include "filesystem/filesystem.h"
#include "runtime/coverage.h"
#include "runtime/synchronization.h"
#include "simulator/sector_store.h"
#include "simulator/world.h"

using namespace diskbound;
using namespace std::chrono_literals;

constexpr Duration kRoundTrip = 400us;
uint64_t read_count, read_size, write_count, caw_count, miscompare_count;

class DelayedDevice final : public BlockDevice {
 public:
  DelayedDevice(Runtime& runtime, SectorStore& store) : runtime_(runtime), device_(store) {}
  uint64_t GetSectorCount() const override { return device_.GetSectorCount(); }
  Task<IoStatus> Execute(Command command) override {
    co_await runtime_.Sleep(kRoundTrip / 2 - 10us + Duration(runtime_.GenerateRandom(20'000)));
    const IoStatus status = co_await device_.Execute(command);
    co_await runtime_.Sleep(kRoundTrip / 2);
    read_count += command.kind == Command::Kind::kRead;
    read_size += command.kind == Command::Kind::kRead ? command.GetSize() : 0;
    write_count += command.kind == Command::Kind::kWrite;
    caw_count += command.kind == Command::Kind::kCompareAndWrite;
    miscompare_count += status == IoStatus::kMiscompare;
    co_return status;
  }
  Task<Status> Drain() override { co_return Status(); }
  bool HasReservations() const override { return false; }
  Task<Status> Register(uint64_t) override { co_return MakeError(ENOTSUP); }
  Task<Status> PreemptAndAbort(uint64_t) override { co_return MakeError(ENOTSUP); }

 private:
  Runtime& runtime_;
  ImmediateDevice device_;
};

struct Client {
  Client(World& world, SectorStore& store, size_t index)
      : process(world.StartProcess(world.AddMachine())),
        device(process, store),
        filesystem(process, device, process, std::to_string(index)),
        directory_lock(process, 1) {}
  SimulatedProcess& process;
  DelayedDevice device;
  Filesystem filesystem;
  Semaphore directory_lock;
};

int main(int, char** argv) {
  const size_t node_count = atoi(argv[1]), file_count = atoi(argv[2]),
               thread_count = 4 * node_count;
  const bool is_flat = argv[3] == std::string("flat");
  spdlog::set_level(spdlog::level::warn);
  World world(1);
  SectorStore store((48ull << 30) / kSectorSize);
  SimulatedProcess& tool = world.StartProcess(world.AddMachine());
  ImmediateDevice tool_device(store);
  CHECK(world.Run(tool, FormatVolume(tool, tool_device, {.slot_count = 64})));
  std::deque<Client> clients;
  for (size_t index = 0; index < node_count; ++index) {
    Client& client = clients.emplace_back(world, store, index);
    CHECK(world.Run(client.process, client.filesystem.Mount()));
  }
  const InodeId root = clients[0].filesystem.GetSuperblock().GetRootInode();
  world.RunFor(2s);
  const Credentials caller;
  std::map<std::string, Duration> times;
  const auto time_step = [&](const char* name, auto task) -> decltype(task) {
    const Instant start = world.Now();
    auto result = co_await std::move(task);
    times[name] += world.Now() - start;
    co_return result;
  };
  const auto run_phase = [&](const char* name, size_t shift, auto step) {
    times.clear();
    TakeBranchCounts();
    read_count = read_size = write_count = caw_count = miscompare_count = 0;
    size_t done_count = 0;
    const Instant start = world.Now();
    const auto run_thread = [&](size_t thread) -> Task<> {
      for (size_t number = (thread + shift) % thread_count; number < file_count;
           number += thread_count) {
        co_await step(clients[thread % node_count], EntryName{root, std::to_string(number)});
      }
      ++done_count;
    };
    for (size_t thread = 0; thread < thread_count; ++thread) {
      world.Start(clients[thread % node_count].process, run_thread(thread));
    }
    while (done_count < thread_count) {
      world.RunFor(1ms);
    }
    if (times.empty()) {
      return;
    }
    const double count = file_count, unit = count * kRoundTrip.count();
    fmt::print("{}: total {:.2f} |", name, 1.0 * (world.Now() - start).count() * node_count / unit);
    for (const auto& [step_name, time] : times) {
      fmt::print(" {} {:.2f}", step_name, time.count() / unit);
    }
    fmt::print(" | reads {:.2f} ({:.1f}K) writes {:.2f} caws {:.2f} mis {:.3f} |",
               read_count / count, read_size / count / 1024, write_count / count, caw_count / count,
               miscompare_count / count);
    for (const auto& [branch, branch_count] : TakeBranchCounts()) {
      if (branch_count / count >= 0.005) {
        fmt::print(" {} {:.2f}", branch.substr(branch.find('.') + 1), branch_count / count);
      }
    }
    fmt::print("\n");
  };
  const Bytes data(100);
  run_phase(is_flat ? "publish" : "create", 0, [&](Client& client, EntryName entry) -> Task<> {
    Filesystem& filesystem = client.filesystem;
    const EntryName first = {root, entry.name + (is_flat ? ".tif.tmp" : "")};
    Semaphore::Permit permit = co_await client.directory_lock.Acquire();
    CHECK(!co_await time_step("lookup", filesystem.Lookup(caller, first)));
    const auto file =
        co_await time_step("create", filesystem.Create(caller, first, 0644, O_WRONLY | O_EXCL));
    permit.reset();
    CHECK(file);
    if (is_flat) {
      CHECK(co_await filesystem.Write(caller, file->handle, 0, data));
      CHECK(co_await time_step("fsync", filesystem.Sync(file->handle)));
    }
    CHECK(co_await filesystem.Flush(file->handle));
    filesystem.Release(file->handle);
    if (is_flat) {
      entry.name += ".tif";
      permit = co_await client.directory_lock.Acquire();
      std::ignore = co_await time_step("lookup_source", filesystem.Lookup(caller, first));
      std::ignore = co_await time_step("lookup_target", filesystem.Lookup(caller, entry));
      std::ignore = co_await time_step(
          "rename", filesystem.Rename(caller, first, entry, RenameMode::kReplace));
    }
  });
  if (!is_flat) {
    run_phase("read", 1, [&](Client& client, EntryName entry) -> Task<> {
      CHECK(co_await client.filesystem.Lookup(caller, entry));
    });
    run_phase("unlink", 1, [&](Client& client, EntryName entry) -> Task<> {
      const Semaphore::Permit permit = co_await client.directory_lock.Acquire();
      CHECK(co_await time_step("lookup", client.filesystem.Lookup(caller, entry)));
      CHECK(co_await time_step("unlink", client.filesystem.Unlink(caller, entry)));
    });
  }
  fflush(stdout);
  _exit(0);
}
