#include "testing/disk_server/write_log.h"

#include <fcntl.h>
#include <xxhash.h>

#include <cstring>

#include "device/tcp/wire_protocol.h"
#include "testing/disk_server/store.h"

namespace diskbound::disk_server {
namespace {

constexpr size_t kLogBlockSize = 4096;

struct BatchHeader {
  uint64_t body_size = 0;
  uint64_t checksum = 0;
};

struct WriteHeader {
  uint64_t offset = 0;
  uint64_t size = 0;
};

uint64_t GetPaddedSize(uint64_t body_size) {
  return (sizeof(BatchHeader) + body_size + kLogBlockSize - 1) / kLogBlockSize * kLogBlockSize;
}

template <typename T>
Status ReadValue(const File& file, uint64_t offset, T& value) {
  return file.Read(offset, {reinterpret_cast<uint8_t*>(&value), sizeof(value)});
}

}  // namespace

Result<WriteLog> WriteLog::Open(const std::filesystem::path& path) {
  WriteLog log;
  ASSIGN_OR_RETURN(log.file_, File::Open(path, O_RDWR));
  RETURN_IF_ERROR(log.file_.Sync());
  RETURN_IF_ERROR(ReadValue(log.file_, 0, log.header_));
  return log;
}

Status WriteLog::Replay(const std::function<Status(const LoggedWrite&)>& apply) const {
  ASSIGN_OR_RETURN(const uint64_t file_size, file_.GetSize());
  std::vector<uint8_t> body;
  for (uint64_t offset = kLogBlockSize; header_.generation != 0 && offset < file_size;
       offset += GetPaddedSize(body.size())) {
    BatchHeader batch;
    RETURN_IF_ERROR(ReadValue(file_, offset, batch));
    if (batch.body_size > file_size - offset) {
      break;
    }
    body.resize(batch.body_size);
    RETURN_IF_ERROR(file_.Read(offset + sizeof(batch), body));
    if (batch.checksum != XXH3_64bits_withSeed(body.data(), body.size(), header_.salt + offset)) {
      break;
    }
    for (std::span<const uint8_t> rest = body; rest.size() >= sizeof(WriteHeader);) {
      WriteHeader write;
      std::memcpy(&write, rest.data(), sizeof(write));
      rest = rest.subspan(sizeof(write));
      if (write.size > rest.size()) {
        return MakeError(EIO, "the log has a malformed batch at offset {}", offset);
      }
      RETURN_IF_ERROR(apply({write.offset, rest.first(write.size)}));
      rest = rest.subspan(write.size);
    }
  }
  return {};
}

Status WriteLog::Start(uint64_t generation) {
  header_ = {generation, GenerateNonce()};
  end_offset_ = kLogBlockSize;
  RETURN_IF_ERROR(file_.Write(0, wire::AsBytes(header_)));
  return file_.Sync();
}

Status WriteLog::Append(std::span<const LoggedWrite> writes) {
  batch_.resize(sizeof(BatchHeader));
  for (const LoggedWrite& write : writes) {
    const WriteHeader header{write.offset, write.bytes.size()};
    for (const std::span<const uint8_t> part : {wire::AsBytes(header), write.bytes}) {
      batch_.insert(batch_.end(), part.begin(), part.end());
    }
  }
  const size_t body_size = batch_.size() - sizeof(BatchHeader);
  const BatchHeader header{body_size, XXH3_64bits_withSeed(batch_.data() + sizeof(BatchHeader),
                                                           body_size, header_.salt + end_offset_)};
  std::memcpy(batch_.data(), &header, sizeof(header));
  batch_.resize(GetPaddedSize(body_size));
  RETURN_IF_ERROR(file_.Write(end_offset_, batch_));
  end_offset_ += batch_.size();
  return file_.Sync();
}

}  // namespace diskbound::disk_server
