// Whether a node recognizes the requests of one system call. See docs/internals/path-walks.md.
#pragma once

#include <cstdint>
#include <string_view>

namespace diskbound {

// Stored in slots. Each value but kOn is a reason why the node counts no system calls.
enum class CallCounterState : uint8_t {
  kOn,
  kDisabled,
  kNoDefaultPermissions,
  kNoTracepoints,
  kNoPerfEvents,
};

// The consequence of any state but kOn.
inline constexpr std::string_view kNoCallCountersText =
    "call counters are off, so path walks are slower";

constexpr std::string_view DescribeCallCounterState(CallCounterState state) {
  switch (state) {
    case CallCounterState::kOn:
      return "on";
    case CallCounterState::kDisabled:
      return "the mount has call_counters=off";
    case CallCounterState::kNoDefaultPermissions:
      return "the mount has no_default_permissions";
    case CallCounterState::kNoTracepoints:
      return "the node cannot read raw_syscalls in tracefs, which needs root";
    case CallCounterState::kNoPerfEvents:
      return "the kernel refuses or discards the node's perf events";
  }
  return "unknown reason";
}

}  // namespace diskbound
