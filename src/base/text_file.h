// Whole-file reads and writes of small local files.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace diskbound {

// Fails if `path` cannot be read to its end.
Result<std::string> ReadTextFile(const std::filesystem::path& path);

// Replaces `path` atomically, without syncing it.
Status WriteTextFile(const std::filesystem::path& path, std::string_view text);

}  // namespace diskbound
