// Implements diskbound.h on the protocol of base/publish_protocol.h, without the C++ runtime.
#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <span>

#include "base/publish_protocol.h"
#include "client/diskbound.h"

struct diskbound_publisher {
  int descriptor;
  // Of the mount table, opened before the node last read it. -1 if the node must read it again.
  int mounts_descriptor;
};

namespace {

namespace protocol = diskbound::publish_protocol;

static_assert(DISKBOUND_MAX_FILE_COUNT == protocol::kMaxFileCount);
static_assert(DISKBOUND_MAX_DATA_SIZE == protocol::kMaxDataSize);
static_assert(DISKBOUND_REPLACE == protocol::kReplaceFlag);

void CloseMountTable(diskbound_publisher& publisher) {
  if (publisher.mounts_descriptor >= 0) {
    close(publisher.mounts_descriptor);
    publisher.mounts_descriptor = -1;
  }
}

// Opens the channel, and opens it again after a change of the mounts, which the node reads then.
int RefreshChannel(diskbound_publisher& publisher) {
  pollfd mounts = {.fd = publisher.mounts_descriptor, .events = POLLPRI};
  if (mounts.fd >= 0 && poll(&mounts, 1, 0) == 0) {
    return 0;
  }
  CloseMountTable(publisher);
  publisher.mounts_descriptor = open("/proc/thread-self/mountinfo", O_RDONLY | O_CLOEXEC);
  if (ioctl(publisher.descriptor, protocol::kOpenChannelCommand) == 0) {
    return 0;
  }
  const int error = errno == ENOTTY ? EOPNOTSUPP : errno;
  CloseMountTable(publisher);
  return error;
}

// Checks only what the encoding needs. The node checks the rest.
int MakeBatchHeader(std::span<const diskbound_file> files, protocol::BatchHeader& header) {
  if (files.size() > protocol::kMaxFileCount) {
    return E2BIG;
  }
  header = {.size = sizeof(header), .file_count = static_cast<uint32_t>(files.size())};
  size_t data_size = 0;
  for (const diskbound_file& file : files) {
    if (file.path == nullptr || std::strlen(file.path) >= PATH_MAX ||
        (file.data == nullptr && file.size > 0) || (file.flags & ~protocol::kReplaceFlag) != 0) {
      return EINVAL;
    }
    if (file.size > protocol::kMaxDataSize - data_size) {
      return E2BIG;
    }
    data_size += file.size;
    header.size += sizeof(protocol::FileHeader) + std::strlen(file.path) + file.size;
  }
  return 0;
}

// Writes all of `parts` at `offset`, and advances it.
int WriteParts(int descriptor, std::span<iovec> parts, off_t& offset, bool exceeds_limit) {
  while (!parts.empty()) {
    const ssize_t result =
        pwritev(descriptor, parts.data(), parts.size(),
                exceeds_limit && offset > 0 ? protocol::kContinuationOffset : offset);
    if (result < 0 && errno != EINTR) {
      return errno;
    }
    size_t size = std::max<ssize_t>(result, 0);
    offset += size;
    for (; !parts.empty() && size >= parts.front().iov_len; parts = parts.subspan(1)) {
      size -= parts.front().iov_len;
    }
    if (size > 0) {
      iovec& part = parts.front();
      part = {static_cast<char*>(part.iov_base) + size, part.iov_len - size};
    }
  }
  return 0;
}

int WriteBatch(const diskbound_publisher& publisher, std::span<const diskbound_file> files) {
  constexpr size_t kFilesPerWrite = 64;
  protocol::BatchHeader batch_header;
  int error = MakeBatchHeader(files, batch_header);
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  for (off_t offset = 0; error == 0 && offset < batch_header.size;) {
    std::array<protocol::FileHeader, kFilesPerWrite> headers;
    std::array<iovec, 1 + 3 * kFilesPerWrite> parts{};
    size_t part_count = 0;
    if (offset == 0) {
      parts[part_count++] = {&batch_header, sizeof(batch_header)};
    }
    for (size_t index = 0; index < kFilesPerWrite && !files.empty(); ++index) {
      const diskbound_file& file = files.front();
      headers[index] = {.path_size = static_cast<uint32_t>(std::strlen(file.path)),
                        .data_size = static_cast<uint32_t>(file.size),
                        .mode = file.mode,
                        .flags = file.flags};
      parts[part_count++] = {&headers[index], sizeof(headers[index])};
      parts[part_count++] = {const_cast<char*>(file.path), headers[index].path_size};
      parts[part_count++] = {const_cast<void*>(file.data), file.size};
      files = files.subspan(1);
    }
    error = WriteParts(publisher.descriptor, std::span(parts).first(part_count), offset,
                       batch_header.size > limit.rlim_cur);
  }
  return error;
}

int CommitBatch(const diskbound_publisher& publisher, protocol::Outcomes& outcomes) {
  if (ioctl(publisher.descriptor, protocol::kCommitCommand, outcomes.data()) == 0) {
    return 0;
  }
  // The node has ended, possibly after a commit.
  return errno == ECONNABORTED || errno == ENOTCONN ? EIO : errno;
}

}  // namespace

int diskbound_open_publisher(int directory_descriptor, const char* path,
                             diskbound_publisher** publisher) {
  if (path == nullptr || publisher == nullptr) {
    return EINVAL;
  }
  *publisher = nullptr;
  const int descriptor =
      openat(directory_descriptor, path, O_TMPFILE | O_EXCL | O_WRONLY | O_CLOEXEC, ACCESSPERMS);
  if (descriptor < 0) {
    return errno;
  }
  auto* const opened = static_cast<diskbound_publisher*>(std::malloc(sizeof(diskbound_publisher)));
  if (opened == nullptr) {
    close(descriptor);
    return ENOMEM;
  }
  *opened = {.descriptor = descriptor, .mounts_descriptor = -1};
  if (const int error = RefreshChannel(*opened)) {
    diskbound_close_publisher(opened);
    return error;
  }
  *publisher = opened;
  return 0;
}

int diskbound_publish_batch(diskbound_publisher* publisher, diskbound_file* files,
                            size_t file_count) {
  if (files == nullptr && file_count > 0) {
    return EINVAL;
  }
  protocol::Outcomes outcomes{};
  int error = publisher == nullptr ? EINVAL : RefreshChannel(*publisher);
  if (error == 0) {
    error = WriteBatch(*publisher, {files, file_count});
  }
  if (error == 0) {
    error = CommitBatch(*publisher, outcomes);
  }
  for (size_t index = 0; index < file_count; ++index) {
    files[index].error = error != 0 ? error : outcomes[index];
  }
  return error;
}

int diskbound_publish_file(diskbound_publisher* publisher, const char* path, const void* data,
                           size_t size, uint32_t mode, uint32_t flags) {
  diskbound_file file = {.path = path, .data = data, .size = size, .mode = mode, .flags = flags};
  diskbound_publish_batch(publisher, &file, 1);
  return file.error;
}

void diskbound_close_publisher(diskbound_publisher* publisher) {
  if (publisher != nullptr) {
    CloseMountTable(*publisher);
    close(publisher->descriptor);
    std::free(publisher);
  }
}
