// Invalidates the pages of a mount whose connection has ended before its watchdog could do so.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "frontend/kernel/cache_registry.h"

namespace diskbound {

// A disconnected mount accepts no notification, but mmap(2) invalidates a file's pages without a
// request. So this maps every file on `devices` of which a traceable process has a readable
// descriptor. Nothing can invalidate the pages of other files, so it ends each process that maps
// one, after passing it to `report_termination` on another thread.
// Each device is "MAJOR:MINOR". Returns after at most 5 s, and then continues in the background.
void InvalidateOrphanedPages(std::set<std::string> devices,
                             std::function<void(const TerminatedMapper&)> report_termination);

void LogTerminatedMapper(const TerminatedMapper& mapper);

}  // namespace diskbound
