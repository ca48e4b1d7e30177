#include "tools/backup/part_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "tools/restore/node_requests.h"

namespace diskbound {
namespace {

constexpr size_t kPartBufferSize = 4 << 20;

}  // namespace

Result<bool> PartWriter::Resume(uint64_t size, const std::string& checksum,
                                const std::optional<OwnedDescriptor>& source) {
  const OwnedDescriptor& input = source ? *source : file_;
  PartHasher hasher;
  std::string chunk;
  for (uint64_t offset = 0; offset < size; offset += chunk.size()) {
    chunk.resize(std::min(size - offset, kPartBufferSize));
    // The bytes of a short or unreadable file are written again.
    if (!ReadExactly(input, offset, chunk)) {
      break;
    }
    hasher.AddBytes(chunk);
    RETURN_IF_ERROR(source ? WriteExactly(file_, offset, chunk, "write it") : Status());
  }
  const bool is_intact = hasher.GetChecksum() == checksum;
  if (is_intact) {
    hasher_ = hasher;
    size_ = size;
  }
  RETURN_IF_ERROR(CheckCall(ftruncate(file_.Get(), size_), "truncate it"));
  // A crash of a Diskbound node has marked the file, which would fail its rename.
  std::ignore = ClearLostWrites(file_);
  return is_intact;
}

void PartWriter::Append(std::string_view bytes) {
  buffer_ += bytes;
  size_ += bytes.size();
  if (buffer_.size() >= kPartBufferSize) {
    StartWrite();
  }
}

void PartWriter::WaitForWrite() {
  if (pending_write_.valid()) {
    status_ = pending_write_.get();
  }
}

void PartWriter::StartWrite() {
  WaitForWrite();
  written_buffer_.swap(buffer_);
  buffer_.clear();
  if (!status_) {
    return;
  }
  pending_write_ = std::async(std::launch::async, [this, offset = size_ - written_buffer_.size()] {
    const std::jthread hashing([this] { hasher_.AddBytes(written_buffer_); });
    Status status = WriteExactly(file_, offset, written_buffer_, "write it");
    // Keeps the drive busy, so that Synchronize has little to wait for.
    sync_file_range(file_.Get(), offset, written_buffer_.size(), SYNC_FILE_RANGE_WRITE);
    return status;
  });
}

Result<std::string> PartWriter::Synchronize() {
  StartWrite();
  WaitForWrite();
  RETURN_IF_ERROR(status_);
  RETURN_IF_ERROR(CheckCall(fsync(file_.Get()), "write it"));
  return hasher_.GetChecksum();
}

Status PartWriter::BeginControlMember(const std::string& path, uint64_t size) {
  Member member = {.path = path};
  member.attributes.status.st_mode = S_IFREG | S_IRUSR | S_IWUSR;
  member.attributes.status.st_size = size;
  return pax_.BeginMember(member);
}

Status PartWriter::BeginOperations(uint64_t size, Trailer& trailer) {
  Append(std::string(Trailer::kEndMarkerSize, '\0'));
  trailer.members_size = size_;
  RETURN_IF_ERROR(BeginControlMember("/diskbound-operations", size));
  trailer.operations_offset = size_;
  trailer.operations_size = size;
  return {};
}

Status PartWriter::AddOperations(std::string_view bytes) {
  RETURN_IF_ERROR(pax_.WriteData(operation_bytes_, bytes));
  operation_bytes_ += bytes.size();
  return status_;
}

Status PartWriter::Finish(Trailer& trailer) {
  CHECK(operation_bytes_ == trailer.operations_size);
  RETURN_IF_ERROR(pax_.EndMember());
  RETURN_IF_ERROR(BeginControlMember("/diskbound-trailer", Trailer::kSize));
  const std::string text = EncodeTrailer(trailer);
  RETURN_IF_ERROR(pax_.WriteData(0, text));
  ASSIGN_OR_RETURN(trailer.checksum, Synchronize());
  RETURN_IF_ERROR(pax_.WriteData(text.size(), trailer.checksum + '\n'));
  RETURN_IF_ERROR(pax_.EndMember());
  Append(std::string(Trailer::kEndMarkerSize, '\0'));
  RETURN_IF_ERROR(Synchronize());
  return {};
}

}  // namespace diskbound
