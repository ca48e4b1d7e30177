// Resending of commands that complete with IoStatus::kUnknown.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/runtime.h"
#include "device/block_device.h"

namespace diskbound {

// Sends one copy of a command.
using SendFunction = absl::FunctionRef<Task<IoStatus>()>;
// Called after `attempt_count` copies have had no answer. Waits until the next one is due and
// returns true, or returns false to stop.
using RetryPolicy = absl::FunctionRef<Task<bool>(int attempt_count)>;
using ReadBackFunction = absl::FunctionRef<Task<Result<Sector>>()>;

// The RetryPolicy of a caller that must fail if the device stays unreachable.
struct BoundedRetryPolicy {
  Task<bool> operator()(int attempt_count) const;

  Runtime& runtime;
  int max_attempt_count;
};

struct RetryResult {
  IoStatus status = IoStatus::kUnknown;
  // An earlier copy had no answer, so it may have taken effect or may still do so.
  bool was_resent = false;
};

// The status is that of the last copy, and kUnknown only if `policy` stopped the retries.
Task<RetryResult> SendWithRetries(SendFunction send, RetryPolicy policy);

// A repeated compare-and-write can miscompare against its own earlier copy. Returns kOk if
// `read_back` finds `desired`, kMiscompare if it finds another image, and kUnknown if it fails.
Task<IoStatus> ResolveMiscompare(std::span<const uint8_t> desired, ReadBackFunction read_back);

// SendWithRetries for a compare-and-write of `desired`, and ResolveMiscompare if it was resent.
Task<RetryResult> CompareAndWriteWithRetries(const Sector& desired, SendFunction send,
                                             RetryPolicy policy, ReadBackFunction read_back);

}  // namespace diskbound
