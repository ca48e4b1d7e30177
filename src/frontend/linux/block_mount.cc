#include "frontend/linux/block_mount.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <future>
#include <map>

#include "base/limits.h"
#include "frontend/linux/mount_context.h"
#include "frontend/linux/sync_trigger_file.h"

namespace diskbound {
namespace {

class BlockMountBuilder {
 public:
  explicit BlockMountBuilder(const MountOptions& options) : options_(options) {}
  BlockMountBuilder(const BlockMountBuilder&) = delete;
  BlockMountBuilder& operator=(const BlockMountBuilder&) = delete;
  ~BlockMountBuilder() { std::ranges::for_each(descriptors_, close); }

  Result<BlockMount> Mount() {
    ASSIGN_OR_RETURN(const int connection, OpenDeviceFile("/dev/fuse"));
    ASSIGN_OR_RETURN(const int context,
                     AdoptDescriptor(fsopen("fuseblk", FSOPEN_CLOEXEC), "fuseblk"));
    ASSIGN_OR_RETURN(const unsigned attributes, ApplyOptions(context, connection));
    ASSIGN_OR_RETURN(const int device, AttachLoopDevice());
    RETURN_IF_ERROR(std::async(std::launch::async, &BlockMountBuilder::CreateKernelSuperblock, this,
                               context, device)
                        .get());
    ASSIGN_OR_RETURN(const int mount,
                     AdoptDescriptor(fsmount(context, FSMOUNT_CLOEXEC, attributes), "a mount"));
    if (move_mount(mount, "", AT_FDCWD, options_.mount_point.c_str(), MOVE_MOUNT_F_EMPTY_PATH) !=
        0) {
      return MakeSystemError("mount at", options_.mount_point);
    }
    std::erase(descriptors_, connection);
    std::erase(descriptors_, device);
    std::erase(descriptors_, trigger_descriptor_);
    return BlockMount{connection, device, trigger_descriptor_};
  }

  Status CheckSupport() {
    if (geteuid() != 0) {
      return MakeError(EPERM, "the user is not root");
    }
    RETURN_IF_ERROR(OpenDeviceFile("/dev/fuse"));
    RETURN_IF_ERROR(AdoptDescriptor(fsopen("fuseblk", FSOPEN_CLOEXEC), "fuseblk"));
    ASSIGN_OR_RETURN(const int control, OpenDeviceFile("/dev/loop-control"));
    const std::string path = FindFreeLoopDevice(control);
    return access(path.c_str(), R_OK | W_OK) == 0 ? Status() : MakeSystemError("access", path);
  }

 private:
  static std::string FindFreeLoopDevice(int control) {
    return fmt::format("/dev/loop{}", ioctl(control, LOOP_CTL_GET_FREE));
  }

  // `descriptor` is the result of the system call that opens `name`.
  Result<int> AdoptDescriptor(int descriptor, const std::string& name) {
    if (descriptor < 0) {
      return MakeSystemError("open", name);
    }
    return descriptors_.emplace_back(descriptor);
  }

  Result<int> OpenDeviceFile(const std::string& path) {
    return AdoptDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC), path);
  }

  // Returns the options that belong to the mount, and not to its superblock.
  [[nodiscard]] Result<unsigned> ApplyOptions(int context, int connection) const {
    RETURN_IF_ERROR(SetFuseParameters(context, connection, S_IFDIR,
                                      {{"source", options_.device_location},
                                       {"subtype", "diskbound"},
                                       {"blksize", "4096"},
                                       {"max_read", std::to_string(kMaxTransferSize)}}));
    const std::map<std::string, unsigned> restrictions = {{"nosuid", MOUNT_ATTR_NOSUID},
                                                          {"nodev", MOUNT_ATTR_NODEV},
                                                          {"noexec", MOUNT_ATTR_NOEXEC},
                                                          {"noatime", MOUNT_ATTR_NOATIME},
                                                          {"nosymfollow", MOUNT_ATTR_NOSYMFOLLOW}};
    unsigned attributes = MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV;
    for (const std::string& flag : options_.kernel_options) {
      if (restrictions.contains(flag)) {
        attributes |= restrictions.at(flag);
      } else if (restrictions.contains("no" + flag)) {
        attributes &= ~restrictions.at("no" + flag);
      } else if (fsconfig(context, FSCONFIG_SET_FLAG, flag.c_str(), nullptr, 0) != 0) {
        return MakeSystemError("set the mount option", flag);
      } else if (flag == "ro") {
        attributes |= MOUNT_ATTR_RDONLY;
      } else if (flag == "rw") {
        attributes &= ~MOUNT_ATTR_RDONLY;
      }
    }
    return attributes;
  }

