// What the client library and its host's node exchange. Integers are in the host's byte order.
//
// The library opens a directory with O_TMPFILE, so that the kernel checks the mount and the path,
// and turns the descriptor into a channel with kOpenChannelCommand. For each batch it then writes,
// from offset 0, a BatchHeader and per file a FileHeader, the path and the data. kCommitCommand
// publishes the batch with the credentials of its caller, and the umask of that open.
#pragma once

#include <sys/ioctl.h>

#include <array>
#include <climits>
#include <cstddef>
#include <cstdint>

namespace diskbound::publish_protocol {

inline constexpr size_t kMaxFileCount = 1024;
inline constexpr size_t kMaxDataSize = size_t{64} << 20;
inline constexpr uint32_t kReplaceFlag = 1;
// FileAttributes follow the FileHeader. The client library does not offer this.
inline constexpr uint32_t kAttributesFlag = uint32_t{1} << 31;
// A write at this offset continues the batch. The kernel would apply RLIMIT_FSIZE to the real
// offset, so the node applies it to each file instead.
inline constexpr int64_t kContinuationOffset = 1;

struct BatchHeader {
  // Of the whole batch, with this header.
  uint32_t size = 0;
  uint32_t file_count = 0;
};

struct FileHeader {
  uint32_t path_size = 0;
  uint32_t data_size = 0;
  uint32_t mode = 0;
  uint32_t flags = 0;
};

// The node applies these and the mode as chown(2), chmod(2) and utimensat(2) would, before the file
// gets its name. An id of UINT32_MAX changes nothing.
struct FileAttributes {
  uint32_t uid = 0;
  uint32_t gid = 0;
  // Nanoseconds since the Unix epoch.
  int64_t access_time = 0;
  int64_t modification_time = 0;
};

inline constexpr size_t kMaxBatchSize =
    sizeof(BatchHeader) + kMaxFileCount * (sizeof(FileHeader) + PATH_MAX) + kMaxDataSize;

// An errno value or 0 for each file.
using Outcomes = std::array<uint16_t, kMaxFileCount>;

// Another version of the protocol gets other numbers.
inline constexpr uint32_t kOpenChannelCommand = _IO(0xDB, 0x72);
// The libraries up to release 0.3.2 send this instead, and apply the umask themselves.
inline constexpr uint32_t kOpenMaskingChannelCommand = _IO(0xDB, 0x70);
inline constexpr uint32_t kCommitCommand = _IOR(0xDB, 0x71, Outcomes);

}  // namespace diskbound::publish_protocol
