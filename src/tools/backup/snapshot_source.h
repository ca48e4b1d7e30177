// Reads a snapshot through a mount: the client of protocol/backup_protocol.h.
#pragma once

#include "protocol/backup_protocol.h"
#include "tools/backup/member.h"
#include "tools/backup/trailer.h"
#include "tools/projects/project_client.h"

namespace diskbound {

using backup_protocol::FetchDetail;
using backup_protocol::FetchedFile;
using backup_protocol::FetchedFiles;

// Paths are those of member.h. Errors start with the file's path below `.snapshots`. Thread-safe.
class SnapshotSource {
 public:
  // The limits of a NameBatch. One further name of any length still fits in a request.
  static constexpr size_t kMaxNameBytes = 15000;
  static constexpr size_t kMaxNameCount = 256;

  static Result<SnapshotSource> Open(const SnapshotPath& path);

  [[nodiscard]] const SnapshotPath& GetPath() const { return path_; }
  [[nodiscard]] SnapshotIdentity GetIdentity() const { return {info_.id, info_.name}; }
  [[nodiscard]] uint32_t GetEpoch() const { return info_.epoch; }
  // Returns the path of the entry `path` for a message.
  [[nodiscard]] std::string Describe(const std::string& path) const {
    return path_.GetContentsPath() + path;
  }

  [[nodiscard]] Result<OwnedDescriptor> OpenEntry(const std::string& path, int flags) const;
  [[nodiscard]] Result<FetchedFiles> Fetch(const std::string& directory,
                                           const std::vector<std::string>& names,
                                           FetchDetail detail) const;
  // `other` is a snapshot of the same project.
  [[nodiscard]] Result<backup_protocol::ChangeHints> ListChangeHints(
      const SnapshotSource& other) const;

 private:
  SnapshotPath path_;
  project_protocol::SnapshotInfo info_;
  OwnedDescriptor root_;
};

// Collects the names of one SnapshotSource::Fetch.
struct NameBatch {
  void Add(std::string name) {
    size += name.size() + 1;
    names.push_back(std::move(name));
  }
  [[nodiscard]] bool IsFull() const {
    return names.size() == SnapshotSource::kMaxNameCount || size > SnapshotSource::kMaxNameBytes;
  }

  std::vector<std::string> names;
  size_t size = 0;
};

// Opens "@NAME" or "DIRECTORY@NAME". Fails if it is of another project than `snapshot`.
Result<SnapshotSource> OpenSiblingSnapshot(const SnapshotSource& snapshot, const std::string& text);

}  // namespace diskbound
