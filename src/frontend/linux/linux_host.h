// The Host of a real node process.
#pragma once

#include "node/api/host.h"

namespace diskbound {

// A process id means something only in its PID namespace, so a container with its own namespace
// counts as another machine. The host's initial namespace keeps its identity across reboots.
class LinuxHost final : public Host {
 public:
  LinuxHost();

  [[nodiscard]] ProcessIdentity GetIdentity() const override { return identity_; }
  [[nodiscard]] bool IsRunning(const ProcessIdentity& process) const override;
  [[nodiscard]] std::optional<int64_t> GetBootWallTime() const override;

 private:
  ProcessIdentity identity_;
};

}  // namespace diskbound
