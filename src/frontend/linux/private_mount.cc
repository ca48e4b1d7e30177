#include "frontend/linux/private_mount.h"

#include <absl/base/dynamic_annotations.h>
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <future>

namespace diskbound {
namespace {

// The kernel shares a block device's superblock if the type and the read-only state match. Without
// the parameter "fd" it cannot create another one.
int MountSuperblock(const std::string& source, bool is_read_only) {
  const int context = fsopen("fuseblk", FSOPEN_CLOEXEC);
  if (context < 0) {
    return -1;
  }
  const absl::Cleanup close_context = [&] { close(context); };
  if (fsconfig(context, FSCONFIG_SET_STRING, "source", source.c_str(), 0) != 0 ||
      (is_read_only && fsconfig(context, FSCONFIG_SET_FLAG, "ro", nullptr, 0) != 0) ||
      fsconfig(context, FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return -1;
  }
  return fsmount(context, FSMOUNT_CLOEXEC, MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV);
}

struct MountJob {
  std::string source;
  std::promise<int> root;
};

void* RunMountJob(void* argument) {
  const std::unique_ptr<MountJob> job(static_cast<MountJob*>(argument));
  // See HelperServer::RunJob.
  ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_BEGIN();
  int root = MountSuperblock(job->source, /*is_read_only=*/false);
  if (root < 0) {
    root = MountSuperblock(job->source, /*is_read_only=*/true);
  }
  ABSL_ANNOTATE_IGNORE_READS_AND_WRITES_END();
  job->root.set_value(root);
  return nullptr;
}

}  // namespace

int OpenPrivateMount(dev_t device) {
  // The mount waits for a running sync(2), whose request may be waiting for this call.
  constexpr std::chrono::seconds kTimeout(2);
  std::error_code error;
  const std::filesystem::path link = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)), error);
  if (error) {
    return -1;
  }
  auto job = std::make_unique<MountJob>(MountJob{.source = "/dev" / link.filename()});
  std::future<int> root = job->root.get_future();
  pthread_t thread{};
  if (pthread_create(&thread, nullptr, RunMountJob, job.get()) != 0) {
    return -1;
  }
  // The thread owns the job.
  std::ignore = job.release();
  pthread_detach(thread);
  return root.wait_for(kTimeout) == std::future_status::ready ? root.get() : -1;
}

}  // namespace diskbound
