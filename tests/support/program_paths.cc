#include "support/program_paths.h"

namespace diskbound {

const char* const kDiskboundPath = DISKBOUND_BINARY;
const char* const kCeilingFilesystemPath = CEILING_BINARY;

}  // namespace diskbound
