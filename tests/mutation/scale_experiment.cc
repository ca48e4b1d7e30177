// The three failures at scale, in virtual time. Each scenario prints a Markdown table.
// Usage: scale_experiment SCENARIO SEED
#include "scale_experiment.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

namespace diskbound {
namespace {

using namespace std::chrono_literals;

void RunHotDirectory(uint64_t seed) {
  fmt::print("| nodes | creates/s | slowest node | fastest node | miscompares |\n");
  fmt::print("| --- | --- | --- | --- | --- |\n");
  for (const size_t node_count : {1, 4, 16, 64}) {
    Experiment experiment(seed, node_count, 65536 * kMebibyte);
    experiment.StartLoops(2, [&](Client& client) -> Task<> {
      const Result<Attributes> file = co_await client.filesystem.MakeNode(
          experiment.caller, experiment.GenerateEntry(), S_IFREG | 0644);
      client.success_count += file ? 1 : 0;
    });
    const Counters counters = experiment.Measure(4s);
    fmt::print("| {} | {} | {:.1f}% |\n", node_count, experiment.FormatRates(4s),
               100.0 * counters.miscompare_count / counters.caw_count);
  }
}

// Returns the cells "count | median | maximum".
std::string FormatTimes(std::vector<Duration> times) {
  std::ranges::sort(times);
  return times.empty() ? "0 | |"
                       : fmt::format("{} | {:.1f} | {:.1f}", times.size(),
                                     times[times.size() / 2] / 1.0ms, times.back() / 1.0ms);
}

// Large files arrive at random, whether or not the earlier ones have finished. Beside them, each
// node writes one tile at a time.
void RunHeartbeats(uint64_t seed) {
  constexpr size_t kNodeCount = 64;
  constexpr uint64_t kFileSize = 16 * kMebibyte;
  constexpr Duration kArrivalInterval = Duration(1s) * kNodeCount * kFileSize / (2 * kBandwidth);
  Experiment experiment(seed, kNodeCount, 1024 * 1024 * kMebibyte);
  const auto write_file = [&](Client& client) -> Task<> {
    CHECK(co_await experiment.WriteFile(client, experiment.GenerateEntry(), kFileSize));
  };
  experiment.StartLoops(1, [&](Client& client) -> Task<> {
    co_await client.process.Sleep(
        Duration(client.process.GenerateRandom(2 * kArrivalInterval.count())));
    client.process.Spawn(write_file(client));
  });
  std::vector<Duration> tile_times;
  experiment.StartLoops(1, [&](Client& client) -> Task<> {
    co_await client.process.Sleep(Duration(client.process.GenerateRandom(1'000'000'000)));
    const Instant start = client.process.Now();
    CHECK(co_await experiment.WriteFile(client, experiment.GenerateEntry(), 64 << 10));
    tile_times.push_back(client.process.Now() - start);
  });
  fmt::print("| until | GB/s | heartbeats | median ms | max ms | tiles | median ms | max ms |\n");
  fmt::print("| --- | --- | --- | --- | --- | --- | --- | --- |\n");
  for (std::chrono::seconds time = 2s; time <= 20s; time += 2s) {
    const Counters counters = experiment.Measure(2s);
    fmt::print("| {} s | {:.2f} | {} | {} |\n", time.count(), counters.written_size / 2e9,
               FormatTimes(counters.heartbeat_times), FormatTimes(std::exchange(tile_times, {})));
  }
}

// Readers keep a 1 Gbit/s link overloaded: that of one node, or the LUN's own.
void RunEviction(uint64_t seed) {
  constexpr size_t kNodeCount = 8;
  constexpr uint64_t kLinkBandwidth = 125'000'000;
  fmt::print("| link | MiB requested | MB/s | heartbeats | median ms | max ms | evictions |\n");
  fmt::print("| --- | --- | --- | --- | --- | --- | --- |\n");
  for (const bool is_shared : {false, true}) {
    for (const size_t reader_count : {64, 512, 1280}) {
      Experiment experiment(seed, kNodeCount, 65536 * kMebibyte);
      Client& first = experiment.clients.front();
      const EntryName entry = experiment.GenerateEntry();
      CHECK(experiment.world.Run(first.process, experiment.WriteFile(first, entry, kMebibyte)));
      (is_shared ? experiment.lun.queue : first.device.link).SetLimits(kLinkBandwidth, 0);
      Bytes buffer(kMebibyte);
      const auto read_file = [&](Client& client) -> Task<> {
        std::ignore = co_await experiment.ReadRepeatedly(client, entry, buffer);
        co_await client.process.Sleep(1s);
      };
      for (size_t index = 0; index < reader_count; ++index) {
        experiment.StartLoop(experiment.clients[is_shared ? index % kNodeCount : 0], read_file);
      }
      const Counters counters = experiment.Measure(120s);
      fmt::print("| {} | {} | {:.0f} | {} | {} |\n", is_shared ? "LUN" : "node", reader_count,
                 experiment.CountSuccesses() * kMebibyte / 120e6,
                 FormatTimes(first.device.heartbeat_times), counters.takeover_count);
    }
  }
}

// Files that replace randomly chosen ones of their kind.
struct FileKind {
  uint64_t mean_size;
  std::vector<EntryName> entries;
};

Task<> AddFile(Experiment& experiment, Client& client, FileKind& kind) {
  EntryName entry = experiment.GenerateEntry();
  const uint64_t size = kind.mean_size / 2 + client.process.GenerateRandom(kind.mean_size);
  CHECK(co_await experiment.WriteFile(client, entry, size));
  kind.entries.push_back(std::move(entry));
}

Task<> ReplaceFile(Experiment& experiment, Client& client, FileKind& kind) {
  std::swap(kind.entries.back(), kind.entries[client.process.GenerateRandom(kind.entries.size())]);
  const EntryName entry = std::move(kind.entries.back());
  kind.entries.pop_back();
  CHECK(co_await client.filesystem.Unlink(experiment.caller, entry));
  co_await AddFile(experiment, client, kind);
  ++client.success_count;
}

// What a replaced file costs on an aged, 95% full volume. Tiles are 5% of the bytes.
void RunAgedVolume(uint64_t seed) {
  constexpr size_t kNodeCount = 64;
  constexpr uint64_t kVolumeSize = 65536 * kMebibyte;
  Experiment experiment(seed, kNodeCount, kVolumeSize);
  FileKind tiles{32 << 10};
  FileKind scenes{16 * kMebibyte};
  // Files per second in the whole cluster. No file starts before the node's previous one has ended.
  std::map<FileKind*, double> rates = {{&tiles, 4000}, {&scenes, 150}};
  bool is_filling = true;
  for (FileKind* kind : {&tiles, &scenes}) {
    experiment.StartLoops(1, [&, kind](Client& client) -> Task<> {
      const double interval = rates[kind] == 0 ? 1e8 : 1e9 * kNodeCount / rates[kind];
      const Instant next_start =
          client.process.Now() + Duration(client.process.GenerateRandom(2 * interval));
      if (rates[kind] > 0) {
        co_await (is_filling ? AddFile : ReplaceFile)(experiment, client, *kind);
      }
      co_await client.process.Sleep(next_start - client.process.Now());
    });
  }
  const auto get_used_size = [&] {
    return (tiles.entries.size() + kNodeCount) * (tiles.mean_size + 3 * kBlockSize / 2) +
           (scenes.entries.size() + kNodeCount / 8) * scenes.mean_size;
  };
  while (get_used_size() < kVolumeSize / 100 * 95) {
    experiment.world.RunFor(10ms);
  }
  is_filling = false;
  fmt::print(
      "| load | GB/s | tiles and scenes/s | CAWs/s | miscompares | {} |\n",
      "slot | journal | pool | orphan queue | region | group | inode | data writes/s | reads/s");
  fmt::print("| {} |\n", fmt::join(std::vector<std::string>(14, "---"), " | "));
  const auto measure = [&](const char* name, double tile_rate, double scene_rate) {
    constexpr std::chrono::seconds kDuration = 10s;
    rates = {{&tiles, tile_rate}, {&scenes, scene_rate}};
    experiment.world.RunFor(3s);
    Counters counters = experiment.Measure(kDuration);
    fmt::print("| {} | {:.2f} | {} | {} | {:.1f}% |", name,
               counters.written_size / 1e9 / kDuration.count(),
               experiment.CountSuccesses() / kDuration.count(),
               counters.caw_count / kDuration.count(),
               100.0 * counters.miscompare_count / counters.caw_count);
    using enum RecordType;
    for (const RecordType type : {kSlot, kJournal, kPool, kOrphanQueue, kRegion, kGroup, kInode}) {
      fmt::print(" {} |", counters.caw_counts[type] / kDuration.count());
    }
    fmt::print(" {} | {} |\n", counters.data_write_count / kDuration.count(),
               counters.read_count / kDuration.count());
  };
  for (int step = 0; step < 4; ++step) {
    measure("both", 556, 180);
  }
  measure("scenes", 0, 180);
  measure("tiles", 556, 0);
}

// Starts `operation` `rate` times a second, on each node in turn.
void StartOpenLoop(Experiment& experiment, double rate,
                   const std::function<Task<>(Client&)>& operation) {
  experiment.StartLoop(experiment.clients.front(),
                       [&, rate, operation, index = size_t{0}](Client& timer) mutable -> Task<> {
                         co_await timer.process.Sleep(Duration(static_cast<int64_t>(1e9 / rate)));
                         Client& client = experiment.clients[index++ % experiment.clients.size()];
                         experiment.world.Start(client.process, operation(client));
                       });
}

// The load of bench/lab-day with 20 GB of free space. Ingest is 3% higher, for the reads that
// verify it, and lookups stand for the kernel's path walks.
void RunLab(uint64_t seed) {
  constexpr uint64_t kSceneSize = 96 * kMebibyte;
  constexpr int kLookupCount = 12;
  Experiment experiment(seed, 64, 81920 * kMebibyte);
  Client& first = experiment.clients.front();
  experiment.lun.queue.SetLimits(0, 0);
  CHECK(experiment.world.Run(
      first.process, experiment.WriteFile(first, experiment.GenerateEntry(), 61440 * kMebibyte)));
  experiment.lun.queue.SetLimits(kBandwidth, kCawRate);
  std::deque<EntryName> tiles;
  std::deque<EntryName> scenes;
  std::vector<Duration> tile_times;
  std::vector<Duration> scene_times;
  // Writes a file, and deletes the oldest beyond `retained_count`.
  const auto replace = [&](Client& client, std::deque<EntryName>& files, size_t retained_count,
                           uint64_t size, std::vector<Duration>& times) -> Task<> {
    const Instant start = client.process.Now();
    const EntryName temporary = experiment.GenerateEntry();
    const EntryName entry = experiment.GenerateEntry();
    for (int index = 0; index < kLookupCount; ++index) {
      std::ignore = co_await client.filesystem.Lookup(experiment.caller, temporary);
    }
    CHECK(co_await experiment.WriteFile(client, temporary, size));
    CHECK(co_await client.filesystem.Rename(experiment.caller, temporary, entry, {}));
    times.push_back(client.process.Now() - start);
    files.push_back(entry);
    if (files.size() > retained_count) {
      const EntryName oldest = std::move(files.front());
      files.pop_front();
      CHECK(co_await client.filesystem.Unlink(experiment.caller, oldest));
    }
  };
  StartOpenLoop(experiment, 606, [&](Client& client) {
    return replace(client, tiles, 2000, 1 + client.process.GenerateRandom(100'000), tile_times);
  });
  StartOpenLoop(experiment, 3.1e9 / kSceneSize, [&](Client& client) {
    return replace(client, scenes, 12, kSceneSize, scene_times);
  });
  fmt::print(
      "| until | GB/s | CAWs/s | data writes/s | tile p99 ms | tiles | median ms | max ms | scenes "
      "| median ms | max ms |\n");
  fmt::print("| {} |\n", fmt::join(std::vector<std::string>(11, "---"), " | "));
  for (std::chrono::seconds time = 5s; time <= 30s; time += 5s) {
    const Counters counters = experiment.Measure(5s);
    std::ranges::sort(tile_times);
    const Duration p99 = tile_times[tile_times.size() * 99 / 100];
    fmt::print("| {} s | {:.2f} | {} | {} | {:.1f} | {} | {} |\n", time.count(),
               counters.written_size / 5e9, counters.caw_count / 5, counters.data_write_count / 5,
               p99 / 1.0ms, FormatTimes(std::exchange(tile_times, {})),
               FormatTimes(std::exchange(scene_times, {})));
  }
}

// Each new file replaces the oldest of a shared set, so the live data stays constant.
void RunFullVolume(uint64_t seed) {
  constexpr size_t kNodeCount = 16;
  constexpr uint64_t kFileSize = 256 << 10;
  fmt::print("| full | files/s | slowest node | fastest node | ENOSPC |\n");
  fmt::print("| --- | --- | --- | --- | --- |\n");
  for (const uint64_t percent : {50, 80, 90, 95}) {
    Experiment experiment(seed, kNodeCount, 4096 * kMebibyte);
    Client& first = experiment.clients.front();
    const auto write_file = [&](uint64_t size) {
      const EntryName entry = experiment.GenerateEntry();
      CHECK(experiment.world.Run(first.process, experiment.WriteFile(first, entry, size)));
      return entry;
    };
    std::deque<EntryName> files(256);
    std::ranges::generate(files, [&] { return write_file(kFileSize); });
    const SpaceStatistics space =
        experiment.world.Run(first.process, first.filesystem.GetSpaceStatistics()).value();
    write_file((space.free_block_count - space.capacity * (100 - percent) / 100) * kBlockSize);
    uint64_t no_space_count = 0;
    experiment.StartLoops(1, [&](Client& client) -> Task<> {
      const Instant next_start = client.process.Now() + 50ms;
      EntryName entry = experiment.GenerateEntry();
      const Status status = co_await experiment.WriteFile(client, entry, kFileSize);
      CHECK(status || status.error().code == ENOSPC);
      if (status) {
        ++client.success_count;
        files.push_back(std::exchange(entry, files.front()));
        files.pop_front();
      } else {
        ++no_space_count;
      }
      const Status removed = co_await client.filesystem.Unlink(experiment.caller, entry);
      CHECK(removed || (!status && removed.error().code == ENOENT));
      co_await client.process.Sleep(next_start - client.process.Now());
    });
    experiment.Measure(25s);
    fmt::print("| {}% | {} | {} |\n", percent, experiment.FormatRates(25s), no_space_count);
  }
}

// Writes `file_count` tiles from all nodes into directories whose sizes follow Zipf's law. Returns
// the directories, largest first.
std::deque<EntryName> WriteTree(Experiment& experiment, size_t file_count) {
  constexpr size_t kDirectoryCount = 1024;
  constexpr size_t kWriterCount = 256;
  Client& first = experiment.clients.front();
  std::deque<EntryName> entries;
  std::vector<InodeId> directories;
  while (entries.size() < kDirectoryCount) {
    const EntryName& entry = entries.emplace_back(experiment.GenerateEntry());
    directories.push_back(
        experiment.world
            .Run(first.process, first.filesystem.MakeNode(experiment.caller, entry, S_IFDIR | 0755))
            .value()
            .id);
  }
  size_t started_count = 0;
  const auto write_files = [&](Client& client) -> Task<> {
    while (started_count++ < file_count) {
      const double rank =
          std::pow(kDirectoryCount + 1, client.process.GenerateRandom(1'000'000) / 1e6);
      CHECK(co_await experiment.WriteFile(
          client, {directories[static_cast<size_t>(rank) - 1], experiment.GenerateEntry().name},
          32 << 10));
      ++client.success_count;
    }
  };
  for (size_t index = 0; index < kWriterCount; ++index) {
    Client& client = experiment.clients[index % experiment.clients.size()];
    experiment.world.Start(client.process, write_files(client));
  }
  while (experiment.CountSuccesses() < file_count) {
    experiment.world.RunFor(1s);
  }
  return entries;
}

// Like rm -rf of each directory that it takes from `queue`.
Task<> RemoveDirectories(Experiment& experiment, Client& client, std::deque<EntryName>& queue) {
  Filesystem& filesystem = client.filesystem;
  while (!queue.empty()) {
    const EntryName entry = std::move(queue.front());
    queue.pop_front();
    const InodeId directory = (co_await filesystem.Lookup(experiment.caller, entry)).value().id;
    const auto listing = (co_await filesystem.ListDirectory(experiment.caller, directory)).value();
    for (const DirectoryEntry& file : listing->entries) {
      CHECK(co_await filesystem.Lookup(experiment.caller, {directory, file.name}));
      CHECK(co_await filesystem.Unlink(experiment.caller, {directory, file.name}));
    }
    CHECK(co_await filesystem.RemoveDirectory(experiment.caller, entry));
  }
}

// What each file of a tree costs to remove and reclaim, with 16 walkers on 16 nodes or on one.
void RunTreeRemoval(uint64_t seed) {
  constexpr size_t kWalkerCount = 16;
  constexpr size_t kFileCount = 100'000;
  fmt::print("| nodes | removed after s | reclaimed after s | reads | CAWs | miscompares | {} |\n",
             "journal | leaf | inode | tombstone | orphan queue | group");
  fmt::print("| {} |\n", fmt::join(std::vector<std::string>(12, "---"), " | "));
  for (const size_t node_count : {kWalkerCount, size_t{1}}) {
    Experiment experiment(seed, kWalkerCount, 65536 * kMebibyte);
    std::deque<EntryName> queue = WriteTree(experiment, kFileCount);
    World& world = experiment.world;
    Counters& counters = experiment.lun.counters = {};
    const Instant start = world.Now();
    size_t finished_count = 0;
    const auto walk = [&](Client& client) -> Task<> {
      co_await RemoveDirectories(experiment, client, queue);
      ++finished_count;
    };
    for (size_t index = 0; index < kWalkerCount; ++index) {
      Client& client = experiment.clients[index % node_count];
      world.Start(client.process, walk(client));
    }
    while (finished_count < kWalkerCount) {
      world.RunFor(100ms);
    }
    fmt::print("| {} | {:.1f} |", node_count, (world.Now() - start) / 1.0s);
    Client& first = experiment.clients.front();
    while (world.Run(first.process, first.filesystem.GetSpaceStatistics()).value().inode_count >
           1) {
      world.RunFor(100ms);
    }
    fmt::print(" {:.1f} |", (world.Now() - start) / 1.0s);
    using enum RecordType;
    for (const uint64_t count : {counters.read_count, counters.caw_count, counters.miscompare_count,
                                 counters.caw_counts[kJournal], counters.caw_counts[kLeafBucket],
                                 counters.caw_counts[kInode], counters.caw_counts[kTombstone],
                                 counters.caw_counts[kOrphanQueue], counters.caw_counts[kGroup]}) {
      fmt::print(" {:.2f} |", 1.0 * count / kFileCount);
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace diskbound

int main(int argument_count, char** arguments) {
  const std::map<std::string, void (*)(uint64_t)> scenarios = {
      {"hot_directory", diskbound::RunHotDirectory}, {"heartbeats", diskbound::RunHeartbeats},
      {"eviction", diskbound::RunEviction},          {"aged_volume", diskbound::RunAgedVolume},
      {"tree_removal", diskbound::RunTreeRemoval},   {"lab", diskbound::RunLab},
      {"full_volume", diskbound::RunFullVolume}};
  uint64_t seed = 0;
  if (argument_count != 3 || !scenarios.contains(arguments[1]) ||
      !absl::SimpleAtoi(arguments[2], &seed)) {
    fmt::print(stderr, "usage: scale_experiment {} SEED\n",
               fmt::join(std::views::keys(scenarios), "|"));
    return 2;
  }
  spdlog::set_level(spdlog::level::err);
  scenarios.find(arguments[1])->second(seed);
}
