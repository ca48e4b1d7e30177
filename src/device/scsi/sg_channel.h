// One path on Linux: SG_IO on its block device, from a thread per command in flight.
#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "base/event_loop.h"
#include "device/scsi/transport.h"

namespace diskbound::scsi {

// A block device that is opened on first use, read-only and with the open(2) flags `flags`.
// Thread-safe.
class DeviceFile {
 public:
  DeviceFile(std::string path, int flags) : path_(std::move(path)), flags_(flags) {}
  DeviceFile(const DeviceFile&) = delete;
  DeviceFile& operator=(const DeviceFile&) = delete;
  ~DeviceFile();

  // Returns the descriptor. Blocks while the kernel's error handler is working on the device.
  Result<int> Open();

 private:
  const std::string path_;
  const int flags_;
  std::mutex mutex_;
  int descriptor_ = -1;
};

// Returns a channel to the disk with the kernel name `path_name`. The kernel aborts a command after
// `timeout`. `exclusive_file` stays open until the last command has returned, even after the
// channel's end.
std::unique_ptr<Channel> CreateSgChannel(EventLoop& loop, const std::string& path_name,
                                         Duration timeout,
                                         std::shared_ptr<DeviceFile> exclusive_file);

}  // namespace diskbound::scsi
