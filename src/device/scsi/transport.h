// The operating system's side of the SCSI back end. Tests replace it with a model of a target.
#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace diskbound::scsi {

inline constexpr size_t kPageSize = 4096;

// Page-aligned, so that the kernel maps it for DMA in the fewest segments and without a copy.
using Buffer = std::vector<uint8_t, boost::alignment::aligned_allocator<uint8_t, kPageSize>>;

// A request and its response own their data, because a command can outlast its caller's timeout.
struct Request {
  // Commands that send data are exactly those that can change the LUN.
  [[nodiscard]] bool IsWrite() const { return data_out != nullptr; }

  std::vector<uint8_t> cdb;
  std::shared_ptr<const Buffer> data_out;
  size_t data_in_size = 0;
  // The command changes nothing, but a target may refuse it on a path without a registration.
  bool prefers_registered_path = false;
  // The task management function LOGICAL UNIT RESET is sent in place of `cdb`.
  bool is_lun_reset = false;
};

struct Response {
  int system_error = 0;       // The errno of SG_IO. If it is set, the other fields are not.
  uint8_t host_status = 0;    // Linux's DID_* code.
  uint8_t driver_status = 0;  // Linux's DRIVER_* code.
  uint8_t status = 0;         // The target's status byte.
  size_t residual_size = 0;   // The bytes that were not transferred, in either direction.
  std::vector<uint8_t> sense;
  Buffer data_in;  // Only the bytes that arrived.
  // Read after the command. It changes with each error on the path's nexus, such as a unit
  // attention that the kernel or another program has consumed. Unset if the host cannot tell.
  std::optional<uint64_t> nexus_error_count;
};

// One initiator-target path (I_T nexus) to the LUN.
class Channel {
 public:
  using Callback = std::function<void(Response)>;

  // Does not wait for the commands in flight, and drops their callbacks.
  virtual ~Channel() = default;

  // Sends `request` without waiting for any other command. The host can repeat a command that it
  // has aborted, and the response then describes only the last copy. `callback` runs on the
  // Runtime's thread, after this call has returned and the host has finished with the command.
  // That can take any length of time.
  virtual void Submit(Request request, Callback callback) = 0;
};

struct PathInfo {
  std::string name;
  std::string adapter;  // Equal for the paths of one initiator port.
  std::string address;  // Stays the same if the host deletes the path and finds it again.
  size_t queue_depth = 0;
  size_t max_transfer_size = 0;
  bool is_optimized = true;  // False in every ALUA state but active/optimized.
};

// No method waits for the LUN, except to acquire exclusive use, which ListPaths repeats if the
// only disk has been replaced.
class Transport {
 public:
  virtual ~Transport() = default;

  // Returns the paths that the host has now, working or not.
  virtual std::vector<PathInfo> ListPaths() = 0;
  virtual std::unique_ptr<Channel> OpenChannel(const std::string& path_name) = 0;

  // Excludes other exclusive users on this host until every command of this transport has left the
  // host. Mounted filesystems are exclusive users too. Also writes back the host's dirty pages of
  // the device, which would otherwise land on top of later commands. Idempotent. Fails with EBUSY.
  virtual Status AcquireExclusiveUse() = 0;
};

}  // namespace diskbound::scsi
