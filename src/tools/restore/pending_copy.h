// A complete copy of one inode that does not have its name yet.
#pragma once

#include "tools/restore/source_file.h"

namespace diskbound {

// Of temporary names. A backup can contain those of a restore, which a receive must keep.
inline constexpr std::string_view kRestorePrefix = ".diskbound-restore-";
inline constexpr std::string_view kReceivePrefix = ".diskbound-receive-";

// A regular file is created with O_TMPFILE. The other types need a temporary name, which an
// append-only directory leaves to an ancestor.
class PendingCopy {
 public:
  // The descriptor `directory` must outlive the object.
  explicit PendingCopy(int directory, std::string_view prefix = kRestorePrefix)
      : directory_(directory), prefix_(prefix) {}
  PendingCopy(const PendingCopy&) = delete;
  PendingCopy& operator=(const PendingCopy&) = delete;
  ~PendingCopy();

  // The copy of a directory is empty, and needs CompleteDirectory.
  Status Create(const SourceFile& source, const RestoreOptions& options,
                std::atomic<uint64_t>& written_bytes);
  // `write_data` fills the copy of a regular file.
  Status Create(CopiedAttributes attributes,
                const std::function<Status(const OwnedDescriptor&)>& write_data);
  // Makes the copy durable under `name`. Fails with EEXIST if that exists.
  Status Publish(const std::string& name);
  // Whether RemoveAbandonedCopies in a concurrent restore has removed the temporary name.
  [[nodiscard]] bool WasRemoved() const;

  OwnedDescriptor TakeDescriptor() { return std::move(descriptor_); }

 private:
  Status CreateUnderTemporaryName(const CopiedAttributes& attributes);

  int directory_;
  std::string_view prefix_;
  OwnedDescriptor descriptor_;
  OwnedDescriptor temporary_directory_;
  std::string temporary_name_;
  bool is_stored_unnamed_ = false;
};

// Gives `file` a further name. Fails with EEXIST if that exists.
Status AddLink(const OwnedDescriptor& file, int directory, const std::string& name);

// Removes the temporary names that a killed process has left in `directory`.
Status RemoveAbandonedCopies(int directory, std::string_view prefix = kRestorePrefix);

}  // namespace diskbound
