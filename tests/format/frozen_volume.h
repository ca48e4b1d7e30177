// What generate_volume.cc has written to versionN.img.gz and frozen_volume_test.cc expects to read.
#pragma once

#include "node/api/filesystem.h"
#include "testing/simulator/simulated_device.h"

namespace diskbound::frozen {

// The index of each node's slot, named after the state in which the image shows the node.
inline constexpr SlotIndex kUnmounted(0);
inline constexpr SlotIndex kQuarantined(1);
// Crashed between two transactions that reclaim one orphan.
inline constexpr SlotIndex kReclaiming(2);
// Crashed with a allocation log, open files, locks, unflushed writes and two uncommitted
// transactions.
inline constexpr SlotIndex kWriting(3);
// Crashed while it waited for a write lock of kWriting.
inline constexpr SlotIndex kWaiting(4);
// Crashed during its unmount.
inline constexpr SlotIndex kRecovering(5);
inline constexpr uint32_t kSlotCount = 6;

inline constexpr size_t kTileCount = 40;
inline constexpr size_t kSparseExtentCount = 24;
inline constexpr size_t kLargeFileSize = 140'000;
inline constexpr size_t kSeparatorCount = 28;

inline std::string GetTileName(size_t index) { return fmt::format("tile-{:_<60}", index); }

// Every block of the result differs from its neighbours, and it compresses well.
inline std::string GenerateContents(size_t size) {
  std::string contents;
  while (contents.size() < size) {
    contents += fmt::format("block {};", contents.size() / kBlockSize);
  }
  return contents.substr(0, size);
}

inline std::span<const uint8_t> ViewAsBytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

// A node that has not mounted yet.
struct TestNode {
  TestNode(World& node_world, SimulatedLun& lun, SimulatedMachine& machine, const std::string& name)
      : world(node_world),
        process(world.StartProcess(machine)),
        device(lun, process, name),
        filesystem(process, device, process, name) {}
  ~TestNode() { process.Crash(); }

  // Advances time until `task` has finished. Throws if it fails.
  template <typename T>
  T Run(Task<Result<T>> task) {
    Result<T> result = world.Run(process, std::move(task));
    if (!result) {
      throw std::runtime_error(result.error().ToString());
    }
    if constexpr (!std::is_void_v<T>) {
      return std::move(*result);
    }
  }

  World& world;
  SimulatedProcess& process;
  SimulatedDevice device;
  Filesystem filesystem;
};

}  // namespace diskbound::frozen
