// The parameters of root's FUSE mounts.
#pragma once

#include <sys/mount.h>
#include <unistd.h>

#include <map>
#include <string>

#include "base/result.h"

namespace diskbound {

// Sets `parameters` and those that every mount needs. `context` is from fsopen(2), and `connection`
// is a descriptor of /dev/fuse.
inline Status SetFuseParameters(int context, int connection, mode_t root_type,
                                std::map<std::string, std::string> parameters = {}) {
  parameters.insert({{"fd", std::to_string(connection)},
                     {"rootmode", fmt::format("{:o}", root_type)},
                     {"user_id", std::to_string(getuid())},
                     {"group_id", std::to_string(getgid())}});
  for (const auto& [name, value] : parameters) {
    if (fsconfig(context, FSCONFIG_SET_STRING, name.c_str(), value.c_str(), 0) != 0) {
      return MakeSystemError("set the mount option", name);
    }
  }
  if (fsconfig(context, FSCONFIG_SET_FLAG, "allow_other", nullptr, 0) != 0) {
    return MakeSystemError("set the mount option", "allow_other");
  }
  return {};
}

}  // namespace diskbound
