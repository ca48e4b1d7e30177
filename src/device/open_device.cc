#include "device/open_device.h"

#include "device/scsi/scsi_device.h"
#include "device/tcp/tcp_device.h"

namespace diskbound {

bool IsDiskServerLocation(std::string_view location) { return location.starts_with("tcp://"); }

Task<Result<std::unique_ptr<BlockDevice>>> OpenDevice(EventLoop& loop, DeviceOptions options) {
  if (!IsDiskServerLocation(options.location)) {
    co_return co_await scsi::OpenScsiDevice(loop, std::move(options));
  }
  co_return co_await TcpDevice::Open(loop, std::move(options));
}

}  // namespace diskbound
