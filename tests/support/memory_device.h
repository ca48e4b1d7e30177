// A sparse in-memory BlockDevice whose commands complete at once.
#pragma once

#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <functional>
#include <optional>

#include "device/block_device.h"

namespace diskbound {

class MemoryDevice : public BlockDevice {
 public:
  explicit MemoryDevice(uint64_t size) : sector_count_(size / kSectorSize) {}

  [[nodiscard]] uint64_t GetSectorCount() const override { return sector_count_; }
  Task<IoStatus> Execute(Command command) override {
    const std::optional<IoStatus> status = intercept ? intercept(command) : std::nullopt;
    co_return status ? *status : Apply(command);
  }
  Task<Status> Drain() override { co_return Status(); }
  [[nodiscard]] bool HasReservations() const override { return false; }
  Task<Status> Register(uint64_t /*key*/) override { co_return MakeError(ENOTSUP); }
  Task<Status> PreemptAndAbort(uint64_t /*victim_key*/) override { co_return MakeError(ENOTSUP); }

  IoStatus Apply(const Command& command) {
    const uint64_t count = command.GetSize() / kSectorSize;
    CHECK(command.GetSize() % kSectorSize == 0 && command.GetSize() <= kMaxTransferSize);
    if (command.sector > GetEndSector() || count > GetEndSector() - command.sector) {
      return IoStatus::kFailed;
    }
    if (command.kind == Command::Kind::kCompareAndWrite &&
        !std::ranges::equal(GetSector(command.sector), command.expected)) {
      return IoStatus::kMiscompare;
    }
    for (uint64_t index = 0; index < count; ++index) {
      if (command.kind == Command::Kind::kRead) {
        std::ranges::copy(GetSector(command.sector + index),
                          &command.destination[index * kSectorSize]);
      } else {
        std::copy_n(&command.source[index * kSectorSize], kSectorSize,
                    sectors[command.sector + index].begin());
      }
    }
    return IoStatus::kOk;
  }

  [[nodiscard]] Sector GetSector(SectorNumber sector) const {
    const auto found = sectors.find(sector);
    return found == sectors.end() ? Sector{} : found->second;
  }
  void Resize(uint64_t size) { sector_count_ = size / kSectorSize; }

  // The sectors that have been written. The others read as zeros.
  absl::node_hash_map<SectorNumber, Sector> sectors;
  // Sees each command first. If it returns a status, the command is not applied.
  std::function<std::optional<IoStatus>(const Command&)> intercept;

 private:
  uint64_t sector_count_;
};

}  // namespace diskbound
