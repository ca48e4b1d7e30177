// Checks that the host has what the guarantees need. See docs/internals/kernel-versions.md.
#pragma once

#include <string_view>
#include <vector>

#include "device/probe_check.h"

namespace diskbound {

// Whether this process passes the check "host capabilities".
bool HasRequiredCapabilities();

// Whether a host that fails a check is refused. The disk server holds no real data, and must work
// in any sandbox.
bool IsHostCheckEnforced(std::string_view device_location, bool allows_unsupported_host);

// Tests the kernel and this process's privileges, without a visible mount. The detail of a check
// that has not passed names the effect and the remedy. Unless `is_enforced`, the worst severity is
// kWarning.
std::vector<ProbeCheck> CheckHost(bool is_enforced);

}  // namespace diskbound
