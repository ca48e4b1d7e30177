#include "device/retry.h"

#include <algorithm>

#include "base/coverage.h"

namespace diskbound {

Task<bool> BoundedRetryPolicy::operator()(int attempt_count) const {
  constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
  if (attempt_count >= max_attempt_count) {
    co_return false;
  }
  co_await runtime.Sleep(kRetryDelay);
  co_return true;
}

Task<RetryResult> SendWithRetries(SendFunction send, RetryPolicy policy) {
  for (int attempt_count = 1;; ++attempt_count) {
    const IoStatus status = co_await send();
    if (status != IoStatus::kUnknown || !co_await policy(attempt_count)) {
      co_return RetryResult{.status = status, .was_resent = attempt_count > 1};
    }
  }
}

Task<IoStatus> ResolveMiscompare(std::span<const uint8_t> desired, ReadBackFunction read_back) {
  const Result<Sector> current = co_await read_back();
  if (!current) {
    co_return IoStatus::kUnknown;
  }
  const bool is_written = std::ranges::equal(*current, desired);
  CountBranch(is_written ? "device.own_image_recognized" : "device.swap_superseded");
  co_return is_written ? IoStatus::kOk : IoStatus::kMiscompare;
}

Task<RetryResult> CompareAndWriteWithRetries(const Sector& desired, SendFunction send,
                                             RetryPolicy policy, ReadBackFunction read_back) {
  RetryResult result = co_await SendWithRetries(send, policy);
  if (result.status == IoStatus::kMiscompare && result.was_resent) {
    result.status = co_await ResolveMiscompare(desired, read_back);
  }
  co_return result;
}

}  // namespace diskbound
