// How fast remove-tree frees a tree of a given shape, on the modest profile in virtual time.
// Usage: removal_experiment FILES_PER_LEAF_DIRECTORY FANOUT[xLEVEL_COUNT]...
// A FANOUT of "comb" gives each level one subdirectory that continues, and one that has the files.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/concurrency.h"
#include "scale_experiment.h"

namespace diskbound {
namespace {

using namespace std::chrono_literals;

constexpr size_t kCombFanout = 0;

// Returns the `count` new entries of each of `parents`.
std::vector<InodeId> CreateEntries(Experiment& experiment, const std::vector<InodeId>& parents,
                                   size_t count, uint32_t type) {
  constexpr size_t kConcurrency = 32;
  Client& client = experiment.clients.front();
  std::vector<InodeId> children;
  const auto create_children = [&](InodeId parent) -> Task<Status> {
    for (size_t index = 0; index < count; ++index) {
      const EntryName entry = {parent, fmt::format("{}{}", index, S_ISREG(type) ? ".png" : "")};
      CO_ASSIGN_OR_RETURN(const Attributes child, co_await client.filesystem.MakeNode(
                                                      experiment.caller, entry, type | 0755));
      children.push_back(child.id);
    }
    co_return Status();
  };
  CHECK(experiment.world.Run(client.process,
                             ForEachConcurrently(parents, kConcurrency, create_children)));
  return children;
}

void RunRemoval(size_t file_count, const std::vector<size_t>& fanouts) {
  Experiment experiment(/*seed=*/1, /*node_count=*/2, 1024 * 1024 * kMebibyte);
  World& world = experiment.world;
  Client& client = experiment.clients.front();
  std::vector<InodeId> level = CreateEntries(experiment, {experiment.root}, 1, S_IFDIR);
  for (const size_t fanout : fanouts) {
    level = CreateEntries(experiment, level, fanout == kCombFanout ? 2 : fanout, S_IFDIR);
    if (fanout == kCombFanout) {
      CreateEntries(experiment, {level.front()}, file_count, S_IFREG);
      level.erase(level.begin());
    }
  }
  CreateEntries(experiment, level, file_count, S_IFREG);
  world.RunFor(20s);
  const auto count_inodes = [&] {
    return world.Run(client.process, client.filesystem.GetSpaceStatistics()).value().inode_count;
  };
  const auto inode_count = static_cast<double>(count_inodes() - 1);
  const Counters& counters = experiment.lun.counters = {};
  const Instant start = world.Now();
  CHECK(world.Run(client.process,
                  client.filesystem.RemoveTree(experiment.caller, {experiment.root, "0"})));
  while (count_inodes() > 1) {
    world.RunFor(500ms);
  }
  const double seconds = (world.Now() - start) / 1.0s;
  fmt::print("{} inodes in {:.1f} s: {:.0f}/s, each with {:.2f} reads and {:.2f} CAWs\n",
             inode_count, seconds, inode_count / seconds, counters.read_count / inode_count,
             counters.caw_count / inode_count);
}

}  // namespace
}  // namespace diskbound

// NOLINTNEXTLINE(bugprone-exception-escape): a failed step ends the experiment.
int main(int argument_count, char** arguments) {
  size_t file_count = 0;
  bool is_valid = argument_count > 1 && absl::SimpleAtoi(arguments[1], &file_count);
  std::vector<size_t> fanouts;
  for (int index = 2; index < argument_count; ++index) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(arguments[index], 'x');
    size_t fanout = diskbound::kCombFanout;
    size_t level_count = 1;
    is_valid &= (parts.first == "comb" || absl::SimpleAtoi(parts.first, &fanout)) &&
                (parts.second.empty() || absl::SimpleAtoi(parts.second, &level_count));
    fanouts.insert(fanouts.end(), level_count, fanout);
  }
  if (!is_valid) {
    fmt::print(stderr, "usage: removal_experiment FILE_COUNT FANOUT[xLEVEL_COUNT]...\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::warn);
  diskbound::RunRemoval(file_count, fanouts);
}
