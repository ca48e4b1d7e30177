// Requests on an open directory that return many entries with their attributes in one call. The
// node checks the caller's permissions. Integers are in the host's byte order.
#pragma once

#include <sys/ioctl.h>

#include <array>
#include <cstddef>
#include <cstdint>

namespace diskbound::bulk_protocol {

// The largest argument that an ioctl number can describe.
using Buffer = std::array<char, 16376>;

// Followed by `name_size` bytes. Times are nanoseconds since the Unix epoch.
struct EntryStatus {
  uint64_t inode_number = 0;
  // Distinguishes the inodes that have had one number.
  uint64_t generation = 0;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  int64_t access_time = 0;
  int64_t modification_time = 0;
  int64_t change_time = 0;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;
  uint32_t device_number = 0;
  // An errno value. Unless it is 0, only the name is valid. ENOENT: the entry has been removed.
  uint16_t error = 0;
  uint16_t name_size = 0;
};

// Selects entries of the listing that the descriptor's first request, or its readdir(3), has taken.
// "." and ".." have no index.
struct ListRequest {
  uint64_t first_index = 0;
  uint64_t max_count = 0;
};

// Followed by consecutive entries from ListRequest::first_index on, as many as fit in a Buffer.
struct ListReply {
  uint64_t total_count = 0;
};

// Takes a ListRequest, and replaces it by a ListReply. Returns the size of the reply. Needs the
// permission to search the directory.
inline constexpr uint32_t kListCommand = _IOWR(0xDB, 0x60, Buffer);

}  // namespace diskbound::bulk_protocol
