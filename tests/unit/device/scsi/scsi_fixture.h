// ScsiDevices on a MockTarget.
#pragma once

#include <gmock/gmock.h>

#include "device/scsi/scsi_device.h"
#include "support/mock_scsi_target.h"
#include "support/run_diskbound.h"

namespace diskbound::scsi {

inline constexpr Duration kCommandTimeout = kDefaultCommandTimeout;

// Matches a Result.
MATCHER_P(FailsWithCode, code, "") {
  *result_listener << (arg ? "which succeeded" : arg.error().ToString());
  return HasErrorCode(arg, code);
}

inline Sector MakeSector(uint8_t value) {
  Sector sector;
  sector.fill(value);
  return sector;
}

inline bool IsAnyCommand(const Request& /*request*/) { return true; }
inline bool IsTransfer(const Request& request) {
  return request.cdb[0] >= kReadOpcode && request.cdb[0] <= kWriteOpcode;
}
inline bool IsReserveOut(const Request& request, ReserveOutAction action) {
  return request.cdb[0] == kReserveOutOpcode && request.cdb[1] == static_cast<uint8_t>(action);
}
inline bool IsNewRegistration(const Request& request) {
  return IsReserveOut(request, ReserveOutAction::kRegisterAndIgnoreExistingKey);
}

// Acts like Linux after dev_loss_tmo. The target keeps the path's registration.
inline void DeletePath(MockPath& path) {
  path.is_down = true;
  path.is_listed = false;
}
inline void RestorePath(MockPath& path) {
  path.is_down = false;
  path.is_listed = true;
}

// One process with the device open. The methods advance time until the operation has finished.
struct Initiator {
  Initiator(World& world_in, MockTarget& target, MockHost& host_in, DeviceOptions options = {})
      : world(world_in),
        host(host_in),
        machine(world.AddMachine()),
        process(world.StartProcess(machine)),
        device(process, target.CreateTransport(host, process), std::move(options)) {}
  ~Initiator() { process.Crash(); }

  template <typename T>
  T Run(Task<T> task) {
    return world.Run(process, std::move(task));
  }
  Task<IoStatus> WriteValue(SectorNumber sector, uint8_t value, Priority priority) {
    co_return co_await device.Write(sector, MakeSector(value), priority);
  }
  auto StartWrite(SectorNumber sector, uint8_t value, Priority priority = Priority::kMetadata) {
    return world.Start(process, WriteValue(sector, value, priority));
  }
  IoStatus Write(SectorNumber sector, uint8_t value, Priority priority = Priority::kMetadata) {
    return Run(WriteValue(sector, value, priority));
  }
  // Returns the first byte of the sector, or nothing if the read fails.
  std::optional<uint8_t> ReadValue(SectorNumber sector) {
    Sector contents{};
    return Run(device.Read(sector, contents)) == IoStatus::kOk ? std::optional(contents[0])
                                                               : std::nullopt;
  }
  [[nodiscard]] std::optional<ProbeCheck::Severity> GetSeverity(std::string_view check_name) const {
    const auto check = std::ranges::find(device.GetChecks(), check_name, &ProbeCheck::name);
    return check == device.GetChecks().end() ? std::nullopt : std::optional(check->severity);
  }
  Status Register(uint64_t key) { return Run(device.Register(key)); }
  Status Preempt(uint64_t key) { return Run(device.PreemptAndAbort(key)); }
  Status Drain() { return Run(device.Drain()); }

  World& world;
  MockHost& host;
  SimulatedMachine& machine;
  SimulatedProcess& process;
  ScsiDevice device;
};

class ScsiFixture : public testing::Test {
 protected:
  // Opens a device on `host`, and registers `key` unless it is 0.
  Initiator& Open(MockHost& host, uint64_t key = 0) {
    Initiator& initiator = initiators.emplace_back(world, target, host);
    EXPECT_THAT(initiator.Run(initiator.device.Open()), Succeeds());
    if (key != 0) {
      EXPECT_THAT(initiator.Register(key), Succeeds());
    }
    for (MockPath& path : host.paths) {
      path.requests.clear();
    }
    return initiator;
  }
  Initiator& Open(size_t path_count, uint64_t key = 0) {
    return Open(target.AddHost(path_count), key);
  }
  uint8_t GetValue(SectorNumber sector) { return target.store.GetSector(sector)[0]; }

  World world{1};
  MockTarget target{world};
  std::list<Initiator> initiators;
};

}  // namespace diskbound::scsi
