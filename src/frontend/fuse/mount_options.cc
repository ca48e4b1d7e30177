#include "frontend/fuse/mount_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/units.h"
#include "format/node_records.h"

namespace diskbound {
namespace {

constexpr std::array kKernelOptions = {
    "ro",     "rw",   "suid",  "nosuid",  "dev",         "nodev",       "exec",
    "noexec", "sync", "async", "dirsync", "nosymfollow", "allow_other", "default_permissions"};
// These concern only mount(8), or ask for what every mount does.
constexpr std::array kIgnoredOptions = {
    "defaults", "auto",       "noauto",     "nofail",        "_netdev",  "user",      "users",
    "nouser",   "owner",      "group",      "silent",        "loud",     "nomand",    "noiversion",
    "noatime",  "nodiratime", "norelatime", "nostrictatime", "lazytime", "nolazytime"};
constexpr std::array kIgnoredPrefixes = {"x-", "X-", "comment=", "user="};
constexpr std::array kAccessTimeOptions = {"atime", "diratime", "strictatime"};
constexpr std::string_view kNodeNamePrefix = "node_name=";
constexpr std::string_view kIoTimeoutPrefix = "io_timeout=";
constexpr std::string_view kReadLeasesPrefix = "read_leases=";
constexpr std::string_view kCallCountersPrefix = "call_counters=";
constexpr std::string_view kSizeSuspensionPrefix = "size_suspension=";
constexpr std::string_view kDataCachePrefix = "data_cache=";

Result<std::chrono::nanoseconds> ParseIoTimeout(const std::string& text) {
  const auto timeout = ParseDuration(text);
  if (!timeout || *timeout < std::chrono::milliseconds(100) || *timeout > std::chrono::days(365)) {
    return MakeError(EINVAL, "invalid io_timeout '{}'; expected {}, such as 300s", text,
                     timeout ? "a duration from 100ms to 8760h"
                             : "a number and one of the units ms, s, min, h and d");
  }
  return *timeout;
}

// `item` has the form NAME=VALUE.
Result<bool> ParseSwitch(const std::string& item) {
  const size_t index = item.find('=');
  const std::string value = item.substr(index + 1);
  if (value != "on" && value != "off") {
    return MakeError(EINVAL, "invalid {} '{}'; expected on or off", item.substr(0, index), value);
  }
  return value == "on";
}

Result<size_t> ParseDataCacheSize(const std::string& text) {
  const Result<uint64_t> size = ParseSize(text);
  if (!size || *size < kMinDataCacheBytes) {
    return MakeError(EINVAL, "invalid data_cache '{}'; expected {}, such as 1GiB", text,
                     size ? fmt::format("a size of at least {}MiB", kMinDataCacheBytes >> 20)
                          : "a number and one of the units M, MiB, G and GiB");
  }
  return *size;
}

// After another separator than a comma, an option such as "ro" would become part of a value.
Status CheckOptionSeparators(const std::string& item) {
  if (std::ranges::any_of(item,
                          [](char byte) { return absl::ascii_isspace(byte) || byte == ';'; })) {
    return MakeError(EINVAL,
                     "mount option {:?} contains white space or a semicolon; separate options with "
                     "commas",
                     item);
  }
  return {};
}

bool IsIgnoredOption(const std::string& item) {
  return std::ranges::count(kIgnoredOptions, item) > 0 ||
         std::ranges::any_of(kIgnoredPrefixes,
                             [&](const char* prefix) { return item.starts_with(prefix); });
}

// Applies an option that mount(8) defines for all filesystems, or FUSE for all of its own.
Status ApplyGenericOption(const std::string& item, MountOptions& options) {
  if (std::ranges::count(kKernelOptions, item) > 0) {
    options.kernel_options.push_back(item);
  } else if (item == "relatime") {
    // It is Linux's default, so it is often copied from a mount table.
    spdlog::warn("mounting with noatime instead of relatime: reads never update access times");
  } else if (std::ranges::count(kAccessTimeOptions, item) > 0) {
    return MakeError(EINVAL,
                     "mount option '{}' is not supported: reads never update access times, so "
                     "every mount has noatime",
                     item);
  } else if (!IsIgnoredOption(item)) {
    return MakeError(EINVAL,
                     "unknown mount option '{}'; expected {}NAME, {}DURATION, {}on|off, {}on|off, "
                     "{}on|off, {}SIZE "
                     "or one of: {}, allow_unsupported_host",
                     item, kNodeNamePrefix, kIoTimeoutPrefix, kReadLeasesPrefix,
                     kCallCountersPrefix, kSizeSuspensionPrefix, kDataCachePrefix,
                     fmt::join(kKernelOptions, ", "));
  }
  return {};
}

Status ApplyMountOption(const std::string& item, MountOptions& options) {
  if (item == "allow_suid" || item == "allow_dev") {
    // mount(8) does not pass on suid and dev, which are its own defaults. It passes nosuid and
    // nodev before these, whatever the user's order, so they must prevail in any position.
    options.kernel_options.insert(options.kernel_options.begin(), item.substr(item.find('_') + 1));
  } else if (item == "no_default_permissions") {
    // An error would leave a host without its mount after an upgrade from release 0.4.0.
    spdlog::warn("ignoring no_default_permissions: the kernel always checks permissions");
  } else if (item == "allow_unsupported_host") {
    options.allows_unsupported_host = true;
  } else if (item.starts_with(kNodeNamePrefix)) {
    options.node_name = item.substr(kNodeNamePrefix.size());
    return CheckNodeName(options.node_name);
  } else if (item.starts_with(kIoTimeoutPrefix)) {
    ASSIGN_OR_RETURN(options.io_timeout, ParseIoTimeout(item.substr(kIoTimeoutPrefix.size())));
  } else if (item.starts_with(kReadLeasesPrefix)) {
    ASSIGN_OR_RETURN(options.uses_read_leases, ParseSwitch(item));
  } else if (item.starts_with(kCallCountersPrefix)) {
    ASSIGN_OR_RETURN(options.uses_call_counters, ParseSwitch(item));
  } else if (item.starts_with(kSizeSuspensionPrefix)) {
    ASSIGN_OR_RETURN(options.suspends_sizes, ParseSwitch(item));
  } else if (item.starts_with(kDataCachePrefix)) {
    ASSIGN_OR_RETURN(options.data_cache_bytes,
                     ParseDataCacheSize(item.substr(kDataCachePrefix.size())));
  } else {
    return ApplyGenericOption(item, options);
  }
  return {};
}

}  // namespace

Status CheckNodeName(const std::string& name) {
  if (name.empty() || name.size() > kMaxNodeNameSize) {
    return MakeError(EINVAL, "the node name has {} bytes; expected 1 to {}", name.size(),
                     kMaxNodeNameSize);
  }
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '.' || byte == '_' || byte == '-';
  };
  if (!std::ranges::all_of(name, is_allowed)) {
    return MakeError(EINVAL,
                     "invalid node name {:?}; expected only ASCII letters, digits, '.', '_' and "
                     "'-', or no node name to use the host name",
                     name);
  }
  return {};
}

