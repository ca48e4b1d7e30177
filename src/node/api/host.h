// What a node can learn about processes on its own host.
#pragma once

#include "format/node_records.h"

namespace diskbound {

class Host {
 public:
  virtual ~Host() = default;

  [[nodiscard]] virtual ProcessIdentity GetIdentity() const = 0;
  // Whether `process`, which has this host's machine id and boot id, still exists, even if stopped.
  [[nodiscard]] virtual bool IsRunning(const ProcessIdentity& process) const = 0;
  // When the host has booted, on the clock of Runtime::GetWallTime, if that is known.
  [[nodiscard]] virtual std::optional<int64_t> GetBootWallTime() const { return std::nullopt; }
};

}  // namespace diskbound
