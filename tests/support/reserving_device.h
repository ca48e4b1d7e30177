// A view of a MemoryDevice whose LUN other initiators have reserved.
#pragma once

#include <vector>

#include "support/memory_device.h"

namespace diskbound {

class ReservingDevice : public BlockDevice {
 public:
  explicit ReservingDevice(MemoryDevice& device) : device_(device) {}

  [[nodiscard]] uint64_t GetSectorCount() const override { return device_.GetSectorCount(); }
  Task<IoStatus> Execute(Command command) override {
    if (command.kind != Command::Kind::kRead && key == 0) {
      co_return IoStatus::kReservationConflict;
    }
    co_return co_await device_.Execute(command);
  }
  Task<Status> Drain() override { return device_.Drain(); }
  [[nodiscard]] bool HasReservations() const override { return true; }
  Task<Status> Register(uint64_t new_key) override {
    key = new_key;
    ++register_count;
    co_return Status();
  }
  Task<Status> PreemptAndAbort(uint64_t victim_key) override {
    if (key == 0) {
      co_return MakeError(ErrorKind::kNotRegistered);
    }
    preempted_keys.push_back(victim_key);
    co_return preemption_status;
  }

  uint64_t key = 0;
  int register_count = 0;
  std::vector<uint64_t> preempted_keys;
  Status preemption_status;

 private:
  MemoryDevice& device_;
};

}  // namespace diskbound
