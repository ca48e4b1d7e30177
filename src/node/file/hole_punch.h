// Truncation and hole punching.
#pragma once

#include "node/file/write_buffer.h"

namespace diskbound {

// Turns the bytes [begin, end) into zeros, frees their whole blocks and sets the size to
// `file_size`, in one commit. Requires a `buffer` without writes. After an error nothing has
// changed.
Task<Status> PunchHole(WriteBuffer& buffer, uint64_t begin, uint64_t end, uint64_t file_size,
                       const CommitOptions& options);

}  // namespace diskbound
