// What `diskbound repair`, `diskbound restore` and their host's node exchange.
#pragma once

#include <sys/ioctl.h>

#include <array>
#include <cerrno>
#include <cstdint>

namespace diskbound::repair_protocol {

// A string that ends with a null byte. In a request it is the name of the entry.
using Text = std::array<char, 512>;

// For the parent directory, opened with O_TMPFILE so that the kernel refuses a read-only mount. The
// reply is the result of Filesystem::RepairEntry.
inline constexpr uint32_t kCommand = _IOWR(0xDB, 0x7A, Text);
// The error of kCommand for a file in the state kDamagedAttachment.
inline constexpr int kDamagedAttachmentError = EBADMSG;
// The error of kCommand for the damaged root of a project.
inline constexpr int kProjectRootError = EXDEV;

// For the parent directory, opened with O_RDONLY. The call returns an EntryState. The name "."
// verifies the records of that directory itself.
inline constexpr uint32_t kVerifyCommand = _IOW(0xDB, 0x7B, Text);

enum class EntryState : uint8_t {
  kMissing,
  // Its records have been verified only for the name ".".
  kDirectory,
  kIntactFile,
  // The inode, the extent tree or the data is damaged.
  kDamagedFile,
  // Only the extended attributes or the lock table are damaged.
  kDamagedAttachment,
  // The blocks are intact, but the file is marked as having lost writes.
  kMarkedFile,
  // Only for the name ".".
  kDamagedDirectory,
};

// Access times, in nanoseconds since the Unix epoch, that mark a directory whose attributes
// `restore` completes. The call that sets the final times thereby clears the marker.
// The directory may lack its times and extended attributes, and its owner may have extra mode bits.
inline constexpr int64_t kIncompleteAccessTime = 219'000'001;
// A repair has also lost the owner and the mode.
inline constexpr int64_t kLostInodeAccessTime = 219'000'002;

// The modification times that a snapshot shows for a directory whose own are damaged. The sector
// may work again, or a repair has given it up.
inline constexpr int64_t kUnreadableModificationTime = 219'000'003;
inline constexpr int64_t kLostModificationTime = 219'000'004;

}  // namespace diskbound::repair_protocol
