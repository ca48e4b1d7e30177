#include "device/scsi/sg_transport.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <set>

#include "device/scsi/sg_channel.h"

namespace diskbound::scsi {
namespace {

namespace fs = std::filesystem;

// The default of Linux's disk driver, for which arrays are designed. If the abort after a timeout
// fails, the kernel resets the LUN, which affects every host.
constexpr Duration kMinKernelTimeout = std::chrono::seconds(30);

constexpr std::string_view kBlockDirectory = "/sys/block";

// Returns the first line of a sysfs file, or "" if it cannot be read.
std::string ReadAttribute(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

size_t ReadNumericAttribute(const fs::path& path) {
  size_t value = 0;
  return absl::SimpleAtoi(ReadAttribute(path), &value) ? value : 0;
}

std::optional<PathInfo> DescribePath(const fs::path& directory) {
  const size_t queue_depth = ReadNumericAttribute(directory / "device/queue_depth");
  // Passthrough commands are not split, and each page of a buffer can take a segment.
  const size_t max_transfer_size =
      std::min(ReadNumericAttribute(directory / "queue/max_hw_sectors_kb") * 1024,
               ReadNumericAttribute(directory / "queue/max_segments") * kPageSize);
  if (queue_depth == 0 || max_transfer_size == 0) {
    return std::nullopt;
  }
  const std::string access_state = ReadAttribute(directory / "device/access_state");
  // The link ends in HOST:CHANNEL:TARGET:LUN.
  std::error_code error;
  const std::string address = fs::read_symlink(directory / "device", error).filename();
  if (error) {
    return std::nullopt;
  }
  return PathInfo{.name = directory.filename(),
                  .adapter = address.substr(0, address.find(':')),
                  .address = address,
                  .queue_depth = queue_depth,
                  .max_transfer_size = max_transfer_size,
                  .is_optimized = access_state.empty() || access_state == "active/optimized"};
}

std::set<fs::path> ListLinkTargets(const fs::path& directory) {
  std::set<fs::path> targets;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    if (fs::path target = fs::canonical(entry->path(), error); !error) {
      targets.insert(std::move(target));
    }
  }
  return targets;
}

// Returns the sysfs directories of the disks with `wwid`, which the kernel has cached.
std::set<fs::path> FindDisks(const fs::path& block_directory, const std::string& wwid) {
  std::set<fs::path> disks;
  std::error_code error;
  for (fs::directory_iterator entry(block_directory, error);
       !wwid.empty() && entry != fs::directory_iterator(); entry.increment(error)) {
    if (ReadAttribute(entry->path() / "device/wwid") == wwid) {
      disks.insert(fs::canonical(entry->path(), error));
    }
  }
  disks.erase(fs::path());
  return disks;
}

std::shared_ptr<DeviceFile> MakeExclusiveFile(const std::string& path) {
  return std::make_shared<DeviceFile>(path, O_EXCL);
}

// A multipath map serves only to name its paths. SG_IO on the map itself goes to an arbitrary path
// and does not fail over, while registrations and lost commands are matters of one path.
class SgTransport final : public Transport {
 public:
  SgTransport(EventLoop& loop, const std::string& device_path, fs::path directory,
              bool is_multipath, Duration timeout)
      : loop_(loop),
        device_path_(device_path),
        directory_(std::move(directory)),
        is_multipath_(is_multipath),
        timeout_(timeout),
        exclusive_file_(MakeExclusiveFile(device_path)),
        map_file_(device_path, O_NONBLOCK) {}

  // multipathd removes a map that has no path and is not open, and systemd then unmounts its
  // volume.
  Status HoldMap() {
    return map_file_.Open().map([](int /*descriptor*/) {});
  }

  std::vector<PathInfo> ListPaths() override {
    const std::set<fs::path> directories =
        is_multipath_ ? map_disks_.ListDisks(directory_, wwid_) : std::set{FollowDisk()};
    if (wwid_.empty() && !directories.empty()) {
      wwid_ = ReadAttribute(*directories.begin() / "device/wwid");
    }
    std::vector<PathInfo> paths;
    for (const fs::path& directory : directories) {
      if (std::optional<PathInfo> path = DescribePath(directory)) {
        paths.push_back(std::move(*path));
      }
    }
    return paths;
  }

