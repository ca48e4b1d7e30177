#include "tools/backup/part_reader.h"

#include <fcntl.h>
#include <xxhash.h>

namespace diskbound {
namespace {

// The hashes of the chunks take 0.5 MB of memory per TB.
constexpr uint64_t kVerifiedChunkSize = 16 << 20;

Result<OwnedDescriptor> OpenPartFile(const std::string& path) {
  // The open of a FIFO would wait for a writer.
  return OpenDescriptor(AT_FDCWD, path, O_RDONLY | O_NONBLOCK, "open it");
}

}  // namespace

Result<std::unique_ptr<PartReader>> PartReader::Open(const std::string& path) {
  std::unique_ptr<PartReader> reader(new PartReader(path));
  ASSIGN_OR_RETURN(const OwnedDescriptor file, OpenPartFile(path));
  ASSIGN_OR_RETURN(const struct stat status, file.ReadStatus());
  if (!S_ISREG(status.st_mode)) {
    return MakeError(EINVAL, "it is not a regular file");
  }
  reader->size_ = status.st_size;
  ASSIGN_OR_RETURN(reader->trailer_, ReadTrailer(file, reader->size_));
  return reader;
}

Status PartReader::ReadChunk(const OwnedDescriptor& file, uint64_t index, std::string& chunk) {
  const uint64_t offset = index * kVerifiedChunkSize;
  chunk.resize(std::min(kVerifiedChunkSize, size_ - offset));
  RETURN_IF_ERROR(ReadExactly(file, offset, chunk));
  const uint64_t hash = XXH3_64bits(chunk.data(), chunk.size());
  if (index < chunk_hashes_.size()) {
    return hash == chunk_hashes_[index]
               ? Status()
               : MakeError(EBADMSG, "it has changed since its verification, after offset {}",
                           offset);
  }
  chunk_hashes_.push_back(hash);
  const uint64_t hashed_size = size_ - Trailer::kUnhashedSize;
  hasher_.AddBytes(std::string_view(chunk).substr(0, hashed_size - std::min(offset, hashed_size)));
  return {};
}

Status PartReader::ReadRange(uint64_t begin, uint64_t end,
                             const std::function<Status(ReadFunction)>& consume) {
  ASSIGN_OR_RETURN(const OwnedDescriptor file, OpenPartFile(path_));
  std::array<std::string, 2> chunks;
  // The first reads must be in order.
  while (chunk_hashes_.size() < begin / kVerifiedChunkSize) {
    RETURN_IF_ERROR(ReadChunk(file, chunk_hashes_.size(), chunks[0]));
  }
  std::future<Status> next_read;
  const auto start_read = [&] {
    if (const uint64_t index = begin / kVerifiedChunkSize; begin < end) {
      next_read = std::async(std::launch::async, &PartReader::ReadChunk, this, std::cref(file),
                             index, std::ref(chunks.at(index % 2)));
    }
  };
  start_read();
  return consume([&]() -> Result<std::string_view> {
    if (!next_read.valid()) {
      return std::string_view();
    }
    RETURN_IF_ERROR(next_read.get());
    const std::string_view bytes = std::string_view(chunks.at(begin / kVerifiedChunkSize % 2))
                                       .substr(begin % kVerifiedChunkSize, end - begin);
    begin += bytes.size();
    start_read();
    return bytes;
  });
}

Status PartReader::VisitMembers(const MemberVisitor& visit,
                                const std::function<void(uint64_t)>& count_bytes) {
  return ReadRange(0, trailer_.members_size, [&](const ReadFunction& read) -> Status {
    PaxReader reader([&] {
      Result<std::string_view> bytes = read();
      count_bytes(bytes.value_or("").size());
      return bytes;
    });
    while (true) {
      ASSIGN_OR_RETURN(std::optional<Member> member, reader.ReadMember());
      if (!member) {
        return {};
      }
      RETURN_IF_ERROR(visit(std::move(*member), reader));
    }
  });
}

Status PartReader::VisitOperationBytes(const std::function<Status(std::string_view)>& visit) {
  const uint64_t begin = trailer_.operations_offset;
  return ReadRange(begin, begin + trailer_.operations_size,
                   [&](const ReadFunction& read) -> Status {
                     while (true) {
                       ASSIGN_OR_RETURN(const std::string_view bytes, read());
                       if (bytes.empty()) {
                         return {};
                       }
                       RETURN_IF_ERROR(visit(bytes));
                     }
                   });
}

Status PartReader::VerifyChecksum() {
  // The trailer that Open has read must be among the verified bytes.
  const std::string& expected = trailer_.text;
  const uint64_t end = size_ - Trailer::kUnhashedSize;
  std::string text;
  RETURN_IF_ERROR(ReadRange(end - expected.size(), end, [&](const ReadFunction& read) -> Status {
    while (text.size() < expected.size()) {
      ASSIGN_OR_RETURN(const std::string_view bytes, read());
      text += bytes;
    }
    return {};
  }));
  if (hasher_.GetChecksum() != trailer_.checksum || text != expected) {
    return MakeError(EBADMSG, "it is damaged: its contents do not match its checksum");
  }
  return {};
}

}  // namespace diskbound