Status ParseMountOptions(std::string_view list, MountOptions& options) {
  const std::vector<std::string> items =
      absl::StrSplit(std::string(list), ',', absl::SkipWhitespace());
  for (std::string item : items) {
    absl::StripAsciiWhitespace(&item);
    RETURN_IF_ERROR(CheckOptionSeparators(item));
    RETURN_IF_ERROR(ApplyMountOption(item, options));
  }
  return {};
}

std::string FormatMountOptions(const MountOptions& options) {
  const MountOptions defaults;
  std::vector<std::string> items;
  std::ranges::copy_if(options.kernel_options, std::back_inserter(items),
                       [&](const std::string& item) {
                         return std::ranges::count(defaults.kernel_options, item) == 0;
                       });
  if (options.io_timeout) {
    items.push_back(fmt::format("{}{}s", kIoTimeoutPrefix, options.io_timeout->count() / 1e9));
  }
  if (options.uses_read_leases) {
    items.push_back(fmt::format("{}on", kReadLeasesPrefix));
  }
  if (!options.uses_call_counters) {
    items.push_back(fmt::format("{}off", kCallCountersPrefix));
  }
  if (options.suspends_sizes) {
    items.push_back(fmt::format("{}on", kSizeSuspensionPrefix));
  }
  if (options.data_cache_bytes != defaults.data_cache_bytes) {
    items.push_back(fmt::format("{}{}", kDataCachePrefix, options.data_cache_bytes));
  }
  if (options.allows_unsupported_host) {
    items.emplace_back("allow_unsupported_host");
  }
  return fmt::format("{}", fmt::join(items, ","));
}

}  // namespace diskbound
