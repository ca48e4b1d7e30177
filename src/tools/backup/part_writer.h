// Writes one archive of a backup.
#pragma once

#include <future>

#include "tools/backup/pax.h"
#include "tools/backup/trailer.h"

namespace diskbound {

// Hashes and writes in the background. A later call reports the error of a write.
class PartWriter {
 public:
  // What follows the members, apart from the operations.
  static constexpr uint64_t kMaxTailSize = 16384;

  explicit PartWriter(OwnedDescriptor file) : file_(std::move(file)) {}

  // Keeps the first `size` bytes if they have `checksum`, and otherwise none. Returns whether it
  // has kept them. With `source`, it copies them from that file.
  Result<bool> Resume(uint64_t size, const std::string& checksum,
                      const std::optional<OwnedDescriptor>& source);

  PaxWriter& GetMemberWriter() { return pax_; }
  [[nodiscard]] uint64_t GetSize() const { return size_; }
  [[nodiscard]] const Status& GetStatus() const { return status_; }
  // Makes all bytes durable, and returns their checksum.
  Result<std::string> Synchronize();

  // Ends the members. AddOperations must then pass `size` bytes.
  Status BeginOperations(uint64_t size, Trailer& trailer);
  Status AddOperations(std::string_view bytes);
  // Writes `trailer`, sets its checksum, and makes the file durable.
  Status Finish(Trailer& trailer);

 private:
  void Append(std::string_view bytes);
  void StartWrite();
  void WaitForWrite();
  Status BeginControlMember(const std::string& path, uint64_t size);

  OwnedDescriptor file_;
  uint64_t size_ = 0;
  uint64_t operation_bytes_ = 0;
  Status status_;
  std::string buffer_;
  // These two belong to `pending_write_` while it runs.
  std::string written_buffer_;
  PartHasher hasher_;
  std::future<Status> pending_write_;
  PaxWriter pax_{[this](std::string_view bytes) { Append(bytes); }};
};

}  // namespace diskbound
