// The operations of admin_protocol.h with which `snapshot diff` and `send` read snapshots.
#pragma once

#include "format/inode_records.h"
#include "protocol/admin_protocol.h"

namespace diskbound::backup_protocol {

using admin_protocol::Operation;

// For a directory in a snapshot. FetchRequest to the data of FetchedFiles, followed by its encoded
// `files` and their 4-byte size.
inline constexpr auto kFetchFiles = Operation{0x400};
// For the root of a project. ChangeRequest to ChangeHints.
inline constexpr auto kListChangeHints = Operation{0x401};

// The data of one fetch.
inline constexpr uint64_t kMaxFetchedBytes = 4 << 20;

enum class FetchDetail : uint8_t { kExistence, kAttributes, kData };

struct FetchRequest {
  void Visit(auto& archive) { archive(detail, LongSequence<decltype(names)>{names}); }

  FetchDetail detail = FetchDetail::kAttributes;
  // "." is the directory itself.
  std::vector<std::string> names;
};

struct FetchedFile {
  void Visit(auto& archive) {
    archive(id, mode, uid, gid, link_count, device_number, size, allocated_bytes, access_time,
            modification_time, birth_epoch, fingerprint, is_nested_project, has_extended_attributes,
            has_data);
  }
  [[nodiscard]] bool Exists() const { return id != InodeId(); }

  // Of the live inode, and so equal in all snapshots. Zero if the name is missing.
  InodeId id;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;
  uint32_t device_number = 0;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  int64_t access_time = 0;
  int64_t modification_time = 0;
  uint32_t birth_epoch = 0;
  // See ComputeFingerprint.
  uint64_t fingerprint = 0;
  // The snapshot lacks the entries of this directory.
  bool is_nested_project = false;
  // Includes an ACL, and the mark of lost writes.
  bool has_extended_attributes = false;
  // The next `size` bytes of the data are this file's. Otherwise it has holes, did not fit, or
  // needs an ordinary read to report its error.
  bool has_data = false;
};

struct FetchedFiles {
  void Visit(auto& archive) { archive(LongSequence<decltype(files)>{files}); }

  // One for each name.
  std::vector<FetchedFile> files;
  Bytes data;
};

struct ChangeRequest {
  void Visit(auto& archive) { archive(first_id, second_id); }

  // Of two snapshots of the project, in any order.
  uint64_t first_id = 0;
  uint64_t second_id = 0;
};

struct ChangeHint {
  void Visit(auto& archive) { archive(directory, name); }

  InodeId directory;
  // If empty, any name of `directory` may differ.
  std::string name;
};

// For a directory of both snapshots, the hints include each name that refers to another inode, to
// another fingerprint, or to a directory that has hints. They may include further names.
struct ChangeHints {
  void Visit(auto& archive) {
    archive(LongSequence<std::string>{failure}, TrailingSequence<decltype(hints)>{hints});
  }

  // Unless this is empty, it says why the trees must be compared in full.
  std::string failure;
  std::vector<ChangeHint> hints;
};

}  // namespace diskbound::backup_protocol