  Result<int> OpenBackingFile() {
    // The oldest release that has been seen to send SYNCFS. No flag announces it.
    constexpr const char* kSyncfsRelease = "7.3";
    if (utsname system{}; uname(&system) == 0 && strverscmp(system.release, kSyncfsRelease) >= 0) {
      return AdoptDescriptor(memfd_create("diskbound", MFD_CLOEXEC), "a memory file");
    }
    ASSIGN_OR_RETURN(const SyncTriggerFile trigger, CreateSyncTriggerFile());
    trigger_descriptor_ = descriptors_.emplace_back(trigger.socket_descriptor);
    return descriptors_.emplace_back(trigger.file_descriptor);
  }

  // The kernel opens the source exclusively and never reads it. The LUN cannot serve, because the
  // disk server has no block device, and the node must be free to open the LUN's paths.
  Result<int> AttachLoopDevice() {
    constexpr int kMaxAttachAttemptCount = 1000;
    ASSIGN_OR_RETURN(const int control, OpenDeviceFile("/dev/loop-control"));
    ASSIGN_OR_RETURN(const int file, OpenBackingFile());
    const loop_config configuration = {.fd = static_cast<uint32_t>(file),
                                       .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
    for (int attempt = 1;; ++attempt) {
      const std::string path = FindFreeLoopDevice(control);
      ASSIGN_OR_RETURN(const int device, OpenDeviceFile(path));
      if (ioctl(device, LOOP_CONFIGURE, &configuration) == 0) {
        return device;
      }
      // EBUSY: another process has taken the device.
      if (errno != EBUSY || attempt == kMaxAttachAttemptCount) {
        return MakeSystemError("configure", path);
      }
      close(device);
      descriptors_.pop_back();
    }
  }

  // The mount table shows the source as given, and `mount -a`, `umount DEVICE` and df need the
  // volume's location there. So this gives the calling thread a private root directory in which
  // that location is the path of `device`.
  Status CreateKernelSuperblock(int context, int device) {
    ASSIGN_OR_RETURN(const int root_context,
                     AdoptDescriptor(fsopen("tmpfs", FSOPEN_CLOEXEC), "tmpfs"));
    if (fsconfig(root_context, FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
      return MakeSystemError("create", "a tmpfs");
    }
    ASSIGN_OR_RETURN(const int root,
                     AdoptDescriptor(fsmount(root_context, FSMOUNT_CLOEXEC, 0), "a tmpfs"));
    if (unshare(CLONE_FS) != 0 || fchdir(root) != 0 || chroot(".") != 0) {
      return MakeSystemError("change the root directory to", "a tmpfs");
    }
    const std::filesystem::path source = std::filesystem::path("/") / options_.device_location;
    std::error_code ignored_error;
    std::filesystem::create_directories(source.parent_path(), ignored_error);
    struct stat attributes{};
    if (fstat(device, &attributes) != 0 ||
        mknod(source.c_str(), S_IFBLK | S_IRUSR | S_IWUSR, attributes.st_rdev) != 0 ||
        fsconfig(context, FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
      return MakeSystemError("create a superblock for", options_.device_location);
    }
    return {};
  }

  const MountOptions& options_;
  std::vector<int> descriptors_;
  int trigger_descriptor_ = -1;
};

}  // namespace

Status CheckBlockMountSupport() { return BlockMountBuilder(MountOptions()).CheckSupport(); }

Result<BlockMount> CreateBlockMount(const MountOptions& options) {
  return BlockMountBuilder(options).Mount();
}

}  // namespace diskbound
