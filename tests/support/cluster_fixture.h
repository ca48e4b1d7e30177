#pragma once

#include <optional>

#include "support/run_diskbound.h"
#include "support/temporary_directory.h"
#include "testing/local_cluster/local_cluster.h"

namespace diskbound {

// A real disk server and real mounts. Call ASSERT_NO_FATAL_FAILURE(StartCluster({...})) first.
// After the test, the fixture unmounts the nodes and fails if any process had crashed or exits
// uncleanly, or if fsck finds damage. It prints the logs of a failed test.
class ClusterFixture : public testing::Test {
 protected:
  // Supplies `options.directory` and `options.binary`. The environment variable DISKBOUND_BINARY
  // selects another binary, for the mutation check. Read leases are on, so that all caches take
  // part; tests/history and tests/coherence cover the default.
  void StartCluster(ClusterOptions options);
  void TearDown() override;

  [[nodiscard]] const LocalCluster& GetCluster() const { return *cluster_; }
  [[nodiscard]] const std::filesystem::path& GetDirectory() const { return directory_.GetPath(); }
  [[nodiscard]] std::filesystem::path GetMountPoint(size_t node_index) const {
    return cluster_->GetMountPoint(node_index);
  }

 private:
  TemporaryDirectory directory_;
  std::optional<LocalCluster> cluster_;
};

}  // namespace diskbound
