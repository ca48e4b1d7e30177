// Lets a node run on a write-protected LUN, such as an array's snapshot.
#pragma once

#include <absl/container/btree_map.h>

#include "base/runtime.h"
#include "base/synchronization.h"
#include "format/superblock.h"

namespace diskbound {

// Whether the LUN refuses a compare-and-write before it compares, as it does if it is
// write-protected. Changes no sector. If a reservation hides the answer, registers a temporary key.
Task<bool> IsWriteProtected(Runtime& runtime, BlockDevice& device);

// Keeps all writes in memory. The node joins, and recovers the nodes that were mounted when the
// snapshot was taken, as on any volume. Peers cannot see it, so it is correct only while the LUN
// does not change. It checks the volume record and the slots after each read, and fails all
// commands once they have changed.
class SnapshotDevice final : public BlockDevice {
 public:
  SnapshotDevice(Runtime& runtime, BlockDevice& device, const Superblock& superblock)
      : runtime_(runtime), device_(device), superblock_(superblock), changed_(runtime) {}

  // Fails with EBUSY if nodes use the LUN. Otherwise spawns the task that watches it.
  Task<Status> StartWatching();
  [[nodiscard]] bool HasChanged() const { return changed_.IsSet(); }
  Task<> WaitForChange() { return changed_.Wait(); }

  [[nodiscard]] uint64_t GetSectorCount() const override { return device_.GetSectorCount(); }
  [[nodiscard]] uint64_t GetLunId() const override { return device_.GetLunId(); }
  [[nodiscard]] Duration GetFailoverTimeout() const override {
    return device_.GetFailoverTimeout();
  }
  Task<IoStatus> Execute(Command command) override;
  Task<Status> Drain() override { co_return Status(); }
  [[nodiscard]] bool HasReservations() const override { return false; }
  Task<Status> Register(uint64_t /*key*/) override { co_return MakeError(ENOTSUP); }
  Task<Status> PreemptAndAbort(uint64_t /*victim_key*/) override { co_return MakeError(ENOTSUP); }

 private:
  // Returns a checksum of the sectors that every mount and every heartbeat changes.
  Task<tl::expected<uint64_t, IoStatus>> ReadActivityDigest();
  // Returns kOk if a digest that was read after this call equals the first. Concurrent calls share
  // one read.
  Task<IoStatus> ConfirmUnchanged();
  Task<> WatchActivity();
  Task<IoStatus> ReadWithWrites(SectorNumber sector, std::span<uint8_t> destination,
                                Priority priority);

  Runtime& runtime_;
  BlockDevice& device_;
  const Superblock superblock_;
  absl::btree_map<SectorNumber, Sector> written_sectors_;
  Event changed_;
  // Set by StartWatching.
  std::optional<uint64_t> first_digest_;
  Semaphore check_mutex_{runtime_, 1};
  uint64_t started_check_count_ = 0;
  IoStatus last_check_status_ = IoStatus::kOk;
};

}  // namespace diskbound
