// Makes the LUN refuse commands: medium errors in single sectors, and a full thin pool.
#pragma once

#include "testing/simulator/simulated_cluster.h"

namespace diskbound {

class RefusalInjector {
 public:
  RefusalInjector(SimulatedCluster& cluster, Random& random) : cluster_(cluster), random_(random) {}

  // Fails the reads, the writes or both of a sector that a node has used recently, either a few
  // times or throughout `duration`. Each type of record is equally likely, and so is other data.
  void AddMediumError(Duration duration);
  // Refuses writes to some or all of the data area, or to the whole LUN.
  void FillThinPool(Duration duration);
  void InterceptCommand(const LunCommand& command, CommandPlan& plan);

 private:
  struct MediumError {
    SectorNumber sector;
    bool fails_reads;
    bool fails_writes;
    uint64_t remaining_count;
    Instant end;
  };

  [[nodiscard]] bool NeedsPoolSpace(const LunCommand& command) const;

  SimulatedCluster& cluster_;
  Random& random_;
  // The sectors of recent commands. The index is the command's id modulo the size.
  std::array<SectorNumber, 256> recent_sectors_{};
  std::vector<MediumError> medium_errors_;
  Instant full_pool_end_{};
  // From this sector on, every block whose number the stride divides needs space in the pool.
  SectorNumber first_unmapped_sector_;
  uint64_t unmapped_block_stride_ = 1;
};

}  // namespace diskbound
