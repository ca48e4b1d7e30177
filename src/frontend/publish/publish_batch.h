// Decodes the batches of the client library, which are untrusted input.
#pragma once

#include "node/api/types.h"

namespace diskbound {

// Returns the size of the batch that starts with `prefix`. Fails with EINVAL or E2BIG.
Result<size_t> ParseBatchSize(std::span<const uint8_t> prefix);

// The result points into `batch`. Fails with EINVAL or E2BIG.
Result<std::vector<NewFile>> ParseBatch(std::span<const uint8_t> batch);

}  // namespace diskbound
