// The directory in which a receive keeps its lock, its progress and the entries that it renames.
#pragma once

#include "tools/restore/descriptors.h"

namespace diskbound {

// The values are stored.
enum class ReceiveStep : uint8_t { kDetach, kAttach, kExtract, kComplete };

struct ReceiveProgress {
  ReceiveStep step = ReceiveStep::kDetach;
  // For kExtract: the members that are durable.
  uint64_t member_count = 0;
  bool is_resumed = false;
  // Release 0.4.0 has begun the extraction, with the temporary names of a restore.
  bool is_legacy = false;
};

// Locks a regular file, because a lock on a directory is local to its node. If the node loses that
// lock in a takeover, it refuses this process's further changes.
class StagingDirectory {
 public:
  static constexpr const char* kLockName = "lock";

  // Opens and locks the directory `name` in `root`, which must outlive the result. Fails with
  // ENOENT if it is missing, and with EBUSY if another receive has locked it.
  static Result<std::unique_ptr<StagingDirectory>> Open(const OwnedDescriptor& root,
                                                        const std::string& name);
  StagingDirectory(const StagingDirectory&) = delete;
  StagingDirectory& operator=(const StagingDirectory&) = delete;
  ~StagingDirectory() { RemoveLock(); }

  [[nodiscard]] const OwnedDescriptor& GetDescriptor() const { return descriptor_; }
  // Without a record, the step is kComplete.
  [[nodiscard]] Result<ReceiveProgress> LoadProgress() const;
  [[nodiscard]] Status SaveProgress(const ReceiveProgress& progress) const;
  // Ends the lock. Fails if the directory has other entries.
  Status Remove();

 private:
  StagingDirectory(const OwnedDescriptor& root, std::string name)
      : root_(root), name_(std::move(name)) {}

  Status AcquireLock();
  void RemoveLock();

  const OwnedDescriptor& root_;
  const std::string name_;
  OwnedDescriptor descriptor_;
  OwnedDescriptor lock_;
  bool has_lock_name_ = false;
};

}  // namespace diskbound
