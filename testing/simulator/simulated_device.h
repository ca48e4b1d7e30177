// One process's access to a SimulatedLun.
#pragma once

#include "testing/simulator/simulated_lun.h"

namespace diskbound {

// A restarted node uses the same `initiator` again.
class SimulatedDevice final : public BlockDevice {
 public:
  SimulatedDevice(SimulatedLun& lun, SimulatedProcess& process, std::string initiator)
      : lun_(lun), process_(process), initiator_(std::move(initiator)) {}

  [[nodiscard]] uint64_t GetSectorCount() const override { return lun_.store_.GetSectorCount(); }
  [[nodiscard]] uint32_t GetMaxUnmapSectorCount() const override {
    return kMaxTransferSize / kSectorSize;
  }
  Task<IoStatus> Execute(Command command) override;
  Task<Status> Drain() override;
  [[nodiscard]] bool HasReservations() const override { return lun_.options_.has_reservations; }
  Task<Status> Register(uint64_t key) override;
  Task<Status> PreemptAndAbort(uint64_t victim_key) override;
  [[nodiscard]] uint32_t GetDeferredErrorCount() const override { return deferred_error_count_; }

  // Reports a lost write to this process, without losing one.
  void InjectDeferredError() { ++deferred_error_count_; }
  // The plain writes that have ended with an unknown outcome.
  [[nodiscard]] uint64_t GetUnknownWriteCount() const { return unknown_write_count_; }

 private:
  [[nodiscard]] SimulatedLun::RequestPointer CreateRequest() const;
  Task<Status> ExecuteControl(std::function<Status()> control);

  SimulatedLun& lun_;
  SimulatedProcess& process_;
  std::string initiator_;
  uint64_t unknown_write_count_ = 0;
  uint32_t deferred_error_count_ = 0;
  // The keys that this device has removed.
  std::shared_ptr<std::set<uint64_t>> preempted_keys_ = std::make_shared<std::set<uint64_t>>();
};

}  // namespace diskbound
