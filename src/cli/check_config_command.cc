// diskbound check-config: validates the file that diskbound@.service reads as an EnvironmentFile.
//
// systemd skips a line that it cannot parse, and keeps a trailing comment as part of the value, so
// a mistake would silently drop an option such as "ro". This accepts only the lines whose meaning
// to systemd is the evident one.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <regex>
#include <set>

#include "base/text_file.h"
#include "base/units.h"
#include "cli/command.h"
#include "device/open_device.h"
#include "frontend/fuse/mount_options.h"

namespace diskbound {
namespace {

constexpr std::array kConfigKeys = {"DEVICE",         "MOUNTPOINT",      "MOUNT_OPTIONS",
                                    "METRICS_FILE",   "SCRUB_BANDWIDTH", "SPDLOG_LEVEL",
                                    "DISKBOUND_TOKEN"};

// Returns `text` without its quotes.
Result<std::string> ParseConfigValue(const std::string& text) {
  if (!text.starts_with('\'') && text.find('\\') != std::string::npos) {
    return MakeError(EINVAL, "a value with a backslash needs single quotes");
  }
  if (text.starts_with('"') || text.starts_with('\'')) {
    if (text.find(text.front(), 1) != text.size() - 1) {
      return MakeError(EINVAL, "the closing quote must end the line");
    }
    return text.substr(1, text.size() - 2);
  }
  if (text.find_first_of("#;") != std::string::npos) {
    return MakeError(EINVAL,
                     "a comment needs a line of its own, and a value with '#' or ';' needs quotes");
  }
  return text;
}

Status CheckConfigValue(const std::string& key, const std::string& value) {
  if (std::regex_search(value, std::regex(R"(\s[A-Z_]+=)"))) {
    return MakeError(EINVAL, "each KEY=VALUE needs a line of its own");
  }
  if (key == "SPDLOG_LEVEL" || key == "DISKBOUND_TOKEN") {
    return {};
  }
  if (value.find_first_of("$%`") != std::string::npos) {
    return MakeError(EINVAL,
                     "{} is {:?}, but systemd expands no variable or specifier in this file", key,
                     value);
  }
  if (key == "MOUNT_OPTIONS") {
    MountOptions options;
    return ParseMountOptions(value, options);
  }
  if (key == "SCRUB_BANDWIDTH") {
    return ParseSize(value).map([](uint64_t) {});
  }
  if (!value.starts_with('/') && (key != "DEVICE" || !IsDiskServerLocation(value))) {
    return MakeError(EINVAL, "{} is {:?}; expected an absolute path", key, value);
  }
  return {};
}

// Adds the key that `line` sets to `keys`.
Status CheckConfigLine(std::string line, std::set<std::string>& keys) {
  absl::StripAsciiWhitespace(&line);
  // Before systemd 254, that also continues a comment.
  if (line.ends_with('\\')) {
    return MakeError(EINVAL, "the backslash at its end would join the next line to it");
  }
  if (line.empty() || line.starts_with('#') || line.starts_with(';')) {
    return {};
  }
  const size_t separator_index = line.find('=');
  if (separator_index == std::string::npos) {
    return MakeError(EINVAL, "expected KEY=VALUE or a comment");
  }
  const std::string key(absl::StripAsciiWhitespace(line.substr(0, separator_index)));
  const std::string text(absl::StripAsciiWhitespace(line.substr(separator_index + 1)));
  if (key.starts_with("export")) {
    return MakeError(EINVAL, "systemd ignores a line with `export`; remove that word");
  }
  if (std::ranges::count(kConfigKeys, key) == 0) {
    return MakeError(EINVAL, "unknown key {:?}; expected one of: {}", key,
                     fmt::join(kConfigKeys, ", "));
  }
  if (!keys.insert(key).second) {
    return MakeError(EINVAL, "{} is set twice, which would discard the first value", key);
  }
  ASSIGN_OR_RETURN(const std::string value, ParseConfigValue(text));
  return CheckConfigValue(key, value);
}

Status CheckConfigFile(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path));
  if (text.starts_with("\uFEFF") || text.find('\0') != std::string::npos) {
    return MakeError(EINVAL, "{}: systemd reads only UTF-8 without a byte order mark", path);
  }
  const std::vector<std::string> lines =
      absl::StrSplit(absl::StrReplaceAll(text, {{"\r\n", "\n"}}), absl::ByAnyChar("\r\n"));
  std::set<std::string> keys;
  for (size_t index = 0; index < lines.size(); ++index) {
    if (const Status status = CheckConfigLine(lines[index], keys); !status) {
      return MakeError(EINVAL, "{}, line {}: {}", path, index + 1, status.error().ToString());
    }
  }
  for (const char* const key : {"DEVICE", "MOUNTPOINT"}) {
    if (!keys.contains(key)) {
      return MakeError(EINVAL, "{}: {} is not set", path, key);
    }
  }
  return {};
}

void DefineCheckConfig(CLI::App& application) {
  const auto path = std::make_shared<std::string>();
  CLI::App& command = *application.add_subcommand(
      "check-config", "Check the file that configures the systemd service");
  command.add_option("FILE", *path, "Such as /etc/diskbound/imagery.conf")->required();
  SetAction(command, [path] { return CheckConfigFile(*path); });
}

const CommandRegistration kCheckConfigRegistration(DefineCheckConfig);

}  // namespace
}  // namespace diskbound
