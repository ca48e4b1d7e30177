// A fixture for scripted scenarios in both fencing modes.
#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "support/run_diskbound.h"
#include "testing/simulator/final_check.h"

namespace diskbound {

#define ASSERT_OK(...) ASSERT_THAT((__VA_ARGS__), Succeeds())

// Creates a file with `size` unsynced bytes, and returns the operation that holds its handle.
inline const Operation& CreateFile(SimulatedCluster& cluster, size_t node_index,
                                   const EntryName& entry, uint64_t size) {
  const Operation& opener =
      cluster.Run(node_index, {.type = OperationType::kCreate, .entry = entry, .flags = O_RDWR});
  CHECK(opener.HasSucceeded());
  if (size > 0) {
    CHECK(cluster.Run(node_index, {.type = OperationType::kWrite, .opener = &opener, .size = size})
              .HasSucceeded());
  }
  return opener;
}

inline InodeId CloseFile(SimulatedCluster& cluster, const Operation& opener) {
  CHECK(cluster.Run(opener.node_index, {.type = OperationType::kFlush, .opener = &opener})
            .HasSucceeded());
  cluster.Release(opener);
  return opener.inode;
}

inline InodeId MakeDirectory(SimulatedCluster& cluster, size_t node_index, const EntryName& entry) {
  const Operation& operation =
      cluster.Run(node_index, {.type = OperationType::kMakeDirectory, .entry = entry});
  CHECK(operation.HasSucceeded());
  return operation.attributes.id;
}

// Two such names never share a bucket.
inline std::string MakeLongName(size_t index) { return fmt::format("{:_<250}", index); }

// The parameter says whether the LUN has reservations. Nodes' warnings about faults are hidden.
class FencingModeTest : public testing::TestWithParam<bool> {
 protected:
  FencingModeTest() { spdlog::set_level(spdlog::level::critical); }
  ~FencingModeTest() override { spdlog::set_level(log_level_); }

  static SimulatedClusterOptions GetOptions(size_t node_count) {
    SimulatedClusterOptions options = {.node_count = node_count,
                                       .lun = {.has_reservations = GetParam()}};
    options.format.slot_count = node_count + 1;
    return options;
  }

 private:
  spdlog::level::level_enum log_level_ = spdlog::get_level();
};

inline std::string GetFencingModeName(const testing::TestParamInfo<bool>& mode) {
  return mode.param ? "Reservations" : "ThreeCommands";
}

}  // namespace diskbound