  std::unique_ptr<Channel> OpenChannel(const std::string& path_name) override {
    return CreateSgChannel(loop_, path_name, timeout_, exclusive_file_);
  }

  Status AcquireExclusiveUse() override {
    const Result<int> descriptor = exclusive_file_->Open();
    if (HasErrorCode(descriptor, EBUSY)) {
      return MakeError(EBUSY,
                       "{} is in use on this host, by a mount, mkfs, fsck or a device-mapper table",
                       device_path_);
    }
    if (!descriptor) {
      return MakeError(descriptor.error().code, "cannot open {}: {}", device_path_,
                       descriptor.error().ToString());
    }
    is_exclusive_ = true;
    // The result does not matter: the kernel never retries a page that it failed to write.
    sync_file_range(*descriptor, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
    return {};
  }

 private:
  // A disk that Linux deletes and finds again can have another name. Returns `directory_`.
  fs::path FollowDisk() {
    if (std::error_code error; fs::exists(directory_, error)) {
      return directory_;
    }
    for (const fs::path& disk : FindDisks(kBlockDirectory, wwid_)) {
      auto file = MakeExclusiveFile("/dev" / disk.filename());
      if (!is_exclusive_ || file->Open()) {
        exclusive_file_ = std::move(file);
        directory_ = disk;
        break;
      }
    }
    return directory_;
  }

  EventLoop& loop_;
  const std::string device_path_;
  fs::path directory_;
  const bool is_multipath_;
  const Duration timeout_;
  std::shared_ptr<DeviceFile> exclusive_file_;
  DeviceFile map_file_;
  bool is_exclusive_ = false;
  std::string wwid_;
  MapDisks map_disks_{kBlockDirectory};
};

}  // namespace

std::set<fs::path> MapDisks::ListDisks(const fs::path& map_directory, const std::string& wwid) {
  std::set<fs::path> disks = ListLinkTargets(map_directory / "slaves");
  const size_t map_size = ReadNumericAttribute(map_directory / "size");
  std::set<fs::path> refused_disks = FindDisks(block_directory_, wwid);
  std::erase_if(refused_disks, [&](const fs::path& disk) {
    return disks.contains(disk) ||
           (ReadNumericAttribute(disk / "size") <= map_size && !refused_disks_.contains(disk));
  });
  refused_disks_ = refused_disks;
  disks.merge(refused_disks);
  return disks;
}

Result<std::unique_ptr<Transport>> OpenSgTransport(EventLoop& loop, const std::string& device_path,
                                                   Duration command_timeout) {
  struct stat attributes{};
  if (stat(device_path.c_str(), &attributes) != 0) {
    const int code = errno;
    return MakeError(code, "cannot open {}: {}", device_path, std::strerror(code));
  }
  if (!S_ISBLK(attributes.st_mode)) {
    return MakeError(ENODEV,
                     "{} is not a block device; DEVICE is a SCSI disk, a multipath map or "
                     "tcp://HOST:PORT",
                     device_path);
  }
  std::error_code error;
  const fs::path directory = fs::canonical(
      fmt::format("/sys/dev/block/{}:{}", major(attributes.st_rdev), minor(attributes.st_rdev)),
      error);
  // On a partition or a logical volume, SG_IO would address the whole disk beneath it.
  const bool is_multipath = ReadAttribute(directory / "dm/uuid").starts_with("mpath-");
  if (error || !(is_multipath || fs::exists(directory / "device/scsi_disk", error))) {
    return MakeError(ENODEV,
                     "{} is not a whole SCSI disk or a multipath map; partitions, logical volumes "
                     "and NVMe devices cannot carry COMPARE AND WRITE",
                     device_path);
  }
  auto transport = std::make_unique<SgTransport>(loop, device_path, directory, is_multipath,
                                                 std::max(command_timeout, kMinKernelTimeout));
  if (const Status status = is_multipath ? transport->HoldMap() : Status(); !status) {
    return MakeError(status.error().code, "cannot open {}: {}", device_path,
                     status.error().ToString());
  }
  return transport;
}

}  // namespace diskbound::scsi
