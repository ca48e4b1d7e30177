#include "frontend/publish/publish_batch.h"

#include <absl/container/flat_hash_set.h>

#include <cstring>

#include "base/publish_protocol.h"

namespace diskbound {
namespace {

using publish_protocol::BatchHeader;
using publish_protocol::FileHeader;

Result<std::span<const uint8_t>> TakeBatchBytes(std::span<const uint8_t>& input, size_t size) {
  if (input.size() < size) {
    return MakeError(EINVAL);
  }
  return std::exchange(input, input.subspan(size)).first(size);
}

template <typename Header>
Result<Header> TakeBatchHeader(std::span<const uint8_t>& input) {
  ASSIGN_OR_RETURN(const auto bytes, TakeBatchBytes(input, sizeof(Header)));
  Header header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  return header;
}

Result<NewFile> TakeBatchFile(std::span<const uint8_t>& input) {
  ASSIGN_OR_RETURN(const FileHeader header, TakeBatchHeader<FileHeader>(input));
  if ((header.flags & ~(publish_protocol::kReplaceFlag | publish_protocol::kAttributesFlag)) != 0 ||
      (header.mode & ~ALLPERMS) != 0 || header.path_size >= PATH_MAX) {
    return MakeError(EINVAL);
  }
  std::optional<AttributeChanges> attributes;
  if ((header.flags & publish_protocol::kAttributesFlag) != 0) {
    ASSIGN_OR_RETURN(const auto fields, TakeBatchHeader<publish_protocol::FileAttributes>(input));
    const auto decode_id = [](uint32_t id) {
      return id == UINT32_MAX ? std::nullopt : std::optional(id);
    };
    attributes = {.mode = header.mode,
                  .uid = decode_id(fields.uid),
                  .gid = decode_id(fields.gid),
                  .access_time = fields.access_time,
                  .modification_time = fields.modification_time};
  }
  ASSIGN_OR_RETURN(const auto path, TakeBatchBytes(input, header.path_size));
  ASSIGN_OR_RETURN(const auto data, TakeBatchBytes(input, header.data_size));
  return NewFile{.path = {path.begin(), path.end()},
                 .data = data,
                 .mode = header.mode,
                 .replaces = (header.flags & publish_protocol::kReplaceFlag) != 0,
                 .attributes = std::move(attributes)};
}

}  // namespace

Result<size_t> ParseBatchSize(std::span<const uint8_t> prefix) {
  ASSIGN_OR_RETURN(const BatchHeader header, TakeBatchHeader<BatchHeader>(prefix));
  if (header.size > publish_protocol::kMaxBatchSize ||
      header.file_count > publish_protocol::kMaxFileCount) {
    return MakeError(E2BIG);
  }
  return header.size;
}

Result<std::vector<NewFile>> ParseBatch(std::span<const uint8_t> batch) {
  ASSIGN_OR_RETURN(const size_t size, ParseBatchSize(batch));
  if (size != batch.size()) {
    return MakeError(EINVAL);
  }
  ASSIGN_OR_RETURN(const BatchHeader header, TakeBatchHeader<BatchHeader>(batch));
  std::vector<NewFile> files(header.file_count);
  absl::flat_hash_set<std::string_view> paths;
  size_t data_size = 0;
  for (NewFile& file : files) {
    ASSIGN_OR_RETURN(file, TakeBatchFile(batch));
    data_size += file.data.size();
    // Files are published in no particular order, so either one could win.
    if (!paths.insert(file.path).second) {
      return MakeError(EINVAL);
    }
  }
  if (!batch.empty() || data_size > publish_protocol::kMaxDataSize) {
    return MakeError(batch.empty() ? E2BIG : EINVAL);
  }
  return files;
}

}  // namespace diskbound
