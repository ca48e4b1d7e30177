// Decodes the batches of the client library, which are untrusted input.
#pragma once

#include <filesystem>
#include <set>

#include "node/api/types.h"

namespace diskbound {

// Returns the size of the batch that starts with `prefix`. Fails with EINVAL or E2BIG.
Result<size_t> ParseBatchSize(std::span<const uint8_t> prefix);

// The result points into `batch`. Fails with EINVAL or E2BIG.
Result<std::vector<NewFile>> ParseBatch(std::span<const uint8_t> batch);

// Returns the mount points in `mount_info`, the text of /proc/PID/mountinfo, that may lie inside a
// Diskbound mount, without the path of that mount.
std::vector<std::filesystem::path> ParseNestedMountPoints(const std::string& mount_info);
// Returns the last name of each of those.
std::set<std::string, std::less<>> ParseNestedMountNames(const std::string& mount_info);

}  // namespace diskbound
