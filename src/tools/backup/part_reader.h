// Reads one archive of a backup: once to verify it, and again to apply it.
#pragma once

#include <future>

#include "tools/backup/pax.h"
#include "tools/backup/trailer.h"

namespace diskbound {

// The first read of each chunk contributes to the archive's checksum. A later one fails with
// EBADMSG unless it gives the same bytes, so only verified data is applied. Errors lack the path.
class PartReader {
 public:
  using MemberVisitor = std::function<Status(Member, PaxReader&)>;

  // Reads the trailer. The file is open only during a call.
  static Result<std::unique_ptr<PartReader>> Open(const std::string& path);

  [[nodiscard]] const std::string& GetPath() const { return path_; }
  [[nodiscard]] uint64_t GetSize() const { return size_; }
  [[nodiscard]] const Trailer& GetTrailer() const { return trailer_; }

  // `count_bytes` receives the size of each piece of the file.
  Status VisitMembers(const MemberVisitor& visit, const std::function<void(uint64_t)>& count_bytes);
  Status VisitOperationBytes(const std::function<Status(std::string_view)>& visit);
  // Reads what the other calls have not read, and compares the checksum.
  Status VerifyChecksum();

 private:
  using ReadFunction = std::function<Result<std::string_view>()>;

  explicit PartReader(std::string path) : path_(std::move(path)) {}

  // Calls `consume` with a function that returns the bytes from `begin` to `end` in pieces.
  Status ReadRange(uint64_t begin, uint64_t end,
                   const std::function<Status(ReadFunction)>& consume);
  Status ReadChunk(const OwnedDescriptor& file, uint64_t index, std::string& chunk);

  std::string path_;
  uint64_t size_ = 0;
  Trailer trailer_;
  PartHasher hasher_;
  std::vector<uint64_t> chunk_hashes_;
};

}  // namespace diskbound
