// The programs that tests run. Only program_paths.cc depends on the build directory, so a compiler
// cache serves all other test sources across checkouts.
#pragma once

namespace diskbound {

extern const char* const kDiskboundPath;
extern const char* const kCeilingFilesystemPath;

}  // namespace diskbound
