// Gives a file's committed size to the kernels of the peers that have it open.
#pragma once

#include "node/file/open_files.h"

namespace diskbound {

// Whether a push times out after a lease period even if its call has taken effect.
enum class PushLimit : uint8_t { kNoneAfterEffect, kOneWait };

// Returns once those kernels have every size that this node committed before the call. Sends no
// command if they already do. The caller must not hold the file's mutex.
Task<Status> PushSize(Session& session, std::shared_ptr<File> file,
                      PushLimit limit = PushLimit::kNoneAfterEffect);

// Calls PushSize in the background, a heartbeat interval later.
void ScheduleSizePush(Session& session, const std::shared_ptr<File>& file);

}  // namespace diskbound
