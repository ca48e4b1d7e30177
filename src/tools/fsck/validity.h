// What the format allows in names and modes. The node has rules of its own, which these check.
#pragma once

#include <sys/stat.h>

#include <algorithm>

#include "format/inode_records.h"

namespace diskbound {

inline bool HasFileType(const Inode& inode) {
  const uint32_t mode = inode.mode;
  return mode <= (S_IFMT | ALLPERMS) &&
         (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISFIFO(mode) || S_ISSOCK(mode) ||
          S_ISCHR(mode) || S_ISBLK(mode));
}

inline bool IsValidName(std::string_view name) {
  return !name.empty() && name != "." && name != ".." &&
         std::ranges::none_of(name, [](char byte) { return byte == '/' || byte == '\0'; });
}

}  // namespace diskbound
