// Linux's count of the commands that have ended with an error on one initiator-target nexus.
#pragma once

#include <filesystem>
#include <list>
#include <optional>

#include "device/scsi/sg_channel.h"

namespace diskbound::scsi {

// Any LUN of the target can receive the unit attention of a changed mapping, so all of them count.
// Thread-safe.
class NexusErrorCounter {
 public:
  // With more LUNs, reading their counters would take a noticeable part of a round trip.
  static constexpr size_t kMaxLunCount = 16;

  // `target_directory` is the target's directory in sysfs, which has one for each LUN.
  explicit NexusErrorCounter(std::filesystem::path target_directory)
      : target_directory_(std::move(target_directory)) {}

  // Returns a value that changes with each error, and with the number of LUNs. Returns nothing if a
  // counter is unreadable, or if there are more than kMaxLunCount.
  std::optional<uint64_t> ReadCount();

 private:
  using FileList = std::list<DeviceFile>;

  // Lists the directory again after a second.
  std::shared_ptr<FileList> ListCounterFiles();

  const std::filesystem::path target_directory_;
  std::mutex mutex_;
  std::shared_ptr<FileList> files_;
  std::chrono::steady_clock::time_point listing_time_;
};

}  // namespace diskbound::scsi
