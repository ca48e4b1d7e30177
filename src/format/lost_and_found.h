// The names under which an online repair keeps what it cannot read.
#pragma once

#include <string_view>

namespace diskbound {

// In the root directory. If the name is unusable, ".1", ".2" and so on are appended.
inline constexpr std::string_view kLostAndFoundName = "lost+found";
// Starts the name of an isolated inode in that directory, and is followed by its number.
inline constexpr std::string_view kIsolatedNamePrefix = "damaged-";

}  // namespace diskbound
