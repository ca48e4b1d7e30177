#include "frontend/fuse/mount_options.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "base/units.h"

namespace diskbound {
namespace {

constexpr std::array kKernelOptions = {"ro",
                                       "rw",
                                       "suid",
                                       "nosuid",
                                       "dev",
                                       "nodev",
                                       "exec",
                                       "noexec",
                                       "sync",
                                       "async",
                                       "dirsync",
                                       "allow_other",
                                       "default_permissions"};
// Reads never update the access time, so the options that restrict such updates always hold.
constexpr std::array kIgnoredOptions = {"defaults", "auto",       "noauto",   "nofail",
                                        "_netdev",  "user",       "users",    "nouser",
                                        "noatime",  "nodiratime", "relatime", "lazytime"};
constexpr std::string_view kNodeNamePrefix = "node_name=";
constexpr std::string_view kIoTimeoutPrefix = "io_timeout=";
constexpr std::string_view kReadLeasesPrefix = "read_leases=";
constexpr std::string_view kDataCachePrefix = "data_cache=";

Result<std::chrono::nanoseconds> ParseIoTimeout(const std::string& text) {
  const auto timeout = ParseDuration(text);
  if (!timeout || *timeout < std::chrono::milliseconds(100) || *timeout > std::chrono::days(365)) {
    return MakeError(
        EINVAL, "invalid io_timeout '{}'; expected a duration from 100ms to 8760h, such as 300s",
        text);
  }
  return *timeout;
}

Result<size_t> ParseDataCacheSize(const std::string& text) {
  const Result<uint64_t> size = ParseSize(text);
  if (!size || *size < kMinDataCacheBytes) {
    return MakeError(EINVAL,
                     "invalid data_cache '{}'; expected a size of at least {}MiB, such as 1GiB",
                     text, kMinDataCacheBytes >> 20);
  }
  return *size;
}

}  // namespace

Status ParseMountOptions(std::string_view list, MountOptions& options) {
  const std::vector<std::string> items = absl::StrSplit(std::string(list), ',', absl::SkipEmpty());
  for (std::string item : items) {
    // mount(8) does not pass on suid and dev, which are its own defaults.
    if (item == "allow_suid" || item == "allow_dev") {
      item.erase(0, item.find('_') + 1);
    }
    if (std::ranges::count(kKernelOptions, item) > 0) {
      options.kernel_options.push_back(item);
      // The daemon is not asked when a device is opened, so the kernel must check its mode bits.
      if (item == "dev") {
        options.kernel_options.emplace_back("default_permissions");
      }
    } else if (item == "no_default_permissions") {
      if (std::ranges::count(options.kernel_options, "dev") == 0) {
        std::erase(options.kernel_options, "default_permissions");
      }
    } else if (item.starts_with(kNodeNamePrefix)) {
      options.node_name = item.substr(kNodeNamePrefix.size());
    } else if (item.starts_with(kIoTimeoutPrefix)) {
      ASSIGN_OR_RETURN(options.io_timeout, ParseIoTimeout(item.substr(kIoTimeoutPrefix.size())));
    } else if (item.starts_with(kReadLeasesPrefix)) {
      const std::string value = item.substr(kReadLeasesPrefix.size());
      if (value != "on" && value != "off") {
        return MakeError(EINVAL, "invalid read_leases '{}'; expected on or off", value);
      }
      options.uses_read_leases = value == "on";
    } else if (item.starts_with(kDataCachePrefix)) {
      ASSIGN_OR_RETURN(options.data_cache_bytes,
                       ParseDataCacheSize(item.substr(kDataCachePrefix.size())));
    } else if (std::ranges::count(kIgnoredOptions, item) == 0 && !item.starts_with("x-")) {
      return MakeError(EINVAL,
                       "unknown mount option '{}'; expected {}NAME, {}DURATION, {}on|off, {}SIZE "
                       "or one of: {}, no_default_permissions",
                       item, kNodeNamePrefix, kIoTimeoutPrefix, kReadLeasesPrefix, kDataCachePrefix,
                       fmt::join(kKernelOptions, ", "));
    }
  }
  return {};
}

}  // namespace diskbound
