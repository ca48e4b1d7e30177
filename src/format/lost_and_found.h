// The names under which an online repair keeps what it cannot read.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "format/record.h"

namespace diskbound {

// In the root directory. If the name is unusable, ".1", ".2" and so on are appended.
inline constexpr std::string_view kLostAndFoundName = "lost+found";
// Starts the name of an isolated inode in that directory, and is followed by its number.
inline constexpr std::string_view kIsolatedNamePrefix = "damaged-";
// Likewise, for an inode of a removed tree that the remover may not remove.
inline constexpr std::string_view kUnremovedNamePrefix = "unremoved-";
// Starts the name of the successor of a directory during its rebuild, and is followed by the old
// directory's number.
inline constexpr std::string_view kSuccessorNamePrefix = "rebuilding-";

// Whether `name` is one that the inode in `block` gets when it is isolated.
inline bool IsIsolatedName(std::string_view name, BlockNumber block) {
  return name.starts_with(kIsolatedNamePrefix) &&
         name.substr(kIsolatedNamePrefix.size()).starts_with(std::to_string(block.GetValue()));
}

// Whether only root can enter the inode. Anybody who can write to the root directory can give
// another directory the name kLostAndFoundName, and must not get other users' files.
inline bool IsPrivateDirectory(uint32_t mode, uint32_t uid) {
  return S_ISDIR(mode) && uid == 0 && (mode & (S_IRWXG | S_IRWXO)) == 0;
}

}  // namespace diskbound
