#include "testing/simulator/offline_tools.h"

#include "testing/simulator/world.h"

namespace diskbound {
namespace {

template <typename Tool>
auto RunOffline(uint64_t seed, SectorStore& store, Tool tool) {
  World world(seed);
  SimulatedProcess& process = world.StartProcess(world.AddMachine());
  ImmediateDevice device(store);
  return world.Run(process, tool(process, device));
}

}  // namespace

SectorStore CreateFormattedStore(uint64_t seed, FormatOptions options) {
  // Far more than the fixed metadata needs. The store is sparse.
  constexpr uint64_t kSpareGroupCount = 64;
  SectorStore store((*options.group_count + kSpareGroupCount) * kBlocksPerGroup * kSectorsPerBlock,
                    seed);
  options.force = true;
  CHECK(RunOffline(seed, store, [&](Runtime& runtime, BlockDevice& device) {
    return FormatVolume(runtime, device, options);
  }));
  return store;
}

Result<CheckReport> CheckStore(SectorStore store, bool verify_data) {
  return RunOffline(0, store, [&](Runtime& runtime, BlockDevice& device) {
    return CheckVolume(runtime, device, {.verify_data = verify_data, .detect_activity = false});
  });
}

}  // namespace diskbound
