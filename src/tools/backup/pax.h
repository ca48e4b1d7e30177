// Writes and reads members as a pax archive, through libarchive.
#pragma once

#include <functional>
#include <memory>

#include "tools/backup/member.h"

struct archive;

namespace diskbound {

using ArchiveHandle = std::unique_ptr<archive, int (*)(archive*)>;

// Writes no end marker, so that it can continue an archive.
class PaxWriter {
 public:
  explicit PaxWriter(std::function<void(std::string_view)> append);
  PaxWriter(const PaxWriter&) = delete;
  PaxWriter& operator=(const PaxWriter&) = delete;
  ~PaxWriter();

  // Returns an upper bound of the bytes that `member` takes in an archive.
  static uint64_t EstimateSize(const Member& member);

  // Fails, and appends nothing, unless PaxReader decodes the header to `member`.
  Status BeginMember(const Member& member);
  // The calls for one member pass all its data ranges in order.
  Status WriteData(uint64_t offset, std::string_view data);
  Status EndMember();

 private:
  ArchiveHandle OpenHandle(const char* options);
  Result<std::string> EncodeHeader(const Member& member);
  Status SkipHole(uint64_t end);
  Status CheckResult(int64_t result) const;

  std::function<void(std::string_view)> append_;
  // GNU tar warns about each member that says that its names are not UTF-8.
  ArchiveHandle utf8_handle_;
  ArchiveHandle binary_handle_;
  archive* handle_ = nullptr;
  uint64_t position_ = 0;
  uint64_t size_ = 0;
};

// An archive that `diskbound send` cannot have written gives EBADMSG: a member has a valid path and
// type, follows the previous one in the order of ConvertPathToKey, and its parent is a member.
class PaxReader {
 public:
  // `read` returns the next bytes, which stay valid until its next call, or none at the end.
  explicit PaxReader(std::function<Result<std::string_view>()> read);
  PaxReader(const PaxReader&) = delete;
  PaxReader& operator=(const PaxReader&) = delete;

  // Decodes the header blocks of one member, without the map of a sparse file.
  static Result<Member> DecodeHeader(std::string header);

  // Returns nothing at the end. Only ReadData shows the holes.
  Result<std::optional<Member>> ReadMember();
  // Passes the data of the last member to `write`, in order and without its holes.
  Status ReadData(const std::function<Status(uint64_t offset, std::string_view data)>& write);

 private:
  Result<std::optional<Member>> ReadHeader();
  // Returns ARCHIVE_FATAL after an error.
  ssize_t ReadNextBytes(const void** data);
  // Adds the bytes of `bytes_` from `header_offset_` to the offset `end` to `header_`.
  void CollectHeader(uint64_t end);
  Status CheckOrder(const Member& member);
  [[nodiscard]] tl::unexpected<Error> MakeReadError() const;

  std::function<Result<std::string_view>()> read_;
  Status read_status_;
  ArchiveHandle handle_;
  bool is_open_ = false;
  // The last result of `read_`, and its offset in the archive.
  std::string_view bytes_;
  uint64_t bytes_offset_ = 0;
  // Set while libarchive reads a header, whose bytes `header_` collects.
  std::optional<uint64_t> header_offset_;
  std::string header_;
  uint64_t size_ = 0;
  std::optional<std::string> previous_key_;
  // The last member if that is a directory, and otherwise its parent.
  std::string directory_;
};

}  // namespace diskbound
