#include "tools/restore/source_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <span>

#include "tools/restore/node_requests.h"

namespace diskbound {
namespace {

// The largest FUSE request. The kernel would split the write of an unaligned buffer.
struct alignas(4096) CopyBuffer {
  std::array<char, 1 << 20> bytes;
};

Result<OwnedDescriptor> OpenForReading(const SourceFile& file) {
  return OpenDescriptor(AT_FDCWD, file.descriptor.GetPath(), O_RDONLY, "read the source");
}

tl::unexpected<Error> MakeSourceChangedError() {
  return MakeError(EAGAIN, "the source changed while it was read");
}

// Returns the bytes from `offset` to `end`, or as many of them as fit in `buffer`.
Result<std::span<char>> ReadChunk(const OwnedDescriptor& file, off_t offset, off_t end,
                                  CopyBuffer& buffer) {
  const std::span chunk(buffer.bytes.data(), std::min<size_t>(buffer.bytes.size(), end - offset));
  for (size_t position = 0; position < chunk.size();) {
    const ssize_t size =
        pread(file.Get(), &chunk[position], chunk.size() - position, offset + position);
    if (size <= 0) {
      return size == 0 ? MakeSourceChangedError() : MakeCallError("read the source");
    }
    position += size;
  }
  return chunk;
}

}  // namespace

Result<SourceFile> SourceFile::Open(int directory, const std::string& name) {
  SourceFile file;
  ASSIGN_OR_RETURN(file.descriptor,
                   OpenDescriptor(directory, name, O_PATH | O_NOFOLLOW, "open the source"));
  ASSIGN_OR_RETURN(file.status, file.descriptor.ReadStatus());
  return file;
}

Status SourceFile::CopyData(const OwnedDescriptor& copy,
                            std::atomic<uint64_t>& written_bytes) const {
  thread_local const auto kBuffer = std::make_unique_for_overwrite<CopyBuffer>();
  ASSIGN_OR_RETURN(const OwnedDescriptor input, OpenForReading(*this));
  off_t offset = 0;
  while (offset < status.st_size) {
    const off_t start = lseek(input.Get(), offset, SEEK_DATA);
    if (start < 0 && errno == ENXIO) {
      RETURN_IF_ERROR(CheckCall(ftruncate(copy.Get(), status.st_size), "extend the copy"));
      break;
    }
    const off_t end = start < 0 ? start : lseek(input.Get(), start, SEEK_HOLE);
    RETURN_IF_ERROR(CheckCall(end, "find the holes of the source"));
    for (offset = start; offset < end;) {
      ASSIGN_OR_RETURN(const std::span<char> chunk, ReadChunk(input, offset, end, *kBuffer));
      RETURN_IF_ERROR(WriteExactly(copy, offset, {chunk.data(), chunk.size()}, "write the copy"));
      offset += chunk.size();
      written_bytes += chunk.size();
    }
  }
  ASSIGN_OR_RETURN(const struct stat current, input.ReadStatus());
  // Follows the reads, because they can have waited for the takeover of a failed writer.
  ASSIGN_OR_RETURN(const bool has_lost_writes, HasLostWrites(input));
  if (has_lost_writes) {
    return MakeLostWritesError("its source");
  }
  const bool is_unchanged = current.st_size == status.st_size &&
                            AreTimesEqual(current.st_mtim, status.st_mtim) &&
                            AreTimesEqual(current.st_ctim, status.st_ctim);
  return is_unchanged ? Status() : MakeSourceChangedError();
}

Result<bool> SourceFile::IsEqualTo(const SourceFile& other, const RestoreOptions& options) const {
  ASSIGN_OR_RETURN(const CopiedAttributes attributes,
                   ReadCopiedAttributes(descriptor, status, options));
  ASSIGN_OR_RETURN(const CopiedAttributes other_attributes,
                   ReadCopiedAttributes(other.descriptor, other.status, options));
  if (!HaveEqualAttributes(attributes, other_attributes)) {
    return false;
  }
  if (!S_ISREG(status.st_mode)) {
    return true;
  }
  ASSIGN_OR_RETURN(const OwnedDescriptor input, OpenForReading(*this));
  ASSIGN_OR_RETURN(const OwnedDescriptor other_input, OpenForReading(other));
  const auto buffers = std::make_unique_for_overwrite<std::array<CopyBuffer, 2>>();
  for (off_t offset = 0;;) {
    // Skips what is a hole in both files.
    off_t start = status.st_size;
    for (const OwnedDescriptor* file : {&input, &other_input}) {
      if (const off_t found = lseek(file->Get(), offset, SEEK_DATA); found >= 0 || errno != ENXIO) {
        start = std::min(start, std::max(found, offset));
      }
    }
    if (start >= status.st_size) {
      return true;
    }
    ASSIGN_OR_RETURN(const auto chunk, ReadChunk(input, start, status.st_size, buffers->front()));
    ASSIGN_OR_RETURN(const auto other_chunk,
                     ReadChunk(other_input, start, status.st_size, buffers->back()));
    if (!std::ranges::equal(chunk, other_chunk)) {
      return false;
    }
    offset = start + chunk.size();
  }
}

}  // namespace diskbound
