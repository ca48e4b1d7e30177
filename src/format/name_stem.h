// The name under which a program will probably publish a temporary file.
#pragma once

#include <string>
#include <string_view>

namespace diskbound {

// Returns `name` without the parts that mark it as temporary: "1.png" for "1.png.tmp", "1.tmp.png"
// and ".1.png.Xy12ab". The stem of a valid name is valid, no longer, and its own stem.
//
// This is part of the format: it selects buckets, and the target of a deferred rename.
std::string GetStem(std::string_view name);

}  // namespace diskbound
