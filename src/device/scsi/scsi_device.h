// The BlockDevice for a real LUN. docs/manual/scsi.md states what it requires of the array.
#pragma once

#include <memory>

#include "device/block_device.h"
#include "device/open_device.h"
#include "device/scsi/lun_checks.h"
#include "device/scsi/reservations.h"
#include "device/scsi/sector_error_detector.h"

namespace diskbound::scsi {

class ScsiDevice final : public BlockDevice {
 public:
  // Ignores the location and the initiator name in `options`.
  ScsiDevice(Runtime& runtime, std::unique_ptr<Transport> transport, DeviceOptions options)
      : options_(std::move(options)),
        paths_(runtime, std::move(transport), options_.command_timeout),
        reservations_(paths_),
        sector_errors_(paths_.GetPathTimeout()) {}

  // Finds the paths and runs the checks. Fails with ENOTSUP and the reason if the LUN is unfit. On
  // success it spawns tasks, so Runtime::DestroyTasks() must precede the destructor.
  Task<Status> Open();
  // The checks that Open() completed, whether or not it succeeded.
  [[nodiscard]] const std::vector<ProbeCheck>& GetChecks() const { return report_.checks; }
  // Whether Open() could not run every check. Register() then runs the others.
  [[nodiscard]] bool IsUnverified() const;
  // Ends a registration that only served to test a LUN that others have reserved.
  Task<Status> RemoveTemporaryKey();
  // Returns the key of each registration, of all hosts.
  Task<Result<std::multiset<uint64_t>>> ReadKeys() { return reservations_.ReadKeys(); }

  [[nodiscard]] uint64_t GetSectorCount() const override { return report_.properties.sector_count; }
  [[nodiscard]] uint64_t GetLunId() const override {
    return paths_.GetLunState().identity.ComputeHash();
  }
  // Arrays take up to 300 s for a controller failover. The rest is for paths to return.
  [[nodiscard]] Duration GetFailoverTimeout() const override { return std::chrono::seconds(360); }
  [[nodiscard]] uint32_t GetDeferredErrorCount() const override {
    return paths_.GetLunState().deferred_error_count;
  }
  [[nodiscard]] uint32_t GetMaxUnmapSectorCount() const override {
    return report_.properties.max_unmap_sector_count;
  }
  [[nodiscard]] UnmapGranularity GetUnmapGranularity() const override {
    return report_.properties.unmap_granularity;
  }
  // A reservation can keep a host that is not registered from learning whether reads need FUA.
  // A read succeeds, and its result is durable once Register() has succeeded.
  // Like a host adapter, it can repeat a compare-and-write that has Priority::kHeartbeat.
  Task<IoStatus> Execute(Command command) override;

  // SCSI knows paths, not initiator names. Drain() covers the paths that this host has now, and
  // fails with ENOTSUP if one that may carry a stray write does not answer. Only PreemptAndAbort()
  // on an earlier process's key ends what it sent on other paths, so the caller must do that too,
  // and without reservations Drain() always fails. Register() is safe after ENOTSUP: it leaves out
  // the paths that are not drained.
  Task<Status> Drain() override;
  Task<Status> DrainOwnCommands() override { return paths_.WaitUntilDrained(); }

  [[nodiscard]] bool HasReservations() const override {
    return report_.properties.has_reservations;
  }
  [[nodiscard]] bool HasRegistrationsPerHost() const override { return HasReservations(); }
  Task<Status> Register(uint64_t key) override;
  Task<Status> PreemptAndAbort(uint64_t victim_key) override;
  [[nodiscard]] bool CanRotateKey() const override { return reservations_.CanRotateKey(); }
  Task<Result<uint64_t>> RotateKey(uint64_t old_key, uint64_t new_key) override {
    return reservations_.RotateKey(old_key, new_key);
  }
  void ConfirmKeyRotation(uint64_t old_key) override { paths_.MarkFenced(old_key); }
  [[nodiscard]] bool MayBePreempting(uint64_t absent_key) const override {
    return reservations_.MayBePreempting(absent_key);
  }
  Task<Status> ResetLun(uint64_t absent_key, std::span<const uint64_t> other_keys) override {
    return reservations_.ResetLun(absent_key, other_keys);
  }

 private:
  [[nodiscard]] Status CheckFitness() const;
  // `command` must be within the transfer limit.
  Task<IoStatus> ExecuteTransfer(Command command);
  // Sends `command` with the durability policy.
  Task<Reply> SendOnce(Command command);
  // Repeats `command` while the state of the LUN may be what rejects it, for up to the command
  // timeout. That ends as kNoAnswer, unless the LUN refuses only writes or only these sectors.
  Task<Reply> SendTransfer(Command command);
  // Whether the LUN has executed another command of this kind since `rejection_time`. For a read,
  // it sends one if necessary.
  Task<bool> IsLunExecuting(Command command, Instant rejection_time);
  void LogLunState(const Command& command, const Reply& reply);
  // Returns the outcome of a COMPARE AND WRITE whose last copy miscompared.
  Task<IoStatus> VerifyMiscompare(Command command);
  Task<> MonitorPaths();
  Task<> MonitorReservation();

  const DeviceOptions options_;
  PathSet paths_;
  Reservations reservations_;
  SectorErrorDetector sector_errors_;
  LunReport report_;
  bool has_registered_ = false;
  // Until when writes wait for the end of a write protection. Unset after a successful write, so a
  // LUN that has been protected since Open() refuses them at once.
  std::optional<Instant> protection_deadline_ = Instant();
  Instant next_state_log_time_{};
};

// Returns a device on the Linux transport that is yet to be opened.
Result<std::unique_ptr<ScsiDevice>> CreateScsiDevice(EventLoop& loop, const DeviceOptions& options);

// OpenDevice() for a location that is a device path.
Task<Result<std::unique_ptr<BlockDevice>>> OpenScsiDevice(EventLoop& loop, DeviceOptions options);

}  // namespace diskbound::scsi
