// The backing file of a SyncTrigger's loop device.
#pragma once

#include "base/result.h"

namespace diskbound {

inline constexpr size_t kSyncTriggerFileSize = 4096;

struct SyncTriggerFile {
  // The root of a private FUSE mount, whose thread ends when the file is no longer open. A READ
  // request gets zeros at any offset.
  int file_descriptor = -1;
  // Receives a byte for each write of the file. The write ends with the errno value that is sent
  // back as one byte, or succeeds once this socket has been closed.
  int socket_descriptor = -1;
};

// Requires root. The caller closes both descriptors.
Result<SyncTriggerFile> CreateSyncTriggerFile();

}  // namespace diskbound
