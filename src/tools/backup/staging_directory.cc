#include "tools/backup/staging_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <sstream>
#include <thread>

#include "tools/backup/tree_operations.h"

namespace diskbound {
namespace {

constexpr const char* kProgressAttributeName = "user.diskbound.receive_progress";
// Release 0.4.0 has stored no version, and a member count that depends on the backup's split.
constexpr int kProgressVersion = 2;
// The node releases the lock of a killed receive only after that process has exited.
constexpr std::chrono::seconds kLockTimeout(3);

}  // namespace

Result<std::unique_ptr<StagingDirectory>> StagingDirectory::Open(const OwnedDescriptor& root,
                                                                 const std::string& name) {
  std::unique_ptr<StagingDirectory> staging(new StagingDirectory(root, name));
  ASSIGN_OR_RETURN(staging->descriptor_, OpenWithinMount(root.Get(), name, O_PATH | O_DIRECTORY));
  // It has inherited the default ACL of `root`.
  RETURN_IF_ERROR(MakeDirectoryWritable(staging->descriptor_));
  RETURN_IF_ERROR(RemoveInheritedAcls(staging->descriptor_, S_IFDIR));
  RETURN_IF_ERROR(staging->AcquireLock());
  return staging;
}

Status StagingDirectory::AcquireLock() {
  // Only the directory's mode restricts the lock, so its owner can follow an attempt by root.
  ASSIGN_OR_RETURN(lock_, OpenDescriptor(descriptor_.Get(), kLockName,
                                         O_RDONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK,
                                         "create its lock", S_IRUSR | S_IRGRP | S_IROTH));
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (flock(lock_.Get(), LOCK_EX | LOCK_NB) < 0) {
    if (errno != EWOULDBLOCK) {
      return MakeCallError("lock it");
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return MakeError(EBUSY);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  // The previous holder removes the file before it unlocks it.
  ASSIGN_OR_RETURN(const struct stat status, lock_.ReadStatus());
  has_lock_name_ = status.st_nlink > 0;
  return has_lock_name_ ? Status() : MakeError(EBUSY);
}

void StagingDirectory::RemoveLock() {
  if (std::exchange(has_lock_name_, false)) {
    unlinkat(descriptor_.Get(), kLockName, 0);
  }
}

Result<ReceiveProgress> StagingDirectory::LoadProgress() const {
  ReceiveProgress progress = {.step = ReceiveStep::kComplete, .is_resumed = true};
  std::array<char, 64> text{};
  if (getxattr(descriptor_.GetPath().c_str(), kProgressAttributeName, text.data(),
               text.size() - 1) < 0) {
    return errno == ENODATA ? Result<ReceiveProgress>(progress)
                            : MakeCallError("read the progress of the receive");
  }
  int step = 0;
  uint64_t member_count = 0;
  int version = 0;
  std::istringstream(text.data()) >> step >> member_count >> version;
  progress.step = static_cast<ReceiveStep>(step);
  progress.is_legacy = version != kProgressVersion;
  progress.member_count = progress.is_legacy ? 0 : member_count;
  return progress;
}

Status StagingDirectory::SaveProgress(const ReceiveProgress& progress) const {
  const std::string text =
      fmt::format("{} {} {}", fmt::underlying(progress.step), progress.member_count,
                  progress.is_legacy ? 0 : kProgressVersion);
  return CheckCall(
      setxattr(descriptor_.GetPath().c_str(), kProgressAttributeName, text.data(), text.size(), 0),
      "save the progress of the receive");
}

Status StagingDirectory::Remove() {
  RemoveLock();
  return CheckCall(unlinkat(root_.Get(), name_.c_str(), AT_REMOVEDIR),
                   "remove the staging directory");
}

}  // namespace diskbound
